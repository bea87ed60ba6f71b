package dev.keelson.simulation;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Commit;
import dev.keelson.client.CommitLostException;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.Transaction;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.client.internal.Client;
import dev.keelson.protocol.TakeOver;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Workstations that read and write tokens for a {@link PrefixOracle}, until they are stopped. */
final class TokenWriters {
  private static final int SHARED_OBJECTS = 40;
  private static final int HOT_OBJECTS = 2;

  private final World world;
  private final Cluster cluster;
  private final PrefixOracle oracle = new PrefixOracle();
  private final List<Supplier<Long>> running = new ArrayList<>();
  private final List<Long> shared = new ArrayList<>();
  private final List<RuntimeException> failures = new ArrayList<>();
  private final int largestBytes;
  private long commits;
  private boolean isStopping;

  /** Creates the objects that they share. */
  TokenWriters(Cluster cluster, List<Machine> gateways, int largestBytes) {
    this.world = cluster.world();
    this.cluster = cluster;
    this.largestBytes = largestBytes;
    while (shared.size() < SHARED_OBJECTS) {
      visit(gateways, this::createShared); // Each client's pages are on a shard of their own.
    }
  }

  long commits() {
    return commits;
  }

  /** The calls that have failed so far. */
  List<RuntimeException> failures() {
    return List.copyOf(failures);
  }

  Workstation add(List<Machine> gateways, long pauseMicros) {
    Workstation workstation = cluster.addWorkstation();
    ClientOptions options = TwoSites.optionsFor(gateways).withCacheBytes(8 << 20);
    Database database = workstation.call(() -> Client.connect(options, workstation));
    running.add(workstation.submit(() -> work(workstation, database, pauseMicros)));
    return workstation;
  }

  /** Stops them, and checks all that they saw. Returns how many acknowledged commits were lost. */
  int stopAndCheck(TwoSites sites) {
    isStopping = true;
    for (var writer : running) {
      var _ = writer.get();
    }
    world.run(World.SECONDS);
    List<TakeOver> takeOvers = sites.operate(AdminClient::takeOvers);
    List<Commit> log = visit(sites.main(), db -> db.history().commitsAfter(0).toList());
    int lost = oracle.check(log, takeOvers);
    List<Long> moments = new ArrayList<>(List.of(log.getLast().number(), world.pick(log).number()));
    takeOvers.forEach(one -> moments.addAll(List.of(one.lastKept(), one.resumedAt())));
    for (long commit : moments) {
      Map<Long, Long> tokens =
          visit(
              sites.main(),
              db -> {
                try (Snapshot past = db.history().asOf(commit)) {
                  return read(past, oracle.objects());
                }
              });
      oracle.checkState(tokens, commit, "the history");
    }
    return lost;
  }

  private <T> T visit(List<Machine> gateways, Function<Database, T> task) {
    Workstation visitor = cluster.addWorkstation();
    return visitor.call(
        () -> {
          try (Database db = Client.connect(TwoSites.optionsFor(gateways), visitor)) {
            return task.apply(db);
          }
        });
  }

  private long createShared(Database db) {
    PrefixOracle.Attempt made =
        db.update(
            tx -> {
              PrefixOracle.Attempt attempt = begin(tx);
              for (int i = 0; i < SHARED_OBJECTS / 4; i++) {
                attempt.writes().put(tx.create(valueOf(attempt)), attempt.token());
              }
              return attempt;
            });
    shared.addAll(made.writes().keySet());
    return made.token();
  }

  /** It ends with a read that succeeds, and so with a session at the site that serves. */
  private long work(Workstation workstation, Database db, long pauseMicros) {
    String name = workstation.toString();
    db.onLostCommits(lost -> oracle.onTold(name, lost));
    ArrayDeque<Long> own = new ArrayDeque<>();
    while (!isStopping) {
      try {
        if (world.chance(0.3)) {
          read(name, db);
        } else {
          long commit = update(name, db, own);
          if (world.chance(0.03)) {
            awaitSecondSite(db, commit);
          }
        }
      } catch (UnavailableException | OverloadedException | InDoubtException e) {
        failures.add(e);
      }
      workstation.sleep(world.random().nextLong(2 * pauseMicros));
    }
    read(name, db);
    return 0;
  }

  private void awaitSecondSite(Database db, long commit) {
    try {
      db.awaitSecondSite(commit);
      oracle.onAtBothSites(commit);
    } catch (CommitLostException | UnavailableException e) {
      world.trace().count("waits for the second site that failed", 1);
    } catch (KeelsonException e) {
      if (!String.valueOf(e.getMessage()).contains("no second site")) {
        throw e;
      }
    }
  }

  private void read(String name, Database db) {
    List<Long> ids = world.chance(0.2) ? shared : List.of(pickShared(), pickShared());
    var seen = db.read(view -> Map.entry(view.commitNumber(), read(view, ids)));
    oracle.onRead(name, seen.getKey(), seen.getValue());
  }

  private long update(String name, Database db, ArrayDeque<Long> own) {
    List<Long> ids = List.of(pickShared(), pickShared(), pickShared());
    boolean creates = world.chance(0.2);
    Long doomed = own.size() > 3 ? own.removeFirst() : null;
    List<PrefixOracle.Attempt> tried = new ArrayList<>();
    long commit =
        db.write(
            tx -> {
              PrefixOracle.Attempt attempt = begin(tx);
              tried.add(attempt);
              attempt.reads().putAll(read(tx, ids));
              for (long id : ids.subList(1, ids.size())) {
                tx.put(id, valueOf(attempt));
                attempt.writes().put(id, attempt.token());
              }
              if (creates) {
                attempt.writes().put(tx.create(valueOf(attempt)), attempt.token());
              }
              if (doomed != null) {
                attempt.reads().putAll(read(tx, List.of(doomed)));
                if (tx.get(doomed) != null) {
                  tx.delete(doomed);
                  attempt.writes().put(doomed, PrefixOracle.ABSENT);
                }
              }
            });
    PrefixOracle.Attempt last = tried.getLast();
    oracle.onCommitted(name, last.token(), commit);
    last.writes().keySet().stream()
        .filter(id -> !ids.contains(id) && !id.equals(doomed))
        .forEach(own::add);
    commits++;
    return commit;
  }

  private PrefixOracle.Attempt begin(Transaction tx) {
    PrefixOracle.Attempt attempt = oracle.begin();
    tx.setMessage(Long.toString(attempt.token()));
    return attempt;
  }

  private long pickShared() {
    return shared.get(world.random().nextInt(world.chance(0.2) ? HOT_OBJECTS : SHARED_OBJECTS));
  }

  private byte[] valueOf(PrefixOracle.Attempt attempt) {
    int bytes = (int) world.spread(Long.BYTES + 1, world.chance(0.01) ? largestBytes : 400);
    return ByteBuffer.allocate(bytes).putLong(attempt.token()).array();
  }

  private static Map<Long, Long> read(View view, Collection<Long> ids) {
    Map<Long, Long> tokens = new TreeMap<>();
    for (long id : ids) {
      tokens.put(
          id,
          view.get(id) instanceof byte[] value
              ? ByteBuffer.wrap(value).getLong()
              : PrefixOracle.ABSENT);
    }
    return tokens;
  }
}
