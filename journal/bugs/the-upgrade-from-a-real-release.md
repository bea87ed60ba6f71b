# No test upgraded from a real release

`RollingUpgradeTest` runs this build beside an edited copy of itself, so it cannot see what has changed since 0.5.0. An independent model tester tried the real upgrade, and `PreviousReleaseTest` keeps a shorter form of that run.

0.5.0's `init` and nodes found the cluster. A workstation of each release commits, reads, keeps baselines and holds one snapshot throughout, and no call may fail.
A leader of each release is killed in a mixed cluster, and the other release recovers its folder. All nodes go back, then forward. `upgrade finish` is refused early and works at the end, and 0.5.0 then refuses the folder.
The commits are replayed, and every read, snapshot and baseline is compared with that.

It passed at once: 72 s on four cores, and 123 s beside two audits on the same cores. It found no bug.
It has no site node, typed object, table or wiped disk, and no fault was planted to test its checks.
