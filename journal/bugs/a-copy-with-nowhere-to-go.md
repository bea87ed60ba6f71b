# Nothing said that a copy fits on no node

**Found by** an independent model tester, as a lead.

**How it showed.** From the code: `drain-node` and `status --wait` wait for as long as no node has room for a missing copy, and said only that it was missing.

**Cause.** Only the leader's placer knew the nodes' spare room.

**Fix.** Each node reports `disk_spare_bytes`, and `Health` names the shards that need a copy for which no other node has room. The commands print that as they wait, and go on once there is room.

**Test.** `HealthTest.aCopyThatFitsOnNoNodeIsNamed`. **Cost.** A drain that is stuck so makes `status` degraded.
