package dev.keelson.client.internal.txn;

import dev.keelson.client.LimitExceededException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.cache.SeenVersions;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction's commit has to validate, within the limit on reads, and what each read is
 * for. Guarded by the view's lock.
 */
final class ReadSet {
  /** The attempt adds to these itself, after it has called {@link #onFirstRead}. */
  private final PageMasks ids;

  private int count;

  /** Null unless conflicts are explained, and once the transaction is closed. */
  private @Nullable SeenVersions seen;

  /** The branches of tables' indexes that were read only to find a leaf. */
  private @Nullable PageMasks branches;

  private @Nullable PageMasks kept;
  private @Nullable PageMasks preconditions;

  ReadSet(PageMasks ids, @Nullable SeenVersions seen) {
    this.ids = ids;
    this.seen = seen;
  }

  /** Counts an object that is about to join, and is at the cursor. */
  void onFirstRead(long id, Cursor at) {
    count(1);
    noteVersion(id, at);
  }

  void count(int more) {
    if (count + more > Limits.TRANSACTION_READS) {
      throw new LimitExceededException(
          "A transaction that can write reads at most %d objects. Use read or snapshot for more."
              .formatted(Limits.TRANSACTION_READS));
    }
    count += more;
  }

  /** Whether it keeps the version of each object, for the text of a conflict. */
  boolean keepsVersions() {
    return seen != null;
  }

  void noteVersion(long id, Cursor at) {
    if (seen != null && at.isNumbered()) {
      seen.add(id, at.number());
    }
  }

  /** The version that was read, if that was kept, or else the snapshot. */
  long versionOf(long id, long snapshot) {
    return seen == null ? snapshot : seen.versionOf(id, snapshot);
  }

  void markBranch(long id) {
    branches = branches == null ? new PageMasks() : branches;
    branches.add(id);
  }

  /** Has the commit validate an object even if it is a branch. */
  void keep(long id) {
    kept = kept == null ? new PageMasks() : kept;
    kept.add(id);
  }

  boolean hasBranches() {
    return branches != null;
  }

  /**
   * Removes and returns the branches that need no validation. A leaf's range of keys changes only
   * when the leaf is written. So once all leaves have been found, validating them is enough, and
   * the split of another leaf is no conflict.
   */
  ObjectSet removeBranches(PageMasks written) {
    ObjectSet removed =
        Objects.requireNonNull(branches)
            .without(written)
            .without(kept == null ? ObjectSet.EMPTY : kept.toSet());
    removed.forEach(ids::remove);
    return removed;
  }

  void setPreconditions(PageMasks objects) {
    preconditions = objects;
  }

  ObjectSet withoutPreconditions(PageMasks objects) {
    return preconditions == null ? objects.toSet() : objects.without(preconditions);
  }

  /** What a later attempt may reserve. */
  ObjectSet worthReserving(PageMasks created) {
    return withoutPreconditions(ids).without(created.toSet());
  }

  /** Lets the next transaction use its arrays, if it keeps versions. It is not used after this. */
  void recycle(Cache cache) {
    if (seen != null) {
      cache.spares.giveBack(ids);
      cache.spares.giveBack(seen);
      seen = null;
    }
  }
}
