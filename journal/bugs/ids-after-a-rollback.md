# Ids can repeat after all disks roll back

**Found** in the chances that [references.md](../decisions/references.md) and [promotion.md](../decisions/promotion.md) computed. It is not fixed, and the options below were reasoned about, not built. `IdRepeatsAfterRollback` shows it, by taking enough pages.

A cluster that is rolled back whole starts twice from the same bytes, and the second run cannot see the first. The same holds for two restores of one backup. Whatever rule picks the next numbers, both
runs draw from one distribution. With N numbers to choose from, they pick the same one with a chance of at least 1/N. So only something that the rollback spares can keep them apart for certain.

| option | why not |
|---|---|
| The clock | The second run must leap past all that the first may have used since. A shard has 2³⁴ pages, which is five a second for a century, and one client can take thousands a second. Clocks may also be wrong |
| A note beside the settings, as for the voters | It needs an fsync on a majority before pages are handed out, and goes back with a whole machine. Two restores that share a folder do [use it](two-restores-shared-ids.md) |
| What clients remember | Those that kept an id may be switched off. A client that does return drops its cache and its pages already |
| Longer leaps at each restart of all nodes | They lower the chance, and use a shard's numbers up as much sooner: a leap like a restore's leaves about 28 |
| Wider ids | Stored references and the API fix them at 53 bits |

A restore's own leap is the better way to go back in time: it keeps clear of the original's next 2²⁶ pages and billion commits for certain.
