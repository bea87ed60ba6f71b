package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Bulk commits and reads among small ones: who waits for whom, and what is sent twice. */
class BulkTest {
  private static final int VALUE_BYTES = 64 << 10;

  /** 8 MiB, which is eight checkpoints here, and half of the room for staged writes. */
  private static final int VALUES = 128;

  private final Scene scene = new Scene();
  private final List<Machine> nodes = scene.cluster.machines();
  private final List<PeerMessage> sent = new ArrayList<>();

  private final Tap recorder =
      new Tap() {
        @Override
        public boolean passes(int from, int to, PeerMessage message) {
          return sent.add(message);
        }
      };

  BulkTest() {
    scene.cluster.addTap(recorder);
  }

  @Test
  void smallUpdatesPassBulkCommitsAndNothingIsSentAgain() {
    Scene.User worker = scene.connect(nodes.getFirst());
    long counter = worker.create(1)[0];
    List<Reply> replies = scene.repliesTo(Request.Commit.class);
    List<Supplier<long[]>> loads =
        IntStream.range(0, 8).mapToObj(i -> startLoad(nodes.get(i % 3))).toList();

    int updates = 0;
    for (; replies.size() < updates + loads.size(); updates++) {
      long start = scene.world.nowMicros();
      worker.increment(counter);
      assertThat(scene.world.nowMicros() - start).isLessThan(100 * World.MILLIS);
    }

    assertThat(updates).isGreaterThan(loads.size());
    assertThat(replies).allMatch(Reply.Committed.class::isInstance);
    assertThat(scene.total("stages_declined") + scene.total("versions_repaired")).isZero();
    assertThat(writesInPieces()).isEqualTo(2L * VALUES * loads.size());
  }

  @Test
  void aBulkCommitGoesOnWithoutAReplicaThatIsCutOff() {
    Machine lost = scene.followers().getFirst();
    nodes.stream().filter(node -> !node.equals(lost)).forEach(node -> scene.cut(lost, node));
    List<Reply> replies = scene.repliesTo(Request.Commit.class);

    long[] ids = startLoad(scene.leader()).get();

    assertThat(replies).hasSize(1);
    assertThat(writesInPieces()).isLessThan(3L * VALUES / 2);
    scene.cluster.network().mendAll();
    assertWhole(lost, ids);
  }

