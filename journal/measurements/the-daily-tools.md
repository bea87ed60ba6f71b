# The daily tools, clause by clause

Each of the five tools was to be in the model tests beside sessions, tables, undo and faults, and to be timed through every interface on small and large ships.

## Model tests

| Tool | Test | Its faults |
|---|---|---|
| Recent views | `RecentViewModelTest`, the simulation, and the audit | The simulation's and the audit's |
| Cold queries | `ColdQueriesTest`, `DistantQueriesTest`, and the simulation's tables | The simulation's |
| `query`, `update` and `revert` | `DailyToolsModelTest`. Twelve seeds passed, and three run by default | Nodes restart during the commands |

The three commands are not in the simulation, so they meet no partition or lost reply there. The object page's search is only in `ObjectPagesTest`.

## Times

[Recent views](../decisions/recent-views.md) and [cold queries](../decisions/opening-a-zone.md) have their own tables, for Java and Python.

The commands ran once each, on four cores that they shared with three nodes, on a machine with a load of about 100. So these are upper bounds. Each is the whole command in seconds, and `roots` shows what starting and connecting take.

| | 8,060 parts, near | at 240 ms | 1,209,000 parts, near | at 240 ms | The same, after the changes below |
|---|---|---|---|---|---|
| `roots` | 3.6 | 4.5 | 2.4 | 3.9 | 3.5 |
| `query` of one tag | 2.9 | 6.9 | 2.5 | 6.2 | 6.0 |
| `query` of 8,060 parts by box | 5.7 | 9.3 | 4.2 | 13.2 | 6.9 |
| The same by range, to a sheet | 6.1 | 12.0 | 4.3 | 8.7 | 7.0 |
| `update` of 8,060 cells | 5.5 | 10.7 | 4.7 | 9.0 | 7.7 |
| `log` of an author's 100 commits | 2.8 | 4.6 | 2.5 | 3.7 | 4.2 |
| `revert` of those, beside ten later edits | 9.0 | 155 | 6.6 | 36 | 13.9 |

The large ship's reverts already read 32 commits at once. A sheet of all its parts took 21 s.

- [`revert` waited for each commit in turn](../decisions/revert-by-field.md).
- `query` always ended in `limit`, so its index came in growing rounds. Without that the box took 11.4 s.
- It read the present as it does the past, by whole pages and one call after another. An ordinary snapshot made that 6.9 s.

**Not timed:** the object page's search, and `backup --at`.
