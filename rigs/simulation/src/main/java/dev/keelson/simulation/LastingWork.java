package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.Client;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Sum;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A designer works in a file or in an alternative, while the workstation and the nodes crash and
 * links fail. Edit n adds 1 to a sum, and every third also files a new pipe. So the sum counts the
 * edits: it must include each that returned, and none twice.
 *
 * <p>It has a world of its own, since the oracle accepts no commit that the library makes by
 * itself.
 */
final class LastingWork implements Tap {
  /** What every third edit creates. */
  public record Pipe(long number) {}

  private record Zone(Sum edits, Index<Long, Pipe> pipes) {}

  private final World world;
  private final Cluster cluster;
  private final CacheFiles files;
  private final boolean isAlternative;

  /** See {@link Seat#keep}. */
  private final List<ObjectEditingSession> sessions = new ArrayList<>();

  private final Zone zone;
  private Workstation workstation;
  private @Nullable Keelson db;
  private Path workFile;
  private Path cacheFile;
  private long returned;
  private long attempted;
  private boolean isStormy = true;
  private boolean isDone;

  private LastingWork(World world, CacheFiles files) {
    this.world = world;
    this.files = files;
    isAlternative = world.chance(0.35);
    workFile = files.create();
    cacheFile = files.create();
    Setup setup = Setup.draw(world);
    cluster = new Cluster(world, setup.conditions().calmed(), setup.tuning());
    cluster.found(3, 2, 3);
    workstation = cluster.addWorkstation();
    zone =
        workstation.call(
            () -> {
              Keelson founder = insist(() -> connect(null));
              return insist(
                  () ->
                      founder.update(
                          tx -> new Zone(tx.createSum(), tx.createIndex(Long.class, Pipe.class))));
            });
    workstation.crash();
  }

  /** Returns what has happened how often, or throws a violation. */
  static Map<String, Long> run(long seed, @Nullable Consumer<String> narrator) {
    World world = new World(seed, narrator);
    try (CacheFiles files = new CacheFiles(world)) {
      new LastingWork(world, files).storm();
    }
    Map<String, Long> counts = new TreeMap<>(world.trace().counts());
    counts.keySet().removeIf(name -> !name.startsWith("lasting"));
    return counts;
  }

  /** Strikes while a commit is on its way. */
  @Override
  public void onRequest(Connection connection, Request request) {
    if (isStormy && request instanceof Request.Commit && world.chance(0.2)) {
      if (world.chance(0.5)) {
        connection.loseAnswers();
      } else {
        world.after(world.spread(1, 20 * MILLIS), this::crash);
      }
    }
  }

  private void storm() {
    cluster.addTap(this);
    start();
    for (int faults = 0; faults < 10; faults++) {
      world.run(world.spread(50 * MILLIS, 2 * SECONDS));
      Machine victim = world.pick(cluster.machines());
      switch (world.random().nextInt(3)) {
        case 0 -> crash();
        case 1 -> outage(List.of(victim));
        default -> outage(cluster.machines());
      }
    }
    isStormy = false;
    world.run(20 * MILLIS);
    world.await(Cluster.PATIENCE_MICROS, () -> isDone, () -> "the designer cannot save");
    workstation.crash();
    releaseFiles();
  }

  private void outage(List<Machine> machines) {
    machines.forEach(Machine::crash);
    world.run(world.spread(100 * MILLIS, 4 * SECONDS));
    if (world.chance(0.4)) {
      crash();
      world.run(world.spread(SECONDS, 6 * SECONDS));
    }
    machines.forEach(Machine::start);
  }

  private void crash() {
    workstation.crash();
    cacheFile = files.afterCrash(cacheFile);
    Path left = files.create();
    try {
      workFile = Files.exists(workFile) ? Files.copy(workFile, left) : left;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    releaseFiles();
    start();
  }

  private void releaseFiles() {
    if (db != null && !isAlternative) {
      db.close();
    }
    db = null;
  }

  private void start() {
    isDone = false;
    workstation = cluster.addWorkstation();
    workstation.start(
        "designer",
        () -> {
          Keelson connected = insist(() -> connect(isAlternative ? null : cacheFile));
          db = connected;
          while (!isDone) {
            try (ObjectEditingSession session = open(connected)) {
              work(connected, session);
            }
          }
        });
  }

  private ObjectEditingSession open(Keelson connected) {
    ObjectEditingSession session =
        insist(() -> isAlternative ? connected.alternative("trial") : connected.edit(workFile));
    sessions.add(session);
    long found =
        session.edits().isEmpty()
            ? insist(() -> session.<Long>read(this::count))
            : Long.parseLong(session.edits().getLast().label());
    expect(returned <= found && found <= attempted, "opens with", found);
    returned = found;
    attempted = found;
    world.trace().count("lasting edits reopened", session.edits().size());
    return session;
  }

  /** Edits, and then saves. */
  private void work(Keelson connected, ObjectEditingSession session) {
    while (isStormy && (world.chance(0.7) || !connected.isOnline())) {
      workstation.sleep(world.spread(10 * MILLIS, SECONDS));
      long inDoubt = attempted;
      try {
        attempted = returned + 1;
        session.write(Long.toString(attempted), this::edit);
        returned = attempted;
        world.trace().count(connected.isOnline() ? "lasting edits" : "lasting edits offline", 1);
        long shown =
            connected.isOnline() ? session.<Long>read(this::count) : count(session.offline());
        expect(shown == returned, "shows", shown);
      } catch (UnavailableException | OverloadedException e) {
        world.trace().count("lasting calls refused", 1);
        attempted =
            Math.max(returned, inDoubt); // A refused edit is no change, so it ends no doubt.
      } catch (InDoubtException e) {
        expect(isAlternative, "in a file has a doubt after", returned);
        world.trace().count("lasting edits in doubt", 1);
      }
    }
    insist(session::save);
    long saved = insist(() -> connected.<Long>read(this::count));
    expect(saved == returned, "has saved", saved);
    world.trace().count("lasting saves", 1);
    isDone = !isStormy;
  }

  private void edit(ObjectTransaction tx) {
    zone.edits.add(tx, 1);
    if (attempted % 3 == 0) {
      zone.pipes.put(tx, attempted, tx.create(new Pipe(attempted)));
    }
  }

  private long count(ObjectView view) {
    long edits = zone.edits.get(view);
    List<Long> filed =
        zone.pipes.entries(view).map(entry -> view.get(entry.getValue()).number).toList();
    expect(
        filed.equals(LongStream.rangeClosed(1, edits / 3).mapToObj(n -> 3 * n).toList()),
        "has the pipes " + filed + " for",
        edits);
    return edits;
  }

  private void expect(boolean holds, String verb, long edits) {
    if (!holds) {
      throw new Violation(
          "durability",
          "The session %s %d edits, and %d have returned".formatted(verb, edits, returned));
    }
  }

  private Keelson connect(@Nullable Path cache) {
    String[] addresses = cluster.machines().stream().map(Machine::address).toArray(String[]::new);
    Duration timeout = Duration.ofMillis(world.spread(1000, 5000));
    ClientOptions options =
        ClientOptions.of(addresses).withName("designer").withCacheBytes(1 << 22);
    return Keelson.of(
        Client.connect(options.withCacheFile(cache).withTimeout(timeout), workstation));
  }

  private <T> T insist(Supplier<T> call) {
    while (true) {
      try {
        return call.get();
      } catch (KeelsonException e) {
        world
            .trace()
            .note(workstation, e.getClass().getSimpleName(), String.valueOf(e.getMessage()));
        workstation.sleep(100 * MILLIS);
      }
    }
  }
}
