package dev.keelson.server.history;

import dev.keelson.server.history.files.RefCount;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.support.CoreContext;

/**
 * Finds by how much a {@link Span} shrank the objects of its store snapshot. A deletion or a small
 * value adds almost nothing to memory or to a file, and yet the span holds the whole old object.
 * Without this one span could outgrow the history's share, and all its commits would go at once.
 */
final class ShrinkageWeigher {
  private final CoreContext context;
  private final History history;

  ShrinkageWeigher(CoreContext context, History history) {
    this.context = context;
    this.history = history;
  }

  /** Weighs the new writes, if the store is larger than what one span may hold. */
  void tick(long partBytes) {
    boolean hasShare = context.host().history().budget().shareBytes() > 0;
    for (Span span : history.spans) {
      if (!span.unweighed.isEmpty() && span.hasStoreSnapshot() && !span.isBeingWeighed) {
        FirstWrites writes = span.takeUnweighed();
        // No span holds more of a store than there is, and without a share none is kept.
        if (hasShare && history.storedBytes() > partBytes) {
          weigh(span, writes);
        }
      }
    }
  }

  private void weigh(Span span, FirstWrites writes) {
    StoredObjects before = span.storeSnapshot();
    RefCount references = span.storeSnapshotReferences();
    references.retain();
    span.isBeingWeighed = true;
    context
        .host()
        .readHistory(
            () -> writes.shrinkageOf(before),
            -1L,
            bytes -> {
              references.release();
              span.isBeingWeighed = false;
              if (bytes < 0) {
                span.unweighed.addAll(writes);
              } else {
                span.shrunkBytes += bytes;
              }
            });
  }
}
