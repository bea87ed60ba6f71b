package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.ConflictException;
import dev.keelson.client.ConstraintException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.table.TableCheck;
import dev.keelson.objects.BoxIndex;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectSnapshot;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.objects.Shared;
import dev.keelson.objects.Sum;
import dev.keelson.objects.Table;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Engineers compete for the tags, the space and the supports of one table, while a planner adds and
 * drops an index and copies the ship, and workstations and nodes crash. Each places a part only
 * where its query finds none. So in every snapshot no two parts meet, and each index agrees with
 * the parts.
 *
 * <p>It has a world of its own, as {@link LastingWork} has.
 */
final class TableWork {
  /** A box with one axis. */
  public record Span(int from, int to) {}

  /** A member. */
  public record Part(int tag, Span span, Optional<Ref<Part>> support) {}

  /** The sum counts the parts. */
  public record Ship(Table<Part> parts, Sum count) {}

  private static final KeyIndex<Part, Integer> TAG =
      KeyIndex.of(Part.class, "tag", Integer.class).unique();
  private static final KeyIndex<Part, Integer> START =
      KeyIndex.of(Part.class, "span.from", Integer.class);
  private static final KeyIndex<Part, Ref<Part>> SUPPORT =
      KeyIndex.ofRef(Part.class, "support", Part.class).restrict();
  private static final BoxIndex<Part, Span> SPAN = BoxIndex.of(Part.class, "span", Span.class);
  private static final Root<Ref<Ship>> SISTER = Root.of("sister", Ship.class);
  private static final int TAGS = 150;
  private static final int PEOPLE = 4;
  private static final long BEAT = 200 * MILLIS;

  private final World world;
  private final Cluster cluster;
  private final Ref<Ship> original;
  private final Ship ship;
  private final Map<Integer, Workstation> seats = new HashMap<>();

  /** See {@link Seat#keep}. */
  private final List<ObjectEditingSession> sessions = new ArrayList<>();

  private TableWork(World world) {
    this.world = world;
    Setup setup = Setup.draw(world);
    cluster = new Cluster(world, setup.conditions().calmed(), setup.tuning());
    cluster.found(3, 2, 3);
    original =
        alone(
            db ->
                db.update(
                    tx -> {
                      Ship made =
                          new Ship(tx.createTable(Part.class, TAG, SUPPORT, SPAN), tx.createSum());
                      for (int tag = 0; tag < 60; tag++) {
                        made.parts.create(
                            tx, new Part(tag, new Span(10 * tag, 10 * tag + 1), Optional.empty()));
                        made.count.add(tx, 1);
                      }
                      return tx.create(made);
                    }));
    ship = alone(db -> db.read(view -> view.get(original)));
  }

  /** Returns what has happened how often, or throws a violation. */
  static Map<String, Long> run(long seed, @Nullable Consumer<String> narrator) {
    World world = new World(seed, narrator);
    new TableWork(world).storm();
    Map<String, Long> counts = new TreeMap<>(world.trace().counts());
    counts.keySet().removeIf(name -> !name.startsWith("table"));
    return counts;
  }

  private void storm() {
    IntStream.range(0, PEOPLE).forEach(this::restart);
    for (int faults = 0; faults < 6; faults++) {
      world.run(world.spread(200 * MILLIS, 2 * SECONDS));
      if (world.chance(0.6)) {
        restart(world.chance(0.5) ? 0 : world.random().nextInt(PEOPLE));
      } else {
        Machine victim = world.pick(cluster.machines());
        victim.crash();
        world.run(world.spread(100 * MILLIS, 2 * SECONDS));
        victim.start();
      }
    }
    seats.values().forEach(Workstation::crash);
    alone(
        db -> {
          db.addIndex(ship.parts, START);
          db.discardCopy(SISTER.name());
          try (ObjectSnapshot now = db.snapshot()) {
            TableCheck.run(now.raw(), ((Snapshot) now.raw())::scan, fault -> expect(false, fault));
            return check(now, ship);
          }
        });
  }

  private void restart(int person) {
    Workstation workstation = cluster.addWorkstation();
    if (seats.put(person, workstation) instanceof Workstation earlier) {
      earlier.crash();
    }
    workstation.start(
        "person " + person,
        () -> {
          Keelson db = insist(workstation, () -> connect(workstation));
          while (true) {
            // Engineers who start at the same moment meet on leaves and on the sum.
            workstation.sleep(
                person > 0 && world.chance(0.5)
                    ? BEAT - world.nowMicros() % BEAT
                    : world.spread(MILLIS, (person == 0 ? 2000 : 600) * MILLIS));
            world
                .trace()
                .count(
                    "table " + insist(workstation, () -> person == 0 ? plan(db) : design(db)), 1);
          }
        });
  }

