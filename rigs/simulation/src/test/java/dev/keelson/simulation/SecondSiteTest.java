package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.keelson.client.Checkout;
import dev.keelson.client.Claim;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Commit;
import dev.keelson.client.CommitLostException;
import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.EditingSession;
import dev.keelson.client.History;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LostCommits;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Outcome;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.Transaction;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.client.internal.TakeOverPlan;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TakeOver;
import dev.keelson.server.core.LaterCommits;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Eras;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.SiteMachine;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import dev.keelson.simulation.world.Wreck;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Mirrors 80 ms away: what they cost, what a take-over keeps, and who may serve afterwards. */
class SecondSiteTest {
  private static final long ROUND_TRIP = 80 * MILLIS;
  private static final int PART_BYTES = 2000;

  private final Scene scene = new Scene(cluster -> cluster.found(4, 3, 3), 64 << 10);
  private final World world = scene.world;
  private final Cluster cluster = scene.cluster;
  private final TwoSites sites = new TwoSites(cluster, ROUND_TRIP);
  private final List<Machine> yard = sites.main();
  private final User ann = connect(options -> options);
  private final long counter = ann.create(1)[0];

  @TempDir Path folder;

  @Test
  void eachValueCrossesTheLinkOnceInTheFirstCopyAndAfterwards() {
    int bytes = createParts(200).length * PART_BYTES;
    long[] crossed = {0};
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (from <= yard.size()
                && to > yard.size()
                && message instanceof PeerMessage.ReadResult result) {
              crossed[0] += PeerMessage.ReadResult.valueBytes(result.versions());
            }
            return true;
          }
        });
    addSecondSite();
    assertThat(crossed[0]).isBetween((long) bytes, bytes * 3L / 2);

    crossed[0] = 0;
    createParts(200);
    sites.awaitMirrored();

    assertThat(crossed[0]).isBetween((long) bytes, bytes * 11L / 10);
  }

  @Test
  void commitsGoOnAndStayAtTheMainSiteWhileTheLinkIsCutAndTheLagShows() {
    addSecondSite();
    long mirrored = sites.measure("mirrored_commit");
    sites.cutLink(Network.Cut.STALLS);

    long commit = ann.increment(counter);
    world.run(6 * SECONDS);

    assertThat(sites.measure("mirrored_commit")).isEqualTo(mirrored).isLessThan(commit);
    assertThat(sites.measure("mirror_ready")).isZero();
    assertThat(sites.measure("mirror_lag_millis")).isGreaterThan(5000);
    assertThatExceptionOfType(UnavailableException.class)
        .isThrownBy(() -> awaitSecondSite(ann, commit));
    sites.mendLink();
    awaitSecondSite(ann, commit);
  }

  @Test
  void theFirstCopyIsSpreadOverNodesThatComeLater() {
    createParts(200);
    createParts(200);
    world.run(3 * SECONDS); // The floors pass them, so that they must be copied.
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return !(message instanceof PeerMessage.ReadResult) || to <= yard.size();
          }
        });
    Machine first = sites.addMirror();
    sites.addMirror();
    sites.addMirror();

    scene.await(
        "one first copy on each node",
        () ->
            scene.leader().status().mirrorShards().stream()
                    .filter(shard -> shard.replicas().equals(List.of(first.id())))
                    .count()
                <= 1);
  }

  @Test
  void aMirrorServesNoWorkstation() {
    addSecondSite();

    assertThat(
            scene.ask(
                new Probe(cluster.addWorkstation(), sites.second().getFirst(), "bob"),
                new Request.Open(0, 0, 0)))
        .isInstanceOfSatisfying(
            Reply.Refused.class, refusal -> assertThat(refusal.message()).contains("mirror"));
  }

  @Test
  void noMirrorAppliesACommitWhoseValuesItsSiteLacks() {
    addSecondSite();
    long kept = ann.increment(counter);
    awaitSecondSite(ann, kept);
    withholdValues();
    createParts(100);
    world.run(2 * SECONDS);

    assertThat(sites.second()).allMatch(mirror -> mirror.status().commitNumber() == kept);
    yard.forEach(Machine::crash);
    assertThat(sites.takeOver())
        .isInstanceOfSatisfying(
            TakeOverPlan.Ready.class,
            plan -> {
              assertThat(plan.candidate().held().commit()).isEqualTo(kept);
              assertThat(plan.seenCommit()).isGreaterThan(kept);
            });
    assertThat(ann.read(counter)).isEqualTo(1);
  }

  @Test
  void aMirrorThatWasAheadOfItsSiteJoinsATakeOverThatItMissed() {
    addSecondSite();
    long kept = ann.increment(counter);
    sites.awaitMirrored();
    Machine ahead = sites.second().getFirst();
    List<Machine> others = sites.second().subList(1, 3);
    others.forEach(Machine::crash);
    world.run(3 * SECONDS);
    ann.increment(counter);
    world.run(2 * SECONDS);
    assertThat(ahead.status().commitNumber()).isEqualTo(kept);

    ahead.crash();
    yard.forEach(Machine::crash);
    others.forEach(Machine::start);
    world.run(3 * SECONDS);
    assertThat(sites.takeOver()).isInstanceOf(TakeOverPlan.Objection.class);
    assertThat(sites.takeOver(ahead)).isInstanceOf(TakeOverPlan.Ready.class);
    assertThat(ann.read(counter)).isEqualTo(1);
    long next = ann.increment(counter);
    ahead.start();

    scene.await("the late node", () -> ahead.status().commitNumber() >= next);
  }

  @Test
  void aMirrorOnAnOldDiskDoesNotStandInForAnAbsentOneThatHasAConfirmedCommit() {
    addSecondSite();
    Machine rolledBack = sites.second().get(0);
    Machine absent = sites.second().get(1);
    Machine behind = sites.second().get(2);
    Disk old = rolledBack.disk().afterPowerCut(world);
    yard.forEach(node -> cluster.network().cut(node.id(), behind.id(), Network.Cut.DROPS));
    cluster.network().cut(rolledBack.id(), behind.id(), Network.Cut.DROPS);
    cluster.network().cut(absent.id(), behind.id(), Network.Cut.DROPS);
    awaitSecondSite(ann, ann.increment(counter));
    yard.forEach(Machine::crash);
    absent.crash();
    rolledBack.replaceDisk(old);
    rolledBack.start();
    cluster.network().mendAll();

    assertThat(sites.takeOver())
        .isInstanceOfSatisfying(
            TakeOverPlan.Objection.class,
            objection -> assertThat(objection.why()).startsWith("Start nodes [" + absent.id()));
    absent.start();
    assertThat(sites.takeOver()).isInstanceOf(TakeOverPlan.Ready.class);
    assertThat(ann.read(counter)).isOne();
  }

  @Test
  void mirrorsOfAMainSiteThatWasRolledBackSaySoAndCanTakeOver() {
    addSecondSite();
    List<Disk> old = yard.stream().map(node -> node.disk().afterPowerCut(world)).toList();
    long confirmed = ann.increment(counter);
    awaitSecondSite(ann, confirmed);
    world.run(SECONDS);
    close(ann);
    yard.forEach(Machine::crash);
    for (int i = 0; i < yard.size(); i++) {
      yard.get(i).replaceDisk(old.get(i));
    }
    sites.cutLink(Network.Cut.DROPS); // Otherwise it would serve nobody.
    yard.forEach(Machine::start);
    User bob = connect(options -> options);
    bob.increment(counter);
    bob.increment(counter);
    sites.mendLink();
    world.run(30 * SECONDS);

    assertThat(sites.second())
        .allSatisfy(
            mirror -> assertThat(mirror.status().waiting().getFirst()).contains("rolled back"));
    assertThat(sites.measure("mirror_ready")).isZero();
    assertThat(sites.takeOver()).isInstanceOf(TakeOverPlan.Objection.class);

    yard.forEach(Machine::crash);

    assertThat(sites.takeOver())
        .isInstanceOfSatisfying(
            TakeOverPlan.Ready.class,
            plan -> assertThat(plan.candidate().held().commit()).isEqualTo(confirmed));
    assertThat(connect(options -> options).read(counter)).isOne();
    assertThat(bob.read(counter)).isOne();
  }

  @Test
  void aTakeOverNeedsNoAbsentMirrorWhileTheOthersHaveKeptRunning() {
    addSecondSite();
    awaitSecondSite(ann, ann.increment(counter));
    yard.forEach(Machine::crash);
    sites.second().getFirst().crash();
    assertThat(sites.takeOver()).isInstanceOf(TakeOverPlan.Ready.class);
    assertThat(ann.read(counter)).isOne();
  }

  @Test
  void aSiteThatLaggedFarBehindServesAtOnceThoughItWasAskedAndRestartedMeanwhile() {
    addSecondSite();
    withholdValues();
    createParts(100);
    for (int i = 0; i < 2000; i++) {
      ann.increment(counter);
    }
    for (Machine mirror : sites.second()) {
      mirror.crash();
      mirror.start();
      world.run(SECONDS);
      sites.knockAt(mirror);
    }
    world.run(40 * SECONDS); // A node that has just started is patient with its quorum reads.
    yard.forEach(Machine::crash);
    assertThat(sites.takeOver()).isInstanceOf(TakeOverPlan.Ready.class);

    ann.increment(counter);
    assertThat(ann.read(counter)).isEqualTo(1);
    assertThat(sites.main()).allMatch(node -> node.status().waiting().isEmpty());
  }

  @Test
  void aTakeOverIsRefusedWhileTheMainSiteAnswersTheMirrorsOrTheOperator() {
    addSecondSite();
    assertThat(sites.takeOver()).isInstanceOf(TakeOverPlan.Objection.class);
    Machine mirror = sites.second().getFirst();
    var leave = new Request.Admin.LeaveMainSite(mirror.status().identity(), Eras.firstTerm(1));
    assertThat(scene.ask(new Probe(cluster.addWorkstation(), mirror, "admin"), leave))
        .isInstanceOf(Reply.Refused.class);

    sites.cutLink(Network.Cut.DROPS);
    world.run(5 * SECONDS);

    assertThat(sites.takeOver()).isInstanceOf(TakeOverPlan.Objection.class);
    sites.mendLink();
    sites.awaitMirrored();
  }

  @Test
  void aWorkstationKeepsItsCacheWithoutWhatWasLostAndIsTold() {
    addSecondSite();
    long[] parts = createParts(200);
    readAll(ann, parts);
    List<LostCommits> told = listen(ann);
    long kept = ann.increment(counter);
    long lost = loseMainSiteAfter(() -> ann.increment(counter));
    long received = ann.call(db -> db.stats().bytesReceived());

    assertThat(ann.read(counter)).isEqualTo(1);
    readAll(ann, parts);

    assertThat(ann.call(db -> db.stats().bytesReceived()) - received).isLessThan(5 * PART_BYTES);
    scene.await("notice", () -> !told.isEmpty());
    assertThat(told).containsExactly(new LostCommits(kept, lost));
    assertThatExceptionOfType(CommitLostException.class)
        .isThrownBy(() -> awaitSecondSite(ann, lost));
    assertThatExceptionOfType(SnapshotTooOldException.class)
        .isThrownBy(() -> ann.call(db -> db.history().asOf(lost)));
    assertThat(ann.increment(counter)).isGreaterThan(lost + TakeOver.FEWEST_SKIPPED / 2);
  }

  @Test
  void noBaselineGetsTheSerialOfALostOne() {
    addSecondSite();
    long kept = ann.increment(counter);
    long[] lostSerial = {0};
    loseMainSiteAfter(
        () -> {
          ann.call(db -> db.history().keep("lost", kept));
          lostSerial[0] = sites.operate(AdminClient::baselines).getFirst().serial();
          return ann.increment(counter);
        });

    ann.call(db -> db.history().keep("later", kept));

    assertThat(sites.operate(AdminClient::baselines))
        .singleElement()
        .matches(baseline -> baseline.serial() > lostSerial[0]);
  }

  @Test
  void soDoesAProgramThatStartsAgainWithItsCacheFile() {
    addSecondSite();
    long[] parts = createParts(200);
    UnaryOperator<ClientOptions> withFile =
        options -> options.withCacheFile(folder.resolve("cache"));
    User bob = connect(withFile);
    readAll(bob, parts);
    long lost =
        loseMainSiteAfter(
            () -> {
              long commit = bob.increment(counter);
              close(bob);
              return commit;
            });

    User again = connect(withFile);
    List<LostCommits> told = listen(again);

    assertThat(again.read(counter)).isZero();
    readAll(again, parts);
    assertThat(again.<Long>call(db -> db.stats().bytesReceived())).isLessThan(5 * PART_BYTES);
    scene.await("notice", () -> !told.isEmpty());
    assertThat(told.getFirst().lastLost()).isEqualTo(lost);
    close(again);
  }

  @Test
  void soDoesASiteNode() {
    addSecondSite();
    long[] parts = createParts(200);
    SiteMachine site = cluster.addSiteMachine("site-office", 64 << 20);
    scene.order(scene.leader(), new Request.Admin.AddSite(site.address()));
    cluster.moveAway(site.host(), 100 * MILLIS);
    site.start();
    User first = engineerAt(site);
    readAll(first, parts);
    loseMainSiteAfter(
        () -> {
          long commit = ann.increment(counter);
          assertThat(first.read(counter)).isEqualTo(1);
          close(first);
          world.run(2 * SECONDS); // It saves what it has fetched.
          return commit;
        });
    scene.await("the site node's session", () -> site.report().trouble().isEmpty());

    User second = engineerAt(site);
    long bytes = site.report().linkBytes();

    assertThat(second.read(counter)).isZero();
    readAll(second, parts);
    assertThat(site.report().linkBytes() - bytes)
        .as("its disk drops a page now and then")
        .isLessThan(3L * parts.length * PART_BYTES / 4);
  }

  @Test
  void anUnsavedEditOfALostValueClashesAndAnotherIsSaved() {
    addSecondSite();
    long other = ann.create(1)[0];
    Path file = folder.resolve("session");
    loseMainSiteAfter(
        () -> {
          long commit = ann.increment(counter);
          return ann.call(
              db -> {
                try (EditingSession session = db.edit(file)) {
                  session.write(
                      "of a lost value",
                      tx -> tx.put(counter, new byte[] {(byte) (tx.get(counter)[0] + 1)}));
                  session.write(
                      "of a kept value",
                      tx -> tx.put(other, new byte[] {(byte) (tx.get(other)[0] + 7)}));
                }
                return commit;
              });
        });
    assertThat(ann.read(counter)).isZero();

    ann.call(
        db -> {
          try (EditingSession session = db.edit(file)) {
            assertThatExceptionOfType(ConflictException.class).isThrownBy(session::save);
            session.discard(session.edits().getFirst());
            return session.save();
          }
        });

    assertThat(List.of(ann.read(counter), ann.read(other))).containsExactly(0, 7);
  }

  @Test
  void aSaveThatWasOnItsWayIsFoundLostAndMadeAgain() {
    addSecondSite();
    ann.increment(counter);
    EditingSession session =
        ann.call(
            db -> {
              EditingSession opened = db.edit();
              opened.write(
                  "one more", tx -> tx.put(counter, new byte[] {(byte) (tx.get(counter)[0] + 1)}));
              return opened;
            });
    List<Supplier<Long>> saves = new ArrayList<>();
    loseMainSiteAfter(
        () -> {
          cluster.addTap(
              new Tap() {
                @Override
                public boolean passes(int from, int to, PeerMessage message) {
                  return !(message instanceof PeerMessage.Append) || from > yard.size();
                }
              });
          saves.add(ann.start(_ -> session.save()));
          world.run(50 * MILLIS);
          return 0;
        });

    assertThatExceptionOfType(InDoubtException.class).isThrownBy(saves.getFirst()::get);
    assertThat(ann.<Outcome>call(_ -> session.resolve())).isEqualTo(new Outcome.Aborted());
    ann.call(_ -> session.save());
    assertThat(ann.read(counter)).isEqualTo(2);
  }

  @Test
  void historyBaselinesClaimsAndRevocationsSurvive() {
    long first = ann.increment(counter);
    ann.call(db -> db.history().keep("delivered", first));
    long second = ann.increment(counter);
    addSecondSite();
    ann.call(db -> db.claim("hull", counter));
    scene.order(scene.leader(), new Request.Admin.Revoke("mallory"));
    assertThat(sites.operate(AdminClient::awaitSecondSite)).isTrue();
    Instant before = Instant.ofEpochMilli(scene.leader().wallMillis());
    long lost =
        loseMainSiteAfter(
            () -> {
              ann.increment(counter);
              return ann.increment(counter);
            });
    long next = ann.increment(counter);
    world.run(10 * SECONDS); // The horizon would rise if the skipped numbers counted as missing.

    assertThat(ann.<Long>call(db -> db.history().oldest())).isZero();
    assertThat(
            ann.<List<Long>>call(
                db -> db.history().commitsAfter(first).map(Commit::number).toList()))
        .containsExactly(second, next - 1, next);
    assertThat(ann.<Long>call(db -> db.history().commitAt(before))).isIn(second, next - 1);
    assertThat(ann.<Long>call(db -> db.history().baseline("delivered").orElseThrow().commit()))
        .isEqualTo(first);
    assertThat(valueAt(first)).isEqualTo(1);
    awaitSecondSite(ann, second);
    assertThat(ann.<String>call(db -> db.history().commit(next - 1).message()))
        .contains("took over");
    for (long number : List.of(lost - 1, lost)) {
      List.<Function<History, ?>>of(
              history -> history.follow(number).next(Duration.ZERO),
              history -> history.commit(number),
              history -> history.changes(number),
              history -> history.asOf(number))
          .forEach(
              question ->
                  assertThatExceptionOfType(SnapshotTooOldException.class)
                      .isThrownBy(() -> ann.call(db -> question.apply(db.history()))));
    }
    assertThat(ann.<List<Claim>>call(Database::ownClaims)).hasSize(1);
    assertThat(sites.operate(AdminClient::describe).revoked()).contains("mallory");
  }

  @Test
  void theIdOfALostObjectNeverNamesAnother() {
    addSecondSite();
    Set<Long> lost = new HashSet<>();
    loseMainSiteAfter(
        () -> {
          LongStream.of(createParts(2000)).forEach(lost::add);
          return ann.increment(counter);
        });

    assertThat(LongStream.of(connect(options -> options).create(2000))).noneMatch(lost::contains);
  }

  @Test
  void pagesAndLocksThatWereLostWithoutAnyCommitAreNotReliedOn() {
    addSecondSite();
    User ben = connect(options -> options);
    ben.call(
        db -> {
          db.lock(counter).close();
          return 0;
        });
    Snapshot before = ben.call(Database::snapshot);
    Path file = folder.resolve("session");
    List<Checkout> locks = new ArrayList<>();
    List<Long> created = new ArrayList<>();
    loseMainSiteAfter(
        () ->
            ben.call(
                db -> {
                  locks.add(db.lock(counter));
                  try (EditingSession session = db.edit(file)) {
                    session.write(
                        "parts",
                        tx ->
                            LongStream.range(0, 1000)
                                .forEach(_ -> created.add(tx.create(new byte[] {4}))));
                  }
                  return 0L;
                }));

    assertThat(ben.read(counter)).isZero();
    assertThat(ben.<Boolean>call(_ -> locks.getFirst().isHeld())).isFalse();
    assertThat(ben.create(100)).hasSize(100);
    assertThatExceptionOfType(DatabaseReplacedException.class)
        .isThrownBy(() -> ben.call(_ -> before.get(counter)));
    ben.call(
        db -> {
          try (EditingSession session = db.edit(file)) {
            return session.save();
          }
        });
    assertThat(ann.read(created.getLast())).isEqualTo(4);
  }

  /** Its values were staged at the old site alone, so it could never be read. */
  @Test
  void aCommitThatWasDeferredAndNotYetNumberedIsLost() {
    addSecondSite();
    long plan = createParts(1)[0];
    byte[] last = randomPart();
    User reader = connect(options -> options);
    int[] runs = {0};
    var _ =
        reader.start(
            db ->
                db.write(
                    tx -> {
                      runs[0]++;
                      tx.put(counter, new byte[] {tx.get(plan)[0]});
                      reader.workstation.sleep(60 * MILLIS);
                    }));
    scene.await("a run", () -> runs[0] == 1);
    world.run(20 * MILLIS);
    ann.call(db -> db.write(tx -> replace(tx, plan, last)));
    scene.await("a rerun", () -> runs[0] == 2);
    var _ = ann.start(db -> db.write(tx -> replace(tx, plan, randomPart())));
    cluster.addTap(
        new Tap() {
          private boolean hasCrossed;

          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (!(message instanceof PeerMessage.ToLog)
                || from > yard.size()
                || to <= yard.size()) {
              return true;
            }
            boolean passes = !hasCrossed;
            hasCrossed |=
                message instanceof PeerMessage.Relay relay
                    && relay.append().entries().stream().anyMatch(SecondSiteTest::defers);
            return passes;
          }
        });
    world.run(SECONDS);
    assertThat(scene.total("commits_deferred")).isEqualTo(1);
    yard.forEach(Machine::crash);
    assertThat(sites.takeOver()).isInstanceOf(TakeOverPlan.Ready.class);

    assertThat(connect(options -> options).<byte[]>call(db -> db.read(view -> view.get(plan))))
        .isEqualTo(last);
  }

  @Test
  void whatAProgramHoldsOpenNeverShowsBothHistories() {
    addSecondSite();
    long other = ann.create(1)[0];
    long kept = ann.increment(counter);
    User ben = connect(options -> options);
    List<Integer> watched = new ArrayList<>();
    ben.call(
        db ->
            db.watch(
                new long[] {counter},
                all -> all.forEach(one -> watched.add((int) one.value()[0]))));
    History.Follower follower = ben.call(db -> db.history().follow(kept));
    record Open(Snapshot snapshot, OpenTransaction transaction, Checkout lock) {}
    List<Open> open = new ArrayList<>();
    loseMainSiteAfter(
        () -> {
          long lost = ann.increment(counter);
          return ben.call(
              db -> {
                assertThat(follower.next(Duration.ofSeconds(1)).orElseThrow().number())
                    .isEqualTo(lost);
                open.add(new Open(db.snapshot(), db.begin(), db.lock(other)));
                open.getFirst().transaction.put(other, open.getFirst().transaction.get(counter));
                return lost;
              });
        });
    assertThat(ann.read(counter)).isEqualTo(1);
    ann.increment(other);
    world.run(5 * SECONDS);

    assertThat(watched).endsWith(2, 1);
    ben.call(
        _ -> {
          Open before = open.getFirst();
          assertThatExceptionOfType(DatabaseReplacedException.class)
              .isThrownBy(() -> before.snapshot.get(other));
          assertThatExceptionOfType(KeelsonException.class).isThrownBy(before.transaction::commit);
          assertThatExceptionOfType(KeelsonException.class)
              .isThrownBy(() -> follower.next(Duration.ofSeconds(1)));
          assertThat(before.lock.isHeld()).isFalse();
          return 0;
        });
    assertThat(ann.read(other)).isEqualTo(1);
  }

  @Test
  void alternativesComparisonsAndUndoReachAcrossATakeOver() {
    addSecondSite();
    long other = ann.create(1)[0];
    long kept = ann.increment(counter);
    Function<Integer, Long> propose =
        value ->
            ann.call(
                db -> {
                  try (EditingSession session = db.alternative("wider")) {
                    session.write(
                        "to " + value, tx -> tx.modify(other, _ -> new byte[] {value.byteValue()}));
                  }
                  return db.history().newest();
                });
    var _ = propose.apply(7);
    loseMainSiteAfter(() -> Math.max(ann.increment(counter), propose.apply(9)));
    long saved =
        ann.call(
            db -> {
              try (EditingSession session = db.alternative("wider")) {
                assertThat(session.edits()).hasSize(1);
                return session.save();
              }
            });

    ann.call(
        db -> {
          History history = db.history();
          assertThat(history.between(kept - 1, saved).map(History.Change::id))
              .contains(counter, other);
          assertThat(history.versions(counter).map(one -> one.value()[0]))
              .containsExactly((byte) 1, (byte) 0);
          return history.undo(kept);
        });
    assertThat(List.of(ann.read(counter), ann.read(other))).containsExactly(0, 7);
  }

  @Test
  void theOldSiteServesNobodyWhoHasSeenTheNewOneAndHaltsWithItsCommitsOnceTheyMeet()
      throws Exception {
    addSecondSite();
    long kept = ann.increment(counter);
    long lost = loseMainSiteAfter(() -> ann.increment(counter));
    long next = ann.increment(counter);
    yard.forEach(Machine::start);
    scene.await(
        "the old site", () -> yard.stream().allMatch(old -> old.status().waiting().isEmpty()));

    var open = new Request.Open(yard.getFirst().status().identity(), 1, next);
    assertThat(scene.ask(new Probe(cluster.addWorkstation(), yard.getFirst(), "ann"), open))
        .isInstanceOf(Reply.Refused.class);

    sites.mendLink();
    scene.await("the old site to halt", () -> yard.stream().noneMatch(Machine::isUp));
    var later = new LaterCommits(yard.stream().map(old -> Wreck.of(cluster, old)).toList(), kept);
    assertThat(later.records().keySet()).containsExactly(lost);
    assertThat(later.valueOf(counter, lost)).containsExactly(2);
  }

  @Test
  void anOldNodeWhoseLogIsOnlyReplayedHaltsBeforeItsLastCommitsAreReplaced() throws Exception {
    addSecondSite();
    long kept = ann.increment(counter);
    long lost = loseMainSiteAfter(() -> ann.increment(counter));
    sites.mendLink();

    for (Machine old : yard) {
      old.start();
      scene.await("the old node to halt", old::isQuarantined);
    }

    world.run(MILLIS);
    var later = new LaterCommits(yard.stream().map(old -> Wreck.of(cluster, old)).toList(), kept);
    assertThat(later.records().keySet()).containsExactly(lost);
  }

  @Test
  void aSwitchOverAndBackLosesNothingAndFailsNoCall() {
    addSecondSite();
    TokenWriters writers = new TokenWriters(cluster, yard, 4 << 10);
    for (int i = 0; i < 4; i++) {
      writers.add(yard, 20 * MILLIS);
    }

    for (int i = 0; i < 2; i++) {
      sites.switchOver();
      sites.awaitMirrored();
      assertThat(sites.main()).contains(scene.leader());
    }

    assertThat(writers.stopAndCheck(sites)).isZero();
    assertThat(writers.failures()).isEmpty();
  }

  @Test
  void theSitesSwapOnlyOnceTheSecondHasTheLastCommit() {
    addSecondSite();
    sites.narrowLink(1 << 20);
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return from <= yard.size()
                || to > yard.size()
                || !(message instanceof PeerMessage.Appended);
          }
        });
    world.run(SECONDS); // A node that does not answer the leader is given no vote.
    long[] parts = createParts(400);

    sites.switchOver();
    scene.await(
        "the swap",
        () -> sites.main().stream().allMatch(node -> node.status().members().size() == 3));
    yard.forEach(Machine::crash); // They still have the votes.
    assertThat(sites.startTakeOver(cluster.addWorkstation(), sites.main()).get())
        .isInstanceOf(TakeOverPlan.Ready.class);

    readAll(connect(options -> options), parts);
  }

  @Test
  void theOldSiteCanTakeOverIfTheNewOneIsLostDuringASwitchOver() {
    addSecondSite();
    ann.increment(counter);
    sites.switchOver();
    sites.main().forEach(Machine::crash);
    world.run(5 * SECONDS);

    assertThat(sites.takeOver()).isInstanceOf(TakeOverPlan.Ready.class);
  }

  @Test
  void aPlainPutOfAnObjectThatNobodyChangedIsSavedAfterATakeOver() {
    addSecondSite();
    long other = ann.create(1)[0];
    EditingSession session = ann.call(Database::edit);
    loseMainSiteAfter(
        () -> {
          long commit = ann.increment(counter);
          ann.call(_ -> session.read(view -> view.get(other)));
          return commit;
        });
    assertThat(ann.read(counter)).isZero();

    ann.call(
        _ -> {
          byte[] shown = session.read(view -> view.get(other));
          session.write(
              "more",
              tx -> {
                tx.get(other);
                tx.put(other, new byte[] {(byte) (shown[0] + 7)});
              });
          return session.save();
        });

    assertThat(ann.read(other)).isEqualTo(7);
  }

  @Test
  void aClashOverALostValueBlamesNoSurvivingCommit() {
    addSecondSite();
    Path file = folder.resolve("session");
    loseMainSiteAfter(
        () -> {
          ann.increment(counter);
          return ann.call(
              db -> {
                try (EditingSession session = db.edit(file)) {
                  session.write(
                      "more", tx -> tx.put(counter, new byte[] {(byte) (tx.get(counter)[0] + 1)}));
                }
                return 0L;
              });
        });
    assertThat(ann.read(counter)).isZero();

    List<EditingSession.Clash> clashes =
        ann.call(
            db -> {
              try (EditingSession session = db.edit(file)) {
                assertThatExceptionOfType(ConflictException.class)
                    .isThrownBy(session::save)
                    .withMessageContaining("a take-over or a restore has lost");
                return session.clashes();
              }
            });
    assertThat(clashes.getFirst().author()).isEmpty();
    assertThat(clashes.getFirst().toString()).endsWith("a take-over or a restore has lost");
  }

  @Test
  void commitsGoOnIfTheLinkIsCutDuringASwitchOver() {
    addSecondSite();
    sites.switchOver();
    sites.cutLink(Network.Cut.DROPS);
    assertThatNoException().isThrownBy(() -> connect(options -> options).increment(counter));
  }

  @Test
  @ExpectedToFail(
      value = "There is no witness, so a site that is cut off cannot know of a take-over",
      withExceptions = AssertionError.class)
  void anOldSiteThatIsCutOffTakesNoCommitAfterATakeOver() {
    addSecondSite();
    loseMainSiteAfter(() -> 0);
    yard.forEach(Machine::start);
    assertThatExceptionOfType(KeelsonException.class)
        .isThrownBy(() -> scene.connect(yard.getFirst()).increment(counter));
  }

  @Test
  void mirrorsBehindAFullLinkSuggestNoTakeOver() {
    addSecondSite();
    sites.narrowLink(20 << 10);
    for (int i = 0; i < 20; i++) {
      createParts(30);
      world.run(SECONDS);
      assertThat(complaintsOfMirrors()).doesNotContain("take-over");
    }
    sites.cutLink(Network.Cut.DROPS);
    scene.await("the advice", () -> complaintsOfMirrors().contains("take-over"));
  }

  @Test
  void aSessionWithObjectsInAShardThatWasLostIsSaved() {
    addSecondSite();
    Path file = folder.resolve("session");
    loseMainSiteAfter(
        () -> {
          scene.order(scene.leader(), new Request.Admin.Provision(3, 1000));
          long near = Ids.of(Ids.pageOf(3, 500), 0);
          return connect(options -> options)
              .call(
                  db -> {
                    db.write(tx -> ((Tx) tx).createAt(near, new byte[1]));
                    try (EditingSession session = db.edit(file)) {
                      session.write(
                          "part",
                          tx -> {
                            long part = tx.create(new byte[] {4}, near);
                            assertThat(Ids.shard(part)).isEqualTo(3);
                            tx.setRoot("part", part);
                          });
                    }
                    return 0L;
                  });
        });
    assertThat(ann.read(counter)).isZero();
    ann.call(
        db -> {
          try (EditingSession session = db.edit(file)) {
            EditingSession.Clash clash = session.clashes().getFirst();
            assertThat(clash.type()).isEqualTo(EditingSession.Clash.UNVERIFIED);
            session.keepMine(clash);
            return session.save();
          }
        });
    assertThat(ann.read(ann.call(db -> db.read(view -> view.root("part").orElseThrow()))))
        .isEqualTo(4);
  }

  @Test
  void aSiteWhoseDisksAreAllFullMovesToNewMirrors() {
    addSecondSite();
    List<Machine> full = sites.second();
    full.forEach(mirror -> mirror.setDiskFull(true));
    createParts(100);
    for (int i = 0; i < 3; i++) {
      sites.addMirror();
    }
    full.forEach(node -> scene.order(scene.leader(), new Request.Admin.DrainNode(node.id())));
    long commit = ann.increment(counter);
    scene.await("the cut", () -> sites.measure("mirrored_commit") >= commit);
  }

  /** The old site's voters alone log it, and after their restart they send snapshots. */
  @Test
  void theHistoryKeepsACommitThatWasSentWhileTheVotesMoved() {
    addSecondSite();
    Set<Class<?>> lost = new HashSet<>(Set.of(PeerMessage.Appended.class));
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return Math.max(from, to) <= yard.size()
                || lost.stream().noneMatch(kind -> kind.isInstance(message));
          }
        });
    world.run(SECONDS); // A node that does not answer the leader is given no vote.
    sites.switchOver();
    scene.await(
        "the swap",
        () -> sites.main().stream().allMatch(node -> node.status().members().size() == 3));
    lost.add(PeerMessage.ToLog.class);
    long before = scene.leader().status().commitNumber();
    var _ = ann.startIncrement(counter);
    scene.await("the commit", () -> yard.getFirst().status().commitNumber() > before);
    world.run(3 * SECONDS); // They checkpoint.
    yard.forEach(Machine::crash);
    yard.forEach(Machine::start);
    lost.clear();
    scene.await("a leader", () -> cluster.leader().isPresent());
    sites.followLeader();
    sites.awaitMirrored();
    world.run(5 * SECONDS);
    assertThat(ann.<Long>call(db -> db.history().oldest())).isZero();
  }

  @Test
  void aDrainedMirrorIsReplacedAndDrainingAllRemovesTheSite() {
    addSecondSite();
    sites.addMirror();
    Machine drained = sites.second().getFirst();
    drained.crash();

    scene.order(scene.leader(), new Request.Admin.DrainNode(drained.id()));
    scene.await(
        "three mirrors of each shard",
        () ->
            scene.leader().status().mirrors().size() == 3
                && scene.leader().status().mirrorShards().stream()
                    .allMatch(shard -> shard.replicas().size() == 3));
    awaitSecondSite(ann, ann.increment(counter));

    sites
        .second()
        .forEach(node -> scene.order(scene.leader(), new Request.Admin.DrainNode(node.id())));
    scene.await("no second site", () -> scene.leader().status().mirrors().isEmpty());
    assertThatExceptionOfType(KeelsonException.class)
        .isThrownBy(() -> awaitSecondSite(ann, ann.increment(counter)))
        .withMessageContaining("no second site");
  }

  private String complaintsOfMirrors() {
    return sites.second().stream().map(mirror -> mirror.status().waiting()).toList().toString();
  }

  private void addSecondSite() {
    for (int i = 0; i < 3; i++) {
      sites.addMirror();
    }
    sites.awaitMirrored();
  }

  /** The log still reaches the second site. */
  private void withholdValues() {
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return !(message instanceof PeerMessage.ReadResult)
                || from > yard.size()
                || to <= yard.size();
          }
        });
  }

  /** Returns the commit that the work has made, of which the second site never hears. */
  private long loseMainSiteAfter(LongSupplier work) {
    sites.awaitMirrored();
    sites.cutLink(Network.Cut.DROPS);
    long commit = work.getAsLong();
    yard.forEach(Machine::crash);
    assertThat(sites.takeOver()).isInstanceOf(TakeOverPlan.Ready.class);
    return commit;
  }

  private User connect(UnaryOperator<ClientOptions> settings) {
    return scene.connect(
        sites.main().getFirst(),
        _ -> settings.apply(TwoSites.optionsFor(sites.main()).withCacheBytes(8 << 20)));
  }

  private User engineerAt(SiteMachine site) {
    User user = connect(options -> options);
    cluster.moveAway(user.workstation, 100 * MILLIS);
    scene.await("use of the site node", () -> site.report().workstations() > 0);
    return user;
  }

  private long[] createParts(int count) {
    return ann.call(
        db ->
            db.update(
                tx -> LongStream.range(0, count).map(_ -> tx.create(randomPart())).toArray()));
  }

  private static boolean defers(LogEntry entry) {
    return entry.body() instanceof LogEntry.Data(byte[] bytes)
        && Batch.CODEC.decode(bytes).commands().stream().anyMatch(Command.Defer.class::isInstance);
  }

  private static void replace(Transaction tx, long id, byte[] value) {
    assertThat(tx.get(id)).isNotNull();
    tx.put(id, value);
  }

  private byte[] randomPart() {
    byte[] part = new byte[PART_BYTES];
    world.random().nextBytes(part);
    return part;
  }

  private static void readAll(User user, long[] ids) {
    assertThat(user.<List<byte @Nullable []>>call(db -> db.read(view -> view.getMany(ids))))
        .doesNotContainNull();
  }

  private int valueAt(long commit) {
    return ann.call(
        db -> {
          try (Snapshot then = db.history().asOf(commit)) {
            return then.get(counter)[0];
          }
        });
  }

  private static List<LostCommits> listen(User user) {
    return user.call(
        db -> {
          List<LostCommits> told = new ArrayList<>();
          db.onLostCommits(told::add);
          return told;
        });
  }

  private static void awaitSecondSite(User user, long commit) {
    user.call(
        db -> {
          db.awaitSecondSite(commit);
          return 0;
        });
  }

  private static void close(User user) {
    user.call(
        db -> {
          db.close();
          return 0;
        });
  }
}
