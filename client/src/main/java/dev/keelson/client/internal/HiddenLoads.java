package dev.keelson.client.internal;

import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.undo.Undo;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.CommitLogReader;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Ids;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps a group from undoing a step of an import or a copy whose journal it cannot read. A load
 * writes only objects of its own, and the nodes of tables. So a commit that changed any older
 * object is no step, and any other that was made meanwhile may be.
 */
final class HiddenLoads {
  private HiddenLoads() {}

  static void checkIsNoStep(PastReads reads, long commit, long[] ids) {
    if (!reads.cache().rights().isRestricted()) {
      return;
    }
    ClientHistory.rootsAt(reads, commit)
        .forEach(
            (root, journal) -> {
              if (ReservedRoots.isOfJournal(root)
                  && !reads.cache().rights().mayRead(Ids.page(journal))
                  && !anyExists(reads, before(reads, root, commit), ids)) {
                throw new UndoRefusedException(
                    commit,
                    "It may be a step of an import or a copy, which a group cannot tell. Have it undone with credentials that are not a group's",
                    List.of());
              }
            });
  }

  /** The last commit without this root, or where the history begins. */
  private static long before(PastReads reads, String root, long commit) {
    long bucket = Roots.bucketOf(root);
    try {
      for (long at = commit; ; ) {
        Copy copy = reads.objects(at, bucket).getOrDefault(bucket, Copy.NEVER_USED);
        if (!Undo.rootsIn(copy.value()).containsKey(root)) {
          return at;
        }
        at = copy.number() - 1;
      }
    } catch (SnapshotTooOldException e) {
      return new CommitLogReader(reads).oldest();
    }
  }

  private static boolean anyExists(PastReads reads, long commit, long[] ids) {
    boolean[] exists = {false};
    reads.forEachObject(
        commit,
        Arrays.stream(ids).filter(BaseView::isObject).toArray(),
        (id, copy) -> exists[0] |= copy.value() != null && !Membership.isInternal(copy.value()));
    return exists[0];
  }
}
