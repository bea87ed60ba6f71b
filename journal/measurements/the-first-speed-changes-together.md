# The first speed changes together

What did the first speed changes of 0.7.0 gain, all together? In `peak-b` the servers did more for each core-second. In `peak-a` no gain is shown. **One of the three runs with the changes did not finish, and the cause is unknown.**

## Method

`c5c6e357` (before any speed change) and `e54754c3` (with them) ran in turn, three times each, on an otherwise idle 32-core virtual machine (AMD EPYC). Each used its own driver.
A run is two workloads started together, with three nodes and 16 cores each, on one disk. They keep their files, since deleting them stalls the other's fsyncs. A run was cut off after 120 s.

    options="--server-heap-mb 4096 --warm-up-seconds 20 --seconds 20 --json --keep"
    taskset -c 0-15  ./keelson bench --workload peak-a --workstations 600 $options &
    taskset -c 16-31 ./keelson bench --workload peak-b --workstations 400 $options &
    wait

## Every run

In the five runs that finished, both workloads had every answer right and held the limits. Latencies are in milliseconds.

| run | commit | wall time, s | the machine's CPU time, s | its CPUs' wait for the host, s |
|---|---|---|---|---|
| 1 | before | 100.0 | 1,474 | **17.86** |
| 2 | after | 81.2 | 1,109 | 1.27 |
| 3 | before | 74.5 | 1,134 | 1.07 |
| 4 | after | 76.2 | 1,081 | 0.70 |
| 5 | before | 77.6 | 1,116 | 0.97 |
| 6 | after | **cut off at 120** | 1,204 | 1.27 |

`peak-a`, 600 workstations:

| run | commit | committed a second | tx per server core-second | reads, p50 / p99 | updates, p50 / p99 | deck plan, p99 | workstations' µs per tx |
|---|---|---|---|---|---|---|---|
| 1 | before | 7,765 | 4,916 | 1.82 / 6.75 | 3.47 / 10.75 | 13.31 | 576 |
| 3 | before | 7,765 | 5,026 | 1.77 / 6.11 | 3.34 / 10.18 | 13.57 | 572 |
| 5 | before | 7,765 | 5,250 | 1.75 / 5.41 | 3.26 / 8.51 | 11.84 | 544 |
| 2 | after | 7,766 | 5,133 | 1.75 / 5.89 | 3.25 / 8.96 | 13.31 | 556 |
| 4 | after | 7,766 | 5,276 | 1.71 / 5.12 | 3.14 / 8.19 | 9.41 | 532 |

`peak-b`, 400 workstations, which has no read-only transactions:

| run | commit | committed a second | tx per server core-second | updates, p50 / p99 | deck plan, p99 | workstations' µs per tx |
|---|---|---|---|---|---|---|
| 1 | before | 5,207 | 2,364 | 4.77 / 14.14 | 20.86 | 770 |
| 3 | before | 5,206 | 2,328 | 4.26 / 14.46 | 21.50 | 699 |
| 5 | before | 5,206 | 2,568 | 4.51 / 14.27 | 21.63 | 696 |
| 2 | after | 5,206 | 2,648 | 4.32 / 13.12 | **33.28** | 725 |
| 4 | after | 5,206 | 2,742 | 4.13 / 12.35 | 19.20 | 676 |

## The run that did not finish

Run 6 gave no figures, because they were printed only after both workloads had ended. Its logs went with the machine, so it is not known which workload was late, in what phase, or whether its answers were right. It was not repeated.
It used about as much CPU as a whole run, and hardly waited for the host. So something probably waited for 40 s or more. That may be a hang in Keelson or the driver, or a disk that was slow or full with the kept files of five runs. **A hang that the changes brought is not ruled out.**

## What the figures show

- In `peak-b` both runs with the changes lie above the earlier range of transactions per server core-second: 12 and 16% over its median, but only 3 and 7% over its best. Their p99 for updates lies 1 to 2 ms below the earlier range.
- The deck plan's p99 in `peak-b` was once much worse, and once a little better.
- In `peak-a`, run 2 lies within the earlier range in everything but the updates' median, which it beats by 0.01 ms. No gain is claimed, nor one for the workstations' CPU in either workload.

## What they do not show

- Two runs against three are few, and most figures improved from run to run on both commits. Run 1 also waited for the host, which may have widened the earlier range.
- The runs are short, so they count the compiler and miss the store's merges.
- The rate is the one offered, so this is not the most that either commit can do.
- There was no network delay and no fault, and with three nodes every node is a replica. Changes that save round trips or serve other workloads hardly show here, and no gain can be put down to one change.
