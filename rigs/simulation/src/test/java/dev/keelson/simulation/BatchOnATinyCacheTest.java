package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.SiteMachine;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Workstation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One {@code getMany} of objects of which a tenth are large, held to {@link BulkLoad}'s pace. */
final class BatchOnATinyCacheTest {
  private static final long ROUND_TRIP = 55 * MILLIS;

  @TempDir Path folder;
  private final Scene scene = new Scene();

  @Test
  void aBatchKeepsItsPaceWithARoomyCache() {
    assertThat(keepsPace(4 << 20, false)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchKeepsItsPaceWithACacheOfAboutOnePage(boolean hasFile) {
    assertThat(keepsPace(32 << 10, hasFile)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4096, false", "4096, true", "65536, true", "262144, true"})
  void aScatteredBatchFetchesEachPageOnlyAFewTimes(long cacheBytes, boolean hasSiteNode) {
    long[] made =
        scene
            .connect(scene.leader())
            .call(
                db ->
                    db.update(
                        tx ->
                            LongStream.range(0, 6000)
                                .map(_ -> tx.create(new byte[1500]))
                                .toArray()));
    long[] ids = new Random(1).ints(1000, 0, made.length).mapToLong(i -> made[i]).toArray();
    SiteMachine site = hasSiteNode ? startSiteNode() : null;
    User reader = scene.connect(scene.leader(), options -> options.withCacheBytes(cacheBytes));
    scene.cluster.moveAway(reader.workstation, ROUND_TRIP);
    if (site != null) {
      scene.await("use of the site node", () -> site.report().workstations() > 0);
    }
    int[] pages = {0};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onAnswer(Connection connection, Request request, Answer answer) {
            onSiteAnswer(connection.workstation(), request, answer);
          }

          @Override
          public void onSiteAnswer(Workstation workstation, Request request, Answer answer) {
            if (workstation.equals(reader.workstation) && request instanceof Request.Fetch fetch) {
              pages[0] += fetch.queries().size();
            }
          }
        });

    long began = scene.world.nowMicros();
    reader.call(db -> db.read(view -> view.getMany(ids)));

    assertThat((scene.world.nowMicros() - began) / ROUND_TRIP).as("round trips").isLessThan(10);
    assertThat(pages[0]).isLessThan(3 * (int) LongStream.of(ids).map(Ids::page).distinct().count());
  }

  @Test
  void aBatchGivesWhatSingleReadsGive() {
    Random random = new Random(1);
    User writer = scene.connect(scene.leader());
    long[] made =
        writer.call(
            db ->
                db.update(
                    tx ->
                        LongStream.range(0, 1000)
                            .map(i -> tx.create(new byte[(int) i + (i % 10 == 0 ? 10_000 : 0)]))
                            .toArray()));
    writer.call(db -> db.write(tx -> tx.delete(made[500])));
    // Some come twice, and some were never made.
    long[] ids =
        random
            .ints(3000, 0, made.length)
            .mapToLong(i -> i % 97 == 0 ? 0 : made[i] + random.nextInt(2))
            .toArray();
    User reader = scene.connect(scene.leader(), options -> options.withCacheBytes(32 << 10));

    reader.call(
        db ->
            db.write(
                tx -> {
                  tx.put(made[900], new byte[1]);
                  assertThat(tx.getMany(ids).toArray())
                      .isEqualTo(LongStream.of(ids).mapToObj(tx::get).toArray());
                }));
  }

  @Test
  void anUpdatesRerunFetchesWhatTheLastRunReadInBatches() {
    User writer = scene.connect(scene.leader());
    long[] made =
        writer.call(
            db ->
                db.update(
                    tx ->
                        LongStream.range(0, 900).map(_ -> tx.createApart(new byte[1])).toArray()));
    long[] ids = new Random(1).ints(200, 0, made.length).mapToLong(i -> made[i]).toArray();
    User updater = scene.connect(scene.leader(), options -> options.withCacheBytes(4096));
    List<Long> waitsAtRuns = new ArrayList<>();

    scene.cluster.moveAway(updater.workstation, ROUND_TRIP);
    Supplier<Long> waitsAtEnd =
        updater.start(
            db -> {
              db.write(
                  tx -> {
                    tx.get(ids[0]);
                    waitsAtRuns.add(db.stats().fetchWaits());
                    LongStream.of(ids).forEach(tx::get);
                    waitsAtRuns.add(db.stats().fetchWaits());
                    tx.put(ids[1], new byte[3]);
                  });
              return db.stats().fetchWaits();
            });
    scene.await("the first read", () -> !waitsAtRuns.isEmpty());
    writer.increment(ids[0]);

    long waits = waitsAtEnd.get();

    assertThat(waitsAtRuns).as("the starts and ends of two runs").hasSize(4);
    assertThat(waitsAtRuns.get(1)).isGreaterThan(100);
    assertThat(waits - waitsAtRuns.get(1)).isLessThan(waitsAtRuns.get(1) / 10);
  }

  private SiteMachine startSiteNode() {
    SiteMachine site = scene.cluster.addSiteMachine("site-far", 64 << 20);
    scene.order(scene.leader(), new Request.Admin.AddSite(site.address()));
    scene.cluster.moveAway(site.host(), ROUND_TRIP);
    site.start();
    return site;
  }

  private boolean keepsPace(long cacheBytes, boolean hasFile) {
    long[] ids =
        scene
            .connect(scene.leader())
            .call(
                db ->
                    db.update(
                        tx ->
                            LongStream.range(0, 1000)
                                .map(i -> tx.create(new byte[i % 10 == 0 ? 10_000 : 500]))
                                .toArray()));
    User reader =
        scene.connect(
            scene.leader(),
            options ->
                (hasFile ? options.withCacheFile(folder.resolve("cache")) : options)
                    .withCacheBytes(cacheBytes));
    scene.cluster.moveAway(reader.workstation, ROUND_TRIP);
    BulkLoad load = new BulkLoad(scene.world, () -> ROUND_TRIP);
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onAnswer(Connection connection, Request request, Answer answer) {
            if (request instanceof Request.Fetch fetch && !fetch.guess()) {
              load.onFetched(fetch.queries().size());
            }
          }
        });
    load.forgivePauses();
    load.startPacing();
    load.onBatch(ids.length);

    reader.call(db -> db.read(view -> view.getMany(ids)));

    return load.keepsPace();
  }
}
