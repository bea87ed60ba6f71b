package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.Client;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Table;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Workstation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writers add parts with rising tags and one catalogue item, and seldom lose to one another. */
class TableWritersTest {
  public record Item(int number) {}

  public record Part(int tag, Ref<Item> item) {}

  private static final int WRITERS = Integer.getInteger("keelson.writers", 200);
  private static final int COMMITS_A_SECOND = Integer.getInteger("keelson.rate", 500);
  private static final int EARLIER_USERS = Integer.getInteger("keelson.users", 20_000);
  private static final int COMMITS_EACH = 2;

  @Test
  void underOneAttemptInTwentyIsLost() {
    assertThat(lostShare(WRITERS, EARLIER_USERS)).isLessThan(0.05);
  }

  /** Nearly all losses fall in the first second, while its three leaves become hundreds. */
  @Test
  void anItemWithFewUsersSoonHasRoomForACrowd() {
    assertThat(lostShare(1000, 100)).isLessThan(0.12);
  }

  private static double lostShare(int writers, int earlierUsers) {
    Scene scene = new Scene();
    Scene.User founder = scene.connect(scene.leader());
    Ref<Item> item =
        founder.call(
            db -> Keelson.of(db).update(tx -> tx.createTable(Item.class).create(tx, new Item(1))));
    Table<Part> parts =
        founder.call(
            db ->
                Keelson.of(db)
                    .update(
                        tx -> {
                          Table<Part> table =
                              tx.createTable(
                                  Part.class,
                                  KeyIndex.of(Part.class, "tag", Integer.class).unique(),
                                  KeyIndex.ofRef(Part.class, "item", Item.class).restrict());
                          IntStream.range(0, earlierUsers)
                              .forEach(tag -> table.create(tx, new Part(tag, item)));
                          return table;
                        }));
    String[] addresses =
        scene.cluster.machines().stream().map(Machine::address).toArray(String[]::new);
    AtomicInteger tags = new AtomicInteger(earlierUsers);
    List<Long> lost = new ArrayList<>();
    int period = (int) ((long) writers * SECONDS / COMMITS_A_SECOND);
    for (int writer = 0; writer < writers; writer++) {
      Workstation workstation = scene.cluster.addWorkstation();
      workstation.start(
          "writer",
          () -> {
            Keelson db =
                Keelson.of(
                    Client.connect(
                        ClientOptions.of(addresses).withName("writer").withCacheBytes(1 << 20),
                        workstation));
            workstation.sleep(SECONDS + scene.world.random().nextInt(period));
            for (int commit = 0; commit < COMMITS_EACH; commit++) {
              workstation.sleep(commit == 0 ? 1 : period);
              Part part = new Part(tags.getAndIncrement(), item);
              db.write(tx -> parts.create(tx, part));
            }
            lost.add(db.stats().retries());
          });
    }
    scene.await("all writers", () -> lost.size() == writers);
    long losses = lost.stream().mapToLong(count -> count).sum();
    return (double) losses / (losses + (long) writers * COMMITS_EACH);
  }
}
