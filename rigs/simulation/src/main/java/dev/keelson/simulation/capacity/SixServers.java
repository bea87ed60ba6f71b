package dev.keelson.simulation.capacity;

import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Transaction;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.world.Cards;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Program;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The real nodes and clients under a likeness of {@code peak-b}, on six simulated servers whose
 * threads and network cards can fill. It has a fifth of Keelworks' 3,000 workstations, and each
 * event and byte costs five times as much. The costs were fitted to the collapse of six real
 * servers: see journal/measurements/simulated-collapse.md.
 */
public final class SixServers {
  private static final int SCALE = 5;
  private static final int NODES = 6;
  private static final int ENGINEERS_A_NODE = 500 / SCALE;
  private static final int PLANNERS = 16;
  private static final int PLAN_CHANGES_A_SECOND = 50;

  // As in peak-b, an update reads 7.7% of a home, and shares each half with one neighbour.
  private static final int STRIDE = 512;
  private static final int MIN_READS = 14;
  private static final int MAX_READS = 152;

  /** An eighth of their size. Each starts with the number of times that it has been written. */
  private static final int VALUE_BYTES = 50;

  private static final int PLAN_BYTES = 400;
  private static final Conditions HARDWARE = new Conditions(1000, 500, 0, 0, 0, true);
  private static final long EVENT_MICROS = SCALE * 6;
  private static final long LAG_PERIOD_MICROS = 20_000;

  /**
   * A byte also stands for the seven times as many of real values. Steps are nearly as frequent as
   * at full size, so packets between nodes are not scaled up.
   */
  private static final Cards.Costs CARD =
      new Cards.Costs(SCALE * 7 * 0.002356, SCALE * 5.27, 1.55, 2.405 / SCALE, 150_000_000);

  private final World world;
  private final Cluster cluster;
  private final Cards cards;
  private final long[] parts;
  private final List<OpenLoop> engineers = new ArrayList<>();
  private final List<OpenLoop> planners = new ArrayList<>();
  private long plan;
  private double planReaderShare = 0.2;

  // Of the current stretch.
  private final List<Long> updateMicros = new ArrayList<>();
  private final List<Long> changeMicros = new ArrayList<>();
  private int attempts;
  private int failed;

  // Of the whole run.
  private long writesAcknowledged;
  private long writesInDoubt;

  /** Founds the cluster, loads the ship and fills the caches, all at no cost. */
  public SixServers(long seed) {
    this(seed, NODES);
  }

  /** The same with more servers, and as many more workstations. */
  public SixServers(long seed, int nodes) {
    int shards = 2 * nodes;
    int seats = ENGINEERS_A_NODE * nodes;
    parts = new long[(seats + shards) * STRIDE];
    world = new World(seed, null);
    cluster = new Cluster(world, HARDWARE, tuning());
    cluster.found(nodes, shards, 3);
    world.await(
        60 * SECONDS,
        () -> cluster.machines().stream().allMatch(node -> node.status().waiting().isEmpty()),
        cluster::describe);
    for (int shard = 0; shard < shards; shard++) {
      int first = shard * (parts.length / shards);
      once(db -> load(db, first, first + parts.length / shards));
    }
    once(db -> db.write(tx -> plan = tx.createApart(new byte[PLAN_BYTES])));
    for (int seat = 0; seat < seats; seat++) {
      long[] home = Arrays.copyOfRange(parts, seat * STRIDE, (seat + 2) * STRIDE);
      engineers.add(new OpenLoop(cluster, db -> update(db, home), updateMicros::add));
      engineers.getLast().call(db -> db.read(view -> view.getMany(home)));
    }
    for (int seat = 0; seat < PLANNERS; seat++) {
      planners.add(new OpenLoop(cluster, this::changePlan, changeMicros::add));
    }
    cards = new Cards(world, CARD);
    cluster.network().setCards(cards);
    cluster.machines().forEach(node -> node.setEventCost(EVENT_MICROS, EVENT_MICROS));
  }

