# Making the peers strong

A weak peer proves nothing, so the aim was the figures of an earlier, separate study on a quiet
machine, per server core-second at saturation:

| | `peak-a` | `peak-b` |
|---|---|---|
| PostgreSQL, the aim | 4,349 | 572 |
| PostgreSQL, this driver (median of three) | 3,575 | 909 |
| Ignite, the aim | 296 | 112 |
| Ignite, this driver (one run) | 501 | 196 |

Ours have the study's 1,000,000 objects and 8 server cores, but 32 transactions in flight, and 2% of
transactions still fetch a stray assembly. PostgreSQL's `peak-a` is 18% under the aim, and its worst
run 28%.

Transactions per server core-second, for each run, with 8 server cores of a 32-core AMD EPYC virtual
machine. 145 workstations have a ship of 1,000,000 objects. Ignite's two workloads ran at the same
time, each on half of the machine.

| peer | workstations | `peak-a` | `peak-b` |
|---|---|---|---|
| PostgreSQL | 145 | 3,575, 3,737, 3,146 | 909, 1,008, 893 |
| | 400 | 3,445, 3,685, 3,456 | 912, 987, 863 |
| with `--server-cores 4` | 400 | 3,656 | 1,019 |
| Ignite | 145 | 501 | 196 |
| | 400 | 589 | no figure: the run hung |

Ignite's rows are from `c2bc1df`, with one primary. Spread primaries, which the driver now has, were up to 37% slower.

## Tuning

Single runs of 6 to 10 s, per core-second. Repeats differ by 10% or more, so the small steps are
not proven one by one.

| PostgreSQL, 32 connections | `peak-a` | `peak-b` |
|---|---|---|
| fill factors 80 (objects) and 20 (assemblies) | 3,269 | 809, on another machine |
| objects loaded at 65, then the fill factor reset | 3,489 | |
| the assemblies' reset too | 3,531 | 821 |
| and `commit_delay` of 1 ms (kept) | 3,644 | 894 |
| that with 64 connections | 3,360 | |
| that on 4 server cores, with 16 and 32 connections | 3,918, 4,083 | |

PostgreSQL prunes a page whose free space is under what the fill factor reserves. A page loaded to
its fill factor is thus pruned after every update, and both standbys replay that. Reserved huge
pages were not tried. One whole series, on an overloaded host, gave 1,656 to 2,916 and was set aside.

| Ignite, 64 in flight, on a busy host | `peak-a` | `peak-b` |
|---|---|---|
| primaries spread over the nodes (kept) | 270 (465 on a quieter host, with 64 workstations) | 135 |
| with three stripes | 226 | |
| with an on-heap cache | 322 | |
| one primary (`c2bc1df`) | 429, stopped before its audit | 182 |

Unsolved: 5 of 11 runs with one primary hung while the workers connected and filled their caches,
and none of 6 with spread primaries. Both runs with one primary and an on-heap cache were among
them, so that cache was left off. Six more runs with one primary, on five cores with 80 or 200 workstations,
all got through, so there was no hung process to examine. The driver went back to spread primaries.
A weaker peer would flatter us, so the figures that we quote are still those with one primary.

## One cache for both

The peers' client knows a transaction's footprint, so a reader is one request and never runs twice.
Keelson's client is not told. A peer that could only run the body and then validate would send the
same statement, so this costs its servers nothing and spares its clients a rerun.

An assembly's version counts writes of objects, and its row lists the slots of the last 32. With
masks, SQL would have to expand bits into keys; a slice of that list goes straight into an index
condition.

## PostgreSQL's read statement

CPU per statement in one backend, for about 35 assemblies of which 4% had changed, in three
alternating rounds of 8,000 (a PL/pgSQL loop, so without the protocol):

| form | µs |
|---|---|
| `id = any(ids)`, the known version by `array_position` (kept) | 36, 46, 38 |
| the same by `width_bucket`, a binary search | 37, 30, 45 |
| a join with `unnest(ids, versions)` | 204, 202, 190 |
| versions only, fetching nothing | 20, 16, 18 |

So the statement is a small part of the 300 µs that a transaction costs. `perf` showed a flat
profile with 37% (`peak-a`) to 42% (`peak-b`) in the kernel, led by task switches and wake-ups; the
largest user function was `hash_search_with_hash_value`, at 8%.

## The deck plan decides both peers

| peer | the deck plan's writers | result on `peak-a` |
|---|---|---|
| PostgreSQL | optimistic, with back-off (`1e3954a`) | 104 attempts and 4.6 s at worst; 1,471 per core-second |
| | a rerun locks first, over four round trips (`4397038`) | 2 attempts, but a convoy: hot writes p50 300 to 350 ms |
| | they always lock first, in two pipelined round trips (kept) | hot writes p50 61 to 66 ms, at the full 50 a second |
| Ignite | optimistic, up to 64 at once (`1e3954a`) | 45 transactions a second |
| | pessimistic (`f140308`) | none: the plan was always locked, and every loop ended up retrying a read of it |
| | optimistic, one at a time in each process (kept) | 588 a second, with only 8.5 changes of the plan a second |

Locking helped PostgreSQL, and it was a wrong guess that it would help Ignite, which has no shared
locks: an optimistic reader that meets a lock fails and does not queue. At saturation Ignite does
not keep the plan's rate, so its figure is for a lighter workload than the others run.

One trap: with `prepareThreshold=-1`, the JDBC driver sends the wrong result formats for a prepared
statement of several commands. A threshold of 1 works.

## What the load generator costs

A worker spent 770 to 920 µs of CPU per `peak-a` transaction on Keelson at 8,000 a second. In the
profile 31% was the copy out of the cache, 25% finding the object, and under 10% the checks. Copying
400 bytes from random pages of 2.6 GB, with nothing else, took 88 ns with huge pages and 151 ns under
ZGC, whose heap is shared memory and gets none. Touching a page's lines ahead made it slower (97 to
121 ns). So workers use Shenandoah with huge pages, and memory limits what one machine can offer.
