package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.OverloadedException;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Table;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Loaders each add one batch to a new table at the same time, and share no data. Computing takes no
 * time here, so a long round trip is what makes a turn last.
 */
final class ManyLoadersTest {
  public record Part(int number) {}

  private static final int LOADERS = 64;
  private static final int BATCH = 1100;

  private static final class LoadersRefused extends RuntimeException {
    LoadersRefused(long refused) {
      super(refused + " of " + LOADERS + " loaders waited in vain");
    }
  }

  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 30));

  @Test
  void loadersOfSeparateTablesAllCommit() {
    assertThat(refusedLoadersOf(LOADERS)).isZero();
  }

  /** While clients of 0.7.0 may connect, a new table has one list of members. */
  @Test
  @ExpectedToFail(withExceptions = LoadersRefused.class)
  void loadersOfOneTableAllCommit() {
    long refused = refusedLoadersOf(1);

    if (refused > 0) {
      throw new LoadersRefused(refused);
    }
  }

  @Test
  void loadersOfOneTableAllCommitOnceOldClientsAreShutOut() {
    shutOutOldClients();

    assertThat(refusedLoadersOf(1)).isZero();
  }

  /** Each batch has keys in all trees of the index. */
  @Test
  @ExpectedToFail(withExceptions = LoadersRefused.class)
  void loadersOfOneTableWithAnIndexAllCommit() {
    shutOutOldClients();
    var byNumber = KeyIndex.of(Part.class, "number", Integer.class);
    long refused = refusedLoadersOf(1, tx -> tx.createTable(Part.class, byNumber));

    if (refused > 0) {
      throw new LoadersRefused(refused);
    }
  }

  private void shutOutOldClients() {
    scene.order(scene.leader(), new Request.Admin.SetOldestClient(ReleaseNumber.parse("0.8")));
  }

  private long refusedLoadersOf(int tableCount) {
    return refusedLoadersOf(tableCount, tx -> tx.createTable(Part.class));
  }

  private long refusedLoadersOf(int tableCount, Function<ObjectTransaction, Table<Part>> creation) {
    User founder = scene.connectAnywhere();
    Supplier<Table<Part>> newTable = () -> founder.call(db -> Keelson.of(db).update(creation));
    List<Table<Part>> tables = Stream.generate(newTable).limit(tableCount).toList();
    List<User> loaders = Stream.generate(scene::connectAnywhere).limit(LOADERS).toList();
    loaders.forEach(l -> scene.cluster.moveAway(l.workstation, 240 * MILLIS));
    List<Supplier<Boolean>> loads =
        IntStream.range(0, LOADERS)
            .mapToObj(i -> startLoading(loaders.get(i), tables.get(i % tableCount)))
            .toList();
    return loads.stream().filter(committed -> !committed.get()).count();
  }

  private static Supplier<Boolean> startLoading(User loader, Table<Part> table) {
    return loader.start(
        db -> {
          try {
            Keelson.of(db)
                .write(
                    tx -> {
                      IntStream.range(0, BATCH).forEach(i -> table.create(tx, new Part(i)));
                      loader.workstation.sleep(SECONDS);
                    });
            return true;
          } catch (OverloadedException _) {
            return false;
          }
        });
  }
}
