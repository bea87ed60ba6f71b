package dev.keelson.simulation;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.internal.Client;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** A calm cluster, for scripts in which one thing goes wrong at one moment. */
final class Scene {
  private static final ScopedValue<Long> SEED = ScopedValue.newInstance();

  /** A script should pass on any seed. {@code -Dkeelson.seed} tries another. */
  final World world = new World(SEED.orElse(Long.getLong("keelson.seed", 1)), null);

  final Cluster cluster;

  /** A real client, whose objects are counters. */
  final class User {
    final Workstation workstation = cluster.addWorkstation();
    private final Database database;

    private User(Machine gateway, UnaryOperator<ClientOptions> settings, long roundTripMicros) {
      if (roundTripMicros > 0) {
        cluster.moveAway(workstation, roundTripMicros);
      }
      ClientOptions options =
          settings.apply(ClientOptions.of(gateway.address()).withCacheBytes(1 << 22));
      database = workstation.call(() -> Client.connect(options, workstation));
    }

    <T> T call(Function<Database, T> task) {
      return workstation.call(() -> task.apply(database));
    }

    /** Starts a task on a thread of its own. The result waits for it. */
    <T> Supplier<T> start(Function<Database, T> task) {
      return workstation.submit(() -> task.apply(database));
    }

    /** Creates counters, each on a page of its own. */
    long[] create(int count) {
      return call(
          db ->
              db.update(
                  tx ->
                      LongStream.range(0, count).map(_ -> tx.createApart(new byte[1])).toArray()));
    }

    /** Starts to add one. The result waits for the commit number. */
    Supplier<Long> startIncrement(long id) {
      return workstation.submit(
          () -> database.write(tx -> tx.put(id, new byte[] {(byte) (tx.get(id)[0] + 1)})));
    }

    long increment(long id) {
      return startIncrement(id).get();
    }

    int read(long id) {
      return call(db -> db.read(view -> view.get(id)[0]));
    }
  }

  Scene() {
    this(1 << 12);
  }

  Scene(int rememberedChanges) {
    this(3, rememberedChanges);
  }

  Scene(int nodes, int rememberedChanges) {
    this(nodes, rememberedChanges, Conditions.CALM, 1 << 20);
  }

  Scene(int nodes, int rememberedChanges, Conditions conditions, long retainedLogBytes) {
    this(nodes, conditions, tuning(nodes, rememberedChanges, retainedLogBytes));
  }

  Scene(int nodes, Conditions conditions, Tuning tuning) {
    this(conditions, tuning, cluster -> cluster.found(nodes, 2, 3));
  }

  /** A cluster of any shape, in which small writes may go in the log. */
  Scene(Consumer<Cluster> founder) {
    this(founder, 1 << 20);
  }

  Scene(Consumer<Cluster> founder, long retainedLogBytes) {
    this(Conditions.CALM, tuning(5, 1 << 12, retainedLogBytes), founder);
  }

  Scene(Conditions conditions, Tuning tuning, Consumer<Cluster> founder) {
    cluster = new Cluster(world, conditions, tuning);
    founder.accept(cluster);
    await(
        "readiness",
        () -> cluster.machines().stream().allMatch(m -> m.status().waiting().isEmpty()));
  }

  /**
   * Runs a script on seeds from 1 on, until it fails. Any commit may shift the schedules, so a rare
   * failure does not stay with one seed.
   */
  static void onSeeds(int count, Runnable script) {
    onSeedsFrom(1, count, script);
  }

  static void onSeedsFrom(long first, int count, Runnable script) {
    LongStream.range(first, first + count)
        .forEach(seed -> ScopedValue.where(SEED, seed).run(script));
  }

  private static Tuning tuning(int nodes, int rememberedChanges, long retainedLogBytes) {
    return new Tuning(
        1 << 20,
        World.SECONDS,
        1 << 24,
        2 * World.SECONDS,
        rememberedChanges,
        retainedLogBytes,
        1 << 24,
        1 << 20,
        1 << 30,
        300 * World.SECONDS,
        48,
        nodes > 3 ? 64 << 10 : 0,
        1);
  }

