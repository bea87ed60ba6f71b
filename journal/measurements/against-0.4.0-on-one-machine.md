# Against 0.4.0 on one machine

Did the work for 0.5.0 make any older workload worse? These are three alternating rounds of 0.4.0 (`ba03c0ee`) and `42a39198` ("new"), 0.4.0 first,
on 32-vCPU AMD EPYC virtual machines that ran nothing else, but shared their hosts. **Every run that finished had `correct` true.**

Every run has `--warm-up-seconds 6 --seconds 8 --json`. That is short: the compilers may still be at work, and one stall sets a p99.
Each build ran its own benchmark. The new one also reckons needed bytes, which costs its workstations 2 to 5%.
Times are p50/p99 in ms. Attempts are an update's mean, an update's most, and the mean of a write of the deck plan. A workstation's CPU is for one transaction.

## The peak, `drift` and `crowd`

    ./keelson bench --workload peak-b --workstations 600 --rate 12000 --nodes 6
    ./keelson bench --workload drift --workstations 400
    ./keelson bench --workload crowd --workstations 400

In turns of about 130 s, the vCPUs waited for their host for 23, 11 and 18 s with 0.4.0, and for 6, 1 and 5 s with the new build. So the noise favoured the new build.

| workload | build | round | limits | tx/s | per server core | read | update | plan | plan/s | attempts | workstation µs |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak-b` | 0.4.0 | 1 | missed | 13,043 | 2,304 |  | 16.5/1,565 | 18.4/367 | 59.9 | 1.39/5/1.70 | 1,149 |
|  | 0.4.0 | 2 | held | 11,987 | 2,452 |  | 9.5/28.4 | 12.0/26.9 | 56.6 | 1.30/5/1.45 | 1,013 |
|  | 0.4.0 | 3 | missed | 11,972 | 2,198 |  | 14.7/191 | 17.3/111 | 55.9 | 1.34/5/1.61 | 1,188 |
|  | new | 1 | missed | 12,275 | 2,102 |  | 19.1/999 | 23.4/1,044 | 58.9 | 1.40/5/1.74 | 1,313 |
|  | new | 2 | missed | 11,929 | 2,261 |  | 11.5/57.9 | 12.7/56.8 | 51.8 | 1.32/5/1.47 | 913 |
|  | new | 3 | held | 11,982 | 2,275 |  | 12.0/43.0 | 13.4/36.1 | 54.3 | 1.32/5/1.46 | 1,029 |
| `drift` | 0.4.0 | 1 | held | 5,170 | 2,864 | 2.8/9.2 | 4.9/14.9 | 6.0/14.9 | 52.0 | 1.08/3/1.25 | 1,670 |
|  | 0.4.0 | 2 | held | 5,222 | 2,821 | 2.7/9.5 | 4.8/14.6 | 5.5/14.7 | 52.0 | 1.07/3/1.20 | 1,604 |
|  | 0.4.0 | 3 | held | 5,203 | 2,843 | 2.6/8.9 | 4.5/13.6 | 5.8/14.3 | 50.5 | 1.07/2/1.23 | 1,663 |
|  | new | 1 | held | 5,162 | 2,704 | 3.0/9.2 | 5.6/16.5 | 7.5/21.5 | 48.0 | 1.10/3/1.29 | 1,735 |
|  | new | 2 | held | 5,252 | 2,794 | 2.9/9.7 | 5.4/15.6 | 6.4/15.0 | 45.1 | 1.12/3/1.21 | 1,643 |
|  | new | 3 | held | 5,172 | 2,685 | 3.1/9.9 | 5.9/16.9 | 7.1/16.9 | 47.9 | 1.10/4/1.25 | 1,891 |
| `crowd` | 0.4.0 | 1 | held | 5,194 | 2,912 | 2.3/7.4 | 4.2/14.5 | 5.5/19.3 | 49.8 | 1.05/3/1.24 | 1,250 |
|  | 0.4.0 | 2 | held | 5,246 | 2,863 | 2.2/7.1 | 4.1/13.1 | 5.3/16.6 | 49.6 | 1.06/3/1.18 | 1,265 |
|  | 0.4.0 | 3 | held | 5,170 | 3,943 | 1.8/6.5 | 3.3/11.4 | 4.5/12.6 | 50.0 | 1.04/2/1.18 | 978 |
|  | new | 1 | held | 5,190 | 3,489 | 2.5/7.1 | 4.7/13.9 | 6.3/14.6 | 52.0 | 1.07/3/1.25 | 1,100 |
|  | new | 2 | held | 5,197 | 3,790 | 2.4/7.1 | 4.4/13.9 | 6.4/17.8 | 47.6 | 1.06/3/1.25 | 1,022 |
|  | new | 3 | held | 5,141 | 3,515 | 2.5/8.3 | 4.9/14.0 | 6.8/20.4 | 49.1 | 1.06/3/1.28 | 1,132 |

- **`drift` is worse.** By medians it does 5% less per server core, a read's p50 is 13% higher, an update's 17% and the plan's 21%. An update's p99 is 13% higher.
  In each of these, and in an update's mean attempts, every new run was worse than all of 0.4.0's.
- **`crowd` has higher p50s,** by 12% for reads and 17% for updates, again in every run. Its median per server core is 21% higher, but 0.4.0 had the best single run.
- **`peak-b` is not settled.** Each build held the limits once. The median per server core is 2% lower, within 0.4.0's range; round by round it is 9% lower, 8% lower and 4% higher.
  So the 8% loss seen earlier is neither confirmed nor ruled out. Both first runs committed more than was offered, probably a backlog from the warm-up.
  **The new build refused 4,951 updates in its first run.** No other run on this page had any transaction refused, starved, in doubt or unserved.

## `storm`, `spiral`, `silent` and `aged`

To save time these ran on a second machine two at once, and with a fifth of their usual workstations: `storm` and then `spiral` under `taskset -c 0-15`,
beside `aged` and then `silent` under `taskset -c 16-31`. Compare them only with each other. In a run of 8 s, `silent` freezes for 4.8 s, not 12.

    half="--server-cores 6 --server-heap-mb 2048"
    ./keelson bench $half --workload storm --workstations 500
    ./keelson bench $half --workload spiral --workstations 200
    ./keelson bench $half --workload aged --workstations 40 --rate saturate --concurrency 16 --prefetch
    ./keelson bench $half --workload silent --workstations 200

The vCPUs waited for **666**, 74 and 0.4 s with 0.4.0, and for 41, 9 and 0.3 s with the new build. 0.4.0's first turn measured the host, and was stopped after 108 s, before `spiral` ended.
**Only round 3 is a fair pair,** and medians would flatter the new build.

| workload | build | round | limits | tx/s | per server core | read | update | plan | plan/s | attempts | workstation µs |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `storm` | 0.4.0 | 1 | missed | 3,247 | 2,512 | 16.1/104 | 35.1/185 | 229/1,245 | 45.6 | 1.02/2/1.84 | 1,468 |
|  | 0.4.0 | 2 | held | 3,249 | 2,094 | 2.6/9.7 | 5.7/17.5 | 6.5/29.2 | 50.8 | 1.00/2/1.28 | 1,015 |
|  | 0.4.0 | 3 | held | 3,239 | 2,693 | 1.9/7.1 | 3.9/10.6 | 4.2/14.8 | 49.0 | 1.00/2/1.19 | 739 |
|  | new | 1 | held | 3,242 | 2,397 | 2.3/7.9 | 5.8/18.8 | 6.4/18.3 | 47.1 | 1.01/2/1.22 | 905 |
|  | new | 2 | held | 3,271 | 2,570 | 2.4/7.9 | 6.1/14.6 | 6.7/17.2 | 49.4 | 1.01/2/1.27 | 991 |
|  | new | 3 | held | 3,230 | 3,001 | 2.1/7.0 | 5.4/14.5 | 5.6/16.5 | 47.1 | 1.00/2/1.19 | 854 |
| `spiral` | 0.4.0 | 1 | unfinished |  |  |  |  |  |  |  |  |
|  | 0.4.0 | 2 | missed | 391 | 262 |  | 15.6/145 | 24.2/113 | 50.6 | 1.13/2/1.65 | 3,624 |
|  | 0.4.0 | 3 | missed | 390 | 308 |  | 11.3/58.6 | 21.6/39.9 | 50.6 | 1.11/2/1.58 | 2,907 |
|  | new | 1 | missed | 403 | 273 |  | 15.2/70.1 | 23.2/69.1 | 54.5 | 1.12/2/1.65 | 3,714 |
|  | new | 2 | missed | 404 | 260 |  | 15.0/66.1 | 23.3/38.7 | 54.6 | 1.12/2/1.63 | 3,794 |
|  | new | 3 | missed | 403 | 310 |  | 12.7/62.2 | 21.4/35.1 | 54.6 | 1.12/2/1.60 | 2,945 |
| `silent` | 0.4.0 | 1 | missed | 389 | 259 |  | 14.9/191 | 22.3/204 | 51.8 | 1.13/2/1.61 | 3,426 |
|  | 0.4.0 | 2 | missed | 386 | 254 |  | 15.0/199 | 23.6/167 | 51.5 | 1.13/2/1.62 | 3,955 |
|  | 0.4.0 | 3 | missed | 385 | 304 |  | 11.9/153 | 21.5/169 | 51.5 | 1.12/2/1.60 | 2,901 |
|  | new | 1 | missed | 381 | 269 |  | 14.3/203 | 22.8/115 | 50.3 | 1.13/2/1.61 | 4,022 |
|  | new | 2 | missed | 381 | 234 |  | 14.6/208 | 23.3/107 | 50.3 | 1.13/2/1.62 | 3,502 |
|  | new | 3 | missed | 380 | 312 |  | 12.4/203 | 21.8/101 | 50.3 | 1.13/2/1.58 | 2,954 |
| `aged` | 0.4.0 | 1 | saturated | 50 | 30 | 315/737 | 322/688 | 2,163/4,588 | 37.8 | 1.29/2/2.00 | 81,092 |
|  | 0.4.0 | 2 | saturated | 270 | 134 | 59.7/150 | 59.9/131 | 9.5/63.2 | 49.9 | 1.11/2/1.35 | 28,865 |
|  | 0.4.0 | 3 | saturated | 411 | 220 | 39.9/91.7 | 40.2/101 | 7.0/63.2 | 48.1 | 1.11/2/1.32 | 17,046 |
|  | new | 1 | saturated | 319 | 129 | 49.2/132 | 53.3/167 | 8.1/25.2 | 53.8 | 1.17/2/1.33 | 22,806 |
|  | new | 2 | saturated | 311 | 140 | 52.0/133 | 59.1/139 | 7.9/34.1 | 48.5 | 1.23/3/1.30 | 24,775 |
|  | new | 3 | saturated | 379 | 180 | 42.8/101 | 49.4/103 | 7.8/49.7 | 53.8 | 1.19/3/1.34 | 17,791 |

- **`storm`'s updates are slower.** In round 3 their p50 is 40% higher and their p99 37%, and the plan's p50 34%. It does 11% more per server core, and a workstation uses 16% more CPU.
  That fits the known cost of reserving a hot object first, but no run here isolates it.
- **`spiral` is about level.** In round 3 an update's p50 is 13% higher and its p99 6%, and the plan's p99 is 12% lower. Neither build held the limit for updates.
- **`silent` has moved its wait.** The plan's p99 fell from 167–204 ms to 101–115. An update's p99 rose from 153–199 ms to 203–208.
- **`aged` may be worse.** In round 3 it commits 8% less, and 18% less per server core. An update takes 1.17 to 1.23 attempts, against 1.11 in 0.4.0's two usable runs. The plan's p99 is lower in every run.

So these runs do not show that the four are no worse than in 0.4.0.

## Left to do

- Nothing was profiled here. [A later entry](ordinary-load.md) has the causes.
- Repeat the last four alone, at full size and on a quiet host, and `peak-b` with a longer warm-up.
- `drift --typed` was not compared, nor were `swarm` and `tool`.
