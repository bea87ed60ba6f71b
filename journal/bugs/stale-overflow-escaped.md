# A stack overflow on stale data reached an update's caller

**Found by** an independent model tester. An earlier fix of this release had caused it.

**How it showed.** A colleague mended a loop of references. An update that was called afterwards followed the loop in its stale cache, and its `StackOverflowError` reached the caller.

**Cause.** An error inside a transaction's own call leaves its read set in doubt. Such a run could not be validated, so its error was passed on unchecked.

**Fix.** It is judged by its snapshot alone. If that is older than the call, the body runs again from the present, and nothing is learnt from the broken run. The same holds if the body caught the error.

**Test.** `CaughtErrorTest.anErrorInsideACallLeavesAnUpdateOnlyIfItsRunWasCurrent`.

**Cost.** A body that overflows on current data may run twice before its error is passed on.
