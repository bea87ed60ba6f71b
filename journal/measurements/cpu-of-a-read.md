# The CPU of a warm read

**The problem.** `peak-a` did about 9,000 transactions for each server core, as 0.4.0 and Valkey did, at 1.8 times the floor's CPU. The goals were 1.2 times the floor,
then twice Valkey's work, and a workstation that costs no more than a peer's. **None is met.** At the peak the servers cost as much as those of 0.4.0, or a little more. This page says where that goes.

Unless a line says otherwise, a run is `./keelson bench --workstations 600 --rate 20000 --server-heap-mb 6144`, with 10 s of warm-up and 9 to 12 s measured, on an otherwise idle
virtual machine of 32 vCPUs. Threads' CPU is from `/proc`, in µs for each transaction. Times are p50/p99 in ms. Every run's answers were right. Each table is from one machine.

## Where it went

`cef63333`, four runs:

| servers' threads | µs | wake-ups | workstations' threads | µs | wake-ups |
|---|---|---|---|---|---|
| the three main threads | 70 to 74 | 0.30 | the benchmark's, with the bodies | 399 to 424 | 2.7 |
| the leader's gateways, apart | 15 | 0.14 | the client's readers | 92 to 99 | 1.35 |
| the optimizing compiler | 12 to 15 | | the benchmark's schedule | 32 | 0.58 |
| the logs | 13 | 0.29 | the compiler | 22 to 35 | |
| checkpoints and the history | 5 to 17 | | the client's ticks | 21 to 24 | 0.5 |

A transaction took 0.95 read indexes, 0.19 refreshes, 0.05 commits and 0.02 fetches. The nodes made 1.52 writes to sockets, 0.42 batches, 0.18 quorum reads and 0.08 fsyncs for it, and sent 2.9 KB.

Profiles with the kernel's frames could be taken only on a few overloaded cores, so they give rough shares. Of a main thread, sending was 23%, receiving 5%, and polling and sleeping 10%.
Reading, checking and answering clients' calls was under a tenth. The 5% of updates cost about two fifths of all server CPU but the compiler's. Ticks were 7% of a main thread, and with TLS that was 11%.
No method of ours had 3%.

## What was kept

**One round trip for a read of the deck plan.** Such a read asked for its read index at the plan, and for a refresh after its body (promise 4). That was a sixth of all requests.
Now each read index brings the plan's differences, so the next read finds a whole copy, runs on it, and runs again on the answer. A client does so only while its bodies take under
a millisecond or a round trip, under a fifth of them fetch, and the differences are under 2 KiB (`StartPolicy`, `Heat`). In `drift` most reads fetch, so it is rare there.

Refreshes fell from 0.19 to 0.013 a transaction, and to 0.055 at 13 transactions a second for each workstation. Bytes rose by 3%, and runs of a body from 1.04 to 1.17.
We expected the rerun to be cheap, since its data has just been read. It is not, perhaps because it wakes on another core: the benchmark's threads took 10 to 60 µs more.

**Half the batches on a follower.** A batch costs about 80 µs however little it holds, and quorum reads are 0.9 ms apart anyway. A lone client that calls in a loop must not pay for that, nor must commits.
So `Crowd` counts the calls that come long after their connection's last answer, against all others. It was [later deleted](ordinary-load.md).

One run each, with `-Dkeelson.threading=shared`. The host was busy in the first row's four runs, which also differ in the compiler's options:

| | main threads, µs | batches | writes | read |
|---|---|---|---|---|
| before | 87 to 94 | 0.26 | 1.45 | 2.8/11 to 4.0/23 |
| longer batches | 77 | 0.18 | 1.42 | 3.3/9.2 |
| and one round trip | 70 | 0.19 | 1.25 | 3.0/10.3 |

**A tick on the timer's own thread,** while the client is quiet and its lock is free. That thread and the workers fell from 23 µs to 12, and from 49 to 20 at 13 transactions a second.

**No fence after a cached read,** and no streams for each entry of the log. Each was 2 to 3% of a profile. Neither shows beside the noise.

