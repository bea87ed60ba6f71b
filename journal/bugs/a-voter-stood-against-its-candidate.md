# A voter with a lucky fsync stood against its own candidate

**Found by** `SlowDisksTest.anElectionTakesAFewFsyncs` on seed 6: two campaigns, on five nodes with fsyncs of about 2 s.

**Cause.** A voter waits for the election's end by three times what its own fsync took. That took 1.2 s. The candidate's own vote was not on disk after 5.6 s, when the voter stood itself.
A node may have to end one fsync before it begins the one for its vote, and the factor left no room for that.

**Fix.** The factor is six. It is still an estimate from one sample: where it is too short, the doubling of timeouts ends the election as before.

**Cost.** If a candidate dies during its election, the next one begins later by three of a voter's fsyncs. The limit of 10 s stays.

**Test.** `SlowDisksTest.aVoterWithALuckyFsyncDoesNotStandAgainstItsCandidate` runs 80 seeds, and fails without the fix. Of 300 seeds, three failed before and none after.
