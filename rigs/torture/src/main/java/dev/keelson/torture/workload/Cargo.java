package dev.keelson.torture.workload;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.Transaction;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.HistoryFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Large objects that fill disks, and are then deleted. */
public final class Cargo {
  private static final int OBJECT_BYTES = 256 << 10;
  private static final int OBJECTS_PER_COMMIT = 8;
  private static final int COMMITS_PER_LOAD = 4;
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Pattern NO_ROOM = Pattern.compile("Shard (\\d+) is out of disk space");

  /** What one {@link #load} offers. */
  public static final long LOAD_BYTES = (long) OBJECT_BYTES * OBJECTS_PER_COMMIT * COMMITS_PER_LOAD;

  private final ClientOptions options;
  private final Database database;
  private final HistoryFile history;
  private final RandomGenerator random;

  /** The objects of each run of a body, whether or not it committed. */
  private final List<List<Long>> groups = new ArrayList<>();

  private final Set<Integer> refusingShards = new TreeSet<>();
  private long goneBy;

  Cargo(ClientOptions options, Database database, HistoryFile history, RandomGenerator random) {
    this.options = options;
    this.database = database;
    this.history = history;
    this.random = random;
  }

  /**
   * Writes some more, and returns how many bytes were taken. Each load has a new client, since one
   * client goes on creating in the same shard.
   */
  public long load() {
    long written = 0;
    long called = history.now();
    try (Database loader = Database.connect(options.withTimeout(PATIENCE))) {
      for (int i = 0; i < COMMITS_PER_LOAD; i++) {
        loader.write(this::createGroup);
        written += (long) OBJECT_BYTES * OBJECTS_PER_COMMIT;
      }
    } catch (KeelsonException refused) {
      Matcher noRoom = NO_ROOM.matcher(String.valueOf(refused.getMessage()));
      if (noRoom.find()) { // The next load may find another shard.
        refusingShards.add(Integer.parseInt(noRoom.group(1)));
      } else if (!(refused instanceof OverloadedException)) { // It loads as fast as it can.
        history.add(
            new Event.Ended(
                0, Event.Result.FAILED, called, called, history.now(), 0, refused.toString()));
      }
    }
    return written;
  }

  /** The shards that have refused a load for lack of space. */
  public Set<Integer> refusingShards() {
    return Set.copyOf(refusingShards);
  }

  private void createGroup(Transaction tx) {
    List<Long> group = new ArrayList<>();
    groups.add(group);
    byte[] value = new byte[OBJECT_BYTES];
    while (group.size() < OBJECTS_PER_COMMIT) {
      random.nextBytes(value);
      group.add(group.isEmpty() ? tx.createApart(value) : tx.create(value, group.getFirst()));
    }
  }

  /** Deletes what is left, and returns the first error, if there is one. */
  public List<String> delete() {
    try {
      for (; !groups.isEmpty(); groups.removeLast()) {
        delete(groups.getLast());
      }
      goneBy = database.history().newest();
      return List.of();
    } catch (KeelsonException e) {
      return List.of(groups.size() + " groups are left: " + e);
    }
  }

  /** The newest commit when all had been deleted. */
  public long goneBy() {
    return goneBy;
  }

  private void delete(List<Long> group) {
    try {
      database.write(tx -> group.forEach(tx::delete));
    } catch (NoSuchObjectException absent) {
      // It was never committed, or a deletion that ended in doubt has passed.
    }
  }
}
