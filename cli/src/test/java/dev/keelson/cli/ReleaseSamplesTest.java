package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.keelson.cli.SampleShip.Pipe;
import dev.keelson.cli.SampleValves.Valve;
import dev.keelson.client.Admin;
import dev.keelson.client.Claim;
import dev.keelson.client.History;
import dev.keelson.client.LockedException;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What each release stored opens whole. The README beside the samples describes them. */
class ReleaseSamplesTest extends SamplesFixture {
  @ParameterizedTest
  @EnumSource
  void dataFoldersOfAKilledClusterKeepEveryCommitAndLock(Release release) throws IOException {
    unpackCluster(release);
    runCluster(
        options -> {
          try (Keelson db = Keelson.connect(options)) {
            List<Ref<Pipe>> pipes = pipes(db);
            assertThat(db.lockHolder(pipes.get(0))).contains(SampleShip.LOCK_HOLDER);
            assertThat(db.lockHolder(pipes.get(1))).contains(SampleShip.LOCK_HOLDER);
            assertThat(db.lockHolder(pipes.get(2))).isEmpty();
            assertWholeAndWritable(release, db);
          }
        });
    // By now this version has written to the folders too.
    runCluster(
        options -> {
          try (Keelson db = Keelson.connect(options)) {
            assertWholeAndWritable(release, db);
          }
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"SECOND", "THIRD", "FOURTH"})
  void dataFoldersKeepTheHistoryTheClaimsAndADeferredCommit(Release release) throws IOException {
    unpackCluster(release);
    for (int start = 0; start < 2; start++) {
      runCluster(
          options -> {
            try (Keelson db = Keelson.connect(options.withName("dan"))) {
              assertHistory(release, db);
              assertClaims(db);
              assertWholeAndWritable(release, db);
            }
          });
    }
  }

  @Test
  void dataFoldersKeepTheirPinsAndTheTimesOfCommits() throws IOException {
    unpackCluster(Release.FOURTH);
    List<Instant> times =
        Files.readAllLines(Release.FOURTH.sample("times.txt")).stream()
            .map(Instant::parse)
            .toList();
    for (int start = 0; start < 2; start++) {
      runCluster(
          options -> {
            try (Keelson db = Keelson.connect(options);
                Admin admin = Admin.connect(options)) {
              // The second start may also find the pins of the first one's own reads.
              for (String node : options.addresses()) {
                assertThat(admin.status(node).gauges())
                    .filteredOn(gauge -> gauge.name().equals("pinned_snapshots"))
                    .singleElement()
                    .matches(gauge -> gauge.value() >= 2);
              }
              History history = db.raw().history();
              for (int number = 1; number <= times.size(); number++) {
                Instant time = times.get(number - 1);
                assertThat(history.commit(number).time()).isEqualTo(time);
                assertThat(history.commitAt(time)).isEqualTo(times.lastIndexOf(time) + 1);
              }
              try (var before = db.history().asOf(6)) {
                Ref<Valve> first = before.root(SampleValves.BY_FRAME).get(before, 0).orElseThrow();
                assertThat(before.get(first)).isEqualTo(SampleValves.valve(-1));
              }
            }
          });
    }
  }

  @Test
  void stoppedDataFoldersAreSalvagedWhole() throws IOException {
    unpackCluster(Release.FOURTH);
    Path backup = folder.resolve("salvaged.backup");
    keelson("salvage", "--out", backup, folder.resolve("node-2/data")).succeeds();
    assertLoadedWhole(Release.FOURTH, List.of("restore", "--promote", GONE), List.of(backup));
  }

  @Test
  void rehearsalStaysOneUntilItIsPromoted() throws IOException {
    Release release = Release.THIRD;
    unpack(release.sample("rehearsal.zip"));
    runCluster(
        options -> {
          try (Keelson db = Keelson.connect(options.withRehearsal(true))) {
            db.write(tx -> assertWhole(release, tx));
          }
          String at = "--cluster=" + options.addresses().getFirst();
          keelson("promote", GONE, at).succeeds();
          try (Keelson db = Keelson.connect(options)) {
            assertWholeAndWritable(release, db);
          }
        });
  }

  /** Each release reads the formats up to its own, and 0.2.0 and 0.3.0 both wrote format 4. */
  @ParameterizedTest
  @EnumSource
  void anOpenedDataFolderGetsAFormatThatEveryReleaseRefuses(Release release) throws IOException {
    unpackCluster(release);
    runCluster(_ -> {});
    String marker = Files.readAllLines(folder.resolve("node-1/data/keelson-node")).getFirst();
    assertThat(Integer.parseInt(marker.replaceAll("\\D", ""))).isGreaterThan(4);
  }

  @ParameterizedTest
  @EnumSource
  void cacheFileHoldsAllThatWasRead(Release release) throws IOException {
    unpackCluster(release);
    Path cache = copyOf(release, "ship.cache");
    runCluster(
        options -> {
          try (Keelson db = Keelson.connect(options.withCacheFile(cache))) {
            assertWhole(release, db.offline());
            assertWholeAndWritable(release, db);
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void backupsAreRestoredWhole(Release release) throws IOException {
    List<Path> chain = backupsOf(release);
    chain.forEach(backup -> keelson("backup", "verify", "--some-parts", backup).succeeds());
    keelson("backup", "verify", chain).succeeds();
    assertLoadedWhole(release, List.of("restore", "--promote", GONE), chain);
  }

  @ParameterizedTest
  @EnumSource
  void exportIsImportedWhole(Release release) throws IOException {
    assertLoadedWhole(release, List.of("import"), List.of(copyOf(release, "ship.jsonl")));
  }

  /** A promotion calls the addresses that the backup names, so it takes its turn too. */
  private static void assertLoadedWhole(Release release, List<String> command, List<Path> samples)
      throws IOException {
    try (FileChannel _ = awaitTurn();
        TestDatabase target = TestDatabase.start()) {
      keelson(command, "--cluster=" + target.addresses().getFirst(), samples).succeeds();
      assertWholeAndWritable(release, Keelson.of(target.connect()));
    }
  }

  private static void assertHistory(Release release, Keelson db) {
    History history = db.raw().history();
    assertThat(history.oldest()).isZero();
    List<String> log = new ArrayList<>(Collections.nCopies(5, "ann: "));
    if (release.hasValves()) {
      log.addAll(List.of("ann: Fit the valves", "ann: Correct the first valve"));
    }
    log.addAll(List.of("bob: ", "bob: Gauge at 1", "bob: Gauge at 2"));
    long last = log.size();
    assertThat(history.commitsAfter(0).limit(last))
        .extracting(commit -> commit.author() + ": " + commit.message())
        .containsExactlyElementsOf(log);
    long gauge = history.commit(last).written().getFirst();
    assertThat(db.raw().<byte[]>read(view -> view.get(gauge))).containsExactly(2);
    assertThat(history.versions(gauge).map(History.Revision::number))
        .containsExactly(last, last - 1, last - 2);

    List<Ref<Pipe>> pipes = pipes(db);
    for (int number = 0; number < SampleShip.PIPES; number++) {
      Ref<Pipe> ref = pipes.get(number);
      long created = number < 200 ? 1 : 3;
      long revised = List.of(2, 4, 5).get(number / 100);
      try (var before = db.history().asOf(revised - 1);
          var after = db.history().asOf(revised)) {
        assertThat(before.get(ref).bore()).isEqualTo(number);
        assertThat(before.version(ref)).isEqualTo(created);
        assertThat(after.find(ref)).isEqualTo(SampleShip.pipe(number, pipes));
      }
    }
  }

  private static void assertClaims(Keelson db) {
    List<Claim> claims = db.raw().claims();
    assertThat(claims)
        .extracting(Claim::holder, Claim::name, Claim::brokenBy)
        .containsExactly(
            tuple("ann", "fore", Optional.empty()),
            tuple("ann", "broken", Optional.of("chief")),
            tuple("ann", "aft", Optional.empty()));
    List<Ref<Pipe>> pipes = pipes(db);
    assertThat(db.raw().claimedObjects(claims.getFirst().number()))
        .containsExactly(pipes.get(3).id(), pipes.get(4).id());
    for (Ref<Pipe> claimed : List.of(pipes.get(3), pipes.get(7))) {
      assertThatThrownBy(() -> db.write(tx -> tx.delete(claimed)))
          .isInstanceOf(LockedException.class);
    }
  }
}