  User connect(Machine gateway) {
    return connect(gateway, Duration.ofSeconds(30));
  }

  User connect(Machine gateway, Duration timeout) {
    return connect(gateway, options -> options.withTimeout(timeout));
  }

  User connect(Machine gateway, UnaryOperator<ClientOptions> settings) {
    return new User(gateway, settings, 0);
  }

  /** Connects a client that has never been any nearer to the cluster. */
  User connectFrom(long roundTripMicros, UnaryOperator<ClientOptions> settings) {
    return new User(leader(), settings, roundTripMicros);
  }

  /** Connects with every node's address, so that the client follows referrals. */
  User connectAnywhere() {
    String[] all = cluster.machines().stream().map(Machine::address).toArray(String[]::new);
    return connect(leader(), _ -> ClientOptions.of(all).withCacheBytes(1 << 22));
  }

  Machine leader() {
    return cluster.leader().orElseThrow();
  }

  List<Machine> followers() {
    return cluster.machines().stream().filter(machine -> !machine.equals(leader())).toList();
  }

  /** A counter or gauge, summed over the nodes. */
  long total(String measure) {
    return cluster.running().stream().mapToLong(machine -> machine.measure(measure)).sum();
  }

  void await(String what, BooleanSupplier condition) {
    world.await(Cluster.PATIENCE_MICROS, condition, () -> "no " + what + cluster.describe());
  }

  /** Opens a bare session. */
  Probe open(Machine gateway) {
    Probe probe = new Probe(cluster.addWorkstation(), gateway, "probe");
    ask(probe, new Request.Open(0, 0, 0));
    return probe;
  }

  Reply ask(Probe probe, Request request) {
    List<Reply> replies = new ArrayList<>();
    probe.send(request, replies::add);
    await("reply to " + request, () -> !replies.isEmpty());
    return replies.getFirst();
  }

  /** Has an operator make a change through one gateway. */
  void order(Machine gateway, Request.Admin change) {
    await("gateway", () -> gateway.status().leader() != 0 && gateway.status().identity() != 0);
    List<Reply> replies = new ArrayList<>();
    Probe.ask(cluster.addWorkstation(), gateway, change, replies::add);
    await("change " + change, () -> replies.contains(Reply.DONE));
  }

  /**
   * Cuts the leader off, frozen with acknowledgements yet to read. Once thawed, it is sure for a
   * while that it still leads.
   */
  void strandLeader() {
    Machine leader = leader();
    List<Machine> others = followers();
    boolean[] frozen = {false};
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (!frozen[0]
                && message instanceof PeerMessage.Append append
                && !append.entries().isEmpty()) {
              frozen[0] = true;
              leader.program().freeze();
            }
            return true;
          }
        });
    await("entry", () -> frozen[0]);
    world.run(10 * World.MILLIS);
    others.forEach(other -> cut(leader, other));
  }

  void cut(Machine one, Machine other) {
    cluster.network().cut(one.id(), other.id(), Network.Cut.DROPS);
    cluster.network().cut(other.id(), one.id(), Network.Cut.DROPS);
  }

  /** Destroys the next message of a kind, and then does something. */
  void loseNext(Class<? extends PeerMessage> kind, Runnable then) {
    cluster.addTap(
        new Tap() {
          private boolean sprung;

          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            PeerMessage meant =
                message instanceof PeerMessage.DecideRound ahead
                    ? ahead.requests().getFirst()
                    : message;
            if (sprung || !kind.isInstance(meant)) {
              return true;
            }
            sprung = true;
            world.after(0, then);
            return false;
          }
        });
  }

  /** Collects the replies to one kind of request from now on. */
  List<Reply> repliesTo(Class<? extends Request> kind) {
    return repliesTo(kind, _ -> true);
  }

  List<Reply> repliesTo(Class<? extends Request> kind, Predicate<Workstation> callers) {
    List<Reply> replies = new ArrayList<>();
    cluster.addTap(
        new Tap() {
          @Override
          public void onAnswer(Connection connection, Request request, Answer answer) {
            if (kind.isInstance(request) && callers.test(connection.workstation())) {
              replies.add(answer.reply());
            }
          }
        });
    return replies;
  }
}
