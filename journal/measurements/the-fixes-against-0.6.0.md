# The correctness fixes against 0.6.0

Did the fixes of 0.7.0 cost speed? The servers use a few percent more CPU. In about a third of the runs the workstations use a core more, and the one such run that was examined had a collector that never rested.

All ran on an otherwise idle virtual machine with 32 cores (AMD EPYC), with 200 workstations, 2,600 transactions a second and three nodes. Every answer was checked, and all were right.
Each run had 16 cores while another had the rest, and they shared a disk. **The runs are short**, 25 or 30 s after 20 s of warm-up, so they count the compiler and miss the store's merges. Each release used its own driver, and the newer one traces every wait.

    taskset -c 0-15 ./keelson bench --workload peak-a --server-heap-mb 4096 --warm-up-seconds 20 --seconds 30 --json

## In turn

0.6.0 (`4de1b10a`) → `e1df1487`, with `peak-a` beside `peak-b`. Latencies are p99s in milliseconds.

| workload | tx per server core-second | reads | updates | deck plan | workstations' µs per tx |
|---|---|---|---|---|---|
| `peak-a` | 2,726 → 2,763 | 4.9 → 5.0 | 7.1 → 7.6 | 10.1 → 9.1 | 627 → 602 |
| | 2,874 → 2,593 | 4.6 → 5.7 | 7.1 → 8.7 | 9.3 → 12.6 | 566 → **1,025** |
| | 2,593 → 2,363 | 4.9 → 5.8 | 8.0 → 9.2 | 10.2 → 11.4 | 660 → 722 |
| `peak-b` | 1,625 → 1,722 | | 10.5 → 10.8 | 12.3 → 16.8 | 692 → 724 |
| | 1,724 → 1,690 | | 12.0 → 41.7 | 19.8 → **119.8** | 691 → 763 |
| | 1,594 → 1,495 | | 12.1 → 14.7 | 15.3 → 19.7 | 774 → 873 |

The run with 119.8 ms missed the limits. Its cause is unknown, and it did not come again. All other runs held them.

## Side by side

The host seemed to slow down during that series, so both releases then ran the same workload at once, for 25 s. 0.6.0 → `5374c9e7`. In each second row they swapped cores.

| workload | tx per server core-second | reads | updates | deck plan | workstations' µs per tx |
|---|---|---|---|---|---|
| `peak-a` | 2,649 → 2,576 | 4.6 → 4.8 | 8.0 → 7.4 | 9.3 → 10.2 | 637 → 632 |
| | 2,926 → 2,892 | 4.5 → 5.4 | 6.9 → 9.3 | 8.6 → 10.2 | 573 → **1,008** |
| | 2,753 → 2,542 | 4.8 → 5.5 | 7.4 → 8.5 | 10.0 → 10.5 | 596 → **1,037** |
| `peak-b` | 1,492 → 1,477 | | 19.3 → 16.9 | 30.9 → 28.7 | 881 → **1,301** |
| | 1,638 → 1,624 | | 9.2 → 11.4 | 12.9 → 13.6 | 749 → **1,233** |
| | 1,823 → 1,700 | | 7.9 → 8.3 | 11.6 → 12.1 | 680 → 717 |

The servers did 1 to 8% less for each core-second in all six pairs. That is within 0.6.0's own spread, but its sign never changes. The cause was not sought. The nodes' new pings are a guess.

## The extra core

It came in 5 of those 12 runs, and in none of 0.6.0's 12. Six more of `peak-a` on `dd4f750a`, with a log of the collector and each thread's CPU, took 650, 657, **1,068**, 666, 579 and 572 µs.
In the slow one, one of the two worker processes had made 248 collections, where others made about 20. Shenandoah's threads took 16 s of CPU in 18 s, and under 1 s in the other runs. The transactions' own threads took a tenth more.

So the driver's generational Shenandoah can fall into collecting without pause. The workers [now use its single-generation mode](../decisions/the-load-generators-collector.md).

## Five nodes, with the leader killed

One run on `e1df1487`, on all 32 cores: `./keelson bench --workload peak-a --nodes 5 --server-heap-mb 4096 --seconds 30 --kill-node leader`.

Every answer was right, and the audit counted 177,390 writes. It committed 2,607 transactions a second, and nothing was starved, refused, in doubt or unserved.
The whole run held the limits, with p99s of 8.2 ms for reads, 17.4 for updates and 25.0 for the deck plan. The longest wait was 135 ms. Three seconds were over the limits, which held again 4 s after the kill.
