# The limiters, and three of them switched off

The aim was one admission rule in place of the limiters beside `Credits`. **It was not built.** This is the list, and what a first step would lose.

| limiter | holds back | judges by |
|---|---|---|
| Gateway: `Admission` | Read indexes | The lag of threads |
| `CommitWindow` | Answers to commits. It also tells clients to refuse | The next three |
| `WindowSize` | | The best rate and the usual time |
| `Occupancy` | | The share of writers that wait |
| `Arrears` | Refusals after a pause | The feed's rate |
| `WritesUnderWay` | Small writes on one way to the disks | Its throughput |
| `Intents` | A commit that another at this gateway dooms | Their objects |
| Client: `ConcurrencyLimiter` | Bodies | Losses to the client's own commits, a full link, and the next two |
| `Crowding` | | The gateway's news |
| `Backlog` | | Whether updates have overlapped for 2 s |
| `CommitsUnderWay` | A commit that another of this client dooms | Their objects |

Simulated, one seed each, with [races](../decisions/quick-updates-race.md). Each cell is transactions a second, and then the plan's changes. The first three columns are `OverloadTest`'s floods, and the last is `SixServersTest`'s.

| without | gateways full | cores full | a flood of reads | network cards full |
|---|---|---|---|---|
| Nothing | 15,462; 64 | 9,218; 38 | 30,445; 57 | 47,110; 37, with a p99 of 135 ms |
| `Admission` | The same | 9,294; 39 | 35,305; **15** | The same |
| Holding answers | **12,021; 24** | **6,963; 11** | The same | 45,813; 34, with **1,464 ms** |
| `Arrears` | Not run | Not run | Not run | The same |

- `Admission` and the window each cover a flood that the other does not. A rule by lag alone would not see full cards.
- Without `Arrears`, a leader killed at 30,000 a second caused no refusals either. That backlog clears in under 1.5 s, so the run says nothing of the longer pauses for which it exists.
- Letting the window hold read indexes too, in place of `Admission`, [was tried later](../decisions/one-admission-rule.md).
