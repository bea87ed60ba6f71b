package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keelson.client.Checkout;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LockedException;
import dev.keelson.client.Outcome;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Tap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client in contact keeps its locks, and they cause no error but a true one. */
class LocksTest {
  private final Scene scene = new Scene();
  private final User ann = connect("ann");
  private final User bob = connect("bob");
  private final long[] ids = bob.create(2);
  private final long x = ids[0];
  private final long y = ids[1];

  @Test
  void aHeartbeatThatWaitedAtAPausedGatewayDoesNotLengthenADeadClientsLock() {
    Machine gateway = scene.followers().getFirst();
    User holder = scene.connect(gateway);
    User colleague = scene.connect(scene.leader());
    var _ = holder.call(db -> db.lock(x));
    scene.world.run(2 * SECONDS);

    gateway.program().freeze();
    scene.world.run(1200 * MILLIS);
    holder.workstation.crash();
    scene.world.run(4300 * MILLIS);
    gateway.program().thaw();
    scene.world.run(5700 * MILLIS);

    assertThat(colleague.increment(x)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aFirstLockThatWaitedAtAPausedGatewayDoesNotOutlastItsClient(boolean grantedElsewhere) {
    Machine gateway = scene.followers().getFirst();
    User holder = scene.connect(gateway);
    User colleague = scene.connect(scene.leader());
    holder.increment(y);

    gateway.program().freeze();
    Supplier<Checkout> locking = holder.start(db -> db.lock(x));
    if (grantedElsewhere) {
      var _ = locking.get();
    }
    scene.world.run(10 * MILLIS);
    holder.workstation.crash();
    scene.world.run(5500 * MILLIS);
    gateway.program().thaw();
    scene.world.run(4500 * MILLIS);

    assertThat(colleague.increment(x)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"true, 5500", "false, 5500", "true, 3500", "false, 6400"})
  void aHeartbeatThatTheNetworkHeldUpDoesNotLengthenADeadClientsLock(
      boolean beforeItsGateway, long heldMillis) {
    Machine gateway = scene.followers().getFirst();
    User holder = scene.connect(gateway);
    var _ = holder.call(db -> db.lock(x));
    scene.world.run(2 * SECONDS);

    int site = holder.workstation.site();
    Network network = scene.cluster.network();
    if (beforeItsGateway) {
      scene.cluster.machines().forEach(to -> network.delay(site, to.id(), heldMillis * MILLIS));
    } else {
      network.delay(gateway.id(), scene.leader().id(), heldMillis * MILLIS);
    }
    scene.world.run(1200 * MILLIS);
    holder.workstation.crash();
    scene.world.run(8 * SECONDS);

    assertThat(bob.increment(x)).isPositive();
  }

  @Test
  void aLockRequestThatTheNetworkHeldUpDoesNotOutlastItsClient() {
    Machine gateway = scene.followers().getFirst();
    User holder = scene.connect(gateway);
    holder.increment(y);

    scene.cluster.network().delay(gateway.id(), scene.leader().id(), 5 * SECONDS);
    var _ = holder.start(db -> db.lock(x));
    scene.world.run(10 * MILLIS);
    holder.workstation.crash();
    scene.world.run(8 * SECONDS);

    assertThat(bob.increment(x)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "300, 0", "0, 1000"})
  void aLockOutlastsFailOversOfItsGatewayAndTheLeader(long delayMillis, int fsyncMillis) {
    User user = scene.connectAnywhere();
    Checkout checkout = user.call(db -> db.lock(x));
    Network network = scene.cluster.network();
    for (Machine machine : scene.cluster.machines()) {
      machine.setDiskSlowness(Math.max(1, 2 * fsyncMillis));
      network.delay(machine.id(), user.workstation.site(), delayMillis * MILLIS);
      network.delay(user.workstation.site(), machine.id(), delayMillis * MILLIS);
    }
    for (int terms = 0; terms < 4; terms++) {
      Machine old = scene.leader();
      old.program().freeze();
      scene.await("a successor", () -> !scene.cluster.leader().orElse(old).equals(old));
      scene.world.run(10 * SECONDS);
      old.program().thaw();
      scene.world.run(10 * SECONDS);
    }
    assertThat(user.<Boolean>call(_ -> checkout.isHeld())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"leader", "follower", "all"})
  void aClientThatIsLateToReconnectAfterAFailOverKeepsALockThatNobodyNeeded(String lost) {
    User late = scene.connectAnywhere();
    Checkout checkout = late.call(db -> db.lock(x));
    late.workstation.program().freeze();
    restart(
        switch (lost) {
          case "leader" -> List.of(scene.leader());
          case "follower" -> List.of(scene.followers().getFirst());
          default -> scene.cluster.machines();
        });
    scene.world.run(30 * SECONDS);
    assertThat(bob.<Optional<String>>call(db -> db.lockHolder(x))).isEmpty();
    bob.increment(y);
    late.workstation.program().thaw();

    late.increment(x);
    assertKept(late, checkout);
  }

  @ParameterizedTest
  @CsvSource({"write", "delete", "lock", "claim", "wait"})
  void aLapsedLockKeepsNobodyOutAndIsThenLost(String use) {
    Checkout checkout = ann.call(db -> db.lock(x, y));
    ann.workstation.program().freeze();
    restart(List.of(scene.followers().getFirst()));
    scene.world.run(8 * SECONDS);

    switch (use) {
      case "write" -> bob.increment(x);
      case "delete" -> bob.call(db -> db.write(tx -> tx.delete(x)));
      case "lock" -> bob.call(db -> db.lock(x));
      case "claim" -> bob.call(db -> db.claim("deck 5", x));
      default -> scene.world.run(SequencerLimits.LOCK_GRACE_MILLIS * MILLIS);
    }
    ann.workstation.program().thaw();

    assertThat(ann.<Boolean>call(_ -> checkout.isHeld())).isFalse();
    assertThatThrownBy(() -> ann.increment(y)).isInstanceOf(LockedException.class);
  }

  @Test
  void closingReleasesAllCheckoutsInOneCall() {
    long[] many = bob.create(100);
    ann.call(db -> LongStream.of(many).mapToObj(db::lock).toList());
    List<Reply> releases = scene.repliesTo(Request.Unlock.class);

    ann.call(
        db -> {
          db.close();
          return true;
        });

    assertThat(releases).containsExactly(Reply.DONE);
    assertThat(bob.<Checkout>call(db -> db.lock(many))).isNotNull();
  }

  @Test
  void aLockOutlastsAPatientLeaderThatHearsNoMajority() {
    User user = scene.connectAnywhere();
    Checkout checkout = user.call(db -> db.lock(x));
    for (int terms = 0; terms < 10; terms++) {
      Machine old = scene.leader();
      old.program().freeze();
      scene.await("a successor", () -> !scene.cluster.leader().orElse(old).equals(old));
      old.program().thaw();
      scene.world.run(SECONDS / 2);
    }
    Machine leader = scene.leader();
    List<Machine> followers = scene.followers();
    followers.forEach(machine -> machine.program().freeze());
    scene.world.run(10 * SECONDS);
    assertThat(scene.cluster.leader()).contains(leader);
    followers.forEach(machine -> machine.program().thaw());
    scene.world.run(2 * SECONDS);

    assertKept(user, checkout);
  }

  @ParameterizedTest
  @CsvSource({"600, 0", "0, 450"})
  void slowDisksOrLinksDoNotLengthenASilentClientsLock(int fsyncMillis, int roundTripMillis) {
    var _ = ann.call(db -> db.lock(x));
    List<Machine> all = scene.cluster.machines();
    int slowness = Math.max(1, 2 * fsyncMillis); // A calm disk takes half a millisecond.
    for (Machine from : all) {
      from.setDiskSlowness(slowness);
      all.forEach(to -> scene.cluster.network().delay(from.id(), to.id(), roundTripMillis * 500L));
    }
    scene.world.run(10 * SECONDS);
    assertThatThrownBy(() -> bob.increment(x)).isInstanceOf(LockedException.class);

    ann.workstation.crash();
    scene.world.run(8 * SECONDS);

    bob.increment(x);
  }

  @Test
  void aLockOutlastsAnyNumberOfCommitsInDoubt() {
    User user = scene.connect(scene.leader(), Duration.ofMillis(100));
    Checkout checkout = user.call(db -> db.lock(x));
    boolean[] losing = {false};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            if (losing[0] && request instanceof Request.Commit) {
              losing[0] = false;
              connection.loseAnswers();
            }
          }
        });
    List<String> doubts = new ArrayList<>();
    for (int i = 0; i < Limits.LANES + 10; i++) {
      user.read(y);
      Supplier<Long> commit =
          user.start(
              db ->
                  db.write(
                      tx -> {
                        tx.overwrite(y, new byte[1]);
                        losing[0] = true;
                      }));
      doubts.add(catchThrowableOfType(InDoubtException.class, commit::get).transactionId());
      scene.cluster.connections(user.workstation.site()).forEach(Connection::reset);
      scene.world.run(50 * MILLIS);
    }

