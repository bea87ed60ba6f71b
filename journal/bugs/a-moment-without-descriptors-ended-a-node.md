# A moment without file descriptors ended a node

**Fixed.** Found by an independent model tester, on real processes. 0.6.0 went on.

**How it showed.** A node's limit of open files was 1 for half a second, while a client read an old version. The node halted.

**Cause.** `SystemError` asks the C library for the errors' texts when it is first used, which is at the first error. Loading the JDK's library for that takes a descriptor, so the class failed for good.

**Wrong guess.** We blamed the calls that open files for writing, made them wait, and saw the unit test pass. The tester's program still failed, and only then did we read the node's log. The guess was a second bug all the same: a checkpoint or a new log file in that moment halted the node too.

**The fix.** A start loads the texts. `DurableFiles` opens all files that a node writes, and waits up to a minute for a descriptor. `ArchitectureTest` keeps it the only place. Checkpoints stall for as long as the shortage lasts.

**Tests.** `OutOfDescriptorsTest`, and `FailedCallsTest.aLackOfDescriptorsEndsNoRunningNode`.
