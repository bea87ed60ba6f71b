# A file that was replaced during a write lost the edit

**Found by** a model review of the journal and the code. If another program overwrote a session's file between the check and the write, with one of the same length, the edit was appended to the other file, and returned.

**Cause.** The file was checked only before a write, and its time was adopted afterwards unchecked.

**Fix.** After the sync, the file at the path must have the head of the new record and that of the one before, each with its checksum. Otherwise the record is cut off again, and the edit throws.

**Cost.** One more open and two small reads for each step. A replacement in that window which has the very same last record at the same place is still not noticed.

**Test.** `WorkFileTest` replaces the file from within the step's encoding.