All of these together, one run each, with the default threading. All are from before [the correction](#the-gain-cost-the-limit):

| | | per server core | main and gateways, µs | workstation, µs | read | plan |
|---|---|---|---|---|---|---|
| `peak-a`, 600 at 20,000 | before | 7,713 | 89 | 601 | 2.4/6.9 | 6.4/19 |
| | after | 8,469 | 71 | 688 | 3.0/9.7 | 11/46 |
| `peak-a`, 400 at 5,200 | before | 3,756 | 188 | 765 | 1.8/6.1 | 4.5/12 |
| | after | 4,129 | 153 | 734 | 2.2/6.1 | 6.2/14 |
| | Valkey | 6,108 | | 536 | 1.2/5.5 | 6.2/23 |
| `drift`, 400 at 5,200 | before | 2,855 | 245 | 1,538 | 2.7/8.6 | 6.0/16 |
| | after | 3,094 | 223 | 1,421 | 2.9/8.9 | 6.3/18 |

## The gain cost the limit

That build also kept a leader of readers on one thread until it was 75% busy, instead of 55%. The next sent a quorum read's messages before encoding the answers, and had the leader's paced entries.
Three alternating rounds of 8 s. The floor has the one round trip and the longer batches. Valkey 9 ran saturated for 5 s, with 300 workstations and `--server-cores 4`, and carried about 10,000 a second.

| | per server core | workstation, µs | read p99 | within the limits |
|---|---|---|---|---|
| 0.4.0 | 8,469, 8,129, 8,907 | 629, 702, 650 | 6.6, 7.3, 6.7 | 3 of 3 |
| that build | 9,214, 8,508, 9,008 | 610, 668, 602 | 10.9, 10.1, 9.7 | **1 of 3** |
| the floor | 18,800, 20,300, 20,800 | | 3.7, 3.8, 3.6 | |
| Valkey | 8,594, 8,065, 8,447 | 632, 612, 565 | 12, 12, 13 | 0 of 3 |

So 5% of the CPU had cost 3 ms of the tail. Batches are now stretched only while they are light, where that gains most and left the p99 alone. The leader's threshold and the early sending
were taken out again ([the diff](lazy-under-load.diff)). Three alternating rounds of the result, on another machine:

| | per server core | main and gateways, µs | workstation, µs | read p99 | plan p99 |
|---|---|---|---|---|---|
| 0.4.0 | 8,549, 9,917, 8,845 | 82, 76, 71 | 632, 609, 612 | 7.1, 5.9, 7.6 | 19, 13, 18 |
| corrected | 8,354, 9,301, 8,234 | 82, 69, 85 | 620, 575, 616 | 6.9, 6.5, 6.9 | 19, **54**, 15 |

In the first and last run the leader's gateways had threads of their own, which 0.4.0's do not at this load. That costs 14 µs, more than all the rest saves. In the second they did not,
and the reads' p99 was as good, so the longer batches had probably caused the tail. But that run had one bad second, which took the plan over its limit. Four of the five runs
with the higher threshold had such seconds too, and none was traced. The lighter loads were not run again after the correction.

## What was not kept

| option | result |
|---|---|
| Batches of 1.0 to 1.2 ms on the leader too, and fsyncs 4 ms apart | 9,573, 10,522 and 9,735 for each core, against 7,803, 7,337 and 7,914. But reads took 3.7/10.5 and the plan 21/49, and all three runs missed the limits |
| Fsyncs 1.6 times as far apart in a crowd | The logs fell from 12.0 µs to 9.6, and the plan's median rose from 11 ms to 18 |
| One polling thread for all of a process's clients, as the floor and Valkey's driver have | We guessed that waking a thread for each answer cost the servers 8 µs or more. Readers on virtual threads halved those wake-ups, and the main threads took 69 µs against 70. The workstations gained nothing either |
| No speculation in the compiler (`-XX:PerMethodTrapLimit=0`) | A fifth of the deoptimizations, and the compiler at 10 µs. With half the inlining and no unrolling too, 4 |
| Compiling sooner, or later | No gain in that window |

After 38 s of warm-up the compiler takes 4 µs with the present options, and the main threads take what they did. So those options would improve short benchmarks, and risk the tight loops of a node that runs for months.

## Lost locks after a restart of all nodes

We took this for a matter of TLS handshakes, and meant to keep session tickets across restarts. But in the first 30 s of nodes that 3,000 workstations connect to, the handshakes' threads took 6% of the CPU, and the two compilers 38%.
With nodes and clients on four cores of an overloaded machine, all 3,000 locks were lost in every run, at `cef63333` too. Raising the optimizing compiler's thresholds tenfold brought all back to work
after 27 and 28 s instead of 35 and 30, and saved no lock. It is not fixed.

## Left to do

- Trace those bad seconds, and then keep a leader of readers on one thread. That is worth a tenth.
- The updates are the largest part. A value is still copied a dozen times, and a checkpoint with its history costs about 3 µs for each version on each replica.
- A workstation pays for a second wake-up in each round trip, since a reader's thread takes the answer. A caller that read for itself would have to survive interrupts, overflowing stacks and starved carriers inside TLS.
- A follower that began each batch just after the leader's message might let the leader take long batches too, with no longer reads.
- None of this has been measured on separate machines, or with TLS. Allocations and the floor's system calls were not counted under a sound load.
