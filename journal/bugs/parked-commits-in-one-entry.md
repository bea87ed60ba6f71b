# Commits that had waited together became one entry that no node would take

**Found by** an independent model tester, in plain use. Two thousand commits of 60 KB waited for one long update. They were then logged as a
single entry, larger than a message may be, and the cluster committed nothing more.

**Cause.** The room for writes in the log was checked as a commit arrived, and what waited was not counted. A batch was cut by its number of ids, and never by its bytes.

**Fix.** A batch ends after a megabyte. Writes that wait at the sequencer are counted, and past 4 MiB further commits are staged first, which also bounds the leader's memory.

**Test.** `LoggedWritesTest.commitsThatHaveWaitedTogetherMakeNoHugeEntry`.

**Cost.** While that much waits, small commits take a second durable round.
