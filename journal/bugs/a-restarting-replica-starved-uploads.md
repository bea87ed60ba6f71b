# One replica that kept restarting starved long uploads

**Found by** reading, and shown in the simulation. No data was lost.

**How it showed.** One follower of three restarted every 2.5 s. A commit whose staging took 4 s was refused with "A replica moved or restarted while the writes were staged", although the other two had it all.

**Cause.** A restart raises the placement's version, since the node may have lost what it acknowledged. A bulk commit named the version from before its first piece.

**Fix.** It names the version from when it sends the seal, if the shard has the same nodes. Replicas acknowledge only the seal, so every acknowledgement is still newer than the version that it counts under.

**Test.** `BulkBesideFaultsTest.anUploadOutlastsTheRestartsOfOneReplica`.

**Cost.** None. A restart between the seal and the decision still costs an upload, as does a move.
