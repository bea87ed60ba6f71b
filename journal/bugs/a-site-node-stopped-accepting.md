# A site node stopped accepting workstations for good

**Found by** a model review of the code, which then showed it on a real site node.

**How it showed.** A workstation connected while the site node could not start a thread. The process stayed, and no workstation joined it again.

**Cause.** The acceptor's thread died of an `OutOfMemoryError`, and nothing watched it.

**Fix.** In a server's process, any `Error` that nothing catches goes to `Halt`, which [ends the process](a-halted-node-never-exited.md) 2 s later. At first it waited 10 s, as for a node that is closing, and so turned workstations away for longer. An uncaught exception is only logged, so one bad connection cannot stop a server.

**Cost.** A site node at its limit of threads restarts.

**Test.** `HaltTest.aSiteNodeExitsWhenAThreadDiesOfAnError` failed before the fix. Its first version failed for another reason, a missing setting.
