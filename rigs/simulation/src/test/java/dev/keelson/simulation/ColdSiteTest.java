package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.View;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.SiteMachine;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A first visit through a site node that has nothing, against one without it, in virtual time. */
final class ColdSiteTest {
  private static final long ROUND_TRIP = 240 * MILLIS;
  private static final int PARTS = 12_800;

  /** Each part names the next and, as in a tree, four children. */
  enum Visit {
    BATCH,
    SCATTERED_BATCH,
    CHAIN,
    TREE,
    IN_ORDER
  }

  @ParameterizedTest
  @EnumSource
  void aColdSiteNodeCostsNoFurtherRoundTrip(Visit visit) {
    long without = microsOf(visit, false);
    long with = microsOf(visit, true);
    assertThat(with).isLessThan(without + ROUND_TRIP / 2);
  }

  private static long microsOf(Visit visit, boolean hasSite) {
    Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 30));
    long[] parts = createParts(scene.connect(scene.leader()));
    SiteMachine site = scene.cluster.addSiteMachine("site-far", 256 << 20);
    if (hasSite) {
      scene.order(scene.leader(), new Request.Admin.AddSite(site.address()));
      scene.cluster.moveAway(site.host(), ROUND_TRIP);
      site.start();
    }
    User engineer = scene.connectFrom(ROUND_TRIP, options -> options.withCacheBytes(256 << 20));
    scene.await("use of the site node", () -> !hasSite || site.report().workstations() > 0);
    for (int i = 0; i < 8; i++) {
      engineer.call(db -> db.read(View::commitNumber)); // It learns how far away it is.
    }
    long start = scene.world.nowMicros();
    engineer.call(db -> db.read(view -> make(visit, view, parts)));
    return scene.world.nowMicros() - start;
  }

  private static long[] createParts(User writer) {
    long[] parts =
        writer.call(
            db ->
                db.update(
                    tx -> LongStream.range(0, PARTS).map(_ -> tx.create(new byte[300])).toArray()));
    Random random = new Random(1);
    writer.call(
        db ->
            db.write(
                tx -> {
                  for (int i = 0; i < PARTS; i++) {
                    byte[] value = new byte[300];
                    random.nextBytes(value);
                    ByteBuffer links = ByteBuffer.wrap(value).putLong(at(parts, i + 1));
                    for (int child = 1; child <= 4; child++) {
                      links.putLong(at(parts, 4 * i + child));
                    }
                    tx.put(parts[i], value);
                  }
                }));
    return parts;
  }

  private static long at(long[] parts, int index) {
    return index < parts.length ? parts[index] : 0;
  }

  private static boolean make(Visit visit, View view, long[] parts) {
    switch (visit) {
      case BATCH -> view.getMany(parts);
      case SCATTERED_BATCH ->
          view.getMany(new Random(2).ints(500, 0, PARTS).mapToLong(i -> parts[i]).toArray());
      case CHAIN -> {
        for (long id = parts[0]; id != 0; ) {
          id = linksOf(view, id).getLong();
        }
      }
      case TREE -> descend(view, parts[0]);
      case IN_ORDER -> Arrays.stream(parts).forEach(view::get);
    }
    return true;
  }

  private static void descend(View view, long id) {
    for (int child = 1; id != 0 && child <= 4; child++) {
      descend(view, linksOf(view, id).getLong(Long.BYTES * child));
    }
  }

  private static ByteBuffer linksOf(View view, long id) {
    return ByteBuffer.wrap(Objects.requireNonNull(view.get(id)));
  }
}
