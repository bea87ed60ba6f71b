# Writes did not resume once another program had taken the reserve (K22)

**Found by** the project itself, which had noted it as a limit. An independent model tester's program showed it.

**How it showed.** A program filled the disk and went on trying for 15 s. Deleting 250 of 300 MB then committed, but freed nothing, since no checkpoint could be written.

**Cause.** The `reserve` file was deleted whole after 2 s without room, whether or not the node had any use for the room, and the other program took it.

**Fix.** `Ballast` gives room up only while a write or the clearing waits for it, from 16 KiB in doubling steps. If the folder and the free room together shrink, somebody else is taking the steps,
and it pauses for 4 s and starts small again. The file grows back as soon as the node can spare the room. In the same program it lost 64 KiB of 30 MB, and writes resumed after 6 s.

**Not closed.** A program that never stops takes what the clearing frees. One that pauses, and comes back in the seconds in which the node works, takes what has been given up by then.

**Test.** `BallastTest`, which replaces a test that the file is deleted after 2 s, and `ObjectStoreTest.aFullDiskSaysHowMuchRoomItsClearingWaitsFor`.

**Cost.** Up to 4 s more before a large rewrite starts on a disk that has no room at all.
