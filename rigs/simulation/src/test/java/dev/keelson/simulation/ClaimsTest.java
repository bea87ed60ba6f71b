package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Checkout;
import dev.keelson.client.Claim;
import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.LockedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A claim lasts until it is released, broken or expired, whatever fails. */
class ClaimsTest {
  private final Scene scene = new Scene();
  private final User ann = connect("ann");
  private final User bob = connect("bob");
  private final long[] ids = bob.create(2);
  private final long x = ids[0];
  private final long y = ids[1];
  private boolean losing = true;

  @Test
  void aClaimOutlastsItsClientAndAFailOver() {
    ann.call(db -> db.claim("night", x));
    ann.call(
        db -> {
          db.close();
          return true;
        });
    scene.leader().crash();
    scene.world.run(30 * SECONDS);

    assertKeepsBobOut();
    connect("ann").increment(x);
  }

  @Test
  void standingAndBrokenClaimsOutlastRestartsOfAllNodes() {
    Claim standing = ann.call(db -> db.claim("night", x));
    Claim broken = ann.call(db -> db.claim("other", y));
    ask(new ClaimCall.Break(broken.number()));
    // The first restart finds them in the log, and the second in a checkpoint.
    for (int restarts = 0; restarts < 2; restarts++) {
      scene.cluster.machines().forEach(Machine::crash);
      scene.cluster.machines().forEach(Machine::start);

      assertKeepsBobOut();
      assertThatThrownBy(() -> ann.increment(y))
          .isInstanceOf(LockedException.class)
          .hasMessageContaining("broken");
      assertThat(ann.call(Database::ownClaims))
          .extracting(Claim::number)
          .containsExactly(standing.number(), broken.number());
      for (int i = 0; i < 20; i++) {
        bob.increment(y);
        scene.world.run(SECONDS);
      }
    }
  }

  @Test
  void aClaimExpiresOnTimeUnlessItIsRenewed() {
    ann.call(db -> db.claim("night", Duration.ofSeconds(20), x, y));
    scene.world.run(15 * SECONDS);
    ann.call(db -> db.claim("night", Duration.ofSeconds(20), x));
    bob.increment(y);
    scene.world.run(19 * SECONDS);
    assertKeepsBobOut();

    scene.world.run(1100 * MILLIS);

    bob.increment(x);
    assertThat(bob.call(Database::claims)).isEmpty();
  }

  @Test
  void aClaimWhoseAnswerIsLostIsTakenOnce() {
    ann.increment(x);
    scene.loseNext(PeerMessage.CommitResult.class, () -> scene.leader().crash());

    Claim claim = ann.call(db -> db.claim("night", x));

    assertThat(bob.call(Database::claims))
        .extracting(Claim::number)
        .containsExactly(claim.number());
    assertKeepsBobOut();
  }

  @Test
  void delayedCopiesUndoNothing() {
    Probe probe = scene.open(scene.leader());
    long client = ((Reply.Registered) scene.ask(probe, new Request.Register())).client();
    Request refused = take(new TxId(client, 0, 1));
    Request first = take(new TxId(client, 0, 2));
    Request release = new Request.Claims(new ClaimCall.Release(new TxId(client, 0, 3), "night"));
    Checkout lock = bob.call(db -> db.lock(x));
    assertThat(scene.ask(probe, refused)).isInstanceOf(Reply.Refused.class);
    bob.call(
        _ -> {
          lock.close();
          return true;
        });
    scene.ask(probe, refused);
    bob.increment(x);

    scene.ask(probe, first);
    scene.ask(probe, release);
    scene.ask(probe, first);
    bob.increment(x);

    scene.ask(probe, take(new TxId(client, 0, 4)));
    scene.ask(probe, release);
    ClaimCall breaking = new ClaimCall.Break(bob.call(db -> db.claimOn(x)).orElseThrow().number());
    ask(breaking);
    scene.ask(probe, take(new TxId(client, 0, 5)));
    ask(breaking);
    assertThat(bob.<Optional<String>>call(db -> db.claimOn(x).map(Claim::holder)))
        .contains("probe");
  }

