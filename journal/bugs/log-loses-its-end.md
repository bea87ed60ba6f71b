# A log that was cut short was accepted (K47)

**Found by** an independent model tester.

**How it showed.** A single node took 200 commits. Its log file was cut short, and it started without a word and served version 73.

**Cause.** Recovery read batches until one was missing, and took that for the end. Nothing outside the batches said how far they had gone.

**Fix.** After each sync the log writes its end into the file `log/mark` (`LogMark`), and only then confirms the batch. A log that ends before its mark is damaged, and
the node stops and names the file. That also catches last segments that are missing.

**Wrong guess.** Recording each segment's length would have caught this case, but not a tail that is zeroed, nor [a damaged last batch](last-batch-damaged.md).

**Not closed.** A whole folder that goes back in time, mark included, is a valid older state. With replicas the node catches up. Alone it cannot know. A log that
0.3.0 wrote has no mark until this version first opens it.

**Tests.** `WriteAheadLogTest.aLogThatIsCutShortAnywhereIsDamage` and `missingLastSegmentsAreDamage`.

**Cost.** One buffered write of 24 bytes for each sync, and a new file in data folder format 5.
