package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No transfer is repeated or given up while its bytes arrive, and only who needs one waits. */
class SlowLinksTest {
  private static final int MEBIBYTE = 1 << 20;

  private final Scene scene = new Scene();
  private final Machine leader = scene.leader();
  private final Machine slow = scene.followers().getFirst();
  private final Machine other = scene.followers().getLast();
  private final Scene.User user = scene.connect(leader, Duration.ofMinutes(2));
  private final List<Reply> replies = scene.repliesTo(Request.Commit.class);

  /** The bytes of values that the slow node has been sent. */
  private long carried;

  SlowLinksTest() {
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (to == slow.id() && message instanceof ReadResult result) {
              carried += ReadResult.valueBytes(result.versions());
            } else if (to == slow.id() && message instanceof PeerMessage.Piece piece) {
              carried += piece.piece().staged().weight();
            }
            return true;
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatMissedLargeObjectsIsSentEachOnce(boolean forLong) {
    scene.cut(slow, leader);
    scene.cut(slow, other);
    create(user, 2, 4 * MEBIBYTE);
    scene.world.run(forLong ? 5 * World.SECONDS : 0);
    narrowTo(slow, 600_000);
    carried = 0;
    scene.cluster.network().mendAll();

    scene.await("catching up", this::hasCaughtUp);

    // Once as the present, and once more if it has to fetch them as history too.
    assertThat(carried).isBetween(8L * MEBIBYTE, (forLong ? 17L : 9L) * MEBIBYTE);
  }

  @Test
  void anAnswerThatIsLostOnABusyLaneIsAskedForAgain() {
    scene.cut(slow, leader);
    scene.cut(slow, other);
    create(user, 6, MEBIBYTE);
    narrowTo(slow, 600_000);
    scene.loseNext(ReadResult.class, () -> {});
    scene.cluster.network().mendAll();

    scene.await("catching up", this::hasCaughtUp);
  }

  @ParameterizedTest
  @CsvSource({"1, 100, 100000", "2, 100, 100000", "20, 1, 500000"})
  void largeCommitsDoNotWaitForASlowReplica(int commits, int objects, int bytes) {
    narrowTo(slow, 400_000);
    Scene.User colleague = scene.connect(other);

    for (int i = 0; i < commits; i++) {
      create(i % 2 == 0 ? user : colleague, objects, bytes);
    }

    assertThat(replies).hasSize(commits).allMatch(Reply.Committed.class::isInstance);
    assertThat(slow.measure("versions_applied")).isLessThan(commits * objects / 2);
    scene.await("catching up", this::hasCaughtUp);
    assertThat(carried).isLessThan(5L * commits * objects * bytes / 2);
  }

  @ParameterizedTest
  @CsvSource({"100, 100000", "2, 5000000"})
  void aCommitThatNeedsASlowReplicaOutlastsTheLifeOfStagedWrites(int objects, int bytes) {
    scene.cut(other, leader);
    scene.cut(other, slow);
    narrowTo(slow, 350_000);

    create(user, objects, bytes);

    assertThat(replies).singleElement().isInstanceOf(Reply.Committed.class);
    assertThat(carried).isLessThan(11_000_000);
  }

  @Test
  void aLargeObjectCommitsThoughAllLinksAreVerySlow() {
    checkCommitOverVerySlowLinks(1, 1_000_000);
  }

  @Test
  void manyObjectsCommitThoughAllLinksAreVerySlow() {
    checkCommitOverVerySlowLinks(20, 100_000);
  }

  /** The first attempt counts on the earlier pace, and expires. */
  @Test
  void aLargeObjectCommitsThoughAllLinksHaveJustBecomeVerySlow() {
    create(scene.connect(leader, Duration.ofSeconds(50)), 1, 1_000_000);
    replies.clear();
    Scene.User writer = scene.connect(leader, Duration.ofSeconds(50));
    scene.cluster.machines().forEach(node -> narrowTo(node, 50_000));

    create(writer, 1, 1_050_000);

    assertThat(replies).last().isInstanceOf(Reply.Committed.class);
    assertThat(replies.toString()).doesNotContain("majority");
  }

  /** The links carry 2.5 MB within the timeout. */
  private void checkCommitOverVerySlowLinks(int objects, int bytes) {
    Scene.User writer = scene.connect(leader, Duration.ofSeconds(50));
    scene.cluster.machines().forEach(node -> narrowTo(node, 50_000));

    create(writer, objects, bytes);

    assertThat(replies).singleElement().isInstanceOf(Reply.Committed.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 1200, 2000})
  void updatesCommitAcrossLongRoundTrips(int millis) {
    long id = user.create(1)[0];
    setRoundTrips(millis);
    scene.world.run(10 * World.SECONDS);

    user.increment(id);
    user.increment(id);

    assertThat(user.read(id)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"3000, 10", "6000, 1000000"})
  void writesAreStagedAcrossRoundTripsOfSeconds(int millis, int bytes) {
    long id = user.create(1)[0];
    setRoundTrips(millis);
    scene.world.run(20 * World.SECONDS);

    var written = user.start(db -> db.write(tx -> tx.put(id, new byte[bytes])));
    scene.world.run(90 * World.SECONDS);

    assertThat(written.get()).isPositive();
    assertThat(replies).noneMatch(reply -> reply.toString().contains("majority"));
  }

  @ParameterizedTest
  @ValueSource(ints = {4000, 5000})
  void aLockIsKeptWhileSessionsCannotOpenAcrossLongRoundTrips(int millis) {
    long id = user.create(1)[0];
    var lock = user.call(db -> db.lock(id));

    setRoundTrips(millis);
    scene.world.run(60 * World.SECONDS);
    setRoundTrips(0);
    scene.world.run(20 * World.SECONDS);

    assertThat(user.<Boolean>call(_ -> lock.isHeld())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, 700", "600, 1300"})
  void aGatewayThatIsCutOffAfterLongRoundTripsSendsItsClientsAway(int millisNow, int limitMillis) {
    setRoundTrips(600);
    scene.world.run(10 * World.SECONDS);
    var _ = scene.connect(slow);
    setRoundTrips(millisNow);
    scene.world.run(2 * World.SECONDS);
    long dropped = slow.measure("sessions_dropped");

    scene.cut(slow, leader);
    scene.cut(slow, other);
    scene.world.run(limitMillis * World.MILLIS);

    assertThat(slow.measure("sessions_dropped")).isGreaterThan(dropped);
  }

  @Test
  void aGatewayWhoseLinksFillUpKeepsItsClients() {
    var _ = scene.connect(slow);

    for (int millis = 0; millis <= 700; millis += 50) {
      setRoundTrips(millis);
      scene.world.run(World.SECONDS);
    }

    assertThat(slow.measure("sessions_dropped")).isZero();
  }

  private void setRoundTrips(int millis) {
    List<Machine> all = scene.cluster.machines();
    for (Machine from : all) {
      all.forEach(to -> scene.cluster.network().delay(from.id(), to.id(), millis * 500L));
    }
  }

  private boolean hasCaughtUp() {
    return slow.status().commitNumber() == leader.status().commitNumber()
        && slow.measure("unapplied_decisions") == 0
        && slow.status().waiting().isEmpty();
  }

  private void narrowTo(Machine node, long bytesPerSecond) {
    for (Machine from : scene.cluster.machines()) {
      scene.cluster.network().narrow(from.id(), node.id(), bytesPerSecond);
    }
  }

  private static void create(Scene.User user, int objects, int bytes) {
    user.call(
        db ->
            db.write(
                tx -> IntStream.range(0, objects).forEach(_ -> tx.createApart(new byte[bytes]))));
  }
}