  @Test
  void aSessionSavesAfterAnOutageAndNeverTwice() {
    User user = scene.connect(scene.leader(), Duration.ofMillis(500));
    EditingSession session = user.call(Database::edit);
    user.call(_ -> session.write("add", tx -> tx.put(x, new byte[] {(byte) (tx.get(x)[0] + 1)})));
    scene.cluster.machines().forEach(Machine::crash);
    assertThatThrownBy(() -> user.call(_ -> session.save()))
        .isInstanceOf(UnavailableException.class);
    assertThat(user.<byte[]>call(_ -> session.offline().get(x))).containsExactly(1);
    scene.cluster.machines().forEach(Machine::start);
    scene.world.run(30 * SECONDS);
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            if (request instanceof Request.Commit || request instanceof Request.Resolve) {
              if (losing) {
                connection.loseAnswers();
              }
            }
          }
        });
    assertThatThrownBy(() -> user.call(_ -> session.save())).isInstanceOf(InDoubtException.class);
    losing = false;
    scene.world.run(15 * SECONDS);

    assertThat(user.<List<EditingSession.Edit>>call(_ -> session.redo())).isEmpty();

    assertThat(session.edits()).isEmpty();
    assertThat(bob.read(x)).isEqualTo(1);
  }

  @Test
  void hundredsOfBrokenClaimsDoNotSlowADistantCommitWithoutWrites() {
    long[] many = ann.create(400);
    for (long id : many) {
      ask(new ClaimCall.Break(ann.call(db -> db.claim("part " + id, id)).number()));
    }
    moveAway(ann);
    List<Reply> replies = scene.repliesTo(Request.Claims.class);

    ann.call(db -> db.write(tx -> tx.get(x)));

    assertThat(replies).hasSize(2);
    long last = many[many.length - 1];
    assertThatThrownBy(() -> ann.call(db -> db.write(tx -> tx.getMany(x, last))))
        .isInstanceOf(LockedException.class)
        .hasMessageContaining("part " + last);
  }

  @Test
  void aBrokenClaimAtTheEndOfALargeReadSetFailsACommitWithoutWrites() {
    long[] many = ann.create(20_001);
    ask(new ClaimCall.Break(ann.call(db -> db.claim("end", many[20_000])).number()));

    assertThatThrownBy(() -> ann.call(db -> db.write(tx -> tx.getMany(many))))
        .isInstanceOf(LockedException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void quickRenewalsDoNotStarveADistantClientsChange(int renewers) {
    boolean[] done = {false};
    List<Supplier<Integer>> renewals =
        Stream.generate(() -> connect("ann")).limit(renewers).toList().stream()
            .map(
                near ->
                    near.start(
                        db -> {
                          int count = 0;
                          for (; !done[0]; count++) {
                            db.claim("night", x);
                            near.workstation.sleep(20 * MILLIS);
                          }
                          return count;
                        }))
            .toList();
    moveAway(ann);

    Claim claim = ann.call(db -> db.claim("night", x, y));

    done[0] = true;
    assertThat(claim.size()).isEqualTo(2);
    assertThat(renewals).allMatch(count -> count.get() > 0);
  }

  @Test
  void aDeadClientsLateChangeTakesNobodysTurn() {
    Probe dead = scene.open(scene.leader());
    long client = ((Reply.Registered) scene.ask(dead, new Request.Register())).client();
    Request late =
        new Request.Ticketed(
            (Reply.Ticket) scene.ask(dead, new Request.Ticket()),
            new Request.Claims(new ClaimCall.Release(new TxId(client, 0, 1), "night")));
    User successor = connect("probe");
    successor.call(db -> db.claim("night", x));
    for (int copies = 0; copies < 3; copies++) {
      assertThat(scene.ask(dead, late)).isInstanceOf(Reply.Fenced.class);
    }
    List<Reply> replies = scene.repliesTo(Request.Ticketed.class);

    successor.call(db -> db.claim("night", x));

    assertThat(replies).singleElement().isInstanceOf(Reply.Claims.class);
  }

  /** Gives a workstation round trips of 200 ms. */
  private void moveAway(User user) {
    for (Machine machine : scene.cluster.machines()) {
      scene.cluster.network().delay(user.workstation.site(), machine.id(), 100 * MILLIS);
      scene.cluster.network().delay(machine.id(), user.workstation.site(), 100 * MILLIS);
    }
  }

  private Request take(TxId id) {
    return new Request.Claims(new ClaimCall.Take(id, "night", 60_000, ObjectSet.of(x)));
  }

  private void ask(ClaimCall call) {
    assertThat(scene.ask(scene.open(scene.leader()), new Request.Claims(call)))
        .isInstanceOf(Reply.Claims.class);
  }

  private void assertKeepsBobOut() {
    assertThatThrownBy(() -> bob.increment(x))
        .isInstanceOf(LockedException.class)
        .hasMessageContainingAll("ann", "night");
  }

  private User connect(String name) {
    scene.await("leader", () -> scene.cluster.leader().isPresent());
    Machine gateway =
        scene.followers().stream()
            .filter(scene.cluster.running()::contains)
            .findFirst()
            .orElseThrow();
    return scene.connect(gateway, options -> options.withName(name));
  }
}
