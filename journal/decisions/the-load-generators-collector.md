# The load generator's collector has one generation

**This still holds.**

## The problem

In [5 of 12 runs](../measurements/the-fixes-against-0.6.0.md#the-extra-core) a worker's generational Shenandoah collected without pause, and took a whole core. Once it crashed while marking.

We suspected that the driver's tracing or the new client kept more alive. The log of a worker with 100 workstations does not support that: 3.4 GB of its 5.7 were alive.
But filling the caches had promoted another 1.5 GB that then died. A young cycle starts whenever under a tenth of the heap is free, and each freed about 0.1 GB, so they ran back to back:

    Trigger (Young): Free (384M) is below minimum threshold (571M)
    GC(12) Concurrent cleanup (Young) 5103M->4978M(5712M)
    Trigger (Young): Free (433M) is below minimum threshold (571M)

That ended only when the old generation had grown enough to be marked. Our explanation of the bad runs is that the filling ended just short of that trigger, after which the old generation hardly grows.
We saw the state for some seconds, and did not catch a run that stayed in it. Why 0.6.0's runs never did is not known.

## Options

| option | |
|---|---|
| A larger heap, or a full collection after the filling | Not tried. Memory limits what one machine can offer, and the crash would stay |
| ZGC | It gets no huge pages, which [slows cached reads](client-cache.md) |
| **Shenandoah with one generation (chosen)** | Every cycle frees all garbage, so there is no such state. Marking a worker's packed caches takes 0.15 s |

Single runs of 20 to 22 s on four cores of a shared machine, with servers and worker together. The peers get the same options.

| | generational: workstations' µs per tx | read p99, ms | one generation | read p99 |
|---|---|---|---|---|
| `peak-a`, 100 workstations | 716 | 8.3 | 739 | 7.3 |
| `peak-a` on Valkey, 100 | 462 | 3.1 | 463 | 3.1 |
| `drift --typed`, 40 | 4,115 | 198 | 3,207 | 22 |

Valkey's worker made no cycle while it was watched, in either mode. It has an object for each value, so a long run will pay more for each cycle than Keelson's does.
To run an earlier release's driver alike, give it `--worker-jvm-arg=-XX:ShenandoahGCMode=satb`.
