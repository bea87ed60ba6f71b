package dev.keelson.client.internal.heap;

import java.lang.ref.WeakReference;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * An account for owners that are never closed, and whose memory cannot be evicted: editing
 * sessions. An owner's bytes return when it gives them back or has been collected.
 *
 * <p>An owner may also keep the application's objects alive, which cannot be counted. So owners
 * that hold much are refused more once the heap itself is full.
 */
public final class Holdings {
  /** Below this share of the limit, a full heap is not the owners' doing. */
  private static final int HARMLESS_SHARE = 8;

  private final Account account;
  private final HeapReserve reserve = new HeapReserve();

  /** Those that hold any bytes. */
  private final Set<Holding> holdings = ConcurrentHashMap.newKeySet();

  Holdings(long limit) {
    account = new Account(limit);
  }

  /** One owner's bytes. Its owner uses it from one thread at a time. */
  public final class Holding {
    private final WeakReference<Object> owner;
    private volatile long bytes;

    private Holding(Object owner) {
      this.owner = new WeakReference<>(owner);
    }

    public void set(long total) {
      account.add(total - bytes);
      bytes = total;
      if (isHarmless()) {
        reserve.release();
      }
      if (total == 0) {
        holdings.remove(this);
      } else {
        holdings.add(this);
      }
    }
  }

  public Holding open(Object owner) {
    return new Holding(owner);
  }

  /** At the limit it asks for a collection, since abandoned owners may be what takes the room. */
  public boolean fitsAfterCollecting(long bytes) {
    if (!account.fitsAfter(0, bytes)) {
      System.gc();
      releaseCollected();
    }
    return account.fitsAfter(0, bytes) && (isHarmless() || !reserve.isHeapFull());
  }

  @SuppressWarnings("ModifyCollectionInEnhancedForLoop") // The set is concurrent.
  public void releaseCollected() {
    for (Holding holding : holdings) {
      if (holding.owner.refersTo(null) && holdings.remove(holding)) {
        account.add(-holding.bytes);
      }
    }
  }

  public long limit() {
    return account.limit();
  }

  long used() {
    return account.used();
  }

  private boolean isHarmless() {
    return account.used() < account.limit() / HARMLESS_SHARE;
  }
}
