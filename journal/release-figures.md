# The comparison made for 0.1.0

Keelson here is `ec8346f`, with three servers and all workstations on a 32-vCPU AMD EPYC virtual machine with 125 GB, over loopback, with fsync and without TLS.
Latencies are p99 in ms. [performance.md](../docs/performance.md#against-the-peers) has the current comparison. There the release did less per core than here, at
fixed rates on a noisy host, while PostgreSQL did about the same on `peak-a`.

## Against the peers

Three alternating rounds on a machine that ran nothing else. Keelson and its [baseline](baseline.md), `94c6dad`, are each at the highest rate that held the limits. Medians are bold.

| `peak-a` | tx/s | per server core | read | update | deck plan |
|---|---|---|---|---|---|
| Keelson | 35,326 | 17,299 | 6.6 | 19 | 17 |
| | 35,167 | **15,100** | 6.4 | 18 | 18 |
| | 35,790 | 14,710 | 6.2 | 41 | 45 |
| PostgreSQL, saturated | 17,237 | **4,444** | 4.1 | 83 | 58 |
| | 17,488 | 4,505 | 3.8 | 91 | 72 |
| | 15,378 | 3,964 | 4.2 | 113 | 94 |
| the baseline | 25,355 | **8,897** | 6.3 | 14 | 23 |
| | 24,103 | 9,089 | 4.8 | 13 | 16 |
| | 26,118 | 8,761 | 5.7 | 14 | 26 |

| `peak-b` | tx/s | per server core | update | deck plan |
|---|---|---|---|---|
| Keelson | 12,103 | 4,312 | 27 | 29 |
| | 14,023 | 5,848 | 22 | 21 |
| | 14,260 | **5,601** | 23 | 25 |
| PostgreSQL, saturated | 3,965 | 1,122 | 37 | 31 |
| | 3,957 | **1,106** | 37 | 31 |
| | 3,255 | 925 | 46 | 36 |
| the baseline | 7,150 | 2,504 | 17 | 33 |
| | 9,333 | 3,120 | 19 | 34 |
| | 9,501 | **2,886** | 19 | 35 |

Round by round the ratio to PostgreSQL was 3.89, 3.35 and 3.71 on `peak-a`, and 3.84, 5.29 and 6.06 on `peak-b`.

    ./keelson bench --workload peak-a --workstations 1000 --rate max --seconds 10 --warm-up-seconds 15     # and peak-b
    ./keelson bench --workload peak-a --store postgres --workstations 400 --rate saturate --server-cores 4 --seconds 10

- The searches rejected full runs of `peak-a` at about 42,000 a second, and of `peak-b` at 14,295, 16,506 and 16,818. Two of those three fell into a backlog.
- PostgreSQL has the number of cores at which it does best per core. A saturated run is a closed loop, so its latencies leave out queueing.
- Keelson has more workstations than PostgreSQL, since it carries more load, and fewer would conflict more.
- Keelson's figure per core rises with load, because up to one core is a fixed cost.
- Ignite did 501 to 589 per core on `peak-a` and 196 on `peak-b`, in [separate runs](peers.md).

## Profile

Where the time goes: sending and receiving take half of a node's CPU in `peak-a` and over a third in `peak-b`, and the log and checkpoints a sixth of the latter. No part of the logic
takes over 7%. A node's one thread fills at about 20,000 `peak-a` or 8,000 `peak-b` transactions a second on a faster machine.
