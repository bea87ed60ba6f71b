# A mirror's log waits for its replicas

This holds.

**The problem.** A mirror with a slow disk [confirmed commits that it lost in a restart](../bugs/a-mirror-confirmed-what-a-restart-lost.md), and [ran out of memory](../bugs/slow-mirrors-ran-out-of-memory.md). Both came from its log running ahead of its replicas.

Only the first option was built. The others were judged by reading.

| option | why, or why not |
|---|---|
| **Apply an entry only once the replicas have applied the one before** | Chosen. One rule gives both durability and the bound, with no new format. The tail, which is on disk and bounded, is the only backlog. It costs a step for each entry |
| Stop only before an entry whose floor would pass a replica | Fewer steps, but each entry is decoded once more, and memory needs a second rule |
| Keep the decisions that local replicas need, below the floor too | A restart must tell such a checkpoint from an older one, `salvage` must learn it, and memory needs a second rule |
| Confirm only what a checkpoint has | `awaitSecondSite` would take up to 30 s |
| Let the mirrors' checkpoints hold the floors down | The main site's memory would depend on the second site |

The main site keeps its way. A floor there means that most of a replica's own peers have stored those writes, and its log must not wait for one slow disk.

A replica that lacks its next writes does not hold the log, since it may wait for a site that is lost. It is not whole either, so nothing is confirmed on its word.
