# The audit excused more than is promised

Found by a model review of the code, as D14 to D17 of its list of lax checks. The audit had no tests, and had not run since 0.5.0. Run unchanged with four faults, it passed.

| | the excuse | the rule now | planted in `CheckerTest` |
|---|---|---|---|
| D14 | Any stall of a process excused a late call, even if the library took the CPU | A stall counts only for its length less the CPU time that the process used in it | `aStallExcusesALateCallOnlyIfItsProcessWasPaused` |
| D14 | Outside `read` and `update`, a stall in a body counted twice | Once | `aPauseInABodyCountsOnce` |
| D15 | Time in a body had no bound | What a read of one plain object waits beyond a timeout is charged to the call's own timeout | `aFetchThatHangsInABodyIsLate` |
| D16 | A client with a short timeout could fail beside one fault | Only while it is itself frozen or cut off | `aShortTimeoutDoesNotExcuseAnErrorBesideOneFault` |
| D16 | Any fault allowed any number of attempts | Eight, always | `aFaultDoesNotExcuseAnAbortSpiral` |
| D17 | Any commit that named an alternative passed | The load notes each opening, edit and drop. By alternative and message, the log has a commit for each that succeeded, and at most one more for each in doubt | `aStepOfAnAlternativeCommitsOnceUnlessItWasRefused` |
| D17 | Any commit of the admin passed | Only one without a message, during a recorded change of an index. Their number is not promised | `theAdminsLibraryCommitsOnlyWhileItChangesAnIndex` |
| | A cut-off client's success counted only if the whole call lay in the cut, so a `read`'s rerun needed no answer | It counts from the end of the last body | `theRerunOfAReadNeedsAnAnswerOfItsOwn` |

All eight tests fail with the earlier checker. The 100 ms that remain in `Outcomes` are for returning after a timeout, and have nothing to do with reruns.

## What it showed

The whole scene `three` (seed 2, `--calm 3`, four cores) made 33,490 calls, and `--plant` caught all 67 errors that had a place. One rule broke: 739 calls of the flood were late.
With the CPU time of that process's stalls set to 0, the same record passes. So D14 had been hiding the known issue "Calls return seconds after their timeout". It is not fixed, and the scene fails on so few cores.
The whole scenes `site` (seed 3, `--calm 4`) and `history` (seed 4, `--calm 2`) pass. `six`, `releases` and the power cuts were not run again.

## Left of D15

The promise gives each fetch a timeout, but `ClientStats` counts fetches for the whole client. A typed write or a session's call still gets up to two more timeouts if any thread fetched, though now only while the call was outside its bodies.
That is exact for the designers and for a new connection of the hasty workstation, which have one thread each. No test plants this, since the load decides it and not the checker.
Typed reads and `getMany` in a body are not timed, since the number of their fetches is unknown. Sampling threads' stacks would tell, but would miss fetches on busy cores, so it was not built.

## The short audit in CI

`ShortAuditTest` applies the same checker to a new, lighter workload: no flood, and 30 s for every timeout. Both a flood and short timeouts fail on overloaded cores, as the known issues say, and CI does not cover them.
The seed fixes the faults, but not the load or the timing.
It passed all of ten runs: two alone on four cores, in 90 s each, and eight in pairs on the same four cores, some beside a build. It has not yet run beside the whole suite.
