package dev.keelson.client.internal;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Undoes;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Keeps the database as it was before and after a commit while that is undone in parts. So an undo
 * that has stopped can end even when the history has dropped its commit. A group may name no
 * baselines, and has only the history.
 */
record UndoBaselines(PastReads reads, long commit) {
  /** The caller pins both commits meanwhile. */
  void keep() {
    if (mayBeKept()) {
      new Baselines(reads).begin(nameOf("before"), commit - 1);
      new Baselines(reads).begin(nameOf("after"), commit);
    }
  }

  boolean exist() {
    return mayBeKept()
        && new Baselines(reads).names(nameOf("before"), commit - 1)
        && new Baselines(reads).names(nameOf("after"), commit);
  }

  void drop() {
    try {
      dropIfOf(nameOf("after"), commit);
      dropIfOf(nameOf("before"), commit - 1);
    } catch (AccessDeniedException e) {
      // Another writer began the undo. They are left to that one, or to an admin.
    }
  }

  /** What an undo needs of the commit's record, worked out from the two. */
  CommitRecord record() {
    LongStream.Builder written = LongStream.builder();
    LongStream.Builder deleted = LongStream.builder();
    reads.forEachObject(
        commit,
        ClientHistory.rootBuckets(reads).toArray(),
        (id, copy) -> {
          if (copy.number() == commit) {
            written.add(id);
          }
        });
    Differences.between(reads, commit - 1, commit)
        .forEach(change -> (change.after() == null ? deleted : written).add(change.id()));
    return new CommitRecord(
        CommitRecord.UNDATED,
        "",
        "",
        written.build().sorted().toArray(),
        deleted.build().toArray(),
        List.of(),
        Undoes.NOTHING);
  }

  private void dropIfOf(String name, long number) {
    if (mayBeKept() && new Baselines(reads).names(name, number)) {
      new Baselines(reads).drop(name);
    }
  }

  private boolean mayBeKept() {
    return !reads.cache().rights().isRestricted();
  }

  private String nameOf(String side) {
    return "undo-" + commit + "-" + side;
  }
}
