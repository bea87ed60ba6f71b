package dev.keelson.client.internal.index;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.txn.Tx;
import java.util.NavigableMap;

/**
 * The structures of an ordinary transaction. Additions to sums and sets wait for the commit, so
 * that they are no part of what the body read.
 */
public final class Additions implements Structures {
  private final Tx tx;
  private final StoredStructures stored;
  private Changes waiting = new Changes();

  /** Whether writing a set's additions has thrown, so that its tree may be half changed. */
  private boolean failed;

  public Additions(Tx tx) {
    this.tx = tx;
    stored = new StoredStructures(tx);
  }

  public boolean areWaiting() {
    if (failed) {
      throw new KeelsonException(
          "A change to a set failed half-way, so this transaction cannot commit. Start again.");
    }
    return !waiting.isEmpty();
  }

  /** Hands over what waits. */
  public Changes take() {
    Changes taken = waiting;
    waiting = new Changes();
    return taken;
  }

  /** A set that is read is changed at once from then on, like an index. */
  @Override
  public Entries entries(IndexId index) {
    Entries entries = stored.entries(index);
    NavigableMap<Object, Long> changes = waiting.entries().remove(index);
    if (changes != null) {
      boolean failedBefore = failed;
      failed = true;
      entries.change(changes);
      failed = failedBefore;
    }
    return entries;
  }

  @Override
  public void setBlindly(IndexId set, Object key, long id) {
    tx.checkOpen();
    if (stored.hasOpened(set)) {
      stored.setBlindly(set, key, id);
    } else {
      waiting.of(set).put(key, id);
    }
  }

  @Override
  public long sum(long id) {
    return Changes.plus(id, stored.sum(id), waiting.sums().getOrDefault(id, 0L));
  }

  @Override
  public void add(long sum, long amount) {
    tx.checkOpen();
    waiting.add(sum, amount);
  }

  @Override
  public void deleteSum(long id) {
    stored.deleteSum(id);
    waiting.sums().remove(id);
  }
}
