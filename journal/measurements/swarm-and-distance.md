# A swarm, needed bytes, distant engineers and a large ship

## The problem

On traffic with a busy area that moves, twelve servers had sent 71 KB a transaction and 3,500 changes a commit. No workload showed that, nothing said how much of it was needed,
no engineer could be far away, and a large ship kept all homes in its first 7.7 GB. The redesigns could not have been judged.

All figures are of release 0.4.0 under the new benchmark, on 32 vCPUs: three servers on 8 cores, 15 s, one run a row, a fresh seed each. Every answer was right. The host held the machine up in the rows with a star.

## Varying the swarm

| workstations | busy updates offered a second | varied | committed a second | KB shipped | KB needed | changes per transaction | per commit | update p99 with, without the plan, ms |
|---|---|---|---|---|---|---|---|---|
| 300* | 20 | the defaults | 3,922 | 60 | 29 | 36 | 596 | 18, 14 |
| 1,000* | 65 | the defaults | 9,955 | 52 | 37 | 58 | 1,236 | seconds |
| 300* | 195 | | 3,874 | 102 | 37 | 206 | 3,266 | 173, 221 |
| 300 | 195 | | 3,896 | 109 | 39 | 218 | 3,611 | 97, 78 |
| 600 | 195 | | 5,945 | 81 | 38 | 151 | 3,380 | seconds |
| 1,000* | 195 | | 5,546 | 58 | 42 | 85 | 2,031 | seconds |
| 300 | 195 | a jump every 30 s | 3,862 | 88 | 31 | 303 | 4,832 | 69, 71 |
| 1,000 | 195 | a jump every 30 s | 6,705 | 42 | 28 | 137 | 3,858 | seconds |
| 1,000 | 195 | `--rewrite-share 1` | 7,573 | 85 | 44 | 99 | 2,429 | seconds |
| 300 | 195 | `--typed` | 1,346 | 68 | 45 | 82 | 2,408 | seconds |
| 1,000* | 195 | `--typed` | 1,750 | 60 | 44 | 32 | 721 | seconds |
| 300 | 195 | Valkey | 3,930 | 52 | 39 | | | 91, 75 |

- **Changes per transaction follow the rate of edits,** and changes per commit follow the number of holders too. So 300 workstations whose updates all go to the busy area show each what one of 3,000 would see.
- **The defaults were kept.** At Keelworks' rate they give 58 to 109 KB and 2,000 to 3,600 changes a commit, on both sides of the 71 KB and 3,500 that the twelve servers showed while they too were behind.
  A longer stay sends more changes and fewer first reads.
- **A wrong guess: that changes are most of the bytes.** With a tenth of the edits, 60 KB are still shipped for 29 needed. The rest is presumably read ahead in vain, which was not measured.
- **A backlog flatters the ratio.** It falls from 2.8 to 1.4, as fewer edits commit. Compare `shipped_per_needed_byte` only between runs that carry their load.
- **The workstations fill before the servers.** A transaction costs them 2.8 ms, against 0.8 with Valkey, and over 9 ms typed. One machine therefore cannot run 1,000 of them. The typed cost was not profiled.
- Valkey does three times the work for each server core here. It pulls, and sends whole parts. Its figures for `peak-a` at saturation were 11,159 a second and 9,063 a core-second.

## Needed bytes

| option | outcome |
|---|---|
| Keep each workstation's old values, and compare | Doubles every cache. Used only in the test |
| Note each write's changed bytes in the shared ledger | Blind to other machines' writes |
| Derive the changed words from the object's number and version | Chosen. One integer for each object, shared while an assembly is as it was warmed |

It was 28 of 1,199 samples of a worker's Java code in `swarm`, and 49 of 971 in `peak-a`. It takes a part that is created in a deleted one's slot for a stale one, which is about one write in 300.

## The long link

| option | outcome |
|---|---|
| A second proxy in front of each node | A referral names the node's own address, and so leads around it |
| Wrapping the client's platform | Not the public client, and no use to a peer or a site node |
| A SOCKS5 proxy for whole processes | Chosen. A client that stopped using `java.net.Socket` would escape it, so a far commit in under one round trip fails the run |

