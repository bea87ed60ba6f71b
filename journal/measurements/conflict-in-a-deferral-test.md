# Why a test of deferral got a conflict in work that was never released

**Found by** a run of CI on speed work that followed 0.3.0. `DeferralGuardsTest.readerCommitsAheadOfTwoChangesThatDidNotWaitForIt` got a `Conflict`.

**Cause.** The conflict went to the *reader's* commit, and not to a deferred one. That work made a gateway hold a commit back while another's
writes to something it had read were staged and undecided, and release its reservation meanwhile. Here those writes were deferred for this very
reader's sake. Its release let them take their numbers, and it then rightly lost. With that wait switched off, all 42 cases pass on that code.

**Can 0.3.0 do it?** Not this way, since it has no such wait. A reader does lose there if its reservation runs out, or if a move, a lock or a new leader numbers the
deferred commits early. That costs an attempt and is no wrong answer. By a reading of the code, a deferred commit cannot get a conflict: its gateway makes no
check after asking, and every way out of its wait at the sequencer numbers it first.

**Fix.** None is needed.