  private String plan(Keelson db) {
    if (world.chance(0.6)) {
      db.dropIndex(ship.parts, START);
      db.addIndex(ship.parts, START);
      db.read(view -> check(view, ship));
      return "indexes built";
    }
    db.discardCopy(SISTER.name());
    db.write(tx -> tx.removeRoot(SISTER));
    try {
      Ref<Ship> sister = db.copy(original, SISTER, Shared.NOTHING);
      db.read(view -> check(view, view.get(sister)));
      return "copies";
    } catch (IllegalStateException | IllegalArgumentException e) {
      // A crashed planner's last commit has come late.
      expect(String.valueOf(e.getMessage()).contains('"' + SISTER.name() + '"'), e.toString());
      return "copies refused";
    }
  }

  private String design(Keelson db) {
    long seed = world.random().nextLong();
    boolean[] created = {false};
    Consumer<ObjectTransaction> body = tx -> created[0] = change(tx, new Random(seed));
    try {
      long commit =
          switch (world.random().nextInt(3)) {
            case 0 -> db.write(body);
            case 1 -> {
              try (var tx = db.begin()) {
                body.accept(tx);
                yield tx.commit();
              }
            }
            default -> {
              ObjectEditingSession session = db.edit();
              sessions.add(session);
              session.write("edit", body);
              db.read(view -> check(view, ship));
              yield session.save();
            }
          };
      // Undoing a move could put a part where another is by now.
      if (created[0] && world.chance(0.3)) {
        db.history().undo(commit);
        return "undos";
      }
      return commit == 0 ? "places taken" : "commits";
    } catch (ConstraintException | ConflictException | UndoRefusedException e) {
      return "refusals";
    }
  }

  /** Tells whether it created a part. */
  private boolean change(ObjectTransaction tx, Random random) {
    int from = random.nextInt(1000);
    Part part =
        new Part(
            random.nextInt(TAGS),
            new Span(from, from + random.nextInt(10)),
            ship.parts.find(tx, TAG, random.nextInt(TAGS)));
    Ref<Part> chosen = ship.parts.find(tx, TAG, random.nextInt(TAGS)).orElse(null);
    if (chosen != null && random.nextInt(3) == 0) {
      tx.delete(chosen);
      ship.count.add(tx, -1);
    } else if (ship.parts.intersecting(tx, SPAN, part.span).findAny().isPresent()) {
      return false;
    } else if (chosen != null) {
      tx.modify(chosen, _ -> part);
    } else {
      ship.parts.create(tx, part);
      ship.count.add(tx, 1);
    }
    return chosen == null;
  }

  private static boolean check(ObjectView view, Ship ship) {
    List<Ref<Part>> all = ship.parts.all(view).toList();
    view.prefetch(all);
    List<Part> parts =
        all.stream()
            .flatMap(ref -> view.find(ref).stream())
            .sorted(Comparator.comparingInt(part -> part.span.from))
            .toList();
    Function<Stream<Ref<Part>>, List<Part>> values =
        refs ->
            refs.map(
                    ref ->
                        view.find(ref)
                            .orElseThrow(
                                () -> new Violation("tables", "An index has the deleted " + ref)))
                .toList();
    expect(
        parts.size() == all.size() && all.size() == ship.count.get(view),
        "The members are not those counted");
    for (int i = 1; i < parts.size(); i++) {
      expect(parts.get(i - 1).span.to < parts.get(i).span.from, "Two parts meet");
    }
    expect(
        values.apply(ship.parts.range(view, TAG, null, null)).stream()
            .map(Part::tag)
            .toList()
            .equals(parts.stream().map(Part::tag).distinct().sorted().toList()),
        "The tags are wrong");
    expect(
        values.apply(ship.parts.intersecting(view, SPAN, new Span(0, 2000))).size() == all.size(),
        "The spans are wrong");
    List<Ref<Part>> supports = parts.stream().flatMap(part -> part.support.stream()).toList();
    expect(
        all.containsAll(supports)
            && ship.parts.range(view, SUPPORT, null, null).count() == supports.size(),
        "The supports are wrong");
    expect(
        !ship.parts.has(view, START)
            || values.apply(ship.parts.range(view, START, null, null)).equals(parts),
        "The added index is wrong");
    return true;
  }

  private static void expect(boolean holds, String fault) {
    if (!holds) {
      throw new Violation("tables", fault);
    }
  }

  private <T> T alone(Function<Keelson, T> work) {
    Workstation workstation = cluster.addWorkstation();
    T result =
        workstation.call(
            () -> {
              Keelson db = insist(workstation, () -> connect(workstation));
              return insist(workstation, () -> work.apply(db));
            });
    workstation.crash();
    return result;
  }

  private Keelson connect(Workstation workstation) {
    String[] addresses = cluster.machines().stream().map(Machine::address).toArray(String[]::new);
    return Keelson.of(
        Client.connect(
            ClientOptions.of(addresses)
                .withName("engineer")
                .withCacheBytes(1 << 22)
                .withTimeout(Duration.ofSeconds(5)),
            workstation));
  }

  private <T> T insist(Workstation workstation, Supplier<T> call) {
    while (true) {
      try {
        return call.get();
      } catch (NoSuchObjectException e) {
        throw new Violation("tables", e.toString());
      } catch (KeelsonException e) {
        world
            .trace()
            .note(workstation, e.getClass().getSimpleName(), String.valueOf(e.getMessage()));
        workstation.sleep(100 * MILLIS);
      }
    }
  }
}
