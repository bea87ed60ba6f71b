# The peak on six servers, after the redesign

**The question.** Does the new commit path carry `peak-b` at 40,000 a second on six servers of 8 cores within the limits, and if not, what fills first?
One machine of 32 cores cannot say: 3,000 workstations at that rate fill it alone, and the collapse of 0.4.0 came from the nodes' networks.
The smallest cluster that can is those six servers and twelve machines for the workstations, as in the measurements of 0.4.0.

**The answer is no.** It carries 96 to 98% of that load and refuses 2 to 3%, with a p99 of 0.8 to 2.4 s. On the same machines 0.4.0 carried 80 to 96%, with a p99 of 7 to 15 s.
CPU for a commit has not fallen. What fills is not a thread: it is the network's tunnel, and then attempts, since every longer wait loses more updates to their neighbours.

All runs had TLS, default settings, 3,000 workstations, `--cache-mb 34`, slots of 20 s, and right answers. Times are p50/p99 in ms. Each row is one slot, so the differences are indications.
The hosts took up to a third of some servers' CPU, and the bare round trip moved sevenfold between slots.

## First cluster

| build | offered | carried | refused | update | plan, and changes a second | attempts | server cores | bare round trip |
|---|---|---|---|---|---|---|---|---|
| the floor | 40,000 | all | | 24/131 | 15/43 | | 3.6 | |
| 0.4.0 | 28,000 | 27,859 | 0 | 69/1,556 | 171/897, 48 | 1.45 | 8.2 | 6.5/38 |
| | 40,000 | 39,882 | 0 | 80/3,097 | 113/410, 45 | 1.52 | 13.0 | 3.3/24 |
| | 40,000 | 36,595 | 0 | 176/9,241 | 1,012/2,441, 44 | 1.52 | 9.7 | 4.2/31 |
| `95d56ac0` | 28,000 | 28,007 | 4 | 27/134 | 56/122, 44 | 1.37 | 8.9 | 2.4/13 |
| | 40,000 | 29,450 | 0 | 2,114/16,908 | 10,748/17,302, 23 | 1.48 | 12.9 | 5.3/26 |
| | 40,000 | 30,524 | 3,469 | 1,851/13,042 | 7,635/14,942, 28 | 1.49 | 11.1 | 4.6/22 |
| | 55,000 | 34,054 | 12,230 | 5,603/17,039 | 9,241/18,743, 28 | 1.47 | 13.5 | 3.8/21 |
| the same with no deck plan, 15 s | 40,000 | 39,187 | 10,371 | 32/598 | | 1.45 | 11.1 | 2.0/21 |
| | 55,000 | 47,233 | 72,334 | 96/4,260 | | 1.64 | 13.9 | 4.6/24 |

The simulation had promised 44,000. It had even delays, and three things depend on that:

- Readers that missed a grace queued with the plan's writers, for 2 s ([the fix](../decisions/graces-and-slow-rounds.md#the-collapse-on-separate-machines)).
- The commit window took uneven delays for an overload ([the fix](commit-window.md)).
- The leader's thread was 73 to 81% busy, just under the load at which it hands work to other threads ([the fix](../decisions/the-leaders-review.md)).

## Second cluster