A site node needs to dial through `LongLink.address()`, and its workstations then drop the link's JVM options. The figures are [below](#baselines).
In `peak-a` a warm far transaction takes one round trip, but the plan's median rises from 6 ms to 50 at 80 ms, and to 142 at 240. With links to follow, far workstations fall behind:
832 of about 3,250 a second committed in `drift` at 240 ms, and 554 of 975 in `swarm` at 80. Whether the client's limits or the benchmark's lanes fill first there was not traced.

## A large ship

Spacing whole homes evenly would have ended all sharing between neighbours, and made the large trial easier than the small. Their halves are spaced instead.
Popularity and the order of reviews are computed, with no table of the ship. The ledger of versions is sparse, but reading a hole of shared memory allocates it, so each page has a flag.
Drawing and the audit's choice are tested at 3.5 billion objects. The largest real run was `drift` on 100 million small parts, with 20 workstations on 4 cores:
it passed its audit, and its one full cache held 1,910 MiB. The catalogue of ids still grows with the ship, by 16 bytes for each run of consecutive ids.

## Valkey

The first driver let one transaction of a workstation use its connection at a time, which bursts and distance would have punished, so requests are now pipelined. It asked again only about the newest invalidations,
which need never end in a busy area, so each round now repeats the earlier ones' questions. It also fetched a head before its assembly, though both lie under one key.
It speaks RESP3 itself, since freshness rests on reading invalidations and replies in their one order. It does not send differences, which would cost its one thread more.

## Baselines

Release 0.4.0 on a 32-vCPU AMD EPYC virtual machine: three servers on 8 cores, `--seconds 15 --server-heap-mb 6144`, and 13 transactions a second from each workstation.
Each row is one run, and every run's answers were right. Times are p50/p99 in ms.

`swarm`, with Keelworks' 200 updates a second in the busy area. No run held the limits.

| workstations | committed of offered | read | update | KB shipped per transaction | per needed byte | changes per commit |
|---|---|---|---|---|---|---|
| 300 | all | 5.8/44 | 14/79 | 109 | 2.8 | 3,611 |
| 300, again | all | 6.2/56 | 16/213 | 102 | 2.7 | 3,266 |
| 300, `--typed` | 1,346 of 3,900 | seconds | seconds | 68 | 1.5 | 2,408 |
| 300, Valkey | all | 2.5/36 | 11/80 | 52, payload only | 1.3 | |
| 600 | 5,945 of 7,800 | seconds | seconds | 81 | 2.1 | 3,380 |
| 1,000 | 5,546 of 13,000 | seconds | seconds | 58 | 1.4 | 2,031 |
| 1,000, `--rewrite-share 1` | 7,573 of 13,000 | seconds | seconds | 85 | 1.9 | 2,429 |

From 600 up the workstations' 24 cores were full, and the servers used under 4. At 300, Keelson committed about 1,370 for each server core-second, and Valkey 4,035.

With `--far-share 0.25`. Only the first row held the limits.

| workload, workstations | round trip | head office's update | deck plan | far read | far update | link, KB per far transaction |
|---|---|---|---|---|---|---|
| `peak-a`, 1,000 | nobody far | 4.2/11 | 6.3/23 | | | |
| `peak-a`, 1,000 | 80 | 3.4/12 | 50/121 | 83/168 | 84/381 | 2.4 |
| `peak-a`, 1,000 | 240 | 3.5/56 | 142/449 | 244/725 | 247/1,737 | 2.6 |
| `drift`, 300 | 80 | 5.6/350 | 95/692 | 167/3,342 | 248/3,654 | 123 |
| `drift`, 1,000 | 240 | 7.1/1,917 | 2,769/7,078 | starved | starved | 65 |
| `swarm`, 300, as above | 80 | 21/22,807 | 3,457/14,680 | starved | starved | 246 |
