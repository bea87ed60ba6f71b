# A turn for large commits

**Not built.** The plan was that the leader keeps only a place for a large commit, which takes its turn first and then stages in ordinary batches. That would delete `BulkStager`, `StageCredits` and the bound on parked commits.
This is what reading the code showed. Nothing here was measured.

| today's part | does a turn replace it? |
|---|---|
| Sending a commit back (`MustWait`), which uploads it twice | Only if the *client* takes the turn before it uploads. A commit that waits at its gateway holds the memory that the reservation's holder may need |
| The bound on waiting commits (`Tuning.waitingBytes`) | No. Sixty commits of 120 KB, or a few large read sets, are not bulk writes, and fill a small node too (`WaitingCommitsTest`, `ParkedCommitsTest`) |
| Credit taken from replicas in the order of their numbers | Yes. One grant by the leader cannot deadlock |
| Credit that follows each replica's checkpoints and link | Not without new reports. The leader hears of a busy node four times a second, and an import writes many commits in that time |
| Pieces, their seal, and the bulk lane | No. Ordinary batches share a lane with heartbeats and small commits, one object can have 16 MiB, and a batch's writes begin to age when it is sent (`SlowLinksTest`) |

So the smallest step with a gain is for the client's request for upload credit to name what it writes, and to wait for a kept place. Judge it with `keelson bench features bulk` and an import, on quiet cores.
