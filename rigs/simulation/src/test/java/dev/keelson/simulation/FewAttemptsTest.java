package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An update beside busy colleagues commits within the attempts that the audit allows. */
final class FewAttemptsTest {
  private static final int A_FEW = 8;
  private static final int MESH_BYTES = 2_000_000;

  private static final class Starved extends RuntimeException {
    Starved(int attempts) {
      super("The edit took " + attempts + " attempts, or gave up there");
    }
  }

  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 30));
  private int attempts;
  private boolean working = true;

  @Test
  void replacingALargeObjectBesideAHotOneTakesAFewAttempts() {
    editMeshAndPlan(_ -> newMesh());

    assertThat(attempts).isLessThanOrEqualTo(A_FEW);
  }

  @Test
  @ExpectedToFail(withExceptions = Starved.class)
  void aSmallEditOfALargeObjectBesideAHotOneTakesAFewAttempts() {
    editMeshAndPlan(
        mesh -> {
          mesh[1000]++;
          return mesh;
        });

    if (attempts > A_FEW) {
      throw new Starved(attempts);
    }
  }

  /** The mesh is cached at the designer, on a link of 100 Mbit/s, and in no gateway's memory. */
  private void editMeshAndPlan(UnaryOperator<byte[]> edit) {
    scene.cluster.makeThreadsAlike();
    User designer = scene.connect(scene.leader(), options -> options.withCacheBytes(64 << 20));
    long plan = designer.create(1)[0];
    long mesh = designer.call(db -> db.update(tx -> tx.createApart(newMesh())));
    scene.world.run(SECONDS);
    scene.cluster.machines().forEach(Machine::crash);
    scene.cluster.machines().forEach(Machine::start);
    designer.increment(plan);
    for (Machine node : scene.cluster.machines()) {
      scene.cluster.network().narrow(designer.workstation.site(), node.id(), 12_500_000);
    }
    Supplier<Long> changes = keepChanging(plan);
    scene.world.run(2 * SECONDS);

    designer.call(
        db ->
            db.write(
                tx -> {
                  // It gives up well before its timeout, which keeps the test short.
                  if (++attempts < 3 * A_FEW) {
                    tx.put(mesh, edit.apply(tx.get(mesh)));
                    tx.put(plan, new byte[] {(byte) (tx.get(plan)[0] + 1)});
                  }
                }));

    working = false;
    assertThat(changes.get()).isPositive();
  }

  private Supplier<Long> keepChanging(long plan) {
    User colleague = scene.connect(scene.leader());
    return colleague.start(
        db -> {
          long changes = 0;
          for (; working; changes++) {
            db.write(tx -> tx.put(plan, new byte[] {(byte) (tx.get(plan)[0] + 1)}));
            colleague.workstation.sleep(20 * MILLIS);
          }
          return changes;
        });
  }

  private byte[] newMesh() {
    byte[] mesh = new byte[MESH_BYTES];
    scene.world.random().nextBytes(mesh);
    mesh[0] = 1;
    return mesh;
  }
}
