package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the ids of one transaction's new objects.
 *
 * <p>An id must never be given out twice, even if its first transaction aborted, and the servers
 * never hear of those. So a client creates only in pages that were allocated to it, where it knows
 * which slots it has given out. An object that is created near one in any other page goes to an
 * overflow page, which later objects near that page share.
 */
final class Placement {
  /** In each area, the home of objects that are created near nothing. No object lies in it. */
  private static final long NO_HOME = 0;

  /** A smaller transaction would waste too many page numbers by giving up its block. */
  private static final int PAGES_OF_A_BATCH = 8;

  private record Home(AllocatedPages space, long page) {}

  private static final class Target {
    final AllocatedPages space;
    final long page;
    final boolean wasEmpty;
    long takenSlots;
    long bytes;

    Target(AllocatedPages space, long page, boolean wasEmpty) {
      this.space = space;
      this.page = page;
      this.wasEmpty = wasEmpty;
    }

    boolean fits(int more) {
      return takenSlots != Ids.ALL_SLOTS && bytes + more <= Limits.PAGE_FILL_BYTES;
    }
  }

  private final Tx tx;
  private final Map<Long, Target> targets = new LinkedHashMap<>();
  private final Map<Home, Target> overflow = new LinkedHashMap<>();

  /** In each area, the pages that are left of the block that it has taken last. */
  private final Map<AllocatedPages, Deque<Long>> blocks = new LinkedHashMap<>();

  private boolean takesBlocks;

  Placement(Tx tx) {
    this.tx = tx;
  }

  boolean wasEmpty(long page) {
    Target target = targets.get(page);
    return target != null && target.wasEmpty;
  }

  /** Takes its further pages in {@link PageBlocks}. */
  void keepToBlocks() {
    takesBlocks = true;
  }

  long apart(long neighbour, int length) {
    return claim(openEmptyPage(spaceNear(neighbour)), shipped(length));
  }

  /** An id close to another, which need not be an object's. */
  long near(long neighbour, int length) {
    int bytes = shipped(length);
    AllocatedPages space = spaceNear(neighbour);
    Home home = new Home(space, BaseView.isObject(neighbour) ? Ids.page(neighbour) : NO_HOME);
    long id = claim(borrow(space, home.page), bytes);
    if (id == 0) {
      id = claim(overflow.get(home), bytes);
    }
    while (id == 0) {
      Long page = space.takeOverflow(home.page);
      Target target = page == null ? openEmptyPage(space) : borrow(space, page);
      if (target != null) {
        overflow.put(home, target);
        id = claim(target, bytes);
      }
    }
    return id;
  }

  /** Returns the pages that have room left. */
  void end(boolean committed) {
    // A batch that has lost will enter the same members again, and the block's next user meet it.
    if (committed || targets.size() < PAGES_OF_A_BATCH) {
      blocks.forEach(AllocatedPages::giveBack);
    }
    blocks.clear();
    targets.values().removeIf(target -> !target.fits(1) || (target.wasEmpty && !committed));
    targets.values().forEach(target -> target.space.giveBack(target.page, target.takenSlots));
    overflow.forEach(
        (home, target) -> {
          if (targets.containsKey(target.page)) {
            home.space.offerOverflow(home.page, target.page);
          }
        });
  }

  /** What a value adds to its page's shipment. A large one ships alone. */
  private static int shipped(int length) {
    return length > Limits.SMALL_OBJECT_BYTES ? 0 : Math.max(0, length);
  }

  private AllocatedPages spaceNear(long neighbour) {
    return tx.shared.spaceIn(tx.cache, tx.areas().areaNear(neighbour));
  }

  private Target openEmptyPage(AllocatedPages space) {
    Target target = new Target(space, tx.waitingFor(() -> takeEmptyPage(space)), true);
    targets.put(target.page, target);
    return target;
  }

  private long takeEmptyPage(AllocatedPages space) {
    if (!takesBlocks) {
      return space.takeEmptyPage(tx.isInRound());
    }
    Deque<Long> block = blocks.get(space);
    if (block == null || block.isEmpty()) {
      block = space.takeBlock(tx.isInRound());
      blocks.put(space, block);
    }
    return block.removeFirst();
  }

  /** The page, if it is this client's and no other transaction is creating in it. */
  private @Nullable Target borrow(AllocatedPages space, long page) {
    Target target = targets.get(page);
    Long takenSlots =
        target == null && page != NO_HOME
            ? tx.<@Nullable Long>waitingFor(() -> space.borrow(page, tx.isInRound()))
            : null;
    if (takenSlots != null) {
      target = new Target(space, page, false);
      target.takenSlots = takenSlots;
      tx.session.runInOrder(() -> tx.cache.granularity.expectWhole(page));
      for (int slot = 0; slot < Ids.SLOTS; slot++) {
        target.bytes += shipped(tx.inspect(Ids.of(page, slot)).length);
      }
      targets.put(page, target);
    }
    return target;
  }

  /** Takes a slot and reads it as absent (I4), or returns 0 if there is no room. */
  private long claim(@Nullable Target target, int bytes) {
    while (target != null && target.fits(bytes)) {
      int slot = Long.numberOfTrailingZeros(~target.takenSlots);
      long id = Ids.of(target.page, slot);
      target.takenSlots |= 1L << slot;
      if (target.wasEmpty) {
        tx.readAsUnused(id);
      } else if (!tx.readIfUnused(id)) {
        continue;
      }
      target.bytes += bytes;
      return id;
    }
    return 0;
  }
}
