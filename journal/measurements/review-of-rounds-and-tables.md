# A review of slow updates' rounds, site nodes and tables

An independent model review of [the rounds](../decisions/a-third-for-slow-updates.md) and of [the work on `tool`](../decisions/the-tail-of-tool.md).

## Found

| fault | how it showed | now |
|---|---|---|
| A resolution lost a change of table, or repeated an undone one | A query missed a saved member | [Fixed](../bugs/resolution-dropped-a-change-of-table.md#the-first-fix-took-the-wrong-base) |
| A site node that was cut off queued a ping every 5 s, without bound | 63 heartbeats after five simulated minutes | It pings only after it was turned away for its release. See `SitesTest` |

## Held

- **Scattered leaves.** A temporary patch treated half of all insertions into a table's leaves as contested, and scattered most of those. `TableRaceTest`, `TablePropertyTest` and `TableTest` passed.
- **Starvation.** Twelve clients, up to nine of them slow, asked without a pause for 1 to 11 objects, with every mix of reading, deferring and firm requests. In 400 seeds of a minute the longest quick update took 0.66 s, and the longest slow one 5.8 s. `MixedReservationsTest` keeps ten seeds.
- **By reading alone:** pages that a site node reads ahead are pinned, so no `Forget` passes them. An announced value is always followed by the value or a mark. A late grant shows deferred values only beside versions from before it. The undo of whole nodes refuses the same commits as before.

## Tests that the changes touched

| test | verdict |
|---|---|
| `ReservationsTest` | Weaker by design in two ways. Rounds begin after three held-up changes, not one. No slow request is promised its place after 2 s, and the test that replaced that one covers only a writer among quick writers. `MixedReservationsTest` adds a bound for every kind |
| `DeckPlanTest`, `SitesTest`, `SavesBesideThePlanTest`, `TableWritersTest` | Cases were added, and the old limits stand |
| `AdditionsTest`, `IndexUndoTest` | Stricter |
| `SessionPropertyTest` | Unchanged. It still allows new ids for a body that loses a source, which is a known issue |
| The workload `tool` | Its transactions, audit and limits are unchanged. Its generator's collector has other options, so latencies of typed workloads do not compare with earlier ones |

## Read, and neither shown nor changed

- A distant request that the sequencer does not count as slow still gets four times its limit, and no quick request cuts that short.
- An edit may wait 3 s for its reservation, on top of the client's timeout.
- A client below the floor keeps its session while any call is in flight, such as a wait for a lock, and may meanwhile read through its site node.

Nothing was run with real distant links, or with edits that reserve from afar.
