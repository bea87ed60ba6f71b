# A halted node never exited

**Found by** a model review of the code, which then showed it on a real node.

**How it showed.** A node that could not start a thread for some seconds closed its port, logged nothing, and stayed. So nothing restarted it.

**Cause.** `Node.live` closed the host before it reported the failure. Closing waits for Netty, which needs a new thread to say that it is done. The threads that would have ended the process were started only after that.

**Fix.** The node reports first. `Halt` has its threads from the start. If the process is still there 8 s after a failure it writes the reason to a file, and after 10 s it halts the JVM.

**Cost.** Two idle threads. A node whose standard error is stuck ends some seconds later than before. A node inside another program's process can still hang as it closes.

**Test.** `HaltTest.aNodeThatHasFailedExitsThoughItCannotClose` failed before the fix.
