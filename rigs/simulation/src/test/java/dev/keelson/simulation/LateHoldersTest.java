package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Checkout;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LockedException;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Sum;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ann comes back after a fail-over so late that her locks have lapsed. */
class LateHoldersTest {
  private final Scene scene = new Scene();
  private final User ann = scene.connect(scene.leader(), options -> options.withName("ann"));
  private final User bob = scene.connect(scene.leader(), options -> options.withName("bob"));
  private final long[] ids = bob.create(2);
  private final long x = ids[0];
  private final long y = ids[1];

  @Test
  void aLockThatIsSaidToBeHeldKeepsOthersOut() {
    Checkout checkout = ann.call(db -> db.lock(x));
    letLocksLapse();
    ann.workstation.program().thaw();

    assertThat(ann.<Boolean>call(_ -> checkout.isHeld())).isTrue();
    assertAnnHasX();
  }

  @Test
  void aLockWhoseFirstAnswerWasLostKeepsOthersOutOnceItIsReturned() {
    List<Reply> replies = scene.repliesTo(Request.Lock.class);
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            if (request instanceof Request.Lock && replies.isEmpty()) {
              connection.loseAnswers();
            }
          }
        });
    Supplier<Checkout> locking = ann.start(db -> db.lock(x));
    scene.await("grant", () -> replies.contains(Reply.DONE));
    letLocksLapse();
    scene.cluster.connections(ann.workstation.site()).forEach(Connection::reset);
    ann.workstation.program().thaw();

    var _ = locking.get();
    assertAnnHasX();
  }

  @Test
  void aClientThatPassesItsOwnLimitEndsNobodysLocks() {
    Checkout checkout = ann.call(db -> db.lock(x));
    var _ = bob.call(db -> db.lock(y));
    letLocksLapse();

    long first = Ids.of(1000, 0);
    long[] tooMany = LongStream.range(first, first + Limits.LOCKED_OBJECTS).toArray();
    assertThatThrownBy(() -> bob.call(db -> db.lock(tooMany)))
        .isInstanceOf(LimitExceededException.class);
    ann.workstation.program().thaw();

    assertThat(ann.<Boolean>call(_ -> checkout.isHeld())).isTrue();
  }

  @Test
  void aRequestThatASharedLimitRefusesAnywayEndsNobodysLocks() {
    Checkout checkout = ann.call(db -> db.lock(x));
    for (int pages = 0; pages <= SequencerLimits.LOCKED_PAGES_FOR_LARGE_HOLDERS; pages += 95_000) {
      long[] many = oneOfEachPage(10_000 + pages, 95_000);
      var _ = scene.connect(scene.leader()).call(db -> db.lock(many));
    }
    letLocksLapse();

    long[] tooMany = oneOfEachPage(1000, SequencerLimits.SMALL_HOLDER_OBJECTS + 1);
    assertThatThrownBy(() -> bob.call(db -> db.lock(tooMany)))
        .isInstanceOf(LimitExceededException.class);
    ann.workstation.program().thaw();

    assertThat(ann.<Boolean>call(_ -> checkout.isHeld())).isTrue();
  }

  @Test
  void anotherClientsAdditionToASpreadSumEndsALapsedLockOnIt() {
    Sum sum = spreadSum();
    Checkout checkout = ann.call(db -> db.lock(sum.id()));
    letLocksLapse();
    bob.call(db -> Keelson.of(db).write(tx -> sum.add(tx, 5)));
    ann.workstation.program().thaw();

    assertThat(ann.<Boolean>call(_ -> checkout.isHeld())).isFalse();
  }

  /** Two additions that conflict give a sum its parts. */
  private Sum spreadSum() {
    Sum sum = bob.call(db -> Keelson.of(db).update(ObjectTransaction::createSum));
    while (!bob.<Boolean>call(db -> db.update(tx -> IndexNodes.isBranch(tx.get(sum.id()))))) {
      Supplier<Long> hers = ann.start(db -> Keelson.of(db).write(tx -> sum.add(tx, 1)));
      bob.call(db -> Keelson.of(db).write(tx -> sum.add(tx, 1)));
      var _ = hers.get();
    }
    return sum;
  }

  @Test
  void aHoldersOwnCommitLeavesItsLapsedLock() {
    assertOwnCommitLeavesLapsedLock(1);
  }

  @Test
  void aHoldersOwnCommitLeavesItsLapsedLockAfterManyCommitsInDoubt() {
    assertOwnCommitLeavesLapsedLock(Limits.LANES / 2);
  }

  private void assertOwnCommitLeavesLapsedLock(int commitsInDoubt) {
    User holder = scene.connect(scene.leader(), Duration.ofMillis(100));
    Checkout checkout = holder.call(db -> db.lock(x));
    leaveCommitsInDoubt(holder, commitsInDoubt);
    holder.increment(x);
    holder.workstation.program().freeze();
    Supplier<Long> commit = holder.startIncrement(x);
    letLocksLapse();
    holder.workstation.program().thaw();
    var _ = commit.get();
    scene.world.run(2 * SECONDS);

    assertThat(holder.<Boolean>call(_ -> checkout.isHeld())).isTrue();
  }

  private void leaveCommitsInDoubt(User user, int count) {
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
    for (int i = 0; i < count; i++) {
      user.read(y);
      losing[0] = true;
      assertThatThrownBy(() -> user.call(db -> db.write(tx -> tx.overwrite(y, new byte[1]))))
          .isInstanceOf(InDoubtException.class);
      scene.cluster.connections(user.workstation.site()).forEach(Connection::reset);
      scene.world.run(SECONDS / 20);
    }
  }

  private static long[] oneOfEachPage(long first, int count) {
    return LongStream.range(first, first + count).map(page -> Ids.of(page, 0)).toArray();
  }

  @ParameterizedTest
  @CsvSource({"overwrite", "undo", "lock and release", "claim and release", "namesake"})
  void aUseIsRememberedAcrossFurtherFailOvers(String use) {
    long commit = bob.increment(x);
    Checkout checkout = ann.call(db -> db.lock(x, y));
    letLocksLapse();

    switch (use) {
      case "overwrite" -> bob.call(db -> db.write(tx -> tx.overwrite(x, new byte[1])));
      case "undo" -> bob.call(db -> db.history().undo(commit));
      case "lock and release" ->
          bob.call(
              db -> {
                db.lock(x).close();
                return true;
              });
      case "claim and release" ->
          bob.call(
              db -> {
                db.releaseClaim(db.claim("deck 5", x).name());
                return true;
              });
      default -> scene.connect(scene.leader(), options -> options.withName("ann")).increment(x);
    }
    restart(scene.cluster.machines());
    ann.workstation.program().thaw();

    assertThatThrownBy(() -> ann.increment(y)).isInstanceOf(LockedException.class);
    assertThatThrownBy(() -> ann.call(db -> db.write(tx -> tx.get(y))))
        .isInstanceOf(LockedException.class);
    assertThat(ann.<Boolean>call(_ -> checkout.isHeld())).isFalse();
  }

  @Test
  void anUnusedLockIsRestoredAfterFurtherFailOvers() {
    var _ = ann.call(db -> db.lock(x));
    letLocksLapse();
    restart(scene.cluster.machines());
    scene.world.run(10 * SECONDS);
    ann.workstation.program().thaw();

    ann.call(db -> db.write(tx -> tx.get(x)));
    assertAnnHasX();
  }

  /** Leaves Ann frozen. */
  private void letLocksLapse() {
    ann.workstation.program().freeze();
    restart(List.of(scene.followers().getFirst()));
    scene.world.run(10 * SECONDS);
    assertThat(bob.<Optional<String>>call(db -> db.lockHolder(x))).isEmpty();
  }

  private void restart(List<Machine> machines) {
    machines.forEach(Machine::crash);
    scene.world.run(SECONDS / 2);
    machines.forEach(Machine::start);
  }

  private void assertAnnHasX() {
    assertThatThrownBy(() -> bob.call(db -> db.lock(x)))
        .isInstanceOf(LockedException.class)
        .hasMessageContaining("ann");
  }
}
