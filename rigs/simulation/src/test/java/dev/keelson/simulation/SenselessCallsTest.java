package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Write;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An exception in a node's logic halts the node, so no call that decodes may cause one. */
class SenselessCallsTest {
  private static final int CALLS = 6000;
  private static final long[] EDGES = {
    0,
    1,
    -1,
    Long.MAX_VALUE,
    Long.MIN_VALUE,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE,
    Limits.LANES - 1,
    Limits.LANES,
    Ids.MAX_SHARDS - 1,
    Ids.MAX_SHARDS,
    Ids.pageOf(1, 0) - 1,
    Ids.pageOf(Ids.MAX_SHARDS, 0),
    Ids.firstOf(2),
    Ids.firstOf(Ids.MAX_SHARDS) - 1,
    Ids.firstOf(Ids.MAX_SHARDS)
  };

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void haltNoNodeAndHarmNoOtherClient(long seed) {
    Scene scene = new Scene(seed % 2 == 0 ? 16 : 1 << 12);
    User bystander = scene.connect(scene.leader());
    long counter = bystander.create(1)[0];
    Babbler babbler = new Babbler(scene, seed, bystander.create(4));

    for (int i = 0; i < CALLS; i++) {
      babbler.call();
      scene.world.run(i % 8 == 0 ? 10 * MILLIS : 0);
    }
    scene.world.run(12 * SECONDS);

    assertThat(babbler.heard)
        .contains(
            "Synced",
            "Refreshed",
            "Committed",
            "Conflict",
            "Fenced",
            "Unknown",
            "Pages",
            "Scanned",
            "Holder",
            "INVALID",
            "LIMIT",
            "UNKNOWN_CLIENT",
            "LOCK_LOST");
    assertThat(scene.cluster.machines()).allMatch(node -> node.status().waiting().isEmpty());
    assertThat(scene.total("commits_in_flight")).isZero();
    bystander.increment(counter);
    assertThat(bystander.read(counter)).isEqualTo(1);
    scene.world.run(120 * MILLIS); // Gateways report their gauges every 100 ms.
    assertThat(scene.total("commits_in_flight")).isZero();
  }

  /** Sends calls whose every field is either plausible or at an edge. */
  private static final class Babbler {
    final Set<String> heard = new TreeSet<>();
    private final Scene scene;
    private final SplittableRandom random;
    private final long[] objects;
    private final List<Probe> sessions = new ArrayList<>();
    private final List<Long> clients = new ArrayList<>(List.of(0L));
    private long sequence;

    Babbler(Scene scene, long seed, long[] objects) {
      this.scene = scene;
      this.random = new SplittableRandom(seed);
      this.objects = objects;
    }

    void call() {
      if (sessions.isEmpty() || random.nextInt(300) == 0) {
        Machine gateway = scene.cluster.machine(random.nextInt(1, 4));
        sessions.add(new Probe(scene.cluster.addWorkstation(), gateway, "babbler"));
      }
      sessions.get(random.nextInt(sessions.size())).send(request(), this::hear);
    }

    private void hear(Reply reply) {
      heard.add(
          reply instanceof Reply.Refused refused
              ? refused.reason().name()
              : reply.getClass().getSimpleName());
      if (reply instanceof Reply.Registered(long client) && clients.size() < 6) {
        clients.add(client);
      }
    }

    private Reply.Stamp stamp() {
      return new Reply.Stamp(small(), number());
    }

    private Request request() {
      return switch (random.nextInt(24)) {
        case 0 -> new Request.Open(small(), small(), number());
        case 1 ->
            new Request.Heartbeat(
                client(), stamp(), longs(this::small), longs(this::number), small(), number());
        case 2 -> {
          List<Request.Held> wanted = some(() -> new Request.Held(id(), number()));
          yield number() % 2 == 0 ? new Request.Sync(wanted, 0) : new Request.Refresh(wanted);
        }
        case 3, 4, 5 -> new Request.Fetch(number(), some(this::query));
        case 6 -> new Request.Forget(longs(this::page));
        case 7 -> new Request.Watch(set());
        case 8 -> new Request.Scan(number(), id());
        case 9 -> new Request.Release(small());
        case 10 -> new Request.Register();
        case 11 -> new Request.Allocate(id(), (int) small());
        case 12 -> new Request.Resolve(transaction());
        case 13 ->
            new Request.Reserve(small(), set(), set(), small(), number(), List.of(), small() > 1);
        case 14 -> new Request.Lock(client(), rising(), set(), stamp());
        case 15 -> new Request.Unlock(client(), rising());
        case 16 -> new Request.Inspect(id());
        case 17 -> order();
        default -> commit();
      };
    }

    /** None that would really reshape the cluster, as an operator is entitled to. */
    private Request order() {
      return switch (random.nextInt(6)) {
        case 0 -> new Admin.Status();
        case 1 -> new Admin.Vouch();
        case 2 -> new Admin.AddNode((int) small(), "", "zone");
        case 3 -> new Admin.DrainNode((int) small());
        case 4 -> new Admin.Revoke("x".repeat(random.nextInt(2 * Limits.NAME_CHARS)));
        default -> new Admin.Provision((int) small(), small());
      };
    }

    private Request commit() {
      long[] ids = longs(this::id);
      if (random.nextInt(8) > 0) {
        ids = Arrays.stream(ids).sorted().distinct().toArray();
      }
      List<Write> writes =
          Arrays.stream(ids)
              .mapToObj(
                  id ->
                      new Write(
                          id,
                          List.of(Write.Kind.values()).get(random.nextInt(3)),
                          new byte[random.nextInt(3) * 5000]))
              .toList();
      ObjectSet reads = random.nextInt(8) == 0 ? set() : setOf(ids);
      long[] locks = random.nextInt(8) == 0 ? longs(this::rising) : new long[0];
      TxId id = transaction();
      return new Request.Commit(id, number(), reads, writes, small(), id.client(), locks);
    }

    private PageQuery query() {
      long mask = random.nextBoolean() ? Ids.bit(id()) : orEdge(Ids.ALL_SLOTS);
      return new PageQuery(page(), mask, random.nextBoolean() ? 0 : number(), random.nextBoolean());
    }

    private TxId transaction() {
      return new TxId(client(), (int) small(), rising());
    }

    private ObjectSet set() {
      return setOf(longs(this::id));
    }

    /** A set with any other id does not decode. */
    private static ObjectSet setOf(long[] ids) {
      return ObjectSet.of(Arrays.stream(ids).filter(id -> Ids.isValidPage(Ids.page(id))).toArray());
    }

    private long id() {
      return orEdge(objects[random.nextInt(objects.length)] + random.nextInt(8));
    }

    private long page() {
      return orEdge(Ids.page(id()));
    }

    private long client() {
      return orEdge(clients.get(random.nextInt(clients.size())));
    }

    private long number() {
      long newest = scene.leader().status().commitNumber();
      return orEdge(random.nextInt(4) == 0 ? random.nextLong(newest + 2) : newest);
    }

    private long rising() {
      return orEdge(++sequence / 8 - random.nextInt(3));
    }

    private long small() {
      return orEdge(random.nextInt(6));
    }

    private long orEdge(long plausible) {
      return random.nextInt(12) == 0 ? EDGES[random.nextInt(EDGES.length)] : plausible;
    }

    private <T> List<T> some(Supplier<T> one) {
      return Stream.generate(one).limit(random.nextInt(4)).toList();
    }

    private long[] longs(Supplier<Long> one) {
      return some(one).stream().mapToLong(Long::longValue).toArray();
    }
  }
}