    assertKept(user, checkout);
    assertThat(user.<Outcome>call(db -> db.resolve(doubts.getFirst())))
        .isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void aLockOutlastsAnyNumberOfOtherClients() {
    Checkout checkout = ann.call(db -> db.lock(x));
    registerMany();
    assertKept(ann, checkout);
  }

  @Test
  void aForgottenClientLocksAgain() {
    ann.increment(x);
    registerMany();
    assertKept(ann, ann.call(db -> db.lock(x)));
  }

  @ParameterizedTest
  @CsvSource({"0", "300"})
  void aLockOutlastsAnUploadThatHoldsUpTheHeartbeats(long delayMillis) {
    Checkout checkout = ann.call(db -> db.lock(x));
    for (Machine machine : scene.cluster.machines()) {
      scene.cluster.network().delay(machine.id(), ann.workstation.site(), delayMillis * MILLIS);
      scene.cluster.network().delay(ann.workstation.site(), machine.id(), delayMillis * MILLIS);
    }
    scene.world.run(5 * SECONDS);
    scene.cluster.connections(ann.workstation.site()).getFirst().uploadSlowly(12 * SECONDS);
    assertKept(ann, checkout);
  }

  @Test
  void aLockOutlastsARoundTripThatJumpsToTwoSeconds() {
    checkThatALockOutlastsAnUplinkQueue(2 * SECONDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 3500, 4000, 4500, 4900})
  void aLockOutlastsARoundTripThatJumpsToUnderFiveSeconds(int millis) {
    checkThatALockOutlastsAnUplinkQueue(millis * MILLIS);
  }

