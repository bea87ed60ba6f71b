package dev.keelson.simulation;

import dev.keelson.client.EditingSession;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.OpenObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.simulation.oracle.Run;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.World;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Work on the one index, in runs of keys long enough to split and merge its leaves. To the oracle
 * each key is an object with a negative id, so a range that is read covers the absent keys too.
 */
final class IndexWork implements Work {
  /** What the entries refer to. None is ever followed. */
  public record Part(int number) {}

  private static final Root<Index<Integer, Part>> ROOT =
      Root.ofIndex("parts", Integer.class, Part.class);
  private static final int KEYS = 200;

  /** Below the ids that stand for roots. */
  private static final long FIRST_KEY_ID = -100;

  private final World world;
  private final Keelson keelson;

  IndexWork(Workload workload, Seat seat) {
    this.world = workload.world();
    this.keelson = Keelson.of(seat.database());
  }

  /** Creates the index, unless an earlier try has. */
  long found(Supplier<Run> runs) {
    return keelson.write(
        tx -> {
          Run run = runs.get();
          run.writeThroughLibrary();
          tx.setMessage(run.sign());
          tx.root(ROOT, () -> tx.createIndex(Integer.class, Part.class));
          run.end();
        });
  }

  /** Only looks, and returns 0. */
  long read(Supplier<Run> runs) {
    keelson.read(view -> look(runs.get(), view, KEYS));
    return 0;
  }

  @Override
  public long update(Supplier<Run> runs) {
    return keelson.write(tx -> change(runs.get(), tx));
  }

  @Override
  public long beginAndCommit(Run run) {
    try (OpenObjectTransaction tx = keelson.begin()) {
      change(run, tx);
      return tx.commit();
    }
  }

  @Override
  public Session openSession() {
    ObjectEditingSession session = keelson.edit();
    return new Session() {
      @Override
      public EditingSession raw() {
        return session.raw();
      }

      @Override
      public void edit(String label, @Nullable Duration maxAge, Supplier<Run> runs) {
        if (maxAge == null) {
          session.write(label, tx -> change(runs.get(), tx));
        } else {
          session.writeRecent(maxAge, label, tx -> change(runs.get(), tx));
        }
      }

      @Override
      public void display(@Nullable Duration maxAge, Supplier<Run> runs) {
        if (maxAge == null) {
          session.read(view -> look(runs.get(), view, KEYS));
        } else {
          session.readRecent(maxAge, view -> look(runs.get(), view, KEYS));
        }
      }

      @Override
      public LongSupplier saving(Supplier<Run> runs) {
        runs.get().end();
        return session::save;
      }
    };
  }

  private Run look(Run run, ObjectView view, int mostKeys) {
    int count = world.random().nextInt(1, mostKeys + 1);
    int from = world.random().nextInt(KEYS - count + 1);
    List<Map.Entry<Integer, Ref<Part>>> entries = range(view.root(ROOT), view, from, from + count);
    Map<Integer, Ref<Part>> found = new TreeMap<>();
    int least = from;
    for (Map.Entry<Integer, Ref<Part>> entry : entries) {
      if (entry.getKey() < least || entry.getKey() >= from + count) {
        throw new Violation(
            "sense", run + " lists, for " + count + " keys from " + from + ", " + entries);
      }
      least = entry.getKey() + 1;
      found.put(entry.getKey(), entry.getValue());
    }
    for (int key = from; key < from + count; key++) {
      run.read(idOf(key), encode(found.get(key)));
    }
    return run;
  }

  private List<Map.Entry<Integer, Ref<Part>>> range(
      Index<Integer, Part> index, ObjectView view, int from, int to) {
    return world.chance(0.5)
        ? index.range(view, from, to).toList()
        : index.descendingRange(view, from, to).toList().reversed();
  }

  private void change(Run run, ObjectTransaction tx) {
    run.writeThroughLibrary();
    tx.setMessage(run.sign());
    if (world.chance(0.3)) {
      look(run, tx, 20);
    }
    Index<Integer, Part> index = tx.root(ROOT);
    int count = world.chance(0.5) ? 1 : (int) world.spread(10, 120);
    int from = world.random().nextInt(KEYS - count + 1);
    if (world.chance(0.4)) {
      for (int key = from; key < from + count; key++) {
        Ref<Part> before = index.remove(tx, key).orElse(null);
        run.read(idOf(key), encode(before));
        if (before != null) {
          run.setEntry(idOf(key), null);
        }
      }
    } else {
      put(run, tx, index, from, count);
    }
    run.end();
  }

  /** Each key gets a value that none has had, so that the index is sure to be written. */
  private void put(Run run, ObjectTransaction tx, Index<Integer, Part> index, int from, int count) {
    Ref<Part> part = tx.keyed("part").create(new Part(from));
    Map<Integer, Ref<Part>> added = new TreeMap<>();
    if (count == 1) {
      run.read(idOf(from), encode(index.put(tx, from, part).orElse(null)));
    }
    for (int key = from; key < from + count; key++) {
      added.put(key, part);
      run.setEntry(idOf(key), encode(part));
    }
    if (count > 1) {
      index.putAll(tx, added);
    }
  }

  static long idOf(int key) {
    return FIRST_KEY_ID - key;
  }

  private static byte @Nullable [] encode(@Nullable Ref<Part> part) {
    return part == null ? null : ByteBuffer.allocate(Long.BYTES).putLong(part.id()).array();
  }
}
