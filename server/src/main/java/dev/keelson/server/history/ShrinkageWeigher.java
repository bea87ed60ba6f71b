package dev.keelson.server.history;

import dev.keelson.server.history.files.RefCount;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.support.CoreContext;
import java.util.Optional;

/**
 * Finds by how much a {@link Span} shrank the objects of its store snapshot. A deletion or a small
 * value adds almost nothing to memory or to a file, and yet the span holds the whole old object.
 * Without this one span could outgrow the history's share, and all its commits would go at once.
 */
final class ShrinkageWeigher {
  /** A commit is heavy from this fraction of a part on, and from this size. */
  private static final int HEAVY_PARTS = 4;

  private static final long LEAST_HEAVY_BYTES = 1 << 20;

  private final CoreContext context;
  private final History history;

  ShrinkageWeigher(CoreContext context, History history) {
    this.context = context;
    this.history = history;
  }

  /** Weighs the new writes, if they or the store are large beside what one span may hold. */
  void tick(long partBytes) {
    boolean hasShare = context.host().history().budget().shareBytes() > 0;
    long heavyBytes = Math.max(LEAST_HEAVY_BYTES, partBytes / HEAVY_PARTS);
    for (Span span : history.spans) {
      if (!span.unweighed.isEmpty() && span.hasStoreSnapshot() && !span.isBeingWeighed) {
        FirstWrites writes = span.takeUnweighed();
        // No span holds more of a store than there is, and without a share none is kept.
        if (hasShare && (history.storedBytes() > partBytes || writes.bytes() > heavyBytes)) {
          weigh(span, writes, heavyBytes);
        }
      }
    }
  }

  private void weigh(Span span, FirstWrites writes, long heavyBytes) {
    StoredObjects before = span.storeSnapshot();
    RefCount references = span.storeSnapshotReferences();
    references.retain();
    span.isBeingWeighed = true;
    context
        .host()
        .readHistory(
            () -> Optional.of(writes.weigh(before, heavyBytes)),
            Optional.<FirstWrites.Weight>empty(),
            weight -> {
              references.release();
              span.isBeingWeighed = false;
              if (weight.isEmpty()) {
                span.unweighed.addAll(writes);
              } else {
                span.shrunkBytes += weight.get().shrunkBytes();
                span.lastHeavyCommit =
                    Math.max(span.lastHeavyCommit, weight.get().lastHeavyCommit());
              }
            });
  }
}
