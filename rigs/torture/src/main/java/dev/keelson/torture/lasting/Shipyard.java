package dev.keelson.torture.lasting;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.ConstraintException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.objects.Shared;
import dev.keelson.objects.Sum;
import dev.keelson.objects.Table;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Two fitters add and remove the parts of one table, while a planner builds an index on it again
 * and again, and copies it. In the ship and in each copy, the indexes and the sum must agree with
 * the parts.
 */
public final class Shipyard implements AutoCloseable {
  record Part(int tag, int grams) {}

  record Ship(Table<Part> parts, Sum grams) {}

  private static final KeyIndex<Part, Integer> TAG =
      KeyIndex.of(Part.class, "tag", Integer.class).unique();
  private static final KeyIndex<Part, Integer> GRAMS =
      KeyIndex.of(Part.class, "grams", Integer.class);
  private static final int TAGS = 200;

  private final ClientOptions options;
  private final List<Keelson> clients = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final AtomicInteger plans = new AtomicInteger();
  private final AtomicInteger copies = new AtomicInteger();
  private final Ref<Ship> original;
  private volatile boolean isEnding;

  public Shipyard(ClientOptions options, long seed) {
    this.options =
        options.withName("shipyard").withCacheBytes(8 << 20).withTimeout(Duration.ofSeconds(4));
    original =
        connect(options.withName("shipyard").withCacheBytes(8 << 20))
            .update(tx -> tx.create(new Ship(tx.createTable(Part.class, TAG), tx.createSum())));
    for (int fitter = 0; fitter < 2; fitter++) {
      Random random = new Random(seed + fitter);
      repeat(
          Duration.ofMillis(100),
          db -> fit(db, new Part(random.nextInt(TAGS), random.nextInt(1000))));
    }
    repeat(Duration.ofSeconds(3), this::plan);
  }

  /** Stops the work, and returns what went wrong. */
  public List<String> finish(PrintWriter log) throws InterruptedException {
    isEnding = true;
    for (Thread thread : threads) {
      LockSupport.unpark(thread);
      thread.join();
    }
    try {
      check(clients.getFirst(), original);
    } catch (KeelsonException e) {
      violations.add("The shipyard's table cannot be read: " + e);
    }
    log.printf("shipyard: %s of %s builds and copies completed%n", copies, plans);
    return List.copyOf(violations);
  }

  @Override
  public void close() {
    isEnding = true;
    clients.forEach(Keelson::close);
  }

  private void fit(Keelson db, Part part) {
    db.write(
        tx -> {
          Ship ship = tx.get(original);
          if (ship.parts.find(tx, TAG, part.tag).orElse(null) instanceof Ref<Part> old) {
            ship.grams.add(tx, -tx.get(old).grams);
            tx.delete(old);
          } else {
            ship.grams.add(tx, part.grams);
            ship.parts.create(tx, part);
          }
        });
  }

  /** Each copy has a name of its own, since a commit that timed out may still come. */
  private void plan(Keelson db) {
    Root<Ref<Ship>> name = Root.of("sister " + plans.incrementAndGet(), Ship.class);
    Table<Part> parts = db.read(view -> view.get(original).parts);
    db.dropIndex(parts, GRAMS);
    db.addIndex(parts, GRAMS);
    check(db, original);
    db.unfinishedCopies().forEach(db::discardCopy);
    check(db, db.copy(original, name, Shared.NOTHING));
    copies.incrementAndGet();
  }

  private void check(Keelson db, Ref<Ship> ship) {
    if (!db.<Boolean>read(view -> isSound(view, view.get(ship)))) {
      violations.add("The indexes or the sum of " + ship + " disagree with its parts");
    }
  }

  private static boolean isSound(ObjectView view, Ship ship) {
    List<Part> parts = view.getAll(ship.parts.all(view).toList());
    return ship.grams.get(view) == parts.stream().mapToLong(Part::grams).sum()
        && parts.stream().map(Part::tag).distinct().count() == parts.size()
        && agrees(view, ship, TAG, parts, Part::tag)
        && (!ship.parts.has(view, GRAMS) || agrees(view, ship, GRAMS, parts, Part::grams));
  }

  private static boolean agrees(
      ObjectView view,
      Ship ship,
      KeyIndex<Part, Integer> index,
      List<Part> parts,
      ToIntFunction<Part> key) {
    List<Part> found = ship.parts.range(view, index, null, null).map(view::get).toList();
    return found.size() == parts.size()
        && found.containsAll(parts)
        && found.equals(found.stream().sorted(Comparator.comparingInt(key)).toList());
  }

  private void repeat(Duration pause, Consumer<Keelson> work) {
    Keelson db = connect(options);
    threads.add(
        Thread.ofPlatform()
            .start(
                () -> {
                  while (!isEnding && violations.isEmpty()) {
                    attempt(() -> work.accept(db));
                    LockSupport.parkNanos(pause.toNanos());
                  }
                }));
  }

  /** The faults may fail any call, but not with an error about the data. */
  private void attempt(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException e) {
      if (!(e instanceof KeelsonException)
          || e instanceof NoSuchObjectException
          || e instanceof ConstraintException) {
        violations.add("The shipyard has failed: " + e);
      }
    }
  }

  private Keelson connect(ClientOptions settings) {
    clients.add(Keelson.connect(settings));
    return clients.getLast();
  }
}