  /**
   * Makes the round trips as long and uneven as between busy virtual machines. Between nodes they
   * get this much longer at the median, and about five times as much at p99.
   */
  public void addLag(long roundTripMicros) {
    cluster.network().setConditions(new Conditions(2000, 1000, 0, 0, 0, true));
    varyLag(roundTripMicros / 2);
  }

  /** Lets every update read the plan, which then has as many readers as at full size. */
  public void giveThePlanAllItsReaders() {
    planReaderShare = 1;
  }

  /** Offers so many updates a second, at full size. A backlog carries over to the next stretch. */
  public Stretch offer(int fullRate, double seconds) {
    updateMicros.clear();
    changeMicros.clear();
    attempts = 0;
    failed = 0;
    double[] commitsBefore = counted("commits");
    double heldBefore = Arrays.stream(counted("updates_deferred")).sum();
    double[] busyBefore = byNode(node -> cards.busyMicros(node.id()));
    int rate = fullRate / SCALE + PLAN_CHANGES_A_SECOND;
    for (long end = world.nowMicros() + (long) (seconds * SECONDS); world.nowMicros() < end; ) {
      world
          .pick(world.random().nextInt(rate) < PLAN_CHANGES_A_SECOND ? planners : engineers)
          .arrive();
      world.run(Math.round(world.random().nextExponential() * SECONDS / rate));
    }
    double[] commits = counted("commits");
    double allCommits = Arrays.stream(commits).sum() - Arrays.stream(commitsBefore).sum();
    return new Stretch(
        fullRate,
        Math.round(SCALE * updateMicros.size() / seconds),
        millis(updateMicros, 50),
        millis(updateMicros, 99),
        Math.round(changeMicros.size() / seconds),
        millis(changeMicros, 99),
        (double) attempts / Math.max(1, updateMicros.size()),
        SCALE * engineers.stream().mapToInt(OpenLoop::backlog).sum(),
        Math.round(Arrays.stream(counted("updates_deferred")).sum() - heldBefore),
        failed,
        percents(commitsBefore, commits, allCommits),
        percents(busyBefore, byNode(node -> cards.busyMicros(node.id())), seconds * SECONDS));
  }

  /** Stops a node for about a quarter of the time, as a host does that has other guests. */
  public void stealTime(int node) {
    Program program = cluster.machine(node).program();
    long stolenMicros = world.random().nextLong(1000, 15_000);
    program.freeze();
    world.after(stolenMicros, program::thaw);
    world.after(4 * stolenMicros, () -> stealTime(node));
  }

  /** Counts the messages from now on. */
  public Census beginCensus() {
    Census census = new Census(cluster.leader().orElseThrow().id());
    cluster.addTap(census);
    return census;
  }

  public void killLeader() {
    cluster.leader().orElseThrow().crash();
  }

  /** Ends the load, and throws unless the ship holds exactly the writes that were acknowledged. */
  public void audit() {
    List<OpenLoop> all = Stream.concat(engineers.stream(), planners.stream()).toList();
    all.forEach(OpenLoop::dropWaiting);
    world.await(
        120 * SECONDS, () -> all.stream().allMatch(loop -> loop.backlog() == 0), cluster::describe);
    long[] stored = {0};
    var auditor = new OpenLoop(cluster, _ -> {}, _ -> {});
    auditor.call(db -> stored[0] += db.read(view -> writesOf(view.get(plan))));
    for (int from = 0; from < parts.length; from += STRIDE) {
      long[] ids = Arrays.copyOfRange(parts, from, from + STRIDE);
      auditor.call(
          db ->
              stored[0] +=
                  db.read(view -> view.getMany(ids)).stream()
                      .mapToLong(SixServers::writesOf)
                      .sum());
    }
    if (stored[0] < writesAcknowledged || stored[0] > writesAcknowledged + writesInDoubt) {
      throw new Violation(
          "audit",
          "%d writes were acknowledged and %d in doubt, and the ship holds %d"
              .formatted(writesAcknowledged, writesInDoubt, stored[0]));
    }
  }

