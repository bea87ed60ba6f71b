package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Admin;
import dev.keelson.client.Claim;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Workstation;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A change that has waited at a paused node undoes nothing that was done meanwhile. */
class LateChangesTest {
  private final Scene scene = new Scene(5, 1 << 12);
  private final Machine gateway = scene.followers().getFirst();
  private final Machine spare = scene.followers().getLast();
  private final long x = scene.connect(scene.leader()).create(1)[0];
  private boolean paused;

  @Test
  void aDrainThatWasCalledOffDoesNotStartAgain() {
    Workstation first = scene.cluster.addWorkstation();
    pauseAt("DrainNode");
    var _ = order(first, gateway, admin -> admin.drainNode(spare.id()));
    endOncePaused(first);

    var _ =
        order(
                scene.cluster.addWorkstation(),
                scene.leader(),
                admin -> admin.addNode(spare.id(), spare.address(), ""))
            .get();
    resume();

    assertThat(scene.leader().status().members())
        .anyMatch(member -> member.node() == spare.id() && !member.draining());
  }

  @Test
  void anEndedProcessDoesNotReleaseItsSuccessorsClaim() {
    User first = ann(gateway);
    first.call(db -> db.claim("night", x));
    pauseAt("Release");
    var _ = first.start(LateChangesTest::release);
    endOncePaused(first.workstation);

    User next = ann(scene.leader());
    next.call(db -> db.claim("night", x));
    resume();

    assertThat(next.<Optional<Claim>>call(db -> db.claimOn(x))).isPresent();
  }

  @Test
  void anEndedProcessDoesNotTakeWhatItsSuccessorHasReleased() {
    User first = ann(gateway);
    pauseAt("Take");
    var _ = first.start(db -> db.claim("night", x));
    endOncePaused(first.workstation);

    User next = ann(scene.leader());
    next.call(LateChangesTest::release);
    resume();

    assertThat(next.<Optional<Claim>>call(db -> db.claimOn(x))).isEmpty();
  }

  @Test
  void changesThatOvertakeEachOtherAreAllMade() {
    List<Supplier<Boolean>> orders =
        IntStream.range(0, 8)
            .mapToObj(
                n -> order(scene.cluster.addWorkstation(), gateway, one -> one.revoke("user" + n)))
            .toList();

    assertThat(orders).allMatch(Supplier::get);
  }

  private static boolean release(Database db) {
    db.releaseClaim("night");
    return true;
  }

  private User ann(Machine through) {
    return scene.connect(through, options -> options.withName("ann"));
  }

  private static Supplier<Boolean> order(Workstation at, Machine through, Consumer<Admin> change) {
    return at.submit(
        () -> {
          change.accept(AdminClient.connect(ClientOptions.of(through.address()), at));
          return true;
        });
  }

  /** Pauses the gateway as a request of this kind sets out for it. */
  private void pauseAt(String kind) {
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            if (!paused && request.toString().contains(kind + "[")) {
              paused = true;
              gateway.program().freeze();
            }
          }
        });
  }

  private void endOncePaused(Workstation process) {
    scene.await("a pause", () -> paused);
    scene.world.run(10 * MILLIS);
    process.crash();
  }

  private void resume() {
    gateway.program().thaw();
    scene.world.run(SECONDS);
  }
}
