package dev.keelson.client.internal.cache;

import dev.keelson.client.internal.heap.Account;
import dev.keelson.protocol.Ids;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The replaced versions that one view's last batches have brought. {@link OldCopies} may have room
 * for less than a batch, which would then push itself out. Guarded by the client's lock.
 */
public final class HeldCopies {
  private static final int ENTRY_BYTES = 72;

  private final Account account;

  /** By object, the oldest first. All are current at {@link #snapshot}. */
  private final LinkedHashMap<Long, Copy> copies = new LinkedHashMap<>();

  private long snapshot;
  private long bytes;
  private volatile long arrivedBytes;
  private boolean closed;

  HeldCopies(Account account) {
    this.account = account;
  }

  /** What all that it was ever given would take in {@link OldCopies}. Needs no lock. */
  public long arrivedBytes() {
    return arrivedBytes;
  }

  public @Nullable Copy find(long id, long number) {
    return number == snapshot ? copies.get(id) : null;
  }

  /** Those of these slots that it has as of this commit. */
  public long among(long page, long slots, long number) {
    long found = 0;
    for (long rest = copies.isEmpty() ? 0 : slots; rest != 0; rest &= rest - 1) {
      long id = Ids.of(page, Long.numberOfTrailingZeros(rest));
      found |= find(id, number) == null ? 0 : Ids.bit(id);
    }
    return found;
  }

  /**
   * Takes those of these slots whose values at a commit have come, and are not heads. Returns them.
   */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the holder of the lock writes.
  public long takeFrom(Cache cache, Page page, long slots, long number) {
    long taken = 0;
    long doubtful = page.newest() > number ? slots : slots & ~page.known();
    for (long rest = closed ? 0 : doubtful; rest != 0; rest &= rest - 1) {
      long id = Ids.of(page.id, Long.numberOfTrailingZeros(rest));
      if (page.number(Ids.slot(id)) > number
          && cache.find(id, number) instanceof Copy copy
          && !copy.isWithheld()) {
        taken |= Ids.bit(id);
        arrivedBytes += OldCopies.weightOf(copy);
        put(id, copy, number);
      }
    }
    return taken;
  }

  void close() {
    closed = true;
    clear();
  }

  private void put(long id, Copy copy, long number) {
    if (number != snapshot) {
      clear();
      snapshot = number;
    }
    charge(weightOf(copy) - weightOf(copies.putLast(id, copy)));
    while (!copies.isEmpty() && (bytes > HeldPages.MAX_BYTES || account.isOverdrawn())) {
      charge(-weightOf(copies.pollFirstEntry().getValue()));
    }
  }

  private void clear() {
    if (bytes != 0) { // All threads share the account, and most views keep nothing.
      copies.clear();
      charge(-bytes);
    }
  }

  private void charge(long change) {
    bytes += change;
    account.add(change);
  }

  private static long weightOf(@Nullable Copy copy) {
    return copy == null ? 0 : ENTRY_BYTES + copy.weight();
  }
}
