# A full disk erased a baseline

**Found by** an independent model tester, on 0.5.0.

**How it showed.** The newest commit was kept as a baseline, and work went on for a moment. Another program filled all disks, and the nodes were restarted in good order.
The baseline was still listed and `status` was healthy, but reading it threw `SnapshotTooOldException`.

**Cause.** A commit at a checkpoint's edge lies in two spans. The pin held the newer one, so the older, saved one went for room. The full disk then declined the newer span's file.
Its store snapshot still showed the baseline, but a checkpoint listed only saved spans, and the next start released it. Running out of memory dropped such a span too, with no restart.

**Fix.** A span's store snapshot is a durable copy of its first commit, with or without a file. Every checkpoint lists it as that, and a pinned span that leaves memory shrinks to it.
The same rule, that a pin holds a durable copy until another exists, was broken in two more places, found by reading:

- A patch that began at a pinned commit took the pin from its span, though the patch was unsaved or led nowhere. A pin now holds the spans along its chain of patches, and a read takes the longest chain that ends on disk.
- A damaged span went before the patch that replaced it was saved. This one has no test of its own.

**The option not taken.** Pinning the older span as well would have kept a whole file for each such baseline. It would also have needed a second rule for [archives](dropping-a-baseline-risked-the-others.md).

**Cost.** A declined span's store snapshot outlasts a restart until retention drops it. No format changed.

**Tests.** In the server's `HistoryTest`, `aBaselineAtACheckpointOutlastsADiskThatDeclinesTheNextFile` and `aPatchThatLeadsNowhereTakesNoPinFromItsSpan`. Also [the model test](../measurements/pins-against-a-model.md).