| build | offered | carried | refused | update | plan, and changes a second | attempts | server cores | bare round trip |
|---|---|---|---|---|---|---|---|---|
| the floor | 40,000 | all | | 37/137 | 91/369 | | 3.6 | |
| `6db09d0b`: the first and third fix | 28,000 | 27,459 | 13,934 | 49/946 | 140/1,294, 46 | 1.46 | 9.6 | 2.2/20 |
| | 40,000 | 33,298 | 87,597 | 680/7,274 | 3,080/9,241, 34 | 1.78 | 14.0 | 2.8/21 |
| | 40,000 | 33,805 | 98,909 | 150/3,686 | 2,261/7,471, 37 | 1.67 | 12.0 | 2.8/18 |
| | 55,000 | 32,658 | 302,304 | 371/8,651 | 3,621/9,568 | | | |
| 0.4.0 | 28,000 | 27,832 | 0 | 37/4,784 | 115/502, 49 | 1.37 | 8.0 | 2.8/35 |
| | 40,000 | 31,810 | 0 | 3,752/15,073 | 3,998/11,010, 38 | 1.61 | 12.1 | 4.6/46 |
| | 40,000 | 38,379 | 0 | 264/7,078 | 485/1,335, 46 | 1.54 | 12.2 | 4.4/24 |
| `42f069d4`: all three | 28,000 | 23,660 | 90,456 | 170/3,228 | 9,634/17,170, 22 | 1.70 | 10.6 | 13/50 |
| | 40,000 | 25,525 | 284,378 | 100/4,014 | 6,226/13,828, 33 | 1.76 | 11.7 | 7.4/48 |
| | 40,000 | 27,918 | 260,496 | 104/1,630 | 7,176/13,566, 33 | 1.74 | 13.0 | 4.7/40 |
| with graces that suit half the readers | 28,000 | 28,053 | 0 | 29/897 | 62/836, 44 | 1.44 | 10.2 | 1.7/7 |
| | 40,000 | 38,665 | 31,611 | 86/1,417 | 725/1,589, 53 | 1.64 | 14.0 | 2.9/14 |
| with no graces at all | 28,000 | 27,936 | 2,126 | 58/713 | 239/1,565, 44 | 1.42 | 10.4 | 2.9/15 |
| | 40,000 | 37,913 | 36,327 | 111/1,147 | 254/1,729, 47 | 1.52 | 13.2 | 3.5/21 |
| `841b16f6`, with graces that begin under 40 ms and end over 60 | 28,000 | 28,254 | 0 | 26/420 | 49/578, 45 | 1.37 | 9.5 | 2.0/13 |
| | 40,000 | 38,466 | 22,747 | 89/2,376 | 215/1,319, 46 | 1.54 | 14.2 | 2.7/21 |
| | 40,000 | 39,165 | 18,951 | 47/795 | 81/268, 46 | 1.52 | 12.2 | 2.3/21 |

**Long graces fed on themselves.** A grace follows the slowest tenth of the readers, and reached 150 to 250 ms. Every quick reader waited it out at the leader, a fifth of all decisions lost, and the losers' reservations slowed the next readers.
So an object whose readers are slow now has no grace. The slots of `42f069d4` also had the worst network, so they overstate the gain; those of `6db09d0b` are the fair comparison.
The bounds were then raised to 60 and 90 ms, since the simulated overload [failed its test](commit-window.md#a-flood-raised-the-usual-time) at 40 and 60, and again at 80 and 120. So they fit one seed, and have not run on separate machines.

The last build also ran `peak-a`, for 15 s: all of 40,000 on 5.6 cores, with reads at 19/217 while the bare round trip was 11/49. Offered 80,000 it committed 84,205, working off a backlog, with reads at 24/6,259.

## What this leaves

- **Graces have not earned their place on real machines.** Without any, the peak did as well. They gain only in the simulation, at short round trips, and they cost a weaker C9.
  Pools on the new path were not tried, since [their diff](../decisions/pooled-rounds.diff) no longer applies. Compare all three on a quiet network, and delete graces unless they win.
- Even with no plan, attempts are 1.45, and a commit costs 283 µs against the floor's 90. A decision takes two round trips between nodes, and one of those takes two to three bare ones.
- The tunnel's processes take over a core on each node but the leader. So the next gains are in packets: replicas that answer the leader, and the 3,000 reads of other nodes' shards a second.
- The window still refuses just below capacity.
- Twelve and 24 servers, runs of five minutes, faults, `drift`, `crowd` and `swarm` were not tried, since this question came first.

## One machine

Three alternating rounds, with 600 workstations, 10 s of warm-up and 10 s measured. `c4a0f135` has the redesign, and none of the fixes above.

| | build | per server core | update p99 | plan p99 | workstation µs |
|---|---|---|---|---|---|
| `peak-a` at 20,000, three nodes | 0.4.0 | 9,218, 8,539, 8,858 | 13, 11, 11 | 21, 17, 19 | 652, 669, 628 |
| | `c4a0f135` | 9,055, 9,126, 8,786 | 15, 13, 12 | 20, 18, 17 | 593, 576, 615 |
| `peak-b` at 12,000, six nodes | 0.4.0 | 2,230, 2,376, 2,503 | 81, 73, 27 | 60, 65, 31 | 1,068, 1,042, 952 |
| | `c4a0f135` | 2,023, 2,178, 2,365 | 373, 71, 36 | 322, 75, 73 | 1,075, 986, 930 |
