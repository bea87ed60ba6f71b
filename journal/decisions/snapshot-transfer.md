# Sending the ledger's snapshot in pieces

## The problem

A node that is behind the log that the leader keeps gets a snapshot. That holds every decision that the shards have not yet checkpointed, so it grows
with the load: 49 MiB at 40,000 updates a second, and 98 at 80,000. It was one frame and one log record, encoded on the leader's thread, and again
every 2 s until it arrived. A frame holds 96 MiB.

With a ledger padded to 120 MiB on three real nodes over loopback, the release's empty nodes refused the frame again and again, and a client gave up
after 20 s. With pieces, the same client committed through an empty node after 2.1 s, and read its object after a restart of all three. Each is one run.

## The choices

| question | chosen | not built, and why |
|---|---|---|
| Pacing | Pieces of 256 KiB, 4 MiB ahead of what is confirmed | All pieces at once: a link drops what exceeds its backlog of 96 MiB, so the limit would return |
| A lost piece | Send again from the last confirmed byte after 2 s | Starting over may never end on a link that breaks often |
| When to log | All pieces in one step, once the snapshot is whole. Replay ignores an unfinished one | Logging each as it arrives: a checkpoint could cut the log between two |
| The log meanwhile | The leader keeps the snapshot's size more of it | The usual 32 MiB: if the log moves past a slow snapshot, the follower needs another, and so on |

The leader still copies the ledger on its thread, as for a checkpoint, and the follower decodes on its own. Both hold the whole snapshot in memory.
