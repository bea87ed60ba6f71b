package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.SiteMachine;
import dev.keelson.simulation.world.World;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A shard without a quorum should delay only those who need it. */
final class DeadShardTest {
  private static final long ROUND_TRIP = 40 * MILLIS;

  private final Scene scene =
      new Scene(Conditions.CALM, Tuning.forHeap(1 << 29), founded -> founded.found(3, 3, 1));
  private final World world = scene.world;
  private final Cluster cluster = scene.cluster;
  private final Machine gateway = scene.leader();
  private final Machine doomed = scene.followers().getFirst();

  @Test
  void anOfficeReadsOtherShardsPromptly() {
    checkOfficeRead(0);
  }

  @Test
  void aColleaguesReadOfItDelaysNoOtherReadInTheOffice() {
    checkOfficeRead(1);
  }

  @Test
  void norDoTheReadsOfManyColleagues() {
    checkOfficeRead(20);
  }

  private void checkOfficeRead(int colleagues) {
    long[] lost = createOn(doomed, 20_000);
    long[] healthy = createOn(scene.followers().getLast(), 2000);
    SiteMachine site = cluster.addSiteMachine("site-far", 1 << 30);
    scene.order(gateway, new Request.Admin.AddSite(site.address()));
    doomed.crash();
    cluster.moveAway(site.host(), ROUND_TRIP);
    site.start();
    List<User> office = Stream.generate(this::connect).limit(Math.max(2, colleagues + 1)).toList();
    office.forEach(user -> cluster.moveAway(user.workstation, ROUND_TRIP));
    scene.await("use of the site node", () -> site.report().workstations() == office.size());
    for (User colleague : office.subList(0, colleagues)) {
      var _ = colleague.start(db -> db.read(view -> view.getMany(lost)));
    }
    world.run(SECONDS);
    long start = world.nowMicros();

    office.getLast().call(db -> db.read(view -> view.getMany(healthy)));

    assertThat(world.nowMicros() - start).isLessThan(2 * SECONDS);
  }

  @Test
  void checksOfItsCachedPagesDelayNoOtherCheck() {
    long[] lost = createOn(doomed, 64 * Ids.SLOTS);
    long[] healthy = createOn(scene.followers().getLast(), 64 * Ids.SLOTS);
    connect().create(1);
    List<Probe> others = Stream.generate(() -> scene.open(gateway)).limit(100).toList();
    Probe own = scene.open(gateway);
    doomed.crash();
    others.forEach(other -> other.send(checkOf(lost), _ -> {}));
    world.run(10 * MILLIS);
    long start = world.nowMicros();

    assertThat(scene.ask(own, checkOf(healthy))).isInstanceOf(Reply.Pages.class);

    assertThat(world.nowMicros() - start).isLessThan(SECONDS);
  }

  private Request.Fetch checkOf(long[] ids) {
    long now = gateway.status().commitNumber();
    return new Request.Fetch(
        now,
        LongStream.of(ids)
            .map(Ids::page)
            .distinct()
            .mapToObj(page -> new PageQuery(page, Ids.ALL_SLOTS, 1, true))
            .toList());
  }

  /** Each new client creates on a shard of the gateway's choice. */
  private long[] createOn(Machine replica, int count) {
    var shards = gateway.status().shards();
    long[] ids =
        LongStream.range(0, 30)
            .mapToObj(
                i ->
                    scene.connect(
                        cluster.machines().get((int) i % 3),
                        options -> options.withCacheBytes(64 << 20)))
            .map(
                user ->
                    user.<long[]>call(
                        db ->
                            db.update(
                                tx ->
                                    LongStream.range(0, count)
                                        .map(_ -> tx.create(new byte[1]))
                                        .toArray())))
            .flatMapToLong(LongStream::of)
            .filter(id -> shards.get(Ids.shard(id)).replicas().contains(replica.id()))
            .limit(count)
            .toArray();
    if (ids.length < count) {
      throw new IllegalStateException("too few objects on " + replica + ": " + shards);
    }
    return ids;
  }

  private User connect() {
    return scene.connect(gateway, options -> options.withCacheBytes(256 << 20));
  }
}
