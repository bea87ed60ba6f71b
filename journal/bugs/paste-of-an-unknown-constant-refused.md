# The paste of a record with an unknown constant was refused

**Found by** an independent model tester. The guard against rebuilding a record that a session has cut, which is new in 0.4.0, caused it.

**How it showed.** An older tool cut a keyed record that had a `@Fallback` constant, and pasted that instance in the next edit. The paste
threw `WrongTypeException`, and a save stored only the cut.

**Cause.** `Losses` knows a rebuilt record by having only the tool's own fields. One whose unknown part is a constant has just those, also when it is whole.

**Fix.** A record that still has its unknown constant cannot have been built by the tool, and passes.

**Test.** `RebuiltRecordsTest.aRecordWithAnUnknownConstantIsCutAndPastedAsTheInstance`.

**Cost.** None.