  private void checkThatALockOutlastsAnUplinkQueue(long micros) {
    Checkout checkout = ann.call(db -> db.lock(x));
    scene.world.run(2 * SECONDS);
    delayUplink(ann, micros);
    scene.world.run(10 * SECONDS);
    delayUplink(ann, 0);
    assertKept(ann, checkout);
  }

  private void delayUplink(User user, long micros) {
    for (Machine machine : scene.cluster.machines()) {
      scene.cluster.network().delay(user.workstation.site(), machine.id(), micros);
    }
  }

  @Test
  void closingACheckoutDoesNotFailAnotherThreadsCommit() {
    Checkout checkout = ann.call(db -> db.lock(x));
    ann.read(x);
    scene
        .followers()
        .forEach(
            node -> scene.cluster.network().delay(node.id(), scene.leader().id(), 20 * MILLIS));
    boolean[] isClosing = {false};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onArrival(Connection connection, Call call) {
            if (call.request() instanceof Request.Commit) {
              isClosing[0] = true;
              ann.workstation.start("closer", checkout::close);
            }
          }
        });
    Supplier<Long> commit =
        ann.start(db -> db.write(tx -> tx.put(y, new byte[] {(byte) (tx.get(x)[0] + 1)})));
    assertThat(commit.get()).isPositive();
    assertThat(isClosing[0]).isTrue();
    assertThat(bob.read(y)).isEqualTo(1);
  }

  @Test
  void aLockThatHasExpiredFailsCommitsUntilItIsClosed() {
    Checkout checkout = ann.call(db -> db.lock(x));
    ann.workstation.program().freeze();
    scene.world.run(9 * SECONDS);
    ann.workstation.program().thaw();

    assertThat(ann.<Boolean>call(_ -> checkout.isHeld())).isFalse();
    assertThatThrownBy(() -> ann.increment(x)).isInstanceOf(LockedException.class);
    ann.call(
        db -> {
          checkout.close();
          return db.write(tx -> tx.put(x, new byte[] {7}));
        });
    assertThat(bob.read(x)).isEqualTo(7);
  }

  @Test
  void aLockThatHasExpiredAlsoFailsACommitWithoutWrites() {
    Checkout expired = ann.call(db -> db.lock(x));
    ann.call(db -> db.write(tx -> tx.get(x)));
    ann.workstation.program().freeze();
    scene.world.run(9 * SECONDS);
    ann.workstation.program().thaw();
    ann.call(db -> db.lock(y));

    assertThatThrownBy(() -> ann.call(db -> db.write(tx -> tx.getMany(y, x))))
        .isInstanceOf(LockedException.class);
    ann.call(db -> db.write(tx -> tx.get(y)));
    ann.call(
        db -> {
          expired.close();
          return db.write(tx -> tx.getMany(y, x));
        });
  }

  @Test
  void aCommitWithoutWritesIsSentNoStandingClaim() {
    ann.call(db -> db.claim("deck 5", x));
    List<Reply> replies = scene.repliesTo(Request.Claims.class);
    ann.call(db -> db.write(tx -> tx.get(x)));
    assertThat(replies)
        .singleElement()
        .isInstanceOfSatisfying(Reply.Claims.class, reply -> assertThat(reply.claims()).isEmpty());
  }

  @Test
  void overlappingLocksAreBothHeldWhicheverWasGrantedFirst() {
    User user = scene.connect(scene.followers().getFirst());
    user.increment(y);
    scene.loseNext(PeerMessage.Forward.class, () -> {});
    Supplier<Checkout> overtaken = user.start(db -> db.lock(x));
    scene.world.run(20 * MILLIS);
    Checkout later = user.call(db -> db.lock(x));
    Checkout earlier = overtaken.get();
    assertThat(user.<Boolean>call(_ -> earlier.isHeld() && later.isHeld())).isTrue();
  }

  @Test
  void largeHoldersAreRefusedAtOnceAndLeaveRoomForSmallOnes() {
    for (int client = 0; client < 11; client++) {
      lockScattered(connect("bob"), client, Limits.LOCKED_OBJECTS);
    }
    List<Reply> replies = scene.repliesTo(Request.Lock.class);
    assertThatThrownBy(() -> lockScattered(bob, 11, Limits.LOCKED_OBJECTS))
        .isInstanceOf(LimitExceededException.class)
        .hasMessageContaining("1000 objects");
    assertThat(replies).hasSize(1);

    for (int client = 0; client < 100; client++) {
      lockScattered(connect("bob"), 12 + client, 1000);
    }
    assertThatThrownBy(() -> bob.call(db -> db.lock(y)))
        .isInstanceOf(LimitExceededException.class)
        .hasMessageContaining("bob");
    Checkout checkout = ann.call(db -> db.lock(x));
    assertThat(ann.<Boolean>call(_ -> checkout.isHeld())).isTrue();
  }

  private void restart(List<Machine> machines) {
    machines.forEach(Machine::crash);
    scene.world.run(SECONDS / 2);
    machines.forEach(Machine::start);
  }

  private User connect(String name) {
    return scene.connect(scene.leader(), options -> options.withName(name));
  }

  /** Locks one object on each of so many pages, in a region that no other number shares. */
  private static void lockScattered(User user, int region, int objects) {
    long first = 1000 + (long) region * Limits.LOCKED_OBJECTS;
    user.call(
        db -> db.lock(LongStream.range(first, first + objects).map(p -> Ids.of(p, 0)).toArray()));
  }

  /** Registers more clients than the ledger remembers. */
  private void registerMany() {
    Probe probe = scene.open(scene.leader());
    List<Reply> replies = new ArrayList<>();
    for (int sent = 1; sent <= 51_000; sent++) {
      probe.send(new Request.Register(), replies::add);
      int due = sent;
      if (sent % 1000 == 0) {
        scene.await("registrations", () -> replies.size() == due);
      }
    }
    assertThat(replies).allMatch(Reply.Registered.class::isInstance);
  }

  private void assertKept(User holder, Checkout checkout) {
    scene.world.run(13 * SECONDS);
    assertThat(holder.<Boolean>call(_ -> checkout.isHeld())).isTrue();
    assertThatThrownBy(() -> bob.increment(x)).isInstanceOf(LockedException.class);
    int before = bob.read(x);
    holder.increment(x);
    assertThat(bob.read(x)).isEqualTo(before + 1);
  }
}
