package dev.keelson.torture.restore;

import dev.keelson.client.Database;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Every id that a client was given, with what it must lead to. Each object holds its own serial.
 */
final class Register {
  private enum Fate {
    PRESENT,
    ABSENT,
    EITHER
  }

  /** The moments are readings of {@link #tick}, and an object's serial is when its body ran. */
  private record Entry(long serial, long acknowledgedAt, Fate fate) {}

  private final Consumer<String> violations;
  private final Map<Long, Entry> entries = new HashMap<>();
  private long clock;

  Register(Consumer<String> violations) {
    this.violations = violations;
  }

  static byte[] valueOf(long serial) {
    return ByteBuffer.allocate(Long.BYTES).putLong(serial).array();
  }

  /** A number above all that were returned before. */
  synchronized long tick() {
    return ++clock;
  }

  synchronized int size() {
    return entries.size();
  }

  synchronized void onCreated(long id, long serial) {
    if (entries.putIfAbsent(id, new Entry(serial, Long.MAX_VALUE, Fate.EITHER)) != null) {
      violations.accept("Id " + id + " was given out twice");
    }
  }

  synchronized void onAcknowledged(long id) {
    entries.computeIfPresent(id, (_, entry) -> new Entry(entry.serial, tick(), Fate.PRESENT));
  }

  /** Its transaction aborted, or deleted it again. */
  synchronized void onDiscarded(long id) {
    entries.computeIfPresent(id, (_, entry) -> new Entry(entry.serial, 0, Fate.ABSENT));
  }

  /** A backup that was taken between two moments has replaced a database lost at a third. */
  synchronized void onRestored(long backupBegan, long backupEnded, long lostAt) {
    entries.replaceAll(
        (_, entry) -> {
          if (entry.fate == Fate.ABSENT
              || entry.acknowledgedAt < backupBegan
              || entry.serial > lostAt) {
            return entry;
          }
          Fate fate = entry.serial > backupEnded ? Fate.ABSENT : Fate.EITHER;
          return new Entry(entry.serial, entry.acknowledgedAt, fate);
        });
  }

  void audit(Database database) {
    Map<Long, Entry> known;
    synchronized (this) {
      known = Map.copyOf(entries);
    }
    long[] ids = known.keySet().stream().mapToLong(Long::longValue).toArray();
    List<byte @Nullable []> values = database.read(view -> view.getMany(ids));
    int index = 0;
    for (Entry entry : known.values()) {
      check(ids[index], entry, values.get(index));
      index++;
    }
  }

  private void check(long id, Entry entry, byte @Nullable [] value) {
    if (value == null) {
      if (entry.fate == Fate.PRESENT) {
        violations.accept("Object " + id + " was acknowledged, and is lost");
      }
    } else if (!ByteBuffer.wrap(value).equals(ByteBuffer.wrap(valueOf(entry.serial)))) {
      violations.accept("Id " + id + " leads to a stranger");
    } else if (entry.fate == Fate.ABSENT) {
      violations.accept(
          "Object " + id + " exists, though it was discarded or is newer than the backup");
    }
  }
}
