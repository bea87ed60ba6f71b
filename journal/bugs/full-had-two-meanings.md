# "Full" had two meanings

**Found by** torture seed 99003, in which two calls were refused as "out of disk space" 0.1 s before any gauge said so. A model review named the cause, by reading.

**Cause.** A node tells the leader that it is full once the commits that it has yet to store exceed its room, and the leader then refuses growth. The gauge `disk_full`, and with it `status`, looked only at what was on the disk.

**Fix.** The gauge and the node's line in `status` read `Shards.fill`, as the report does. `DiskSpace.isFull` remains the disk's own state, by which a node decides what it can write. That implies the other.

**Cost.** None.

**Test.** `FullByBacklogTest`. The seed's own run is on real processes and does not replay, so that this was its cause is inferred.
