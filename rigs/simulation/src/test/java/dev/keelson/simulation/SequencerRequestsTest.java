package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Checkout;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Requests to the sequencer that are repeated, late, simultaneous or at a limit. */
class SequencerRequestsTest {
  private final Scene scene = new Scene();

  @Test
  void threadsThatAllNeedAnIncarnationShareOne() {
    long[] ids = scene.connect(scene.leader()).create(20);
    List<Reply> registrations = scene.repliesTo(Request.Register.class);
    User user = scene.connect(scene.leader());
    List<Supplier<Long>> commits = Arrays.stream(ids).mapToObj(user::startIncrement).toList();
    assertThat(commits.stream().map(Supplier::get)).doesNotHaveDuplicates();
    assertThat(registrations).hasSize(1);
  }

  @Test
  void aLateCopyOfALockDoesNotTakeItAgain() {
    Probe probe = scene.open(scene.leader());
    long client = ((Reply.Registered) scene.ask(probe, new Request.Register())).client();
    Request released = new Request.Lock(client, 1, ObjectSet.of(128), Reply.Stamp.NONE);
    Request expired = new Request.Lock(client, 2, ObjectSet.of(128), Reply.Stamp.NONE);

    assertThat(scene.ask(probe, released)).isEqualTo(Reply.DONE);
    scene.ask(probe, new Request.Unlock(client, 1));
    assertRefused(scene.ask(probe, released), Reason.LOCK_LOST);

    assertThat(scene.ask(probe, expired)).isEqualTo(Reply.DONE);
    assertThat(scene.ask(probe, expired)).isEqualTo(Reply.DONE);
    scene.world.run((Limits.LOCK_LEASE_MILLIS + 1000) * MILLIS);
    assertRefused(scene.ask(probe, expired), Reason.LOCK_LOST);
    assertThat(scene.ask(probe, new Request.Inspect(128))).isEqualTo(Reply.DONE);
  }

  @Test
  void aLockThatALaterOneOvertakesIsStillTaken() {
    User user = scene.connect(scene.followers().getFirst());
    long[] ids = user.create(2);
    List<Reply> replies = scene.repliesTo(Request.Lock.class);
    scene.loseNext(PeerMessage.Forward.class, () -> {});
    Supplier<Checkout> overtaken = user.start(db -> db.lock(ids[0]));
    scene.world.run(20 * MILLIS);
    user.call(
        db -> {
          db.lock(ids[1]).close();
          return true;
        });

    Checkout checkout = overtaken.get();
    assertThat(user.<Boolean>call(_ -> checkout.isHeld())).isTrue();
    assertThat(replies).hasSize(3);
    assertRefused(replies.get(1), Reason.LOCK_LOST);
  }

  @Test
  void drainingMayBeAskedAgainOnceTheNodeHasLeft() {
    Machine added = scene.cluster.addMachine();
    scene.order(scene.leader(), new Admin.AddNode(added.id(), added.address(), ""));
    scene.order(scene.leader(), new Admin.DrainNode(added.id()));
    scene.await("departure", () -> scene.leader().status().members().size() == 3);
    assertThat(scene.ask(scene.open(scene.leader()), new Admin.DrainNode(added.id())))
        .isEqualTo(Reply.DONE);
  }

  @Test
  void pagesAreNeverHandedOutPastAShardsEnd() {
    scene.world.run(SECONDS);
    Probe probe = scene.open(scene.leader());
    long lastPage = Ids.pageOf(1, 0) - 1;
    assertThat(scene.ask(probe, new Admin.Provision(1, lastPage))).isEqualTo(Reply.DONE);
    Reply reply = scene.ask(probe, new Request.Allocate(Ids.firstOf(1), 2));
    long first = ((Reply.Allocated) reply).firstPage();
    assertThat(Ids.shardOfPage(first + 1)).isEqualTo(Ids.shardOfPage(first));
  }

  @Test
  void pagesThatAreTakenAheadForABulkLoadFillShardsAndOpenMore() {
    scene.world.run(SECONDS);
    Probe probe = scene.open(scene.leader());
    Map<Integer, Long> bytes = new HashMap<>();
    long each = Limits.TRANSACTION_BYTES;
    for (long total = 0; total < 10L << 30; total += each) {
      var pages = (Reply.Allocated) scene.ask(probe, new Request.Allocate(0, 1024, each));
      bytes.merge(Ids.shardOfPage(pages.firstPage()), each, Long::sum);
    }
    assertThat(bytes.values()).allMatch(size -> size <= 1L << 30).hasSizeBetween(10, 13);
  }

  private static void assertRefused(Reply reply, Reason reason) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Refused.class, refused -> assertThat(refused.reason()).isEqualTo(reason));
  }
}
