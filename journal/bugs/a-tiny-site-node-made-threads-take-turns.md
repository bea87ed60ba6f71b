# A site node with little memory made threads take turns

**Found by** the simulation, whose seed 2792 failed on `e54754c3`: a bulk load fell behind its round trips.

**How it showed.** Two threads of one workstation missed page after page through a site node, 164 ms from the cluster. Each miss took 330 ms, since the site node began it only when the other thread's had been answered.

**Cause.** Waiting fetches may pin a quarter of the site node's memory, and one workstation a quarter of that. With 1 MiB or less, that is one page, and so one fetch at a time. The rule is in 0.6.0 too. Changes of timing led this seed to it.

**Fix.** The budget of small fetches is at least 16 pages, so four misses of a workstation share a round trip. A site node with 4 MiB or more behaves as before. A smaller one may pin up to 16 pages where it pinned fewer. The checker is unchanged.
