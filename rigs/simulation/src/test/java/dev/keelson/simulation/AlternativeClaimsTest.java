package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Claim;
import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.LockedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An open alternative has its claim, and no claim of the library's is left in anybody's way. */
class AlternativeClaimsTest {
  private final Scene scene = new Scene();
  private final User desk = connect("ann", 5);
  private final User laptop = connect("ann", 2);
  private final User bob = connect("bob", 1);
  private final long pipe = bob.create(1)[0];
  private boolean losing = true;

  @Test
  void closingOneSessionLeavesTheClaimOfAnotherThatOpensMeanwhile() {
    openWhileTheDesk(EditingSession::close);
  }

  @Test
  void openingDuringAMergeTakesTheAlternativeOverOrBeginsANewOne() {
    openWhileTheDesk(
        earlier -> {
          try {
            earlier.save();
          } catch (LockedException takenOver) {
            earlier.close();
          }
        });
  }

  @Test
  void aBrokenClaimBarsNoOtherAlternative() {
    open(desk, "galley");
    long claim = bob.call(Database::claims).getFirst().number();
    scene.ask(scene.open(scene.leader()), new Request.Claims(new ClaimCall.Break(claim)));
    open(bob, "galley");

    open(laptop, "cabins");
    assertThat(bob.call(Database::claims)).hasSize(2).allMatch(each -> each.brokenBy().isEmpty());
  }

  @Test
  void aClaimThatOutlivedItsAlternativeEndsWhenItsHolderOpensAnother() {
    desk.call(db -> db.claim("alternative 2", pipe));
    EditingSession session = open(desk, "galley");
    loseAnswersToCommits();
    assertThatThrownBy(() -> desk.call(_ -> session.save())).isInstanceOf(InDoubtException.class);
    desk.workstation.crash();
    losing = false;

    open(laptop, "cabins");
    assertThat(bob.call(Database::claims)).hasSize(2);
    assertThat(laptop.call(Database::ownClaims))
        .extracting(Claim::name)
        .containsExactly("alternative 2");
  }

  @Test
  void anUnconfirmedEditIsInDoubtAndTheNextChangeTakesItOut() {
    EditingSession session = open(desk, "galley");
    loseAnswersToCommits();
    assertThatThrownBy(() -> edit(desk, session, "lost")).isInstanceOf(InDoubtException.class);
    losing = false;
    scene.world.run(15 * SECONDS);

    edit(desk, session, "next");
    assertThat(laptop.call(db -> db.alternative("galley")).edits()).hasToString("[first, next]");
  }

  @Test
  void aDoubtWhileAFullAlternativeIsPreparedForItsMergeIsNoDoubtOfTheSave() {
    EditingSession session = open(desk, "galley");
    for (int i = 0; i < 300; i++) {
      create(session, 1, Limits.SMALL_OBJECT_BYTES + 1);
    }
    create(session, Limits.TRANSACTION_WRITES - 500, 1);
    loseAnswersToCommits();
    assertThatThrownBy(() -> desk.call(_ -> session.save()))
        .isInstanceOf(UnavailableException.class);
    losing = false;
    scene.world.run(15 * SECONDS);

    assertThat(desk.<Long>call(_ -> session.save())).isPositive();
  }

  private void create(EditingSession session, int objects, int bytes) {
    desk.call(
        _ ->
            session.write(
                "create",
                tx -> IntStream.range(0, objects).forEach(_ -> tx.create(new byte[bytes]))));
  }

  /** At every offset from each other. */
  private void openWhileTheDesk(Consumer<EditingSession> ends) {
    for (long offset = -80 * MILLIS; offset < 80 * MILLIS; offset += 2 * MILLIS) {
      long lead = offset;
      EditingSession earlier = open(desk, "galley");
      Supplier<Boolean> ending =
          desk.start(
              _ -> {
                desk.workstation.sleep(Math.max(1, lead));
                ends.accept(earlier);
                return true;
              });
      scene.world.run(Math.max(1, -lead));
      EditingSession later = laptop.call(db -> db.alternative("galley"));
      assertThat(ending.get()).isTrue();

      assertThatThrownBy(() -> bob.call(db -> db.dropAlternative("galley")), "at %d", offset)
          .isInstanceOf(LockedException.class);
      laptop.call(_ -> later.save());
      assertThat(bob.call(Database::claims)).as("at %d", offset).isEmpty();
    }
  }

  private EditingSession open(User user, String name) {
    EditingSession session = user.call(db -> db.alternative(name));
    edit(user, session, "first");
    return session;
  }

  private void edit(User user, EditingSession session, String label) {
    user.call(_ -> session.write(label, tx -> tx.modify(pipe, _ -> new byte[] {7})));
  }

  private void loseAnswersToCommits() {
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            if (losing
                && (request instanceof Request.Commit || request instanceof Request.Resolve)) {
              connection.loseAnswers();
            }
          }
        });
  }

  private User connect(String name, long millisAway) {
    scene.await("leader", () -> scene.cluster.leader().isPresent());
    User user = scene.connect(scene.leader(), options -> options.withName(name));
    for (Machine machine : scene.cluster.machines()) {
      scene.cluster.network().delay(user.workstation.site(), machine.id(), millisAway * MILLIS);
      scene.cluster.network().delay(machine.id(), user.workstation.site(), millisAway * MILLIS);
    }
    return user;
  }
}
