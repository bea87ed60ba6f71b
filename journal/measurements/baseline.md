# The baseline

`94c6dad` is the first commit that did the main job: real nodes committing the benchmark's transactions, with every answer checked. Its figures beside today's are in
[release-figures.md](release-figures.md). Each commit runs its own benchmark code, at its own highest rate within the limits, and work per core rises
with load. So the ratios of 1.7 and 1.9 are not those of the servers at equal load, and the baseline's update p99 is the lower.

Medians of three alternating rounds on 32-vCPU virtual machines, per server core:

| | `peak-a` | `peak-b` | the baseline beside it | PostgreSQL beside it |
|---|---|---|---|---|
| `706369e`, outside the limits | 9,896 | 3,476 | 6,479 at 16,000 a second; 2,042 at 5,000 | 3,363; 728 |
| `9fe1740`, at fixed rates | 12,871 | 5,614 | not run | 4,354; 1,080 |
| `1fa27e2`, with turns 250 µs apart | 14,635 | 5,207 | 8,365; 2,757 | 4,301; 1,068 |
| `ec8346f` | 15,100 | 5,601 | 8,897; 2,886 | 4,444; 1,106 |

So `peak-b` per core has not moved since `9fe1740`. The baseline loaded 106,000 to 296,000 objects a second.
