# An export left out large alternatives

**Found by** the model that first [carried alternatives over](an-import-lost-the-edits-of-alternatives.md). It was a known issue.

**How it showed.** An alternative of over 16 MiB, or any past 48 MiB in all, was named and left out.

**Cause.** Each was one object of the file, and the import stored them all in the transaction that sets its roots.

**Fix.** Export writes one at a time, in parts of 1 MiB. Import stores each piece of the edits in a transaction of its own, which also adds the piece's page to the import's journal. So a refusal or `discard-import` deletes it like any other object, and a resumed import first deletes those of the earlier run. The last transaction only names the alternatives.

**Not built.** Keeping the file's own parts as the pieces. They lie on ordinary pages, where nothing guards a large value against a write by id, and new ids change their length.

**Cost.** Export format 4, which is not released, gains `parts`. An import writes the edits twice, and holds one alternative in memory several times over.

**Left.** [Some](an-export-left-out-foreign-cbor-and-parts-of-sets.md) were still named and left out.

**Tests.** In `AlternativesTransferTest`: `thoseTooLargeFor...`, `oneWithMoreIds...` and `anImportThatStopsAmongTheEdits...`.
