# The baseline

`94c6dad` is the first commit that did the main job: real nodes committing the benchmark's transactions, with every answer checked.
These runs alternated with those of `706369e` on a 32-vCPU AMD EPYC virtual machine. The commands are in
[docs/performance.md](../docs/performance.md).

| 400 workstations | tx/s | per server core | p99 in ms: read, update, deck plan | limits |
|---|---|---|---|---|
| `peak-a` | 16,013 | 5,726 | 11.9, 34, 133 | missed |
| | 16,025 | 6,682 | 11.5, 27, 94 | missed |
| | 15,973 | 6,479 | 6.1, 14, 21 | held |
| `peak-b` | 5,019 | 2,042 | none, 16, 33 | held |

It loaded 106,000 to 296,000 objects a second. The lowest figures are from the first run, in which the virtual CPUs waited longest for the host.

`706369e` reached medians of 9,896 and 3,476 per core, but at higher rates and outside the limits, and work per core rises with load. The
two were not run at the same rate. The nearest comparison is `062c525` on `peak-a` at 12,000 a second: 7,983 per core, 1.2 times the
baseline's median at 16,000. Nothing here shows that the tail improved.
