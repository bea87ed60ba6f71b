# An import that filled the disk kept it full

**Found by** an independent model tester.

**How it showed.** `ImportFillsDisk`: all writes stayed refused until someone ran `discard-import`.

**Cause.** Every `OverloadedException` counted as a passing failure, after which an import keeps its objects to resume.

**Fix.** An import that a full disk refuses deletes what it stored. One that meets a busy cluster still keeps it.

**Cost.** After making room, the import starts over. The protocol has one reason for both refusals, so the importer goes by the words of the message.

**Test.** `ImportOnAFullDiskTest`.
