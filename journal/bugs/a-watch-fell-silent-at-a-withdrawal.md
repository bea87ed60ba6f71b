# A watch fell silent when a right was taken away

**Found by** an independent model tester. The manual had said so of the lost area, but the watch also stopped for an area that was still granted.

**Cause.** A round fetches all that may have changed, so one denied page failed every round. Nothing but a log line said so.

**Fix.** A round looks only at what may be read. The listener is told once of each lost object, and of its state when the right returns. A followed query runs again at that news, and ends with the denial as with any failure.

**How it is told.** A change with no value would read as a deletion, and a fourth component would break programs that take `Watch.Change` apart. So a denial has the version `DENIED`, and its `value()` throws. Denials come in a call of their own, so that a listener which knows nothing of them loses no other change.

**Cost.** Each change of a group's rights makes its watches look at all their objects once. The state of a regained object may be reported after later commits of others.

**Test.** `AreasTest.watchGoesOnForWhatIsGrantedAndTellsOfWhatIsNot`, which failed without the fix.
