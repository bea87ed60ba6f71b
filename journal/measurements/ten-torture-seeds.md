# Ten new torture seeds after the correctness fixes

Nine passed, and one failed. No run lost a commit or gave a wrong answer, and none was repeated.

`./keelson torture --faults all --nodes N --seed SEED`, on `a004cf01`. Three ran at a time beside the whole test suite, at a load of up to 100 on 32 cores.

| seed | nodes | faults | acknowledged | lost | violations |
|---|---|---|---|---|---|
| 77001 | 3 | 8 | 85,048 | 0 | 0 |
| 77002 | 5 | 9 | 180,056 | 0 | 0 |
| 77003 | 3 | 6 | 99,141 | 0 | **2** |
| 77004 | 5 | 6 | 134,180 | 0 | 0 |
| 77005 | 3, without epoll | 6 | 146,002 | 0 | 0 |
| 77006 | 5 | 12 | 112,926 | 0 | 0 |
| 77007 | 3 | 15 | 130,836 | 0 | 0 |
| 77008 | 5 | 7 | 97,288 | 0 | 0 |
| 77009 | 3 | 10 | 97,732 | 0 | 0 |
| 77010 | 5, without epoll | 11 | 112,165 | 0 | 0 |

## Seed 77003

Two calls of one workstation gave up after their 4 s during `small-disks`. One had no answer from its gateway, and the other waited for a reservation.
Both ended within a second of the full node's having room again. The nodes' logs show no election and no dropped link then, and the whole cluster paused for 0.6 s at most.

**The cause is not known.** It resembles [the calls that time out on starved cores](../decisions/calls-that-timed-out-in-torture.md), which are a known issue, but no thread's waits were recorded. Running the seeds beside the test suite was a mistake, since it leaves that doubt.
Next, run ten new seeds on an idle machine, and try `small-disks` with a hot object as room returns.