  @Test
  void aBulkCommitThatSlowDisksKeepTakingIsSentOnce() {
    List<Reply> replies = scene.repliesTo(Request.Commit.class);
    List<Reply> resolutions = scene.repliesTo(Request.Resolve.class);
    List<Request> requests = new ArrayList<>();
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            requests.add(request);
          }
        });
    Machine gateway = scene.leader();
    Supplier<long[]> load = startLoad(gateway);
    scene.await("pieces", () -> writesInPieces() > 0);

    for (int stall = 0; stall < 3; stall++) {
      nodes.forEach(node -> node.setDiskStuck(true));
      scene.world.run(1500 * World.MILLIS);
      nodes.forEach(node -> node.setDiskStuck(false));
      long before = writesInPieces();
      scene.await(
          "progress",
          () -> writesInPieces() > before || !replies.isEmpty() || !resolutions.isEmpty());
    }

    long[] ids = load.get();
    assertWhole(gateway, ids);
    assertThat(requests).filteredOn(Request.Commit.class::isInstance).hasSize(1);
    // A client may leave a gateway whose disk is stuck, and then asks another for the outcome.
    assertThat(Stream.concat(replies.stream(), resolutions.stream()))
        .isNotEmpty()
        .allMatch(Reply.Committed.class::isInstance);
  }

  @Test
  void aReplicaThatMissesAPieceKeepsNoneOfTheWrites() {
    Machine unlucky = scene.followers().getFirst();
    scene.cluster.addTap(
        new Tap() {
          private int pieces;

          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return !(to == unlucky.id() && message instanceof PeerMessage.Piece && ++pieces == 3);
          }
        });

    long[] ids = startLoad(scene.leader()).get();

    scene.await("repair", () -> unlucky.measure("versions_repaired") > 0);
    scene.await("empty staging", () -> unlucky.measure("staged_bytes") == 0);
    assertWhole(unlucky, ids);
  }

  @Test
  void theCreditOfAGatewayThatIsCutOffExpiresWithItsPieces() {
    Machine gateway = scene.followers().getFirst();
    Scene.User user = scene.connect(scene.leader());
    boolean[] silenced = {false};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            silenced[0] |= writesInPieces() > VALUES / 2;
            return !(silenced[0] && from == gateway.id() && message.bulk());
          }
        });
    var _ = startLoad(gateway);
    scene.await("pieces", () -> silenced[0]);
    gateway.program().freeze();
    assertThat(scene.leader().measure("staged_bytes")).isPositive();

    scene.world.run(4 * World.SECONDS);

    user.call(db -> db.write(tx -> tx.create(new byte[15 << 20])));
    scene.await("empty staging", () -> scene.leader().measure("staged_bytes") == 0);
  }

  @Test
  void theWritesOfABulkCommitThatLosesAreDroppedOnTheLaneThatBroughtThem() {
    Scene.User rival = scene.connect(scene.leader());
    long counter = rival.create(1)[0];
    Machine gateway = scene.followers().getFirst();
    Supplier<Long> load =
        scene
            .connect(gateway)
            .start(
                db ->
                    db.write(
                        tx -> {
                          if (tx.get(counter)[0] == 0) {
                            IntStream.range(0, VALUES).forEach(i -> tx.create(value(i)));
                          }
                        }));
    scene.await("pieces", () -> writesInPieces() > 0);

    Network network = scene.cluster.network();
    nodes.stream()
        .filter(node -> !node.equals(gateway))
        .forEach(node -> network.cut(gateway.id(), node.id(), Network.Cut.STALLS));
    rival.increment(counter);
    network.mendAll();
    assertThat(load.get()).as("its second run writes nothing").isEqualTo(Commit.NONE);

    assertThat(sent.stream().filter(PeerMessage.Unstage.class::isInstance))
        .isNotEmpty()
        .allMatch(PeerMessage::bulk);
    scene.world.run(100 * World.MILLIS);
    assertThat(scene.total("staged_bytes")).isZero();
  }

  @Test
  void aBulkCommitIsAppliedInStepsThatNoReadOrCheckpointShows() {
    Scene.User user = scene.connect(scene.leader());
    int count = VALUES / 2;
    long[] ids =
        user.call(
            db ->
                db.update(
                    tx -> LongStream.range(0, count).map(i -> tx.create(value(i))).toArray()));
    scene.world.run(3 * World.SECONDS);
    Scene.User reader = scene.connect(scene.leader());
    Snapshot before = reader.call(Database::snapshot);
    long number = reader.call(_ -> before.commitNumber());
    long applied = scene.leader().measure("versions_applied");

    Supplier<Long> change =
        user.start(
            db -> db.write(tx -> LongStream.of(ids).forEach(id -> tx.overwrite(id, value(-1)))));
    while (scene.leader().measure("versions_applied") == applied) {
      scene.world.run(100);
    }
    assertThat(scene.leader().measure("versions_applied")).isLessThan(applied + count);
    // Memory now comes slowly too, so that a checkpoint falls due before the rest is applied.
    Machine slowed = scene.leader();
    slowed.setDiskSlowness(100);
    for (int millis = 0; millis < 5000; millis += 10) {
      scene.world.run(10 * World.MILLIS);
      assertThat(
              slowed.disk().objects(Ids.shard(ids[0])).stream()
                  .filter(version -> version.number() > number)
                  .count())
          .isIn(0L, (long) count);
    }
    assertThat(change.get()).isPositive();

    List<byte[]> old = reader.call(_ -> before.getMany(ids));
    assertThat(IntStream.range(0, count)).allMatch(i -> Arrays.equals(old.get(i), value(i)));
    assertThat(reader.<List<byte[]>>call(db -> db.read(view -> view.getMany(ids))))
        .allMatch(value -> Arrays.equals(value, value(-1)));
  }

  @Test
  void aReplicaBehindANarrowLinkIsPassedOverAndKeepsUpWithTheFeed() {
    Machine leader = scene.leader();
    Machine narrow = scene.followers().getFirst();
    scene.cluster.network().narrow(leader.id(), narrow.id(), 8_000_000);
    Scene.User user = scene.connect(leader);
    long perSecond = 250;

    for (int i = 0; i < 3 * perSecond; i++) {
      var _ = user.start(db -> db.write(tx -> tx.create(value(0))));
      scene.world.run(World.SECONDS / perSecond);
    }

    long committed = leader.status().commitNumber();
    assertThat(committed).isGreaterThan(2 * perSecond);
    assertThat(committed - narrow.status().commitNumber()).isLessThan(perSecond * 3 / 4);
  }

  @Test
  void aLargeObjectLeavesItsReplicaOnceAndOnlyUnderCredit() {
    Scene wide = new Scene(5, 1 << 12);
    int size = 3 << 20;
    long id = wide.connect(wide.leader()).call(db -> db.update(tx -> tx.create(new byte[size])));
    wide.cluster.addTap(recorder);

    wide.cluster.machines().forEach(gateway -> wide.connect(gateway).read(id));

    assertThat(sent.stream().filter(PeerMessage::bulk).filter(ReadResult.class::isInstance))
        .as("one for each node that has no replica")
        .hasSize(2)
        .allSatisfy(
            result -> assertThat(creditFor((ReadResult) result)).isGreaterThanOrEqualTo(size));
  }

  private long creditFor(ReadResult result) {
    return sent.stream()
        .filter(message -> message instanceof PeerMessage.Read read && read.call() == result.call())
        .mapToLong(read -> ((PeerMessage.Read) read).creditBytes())
        .min()
        .orElseThrow();
  }

  private Supplier<long[]> startLoad(Machine gateway) {
    return scene
        .connect(gateway)
        .start(
            db ->
                db.update(
                    tx -> LongStream.range(0, VALUES).map(i -> tx.create(value(i))).toArray()));
  }

  private void assertWhole(Machine gateway, long[] ids) {
    List<byte[]> values = scene.connect(gateway).call(db -> db.read(view -> view.getMany(ids)));
    assertThat(IntStream.range(0, VALUES)).allMatch(i -> Arrays.equals(values.get(i), value(i)));
  }

  /** Those sent to other nodes, since a tap does not see what a node sends to itself. */
  private long writesInPieces() {
    return sent.stream()
        .mapToLong(
            message ->
                message instanceof PeerMessage.Piece sending
                    ? sending.piece().staged().writes().size()
                    : 0)
        .sum();
  }

  private static byte[] value(long seed) {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) seed);
    return value;
  }
}
