# Was the load itself the bottleneck?

**The question.** In [the last trial](real-traffic-on-six-servers.md), `drift`'s workstations used 70 of their 96 cores, beside the network's tunnels, and we had not looked.
Does the plan still starve with twice the machines for them? And does `peak-b` carry less than 0.4.0 on the same servers?
One machine cannot offer that load. The smallest cluster is six servers and 24 machines for the workstations, all of 8 cores.

**It was.** With 21 or 22 machines for the workstations, `drift` is carried and the plan has its rate. `peak-b` does better than in 0.4.0. No run held the limits, and nor did the floor.

All runs had TLS, default settings and right answers. They are slots of 15 s of `7906e282`, in the order of the table, with `--processes 1 --worker-jvm-arg=-XX:+AlwaysPreTouch`. Times are p50/p99 in ms.

| workload | offered | carried | refused | read | update | plan, and changes a second | server cores | bare round trip |
|---|---|---|---|---|---|---|---|---|
| the floor's `peak-a` | 40,000 | all | | 5.8/28 | 15/48 | 10/33 | 2.3 | |
| the floor's `peak-b` | 40,000 | all | | | 20/83 | 15/47 | 3.8 | |
| `drift` | 40,000 | all | 0 | 17/70 | 29/138 | 42/90, 51 | 8.7 | 4.1/15 |
| | 40,000 | 39,848 | 0 | 19/5,603 | 32/5,603 | 120/774, 47 | 8.4 | 4.7/19 |
| `peak-b` | 28,000 | 27,746 | 2,926 | | 51/1,892 | 174/623, 48 | 10.1 | 3.9/44 |
| | 40,000 | 34,702 | 42,597 | | 283/5,898 | 1,262/2,703, 49 | 14.5 | 6.1/47 |
| | 40,000 | 35,589 | 64,230 | | 193/6,095 | 3,195/6,619, 55 | 11.5 | 4.9/48 |
| `peak-a` | 40,000 | all | 0 | 12/354 | 23/261 | 64/208, 46 | 5.2 | 4.2/34 |
| | 40,000 | all | 0 | 11/348 | 19/237 | 49/151, 45 | 4.5 | 3.8/24 |
| `peak-b` on 0.4.0 | 28,000 | all | 0 | | 54/8,782 | 118/444 | 8.0 | 3.8/41 |
| | 40,000 | 35,100 | 0 | | 647/19,530 | 291/860 | 13.2 | 5.3/43 |
| | 40,000 | 33,790 | 0 | | 4,129/12,255 | 725/1,352 | 9.9 | 5.3/42 |
| `peak-b` again | 28,000 | all | 42 | | 34/1,212 | 101/473, 50 | 9.9 | 4.8/64 |
| | 40,000 | 36,501 | 47,795 | | 614/4,719 | 2,032/4,129, 43 | 14.8 | 6.3/41 |
| | 40,000 | 38,745 | 8,403 | | 110/2,261 | 191/979, 45 | 12.8 | 4.4/46 |
| `swarm` | 20,000 | 18,723 | 0 | 45/14,746 | 91/14,549 | 416/999, 51 | 9.9 | 6.4/69 |
| | 40,000 | 28,439 | 191 | 1,860/23,986 | 2,982/24,773 | 1,319/3,768, 50 | 12.6 | 7.1/77 |
| | 40,000 | 27,521 | 134 | 2,163/23,986 | 4,424/24,379 | 1,565/7,012, 50 | 12.4 | 6.8/85 |

- **One machine sets the p99.** In `drift`'s second slot, one of 22 had a median read of 272 ms and the others 13 to 40. The report now lists each machine, which would have saved the guesses of two trials.
- **One server's host took 35 to 47% of its CPU** in every run of `peak-b`, but not yet while the floor ran. That node called itself slow, sent its workstations away, and was called well again, six times in 100 s.
  Its backoff started afresh whenever the symptom changed between CPU and network. It no longer does. That change was not measured by itself.
- **`swarm` fills the servers' network.** A transaction needs 38 KB and is sent 38, and the nodes sent 1.37 GB a second, or 228 MB each. The bare round trip's p99 rose to 85 ms. All of 40,000 would take 2 GB a second.
  Holders of reservations are then slow, and the busy area's writers waited 0.8 s at the median. The plan kept its rate, where it had got 5 a second.