  /** Room for everything, so that only threads and cards are short. Admission is scaled too. */
  private static Tuning tuning() {
    long big = 1L << 29;
    return new Tuning(
        big,
        600 * SECONDS,
        big,
        SECONDS,
        1 << 19,
        32 << 20,
        big,
        64 << 20,
        8L << 30,
        300 * SECONDS,
        2 * 48 / SCALE,
        64 << 10,
        1);
  }

  private void varyLag(long medianMicros) {
    for (Machine to : cluster.machines()) {
      long micros = Math.round(medianMicros * Math.exp(0.9 * world.random().nextGaussian()));
      for (Machine from : cluster.machines()) {
        cluster.network().delay(from.id(), to.id(), micros);
      }
    }
    world.after(LAG_PERIOD_MICROS, () -> varyLag(medianMicros));
  }

  private void once(Consumer<Database> task) {
    var own = new OpenLoop(cluster, _ -> {}, _ -> {});
    own.call(task);
    own.call(Database::close);
  }

  /** One client's objects lie in one shard. */
  private void load(Database db, int first, int end) {
    for (int at = first; at < end; at += STRIDE) {
      int from = at;
      db.write(
          tx -> {
            for (int i = from; i < from + STRIDE; i++) {
              parts[i] = i == first ? tx.createApart(value(0)) : tx.create(value(0), parts[i - 1]);
            }
          });
    }
  }

  private void update(Database db, long[] home) {
    boolean readsPlan = world.chance(planReaderShare);
    int wanted = world.chance(0.95) ? world.random().nextInt(3, 8) : world.random().nextInt(5, 51);
    int reads = world.random().nextInt(MIN_READS, MAX_READS);
    long[] ids = world.random().ints(reads, 0, home.length).mapToLong(i -> home[i]).toArray();
    int writes = Math.min(wanted, reads);
    write(
        db,
        writes,
        tx -> {
          attempts++;
          if (readsPlan) {
            var _ = tx.get(plan);
          }
          Arrays.stream(ids).forEach(tx::get);
          Arrays.stream(ids, 0, writes).forEach(id -> tx.put(id, value(writesOf(tx.get(id)) + 1)));
        });
  }

  private void changePlan(Database db) {
    write(
        db,
        1,
        tx -> {
          byte[] value = Objects.requireNonNull(tx.get(plan)).clone();
          tx.put(plan, ByteBuffer.wrap(value).putInt(writesOf(value) + 1).array());
        });
  }

  private void write(Database db, int writes, Consumer<Transaction> body) {
    try {
      db.write(body);
      writesAcknowledged += writes;
    } catch (KeelsonException e) {
      writesInDoubt += e instanceof InDoubtException ? writes : 0;
      failed++;
      throw e;
    }
  }

  private byte[] value(int writes) {
    byte[] value = new byte[VALUE_BYTES];
    world.random().nextBytes(value);
    return ByteBuffer.wrap(value).putInt(writes).array();
  }

  private static int writesOf(byte @Nullable [] value) {
    return ByteBuffer.wrap(Objects.requireNonNull(value)).getInt();
  }

  private double[] byNode(ToDoubleFunction<Machine> total) {
    return cluster.machines().stream().mapToDouble(total).toArray();
  }

  private double[] counted(String name) {
    return byNode(node -> node.isUp() ? count(node, name) : 0);
  }

  private static double count(Machine node, String name) {
    return node.status().counters().stream()
        .filter(counter -> counter.name().equals(name))
        .mapToDouble(counter -> (double) counter.value())
        .sum();
  }

  private static List<Long> percents(double[] before, double[] after, double whole) {
    return IntStream.range(0, after.length)
        .mapToObj(i -> Math.round(100 * (after[i] - before[i]) / whole))
        .toList();
  }

  /** A percentile of what ended, or -1 if nothing did. */
  private static long millis(List<Long> micros, int percent) {
    Collections.sort(micros);
    return micros.isEmpty() ? -1 : micros.get(micros.size() * percent / 100) / 1000;
  }
}
