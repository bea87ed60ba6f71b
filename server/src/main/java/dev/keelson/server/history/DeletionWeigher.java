package dev.keelson.server.history;

import dev.keelson.server.history.files.RefCount;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.support.CoreContext;
import it.unimi.dsi.fastutil.longs.Long2LongMap;

/**
 * Finds what the objects that a {@link Span} deleted take in its store snapshot. A deletion adds
 * almost nothing to memory or to a file, and yet the span holds the whole object. Without this one
 * span could outgrow the history's share, and all its commits would go at once.
 */
final class DeletionWeigher {
  /** However small the share, fewer deleted bytes than this are not worth a checkpoint. */
  private static final long LEAST_CUT_BYTES = 1 << 20;

  private final CoreContext context;
  private final History history;

  DeletionWeigher(CoreContext context, History history) {
    this.context = context;
    this.history = history;
  }

  /** Asks for a checkpoint once the open span has deleted half of what a part may hold. */
  void tick(long partBytes) {
    for (Span span : history.spans) {
      if (!span.unweighed.isEmpty() && span.hasStoreSnapshot() && !span.isBeingWeighed) {
        Long2LongMap slotsByPage = span.takeUnweighed();
        // No span holds more of a store than there is, and without a share none is kept.
        if (partBytes > 0 && storedBytes() > partBytes) {
          weigh(span, slotsByPage);
        }
      }
    }
    if (history.spans.getLast().deletedBytes >= Math.max(LEAST_CUT_BYTES, partBytes / 2)) {
      history.requestCheckpoint();
    }
  }

  private long storedBytes() {
    return history.shards().stream()
        .filter(past -> past.shard != CommitLog.SHARD)
        .mapToLong(past -> context.host().storedBytes(past.shard))
        .sum();
  }

  private void weigh(Span span, Long2LongMap slotsByPage) {
    StoredObjects before = span.storeSnapshot();
    RefCount references = span.storeSnapshotReferences();
    references.retain();
    span.isBeingWeighed = true;
    context
        .host()
        .readHistory(
            () ->
                slotsByPage.long2LongEntrySet().stream()
                    .mapToLong(page -> before.bytesOf(page.getLongKey(), page.getLongValue()))
                    .sum(),
            -1L,
            bytes -> {
              references.release();
              span.isBeingWeighed = false;
              if (bytes < 0) {
                slotsByPage.forEach(span::noteDeleted);
              } else {
                span.deletedBytes += bytes;
              }
            });
  }
}
