package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway's undecided small commits write. A commit that has read any of it would almost
 * surely be staged in vain, so it waits for that result instead. Only speed depends on this.
 */
final class Intents {
  /** The slots of one page that one commit writes, in a list of all that write the page. */
  private static final class Entry {
    final Intent intent;
    final long page;
    long slots;
    @Nullable Entry next;

    Entry(Intent intent, long page) {
      this.intent = intent;
      this.page = page;
    }
  }

  private final Long2ObjectOpenHashMap<Entry> byPage = new Long2ObjectOpenHashMap<>();

  /** One commit's writes. It must be ended, once. */
  final class Intent {
    final long stageKey;
    private final List<Entry> entries = new ArrayList<>();
    private final List<Runnable> waiters = new ArrayList<>(0);

    /** The writes ascend by id. */
    Intent(long stageKey, List<Write> writes) {
      this.stageKey = stageKey;
      Entry entry = null;
      for (Write write : writes) {
        if (entry == null || entry.page != Ids.page(write.id())) {
          entry = new Entry(this, Ids.page(write.id()));
          entry.next = byPage.put(entry.page, entry);
          entries.add(entry);
        }
        entry.slots |= Ids.bit(write.id());
      }
    }

    void whenEnded(Runnable task) {
      waiters.add(task);
    }

    void end() {
      entries.forEach(Intents.this::unlink);
      waiters.forEach(Runnable::run);
    }
  }

  /** A commit that writes one of these objects, or null. */
  @Nullable Intent writing(ObjectSet objects) {
    for (int i = 0; i < objects.pageCount() && !byPage.isEmpty(); i++) {
      for (Entry entry = byPage.get(objects.page(i)); entry != null; entry = entry.next) {
        if ((entry.slots & objects.mask(i)) != 0) {
          return entry.intent;
        }
      }
    }
    return null;
  }

  private void unlink(Entry entry) {
    Entry first = byPage.get(entry.page);
    if (!entry.equals(first)) {
      for (Entry before = first; before != null; before = before.next) {
        before.next = entry.equals(before.next) ? entry.next : before.next;
      }
    } else if (entry.next != null) {
      byPage.put(entry.page, entry.next);
    } else {
      byPage.remove(entry.page);
    }
  }
}
