package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.Undoes;
import dev.keelson.protocol.Write;
import java.util.List;

/**
 * What a transaction read and wrote before its {@link CommitHook} added to that. If only the
 * additions lose to another commit, a later attempt repeats this and makes them anew, without the
 * body.
 */
record BodyEffects(
    long snapshot,
    ObjectSet reads,
    List<Write> writes,
    ObjectSet created,
    String message,
    Undoes undoes,
    boolean needsUndoes,
    CommitHook.LateWrites additions) {

  static BodyEffects of(Tx tx, CommitHook.LateWrites additions) {
    return new BodyEffects(
        tx.snapshot(),
        tx.reads.toSet(),
        tx.writes.inOrder(),
        tx.writes.created().toSet(),
        tx.message,
        tx.undoes,
        tx.needsUndoes,
        additions);
  }

  /**
   * Reads and writes the same in a new attempt, and finishes that. If anything that was read has
   * changed, it writes nothing and returns false.
   */
  boolean repeatIn(Tx tx) {
    long outer = tx.viewLock.acquire();
    try {
      PageMasks wanted = new PageMasks();
      Rights rights = tx.cache.rights();
      for (int i = 0; i < reads.pageCount(); i++) {
        wanted.addAt(wanted.indexOf(rights.pageWithVersionsOf(reads.page(i))), reads.mask(i));
      }
      ObjectSet again = wanted.toSet();
      tx.prefetch(wanted);
      boolean[] isCurrent = {true};
      again.forEach(id -> isCurrent[0] = isCurrent[0] && tx.committedVersion(id) <= snapshot);
      if (!isCurrent[0]
          || tx.snapshot() < snapshot
          || writes.stream().anyMatch(write -> isGone(tx, write))) {
        return false;
      }
      for (Write write : writes) {
        tx.system().repeat(write, created.contains(write.id()));
      }
      tx.message = message;
      tx.undoes = undoes;
      tx.needsUndoes = needsUndoes;
      tx.finish(additions);
      return true;
    } finally {
      tx.viewLock.holder = outer;
    }
  }

  private static boolean isGone(Tx tx, Write write) {
    return write.kind() == Write.Kind.BLIND && !tx.inspect(write.id()).exists();
  }
}
