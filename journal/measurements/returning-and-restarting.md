# A returning node, and a restart of all, on six servers

**The questions.** Both were [slow in 0.7.0](the-release-at-its-limits.md) with 3,000 workstations, and one machine of 32 cores cannot offer that load.

1. Why does a follower that was away for 20 s at three quarters of the peak need 88 s to count again?
2. After all nodes restart, does any have twice its share of the workstations 5 s after there is a leader, and does any call fail?

The smallest cluster that offers the load is six servers and 18 machines for the workstations, each of 8 cores.
