# What the fixes of 0.4.0 cost

Three alternating rounds of 0.3.0 (`3d3ef68`) and `2bd1eae6`, which has the fixes of 0.4.0, on a virtual machine that ran nothing else.
Each cell has the runs in order, with the median in bold. The vCPUs waited for their host for 83, 19 and 4 s in 0.3.0's turns of about 170 s, and for 4, 14 and 27 s in the others.

| run | build | tx/s | per server core | read p99 | update p99 | workstation µs a transaction | longest wait, ms | limits |
|---|---|---|---|---|---|---|---|---|
| `peak-a` | 0.3.0 | 21,038, 20,979, **21,028** | 9,392, **10,565**, 11,424 | 7.7, **6.4**, 6.1 | 13.0, **10.5**, 9.5 | 602, **573**, 567 | **46**, 25, 60 | all held |
| | `2bd1eae6` | 21,004, **21,049**, 21,057 | 10,363, 9,784, **10,300** | 6.2, 8.7, **6.8** | 10.4, 17.7, **10.9** | 622, 679, **647** | **25**, 270, 24 | all held |
| `peak-b` | 0.3.0 | 9,324, 9,261, **9,292** | 3,839, **4,500**, 4,512 | | 14.9, **12.3**, 12.3 | 769, **733**, 718 | 67, **45**, 41 | all held |
| | `2bd1eae6` | 9,329, **9,307**, 9,304 | 3,923, **3,975**, 4,207 | | 16.9, **14.3**, 14.3 | 912, 848, **867** | 58, **50**, 35 | all held |
| The leader of five is killed | 0.3.0 | 2,981, 3,022, **2,995** | **1,145**, 1,186, 1,111 | **9.0**, 8.4, 9.9 | **20.0**, 20.1, 19.6 | **865**, 804, 901 | **133**, 118, 147 | all held |
| | `2bd1eae6` | **2,990**, 3,002, 2,990 | 1,077, 987, **1,062** | 13.4, **16.6**, 142 | **31.5**, 31.0, 114 | 914, 1,009, **927** | 174, **196**, 307 | all missed |

    ./keelson bench --workload peak-a --workstations 650 --rate 21000 --warm-up-seconds 16 --seconds 16 --json
    ./keelson bench --workload peak-b --workstations 650 --rate 9300 --warm-up-seconds 16 --seconds 16 --json
    ./keelson bench --workload peak-a --nodes 5 --workstations 150 --rate 3000 --server-heap-mb 2048 --warm-up-seconds 8 --seconds 15 --kill-node leader --json

- **A workstation uses more CPU: 13% in `peak-a`, 18% in `peak-b`** and 7% when the leader is killed. Every run was above all of 0.3.0's. The cause has not been looked for.
- **Losing the leader costs more.** The median per server core is 7% lower, and both p99s and the longest wait are higher. In each of these, every run was worse than all of 0.3.0's.
  All three runs **missed** the limit for reads, two also that for the deck plan, and one that for updates. 0.3.0 held them narrowly here, and missed in two of three runs on another machine of this kind.
- The median per server core is 3% lower in `peak-a` and 12% lower in `peak-b`. These medians, and those of the latencies, lie within 0.3.0's range, so three runs do not settle them.
  In `peak-b`, only 0.3.0's first turn, which waited longest for its host, makes the ranges per core overlap.
