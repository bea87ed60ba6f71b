# Baselines and snapshots against a plain model

The random simulation missed every way in which 0.5.0 lost a baseline. `PinsUnderFaultsTest` aims at them, and excuses no loss.

Each seed keeps, drops and reuses baselines and opens snapshots on three to five nodes, and records a plain map for each. Five times it then picks a fault:
all disks fill and all nodes crash, a laptop sleeps on tight disks, the only replica with everything stays away, or a disk is lost. It repeats old `keep` requests and scans every pin.
In the end it replaces each disk in turn, and scans again.

All twelve seeds of its first form failed on 0.5.0's server. With one fix taken out at a time:

| without the fix for | seeds of twelve that fail |
|---|---|
| [A full disk](../bugs/a-full-disk-erased-a-baseline.md) | 1 |
| [A returning node](../bugs/two-outages-erased-a-baseline.md) | 5 |
| [A sleeping laptop](../bugs/a-sleeping-laptop-lost-its-snapshot.md) | 5 |
| [An overdrawn disk](../bugs/an-overdrawn-disk-kept-a-snapshot-in-memory.md) | 5 |
| [A late `keep`](../bugs/a-dropped-baseline-came-back.md) | 9 |

At first it missed the full disk, since it idled between the `keep` and the filling.

Its disks are simulated, with no merges and no real reserve. It flips no bits, and takes no backups. Where the reserve fits no history, it opens no snapshot in the last two seconds, since [a full disk may end that](../bugs/an-overdrawn-disk-kept-a-snapshot-in-memory.md).
