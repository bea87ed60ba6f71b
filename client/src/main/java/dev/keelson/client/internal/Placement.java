package dev.keelson.client.internal;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Chooses the ids of one transaction's new objects.
 *
 * <p>A create reads its slot as absent (I4). In a page that this transaction took empty that needs
 * no looking. Once a page holds anything, any client may create in it, so the slot is really read,
 * and is picked at random to make a collision unlikely.
 */
final class Placement {
  /** The home of objects that are created near nothing. No object lies in it. */
  private static final long NO_HOME = 0;

  private static final class Target {
    final long page;
    final boolean wasEmpty;
    long takenSlots;
    long bytes;

    Target(long page, boolean wasEmpty) {
      this.page = page;
      this.wasEmpty = wasEmpty;
    }

    boolean hasRoom(int more) {
      return takenSlots != Ids.ALL_SLOTS && bytes + more <= Limits.PAGE_FILL_BYTES;
    }
  }

  private final Tx tx;
  private final Space space;
  private final Map<Long, Target> targets = new HashMap<>();
  private final Map<Long, Target> overflow = new LinkedHashMap<>();

  Placement(Tx tx, Space space) {
    this.tx = tx;
    this.space = space;
  }

  boolean wasEmpty(long page) {
    Target target = targets.get(page);
    return target != null && target.wasEmpty;
  }

  long apart(int length) {
    return claim(openEmptyPage(), shipped(length));
  }

  /** An id close to another, which need not be an object's. */
  long near(long neighbour, int length) {
    int bytes = shipped(length);
    long home = NO_HOME;
    if (BaseView.isObject(neighbour)) {
      Target target = survey(Ids.page(neighbour));
      // A page with nothing in it may not have been handed out yet.
      if (target.takenSlots != 0) {
        home = target.page;
        long id = claim(target, bytes);
        if (id != 0) {
          return id;
        }
      }
    }
    for (Target target = overflow.get(home); ; ) {
      long id = target == null ? 0 : claim(target, bytes);
      if (id != 0) {
        return id;
      }
      Long borrowed = space.takeOverflow(home);
      target = borrowed == null ? openEmptyPage() : survey(borrowed);
      overflow.put(home, target);
    }
  }

  /** Hands on the pages that have room left. An id that was given out is not given out again. */
  void end(boolean committed) {
    overflow.forEach(
        (home, target) -> {
          if (target.hasRoom(1) && (committed || !target.wasEmpty)) {
            space.offerOverflow(home, target.page);
          }
        });
  }

  /** What a value adds to its page's shipment. A large one ships alone. */
  private static int shipped(int length) {
    return length > Limits.SMALL_OBJECT_BYTES ? 0 : Math.max(0, length);
  }

  private Target openEmptyPage() {
    Target target = new Target(space.takeEmptyPage(), true);
    targets.put(target.page, target);
    return target;
  }

  private Target survey(long page) {
    Target target = targets.get(page);
    if (target == null) {
      target = new Target(page, false);
      for (int slot = 0; slot < Ids.SLOTS; slot++) {
        Cursor at = tx.inspect(Ids.of(page, slot));
        target.takenSlots |= at.number == 0 ? 0 : 1L << slot;
        target.bytes += shipped(at.length);
      }
      targets.put(page, target);
    }
    return target;
  }

  /** Takes a slot and reads it as absent, or returns 0 if the page is full. */
  private long claim(Target target, int bytes) {
    while (target.hasRoom(bytes)) {
      int from = target.wasEmpty ? 0 : Math.floorMod(tx.session.platform.randomLong(), Ids.SLOTS);
      int slot =
          (from + Long.numberOfTrailingZeros(Long.rotateRight(~target.takenSlots, from)))
              % Ids.SLOTS;
      long id = Ids.of(target.page, slot);
      target.takenSlots |= 1L << slot;
      if (target.wasEmpty) {
        tx.readAsUnused(id);
      } else if (tx.version(id) != 0) {
        continue;
      }
      target.bytes += bytes;
      return id;
    }
    return 0;
  }
}
