package dev.keelson.bench.load;

import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Navigator;
import dev.keelson.bench.store.StoreException;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/** A store in memory that runs one transaction at a time, and has one chosen flaw. */
final class FakeStore implements Driver {
  enum Flaw {
    NONE,
    /** Legal: a first run sees an old but consistent snapshot, and is thrown away. */
    STALE_FIRST_RUN,
    /** Legal: every fifth update ends in doubt, committed or not. */
    DOUBTS,
    /** Read-only transactions commit on the ship as it was loaded. */
    STALE_READS,
    /** Runs that are thrown away see only the even objects' writes. */
    TORN_FIRST_RUN,
    DAMAGED_BYTES,
    WRONG_OBJECT,
    /** The last commit is acknowledged and forgotten. */
    LOSES_A_COMMIT,
    /** Every fifth update is applied, and reported as refused. */
    APPLIES_REFUSED
  }

  /** Hears of the values that one client reads and writes. */
  interface Observer {
    default void read(long id, byte[] value) {}

    default void wrote(long id, byte[] value) {}
  }

  private final Ship ship;
  private final Flaw flaw;
  private final Map<Long, byte[]> loaded = new HashMap<>();
  private final Map<Long, byte[]> current = new HashMap<>();
  private final Map<Long, byte[]> replacedByLastCommit = new HashMap<>();
  private final AtomicLong lastId = new AtomicLong(1L << 40);
  private int updates;

  FakeStore(Ship ship, Flaw flaw) {
    this.ship = ship;
    this.flaw = flaw;
    load(0, ship.assemblies());
  }

  @Override
  public void load(int from, int to) {
    for (long object : Footprint.whole(ship, from, to).toArray()) {
      loaded.put(object, new Graph(ship).initialValue(object));
    }
    current.putAll(loaded);
  }

  /** Ends the run, as a restart of the servers might. */
  void settle() {
    if (flaw == Flaw.LOSES_A_COMMIT) {
      current.putAll(replacedByLastCommit);
    }
  }

  @Override
  public Client connect(String name, long cacheBytes) {
    return connect(name, new Observer() {});
  }

  Map<Long, byte[]> objects() {
    return current;
  }

  Client connect(String name, Observer observer) {
    boolean auditor = name.startsWith("audit");
    return new Client() {
      @Override
      public void read(Footprint footprint, Consumer<Reader> body) {
        transact(body::accept, auditor ? Flaw.NONE : flaw, true, observer);
      }

      @Override
      public void update(Footprint footprint, Consumer<Writer> body) {
        transact(body, flaw, false, observer);
      }

      @Override
      public void navigate(boolean updates, Consumer<Navigator> body) {
        transact(
            writer -> body.accept(new FakeNavigator(writer, lastId)),
            auditor ? Flaw.NONE : flaw,
            !updates,
            observer);
      }

      @Override
      public void warm(Footprint footprint) {}

      @Override
      public Stats stats() {
        return Stats.NONE;
      }

      @Override
      public void close() {}
    };
  }

  private synchronized void transact(
      Consumer<Client.Writer> body, Flaw flaw, boolean readOnly, Observer observer) {
    switch (flaw) {
      case STALE_FIRST_RUN -> run(body, observer, loaded::get);
      case TORN_FIRST_RUN ->
          run(body, observer, object -> (object % 2 == 0 ? current : loaded).get(object));
      default -> {}
    }
    Map<Long, byte[]> writes =
        run(
            body,
            observer,
            object ->
                switch (readOnly ? flaw : Flaw.NONE) {
                  case STALE_READS -> loaded.get(object);
                  case DAMAGED_BYTES ->
                      current.containsKey(object) ? damaged(current.get(object)) : null;
                  case WRONG_OBJECT ->
                      current.get(Ship.assemblyOf(object) < ship.plans() ? object : object ^ 1);
                  default -> current.get(object);
                });
    if (readOnly) {
      return;
    }
    boolean fifth = ++updates % 5 == 0;
    if (!(flaw == Flaw.DOUBTS && updates % 10 == 0)) {
      replacedByLastCommit.clear();
      writes.forEach(
          (object, value) -> replacedByLastCommit.put(object, current.put(object, value)));
    }
    if (fifth && flaw == Flaw.DOUBTS) {
      throw StoreException.inDoubt(new IOException("The reply was lost"));
    }
    if (fifth && flaw == Flaw.APPLIES_REFUSED) {
      throw StoreException.refused("Too busy");
    }
  }

  private static Map<Long, byte[]> run(
      Consumer<Client.Writer> body, Observer observer, Function<Long, byte[]> snapshot) {
    Map<Long, byte[]> writes = new HashMap<>();
    body.accept(
        new Client.Writer() {
          @Override
          public int read(long object, byte[] into) {
            byte[] value = snapshot.apply(object);
            if (value == null || value.length == 0) {
              return -1;
            }
            observer.read(object, value);
            System.arraycopy(value, 0, into, 0, Math.min(value.length, into.length));
            return value.length;
          }

          @Override
          public void write(long object, byte[] value) {
            observer.wrote(object, value);
            writes.put(object, value);
          }
        });
    return writes;
  }

  private static byte[] damaged(byte[] value) {
    byte[] copy = value.clone();
    copy[copy.length - 1] ^= 1;
    return copy;
  }
}
