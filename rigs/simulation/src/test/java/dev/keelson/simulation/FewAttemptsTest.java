package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.OverloadedException;
import dev.keelson.client.Transaction;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import java.time.Duration;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An update beside busy colleagues commits within the attempts that the audit allows. */
final class FewAttemptsTest {
  private static final int A_FEW = 8;
  private static final int MESH_BYTES = 2_000_000;

  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 30));
  private int attempts;
  private boolean working = true;

  @Test
  void replacingALargeObjectBesideAHotOneTakesAFewAttempts() {
    editMeshAndPlan(_ -> newMesh());

    assertThat(attempts).isLessThanOrEqualTo(A_FEW);
  }

  @Test
  void aSmallEditOfALargeObjectBesideAHotOneTakesAFewAttempts() {
    editMeshAndPlan(
        mesh -> {
          mesh[1000]++;
          return mesh;
        });

    assertThat(attempts).isLessThanOrEqualTo(A_FEW);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void anUpdateThatIsRefusedForSecondsBesideAHotObjectTakesAFewAttempts(int seconds) {
    Supplier<Long> edit = startRefusedEdit(Duration.ofSeconds(30));
    scene.world.run(seconds * SECONDS);
    setDisksFull(false);

    assertThat(edit.get()).isPositive();
    assertThat(attempts).isBetween(3, A_FEW);
  }

  @Test
  void anUpdateThatIsRefusedUntilItsTimeoutThrowsTheRefusal() {
    assertThatThrownBy(startRefusedEdit(Duration.ofSeconds(3))::get)
        .isInstanceOf(OverloadedException.class)
        .hasMessageContaining("disk space");
  }

  /** The disks are full. The colleague's changes pass, since each also deletes an object. */
  private Supplier<Long> startRefusedEdit(Duration timeout) {
    scene.cluster.makeThreadsAlike();
    User designer = scene.connect(scene.leader(), timeout);
    long plan = designer.create(1)[0];
    long[] scrap =
        designer.call(
            db ->
                db.update(
                    tx -> LongStream.range(0, 1000).map(_ -> tx.create(new byte[1])).toArray()));
    PrimitiveIterator.OfLong next = LongStream.of(scrap).iterator();
    keepChanging(plan, tx -> tx.delete(next.nextLong()));
    setDisksFull(true);
    scene.await(
        "the refusals",
        () -> scene.leader().status().shards().stream().allMatch(NodeStatus.Shard::noGrowth));
    scene.world.run(SECONDS);
    return designer.start(
        db ->
            db.write(
                tx -> {
                  attempts++;
                  tx.put(plan, new byte[] {(byte) (tx.get(plan)[0] + 1)});
                }));
  }

  private void setDisksFull(boolean full) {
    scene.cluster.machines().forEach(machine -> machine.setCapacity(full ? 1 : Long.MAX_VALUE));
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
    Supplier<Long> changes = keepChanging(plan, _ -> {});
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

  private Supplier<Long> keepChanging(long plan, Consumer<Transaction> also) {
    User colleague = scene.connect(scene.leader());
    return colleague.start(
        db -> {
          long changes = 0;
          for (; working; changes++) {
            db.write(
                tx -> {
                  tx.put(plan, new byte[] {(byte) (tx.get(plan)[0] + 1)});
                  also.accept(tx);
                });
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
