package dev.keelson.server.ledger;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which client has locked each object. An object has one holder, so a look-up passes at most one
 * entry for each slot of its page, however many of a client's own locks overlap there.
 */
final class LockedSlots {
  /** One client's slots of a page, in a list with the other clients'. */
  private static final class Entry {
    final long client;
    long slots;
    @Nullable Entry next;

    Entry(long client) {
      this.client = client;
    }
  }

  private final Long2ObjectOpenHashMap<Entry> byPage = new Long2ObjectOpenHashMap<>();

  /** By object, how many locks cover it besides the first. */
  private final Long2IntOpenHashMap overlaps = new Long2IntOpenHashMap();

  /** The client that has locked the object, or 0. */
  long holderOf(long id) {
    Entry entry = byPage.isEmpty() ? null : byPage.get(Ids.page(id));
    while (entry != null && (entry.slots & Ids.bit(id)) == 0) {
      entry = entry.next;
    }
    return entry == null ? 0 : entry.client;
  }

  void add(long client, ObjectSet objects) {
    for (int i = 0; i < objects.pageCount(); i++) {
      long page = objects.page(i);
      Entry entry = find(page, client);
      if (entry == null) {
        entry = new Entry(client);
        entry.next = byPage.put(page, entry);
      }
      for (long again = entry.slots & objects.mask(i); again != 0; again &= again - 1) {
        overlaps.addTo(Ids.of(page, Long.numberOfTrailingZeros(again)), 1);
      }
      entry.slots |= objects.mask(i);
    }
  }

  /** Undoes one {@link #add}. */
  void remove(long client, ObjectSet objects) {
    objects.forEach(
        id -> {
          int others = overlaps.remove(id);
          if (others > 1) {
            overlaps.put(id, others - 1);
          } else if (others == 0) {
            Entry entry = Objects.requireNonNull(find(Ids.page(id), client));
            entry.slots &= ~Ids.bit(id);
            if (entry.slots == 0) {
              unlink(Ids.page(id), entry);
            }
          }
        });
  }

  private @Nullable Entry find(long page, long client) {
    Entry entry = byPage.get(page);
    while (entry != null && entry.client != client) {
      entry = entry.next;
    }
    return entry;
  }

  private void unlink(long page, Entry gone) {
    Entry entry = byPage.get(page);
    if (entry != gone) {
      while (entry.next != gone) {
        entry = Objects.requireNonNull(entry.next);
      }
      entry.next = gone.next;
    } else if (gone.next != null) {
      byPage.put(page, gone.next);
    } else {
      byPage.remove(page);
    }
  }
}
