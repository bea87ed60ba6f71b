# A client's snapshots past the 1,024th were not kept (K55)

Found by an independent model tester.

**Cause.** The client cut its list of pins at 1,024, and each gateway cut its own at 4,096, in silence.

**Fix.** No list is cut any more. A heartbeat lists up to 50,000, and a node remembers 200,000. Past either bound the last pin stands for every later commit, so more is kept, never less.
Finding what the pins hold now takes time by the parts of the history, and not by the pins.

**Test.** `SnapshotsTest.theLastOfThousandsOfSnapshotsIsKept`.

**Cost.** A snapshot past those bounds keeps all later history too, and a new disk gets it only with that history.
