# Real traffic on six servers

**The questions.** Do `drift`, `crowd` and `swarm` hold the limits at 40,000 a second, and do graces beat no graces where delays are uneven?
3,000 workstations at that rate fill a machine of 32 cores alone. The smallest cluster that can answer is six servers and twelve machines for the workstations, all of 8 cores.

**None of the three holds the limits, and neither does `peak-b`.** Graces did not win, and were deleted.

All runs had TLS, default settings and right answers. Each row is one slot of 15 or 20 s at 40,000 offered, unless it says otherwise. Times are p50/p99 in ms.
The network was poor throughout: compare the bare round trips, which were about 2/11 in the best slot.

## First cluster

Caches had 34 MB in `peak-b` and 45 elsewhere. Hosts took up to 29% of a server's CPU.

| workload | build | carried | read | update | plan, changes a second | server cores | bare round trip |
|---|---|---|---|---|---|---|---|
| `peak-b` at 28,000 | `cef63333`, with graces | all | | 25/121 | 44 | 9.0 | 2.2/11 |
| | without graces | 27,680 | | 79/856 | 39 | 9.9 | 5.1/24 |
| `peak-b` | with | 32,682 | | 1,606/7,078 | 28 | 12.3 | 2.9/20 |
| | without | 30,363 | | 131/1,417 | 39 | 12.8 | 7.7/42 |
| `crowd` | with | all | 31/1,606 | 67/1,638 | 34 | 6.7 | 4.1/22 |
| | without | all | 17/1,417 | 31/1,491 | 53 | 6.5 | 6.2/24 |
| `drift` | 0.4.0 | 37,314 | 24/24,379 | 46/24,642 | 10 | 7.6 | 3.3/15 |
| | with | 37,882 | 54/13,500 | 108/13,566 | 10 | 8.3 | 5.3/25 |
| | without | 38,711 | 26/20,185 | 51/20,054 | 8 | 8.1 | 4.4/21 |
| `swarm` | without | 22,172 | 8,094/29,098 | 10,813/31,719 | 5 | 9.7 | 4.7/87 |

**The plan starved in `drift`,** in 0.4.0 too. No thread was over half busy, and the servers' own waits were 6 to 22 ms, but a change of the plan took 0.6 to 1.6 s to be decided.
We first blamed the tunnel's bandwidth. [The first trial of size](trials-of-size.md) ruled that out: it starved with four times the servers and 60% of the bytes.
A few slow readers were holding their reservations. [Busy pages](../decisions/busy-pages.md) has the fixes.

## Second cluster

Hosts took 35 to 50% of two servers' CPU, and even the floor fell behind (85/479). `a660210e` carried 24,000 of 28,000 there, and 28,000 to 32,000 of 40,000 to 55,000, with p99s of 7 to 12 s.
Its `peak-a` had reads at 33/4,751, and carried 59,000 of 80,000. So two slow nodes of six slow everybody.

We then took as servers six of 21 machines whose hosts had taken little, and ran `54efb509`. The floor's updates took 41/211 there, and **its own plan 1,524/2,359**. Caches had 70 MB in `drift` and `swarm`.

| workload | carried | refused | read | update | plan, and changes a second | server cores | bare round trip |
|---|---|---|---|---|---|---|---|
| `drift`, first slot | all | 0 | 67/9,896 | 112/9,961 | 8,520/14,680, 17 | 11.8 | 6.4/32 |
| second slot | all | 0 | 46/272 | 76/467 | 117/330, 45 | 10.0 | 6.1/45 |
| `swarm` | 25,562 | 91 | 6,488/23,855 | 8,290/25,166 | 18,219/26,083, 5 | 12.7 | 8.2/43 |
| `peak-b` at 28,000 | 27,629 | 2,012 | | 100/1,139 | 236/1,327, 38 | 14.3 | 6.4/36 |
| `peak-b` | 29,997 | 56,800 | | 1,458/7,307 | 7,012/13,042, 25 | 15.0 | 8.1/41 |
| | 33,559 | 44,854 | | 954/7,045 | 6,095/10,748, 28 | 15.5 | 8.2/39 |

## What this leaves

- `drift`'s second slot is the only good one, and its caches were larger too. So the fixes' own gain is not shown.
- **A first slot has been worse than the second** in `drift` and in the trials of size. Cold code or untouched memory in the load's own processes may be why, and `swarm` and `crowd` had only first slots. Run several.
- `peak-b` carried less than the 38,500 to 39,200 of [the last trial](six-servers.md), on a network three times as slow. No older build ran on these machines, so a regression from rounds of the log is not ruled out.
- `swarm` takes 3.8 requests and two waits for data in each transaction, and sends 130 MB a second from each server. What fills there is not known.
