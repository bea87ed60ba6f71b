package dev.keelson.client.internal.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Snapshot;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedCluster.Incoming;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With a cache file, what a client has used can be read in one offline view. */
class WholeCacheTest extends LaptopTest {
  private static final long[] MESHES =
      LongStream.range(0, 8).map(i -> Ids.of(50, (int) i)).toArray();

  @Test
  void whatWasCreatedInSeveralCommitsIsInOneView() {
    Database db = cluster.connect(options());
    long first = db.update(tx -> tx.createApart(bytes(1)));
    long second = db.update(tx -> tx.createApart(bytes(2)));
    db.write(tx -> tx.put(second, bytes(3)));
    cutOff(db);
    assertThat(showsThePresent(db.offline(), second, first)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"write", "begin", "save"})
  void aCutJustAfterOwnCommitLeavesAWholeViewThatHasIt(String way) {
    Database db = laptopWithMeshes(LARGE);
    EditingSession session = db.edit();
    session.write("edit", tx -> tx.modify(X, _ -> bytes(1)));
    cluster.once(
        Request.Commit.class,
        commit -> {
          change(LARGE, MESHES);
          commit.answer(commit.carryOut());
        });
    switch (way) {
      case "write" -> increment(db, X);
      case "save" -> session.save();
      default -> {
        try (OpenTransaction tx = db.begin()) {
          tx.put(X, bytes(1));
          tx.commit();
        }
      }
    }
    cutOff(db);
    assertThat(
            showsThePresent(
                db.offline(), LongStream.concat(LongStream.of(X), Arrays.stream(MESHES)).toArray()))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"snapshot, get", "snapshot, prefetch", "begin, get", "begin, prefetch"})
  void aCutJustAfterALongViewHasFetchedLeavesAWholeViewThatHasIt(String kind, String call) {
    Database db = laptopWithMeshes(LARGE);
    long added = Ids.of(60, 0);
    change(LARGE, MESHES);
    set(1, added);
    View view = kind.equals("begin") ? db.begin() : db.snapshot();
    if (call.equals("get")) {
      view.get(added);
    } else {
      view.prefetch(added);
    }
    cutOff(db);
    assertThat(showsThePresent(db.offline(), added, MESHES[0], MESHES[7])).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCutJustAfterARecentViewHasFetchedLeavesAWholeViewThatHasIt(boolean prefetches) {
    Database db = laptopWithMeshes(LARGE);
    long added = Ids.of(60, 0);
    change(LARGE, MESHES);
    set(1, added);
    db.readRecent(
        Duration.ZERO,
        view -> {
          if (prefetches) {
            view.prefetch(added);
          }
          return value(view, added);
        });
    cutOff(db);
    assertThat(showsThePresent(db.offline(), added, MESHES[0], MESHES[7])).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "readRecent", "update", "edit"})
  void aBodyThatThrowsLeavesAllThatWasReadBefore(String call) {
    Database db = laptopWithMeshes(LARGE);
    long before = cluster.model.number;
    long added = Ids.of(60, 0);
    change(LARGE, MESHES);
    set(1, added);
    cluster.always(Request.Fetch.class, WholeCacheTest::isForMeshes);
    Function<View, Long> refusal =
        view -> {
          throw new IllegalArgumentException("Refused " + value(view, added));
        };
    assertThatThrownBy(
            () -> {
              switch (call) {
                case "read" -> db.read(refusal);
                case "readRecent" -> db.readRecent(Duration.ZERO, refusal);
                case "update" -> db.update(refusal::apply);
                default -> db.edit().update("edit", refusal::apply);
              }
            })
        .hasMessage("Refused 1");

    assertThat(showsCommitFrom(before, db.offline(), X, MESHES[0], MESHES[7])).isTrue();
    cutOff(db);
    assertThat(showsCommitFrom(before, db.offline(), X, MESHES[0], MESHES[7])).isTrue();
    db.close();
    assertThat(afterCrash(file(), view -> showsCommitFrom(before, view, X, MESHES[0]))).isTrue();
  }

  private static boolean isForMeshes(Incoming fetch) {
    return ((Request.Fetch) fetch.request())
        .queries().stream().anyMatch(query -> query.page() == Ids.page(MESHES[0]));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCutJustAfterALongViewHasOvertakenThePictureLeavesAWholeView(boolean begins)
      throws Exception {
    Database db = laptopWithMeshes(LARGE);
    change(LARGE, MESHES);
    set(1, X);
    try (AutoCloseable view = begins ? db.begin() : db.snapshot()) {
      assertThat(value((View) view, X)).isEqualTo(1);
      Session session = ((Client) db).session;
      session.runInOrder(() -> session.cache().picture.expect(cluster.model.number));
    }
    cutOff(db);
    assertThat(showsThePresent(db.offline(), X, MESHES[0], MESHES[7])).isTrue();
  }

  @Test
  void anOfflineDisplayLaysNoEditOverWhatIsOlderThanItsReads() {
    Database db = cluster.connect();
    db.read(view -> view.getMany(X, Y));
    for (int i = 1; i <= 200; i++) { // Y's page goes cold.
      set(i, X, Y);
      read(db, X);
    }
    EditingSession session = db.edit();
    session.write("copy", tx -> tx.modify(NEAR_X, _ -> tx.get(X)));
    View display = session.offline();
    assertThat(value(display, NEAR_X)).isEqualTo(200);
    assertThatThrownBy(() -> display.get(Y)).isInstanceOf(UnavailableException.class);
  }

  @Test
  void anIdleClientStaysCurrent() {
    Database db = laptopWithMeshes(LARGE);
    change(LARGE, MESHES);
    passTimeUntil(() -> showsThePresent(db.offline(), MESHES));
  }

  @Test
  void aCutBeforeChangedValuesHaveComeLeavesTheEarlierOnes() {
    Database db = laptopWithMeshes(LARGE);
    long before = cluster.model.number;
    change(LARGE, MESHES);
    set(1, X);
    cluster.always(Request.Fetch.class, unanswered -> true);
    assertThat(read(db, X)).isEqualTo(1);
    cutOff(db);
    assertThat(showsCommitFrom(before, db.offline(), X, MESHES[0], MESHES[7])).isTrue();
    db.close();
    assertThat(afterCrash(file(), view -> showsCommitFrom(before, view, X, MESHES[0]))).isTrue();
  }

  @Test
  void whatIsPrefetchedIsNotHiddenByAPictureThatHasFallenBehind() {
    Database db = laptopWithMeshes(LARGE);
    cutOff(db);
    change(LARGE, MESHES);
    set(1, X);
    cluster.clearRules();
    cluster.always(Request.Fetch.class, fetch -> asksForOneValue(fetch.request()));
    prefetch(db, X);
    assertThat(showsThePresent(db.offline(), X)).isTrue();
  }

  @Test
  void aWatchedChangeTakesNoObjectFromOfflineViews() {
    Database db = laptopWithMeshes(LARGE);
    List<Boolean> wasWhole = new CopyOnWriteArrayList<>();
    db.watch(new long[] {X}, _ -> wasWhole.add(showsThePresent(db.offline(), X, MESHES[0])));
    long before = cluster.model.number;
    change(LARGE, MESHES);
    set(1, X);
    read(db, X);
    assertThat(showsCommitFrom(before, db.offline(), X, MESHES[0])).isTrue();
    ScriptedCluster.awaitTrue(() -> !wasWhole.isEmpty());
    assertThat(wasWhole).containsExactly(true);
  }

  @Test
  void aListenerFindsItsChangeInAnOfflineView() {
    Database db = laptopWithMeshes(LARGE);
    List<Long> shown = new CopyOnWriteArrayList<>();
    db.watch(new long[] {X}, changes -> shown.add(value(db.offline(), X)));
    cluster.always(Request.Fetch.class, fetch -> asksForOneValue(fetch.request()));
    change(LARGE, MESHES);
    set(1, X);
    read(db, X);
    ScriptedCluster.awaitTrue(() -> !shown.isEmpty());
    assertThat(shown.getLast()).isEqualTo(1);
  }

  @Test
  void backgroundFetchingHasOneSmallCallInFlightAndNeverRepeatsIt() {
    Database db = laptopWithMeshes(300_000);
    List<Incoming> held = new CopyOnWriteArrayList<>();
    cluster.always(Request.Fetch.class, held::add);
    change(300_000, MESHES);
    for (int answered = 0; answered < MESHES.length; answered++) {
      int count = answered;
      passTimeUntil(() -> held.size() > count);
      long due = cluster.nanoTime() + (answered == 0 ? 40_000_000_000L : 0); // Past the timeout.
      passTimeUntil(() -> increment(db, X) > 0 && cluster.nanoTime() >= due);
      assertThat(held).hasSize(answered + 1);
      assertThat(((Request.Fetch) held.getLast().request()).queries()).hasSize(1);
      held.getLast().answer(held.getLast().carryOut());
    }
    passTimeUntil(() -> showsThePresent(db.offline(), MESHES));
  }

  @Test
  void aDeadShardDoesNotKeepOtherValuesAway() {
    long far = Ids.firstOf(1) + Ids.of(50, 0);
    change(LARGE, far, MESHES[0]);
    Database db = cluster.connect(options());
    db.read(view -> view.getMany(far, MESHES[0]));
    List<Version> served = new CopyOnWriteArrayList<>();
    cluster.always(
        Request.Fetch.class,
        fetch -> {
          boolean dead =
              ((Request.Fetch) fetch.request())
                  .queries().stream().anyMatch(query -> query.page() == Ids.page(far));
          if (dead) {
            fetch.refuse(Reply.Reason.OUT_OF_REACH);
          } else {
            Reply.Pages reply = (Reply.Pages) fetch.carryOut();
            fetch.answer(reply);
            reply.pages().forEach(image -> served.addAll(image.versions()));
          }
          return true;
        });
    long number = change(LARGE, far, MESHES[0]);
    byte[] value = cluster.model.at(MESHES[0], number).bytes();
    passTimeUntil(() -> served.stream().anyMatch(version -> Arrays.equals(version.bytes(), value)));
  }

  @Test
  void aLargeNeighbourThatNobodyReadIsNotFetched() {
    change(LARGE, MESHES);
    Database db = cluster.connect(options());
    db.read(view -> view.get(MESHES[0]));
    change(LARGE, MESHES);
    passTimeUntil(() -> showsThePresent(db.offline(), MESHES[0]));
    db.close();
    assertThat(db.stats().bytesReceived()).isLessThan(3 * LARGE);
  }

  @Test
  void aReplacedValueThatOnlyAChangeHadBroughtIsWantedOnceItIsRead() {
    change(LARGE, MESHES);
    Database db = cluster.connect(options());
    db.read(view -> view.get(MESHES[0]));
    set(1, MESHES[1]);
    try (Snapshot old = db.snapshot()) {
      change(LARGE, MESHES[1]);
      read(db, X);
      assertThat(value(old, MESHES[1])).isEqualTo(1);
    }
    passTimeUntil(() -> showsThePresent(db.offline(), MESHES[1]));
  }

  @Test
  void prefetchAsksAgainForValuesThatAFullAnswerWithheld() {
    change(LARGE, MESHES);
    Database db = cluster.connect();
    cluster.always(
        Request.Fetch.class,
        fetch -> {
          Reply.Pages pages = (Reply.Pages) fetch.carryOut();
          fetch.answer(
              new Reply.Pages(
                  pages.snapshot(),
                  pages.pages().stream()
                      .map(
                          image -> image.equals(pages.pages().getFirst()) ? image : withheld(image))
                      .toList()));
          return true;
        });
    prefetch(db, MESHES);
    assertThat(showsThePresent(db.offline(), MESHES)).isTrue();
  }

  @Test
  void aPageFetchedThroughAVeryOldSnapshotGetsTracked() {
    Database db = cluster.connect();
    try (Snapshot old = db.snapshot()) {
      set(1, X, Y);
      read(db, X);
      cluster.once(
          Request.Fetch.class,
          fetch -> {
            cluster.model.tracks = false;
            fetch.answer(fetch.carryOut());
            cluster.model.tracks = true;
          });
      assertThat(value(old, Y)).isZero();
    }
    passTimeUntil(() -> showsThePresent(db.offline(), X, Y));
  }

  @Test
  void versionsThatNobodyNeedsDoNotPushOutThoseOfAnOfflineView() {
    Database db = cluster.connect(options().withCacheBytes(1 << 20));
    db.read(view -> view.getMany(X, NEAR_X, Y));
    View report = db.offline();
    set(1, NEAR_X);
    for (int i = 0; i < 300; i++) {
      try (Snapshot display = db.snapshot()) {
        display.get(Y);
        change(1000, Y);
        db.read(view -> view.get(Y));
      }
    }
    assertThat(value(report, NEAR_X)).isZero();
  }

  @Test
  void abandonedViewsDoNotPushOutTheVersionsOfThePicture() {
    int length = 150_000;
    change(length, MESHES[0]);
    Database db = cluster.connect(options().withCacheBytes(4 << 20));
    for (int i = 0; i < 10; i++) {
      db.read(view -> view.get(MESHES[0]));
      db.offline().get(MESHES[0]);
      change(length, MESHES[0]);
    }
    db.read(view -> view.get(MESHES[0]));
    long before = cluster.model.number;
    cluster.always(Request.Fetch.class, unanswered -> true);
    change(length, MESHES[0]);
    db.snapshot().close();
    cutOff(db);
    assertThat(showsCommitFrom(before, db.offline(), MESHES[0])).isTrue();
  }

  @Test
  void aCommitWaitsForThePictureAlthoughAbandonedViewsHaveLostVersions() {
    int length = 150_000;
    change(length, MESHES[0]);
    Database db = cluster.connect(options().withCacheBytes(4 << 20));
    for (int i = 0; i < 10; i++) {
      db.read(view -> view.get(MESHES[0]));
      db.offline().get(MESHES[0]);
      change(length, MESHES[0]);
    }
    increment(db, X);
    cutOff(db);
    assertThat(showsThePresent(db.offline(), X, MESHES[0])).isTrue();
  }

  @Test
  void aCrashLeavesAWholeViewOfACacheOfManyPages() {
    long[] zone = LongStream.range(100, 5100).map(page -> Ids.of(page, 0)).toArray();
    change(1, zone);
    Database db = cluster.connect(options());
    db.read(view -> view.getMany(zone));
    passTimeUntil(() -> afterCrash(file(), view -> showsThePresent(view, zone)));
    long length = file().length;
    long before = cluster.model.number;
    db.write(tx -> tx.put(zone[0], bytes(1)));
    passTimeUntil(() -> file().length > length);
    assertThat(afterCrash(file(), view -> showsCommitFrom(before, view, zone))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theFileLearnsHowFarItIsCurrentThoughNoPageChanges(boolean closes) {
    Database db = laptopWithMeshes(LARGE);
    passTimeUntil(() -> afterCrash(file(), view -> showsThePresent(view, MESHES)));
    int length = file().length;
    long elsewhere = set(1, Ids.of(60, 0));
    read(db, X);
    Predicate<View> isCurrent = view -> view.get(X) != null && view.commitNumber() == elsewhere;
    if (closes) {
      db.close();
      assertThat(afterCrash(file(), isCurrent)).isTrue();
    } else {
      passTimeUntil(() -> file().length > length && afterCrash(file(), isCurrent));
    }
  }

  @Test
  void aCrashAtAnyPointOfASaveLeavesAWholeView() {
    long[] ids = LongStream.concat(LongStream.of(X, Y), Arrays.stream(MESHES)).toArray();
    laptopWithMeshes(LARGE).close();
    int saved = file().length;
    long before = cluster.model.number;
    change(LARGE, ids);
    cluster.connect(options()).close();
    byte[] file = file();
    for (int length = saved; length < file.length; length += 2000) {
      assertThat(
              afterCrash(Arrays.copyOf(file, length), view -> showsCommitFrom(before, view, ids)))
          .as("cut at %d of %d", length, file.length)
          .isTrue();
    }
    assertThat(afterCrash(file, view -> showsThePresent(view, ids))).isTrue();
  }

  @Test
  void theFileHasAllOfAPageOfLargeObjectsAndWritesEachOnce() {
    change(4_500_000, MESHES);
    long neighbour = Ids.of(50, 9);
    set(1, neighbour);
    try (Database db = cluster.connect(options())) {
      Arrays.stream(MESHES).forEach(id -> db.read(view -> view.get(id)));
    }
    long length = folder.resolve("ship").toFile().length();
    try (Database db = cluster.connect(options())) {
      increment(db, neighbour);
    }
    assertThat(folder.resolve("ship").toFile().length()).isLessThan(length + 10_000);
    assertThat(afterCrash(file(), view -> showsThePresent(view, MESHES))).isTrue();
  }

  @Test
  void aDamagedLargeValueIsFetchedAndSavedAgain() throws IOException {
    laptopWithMeshes(LARGE).close();
    byte[] file = file();
    file[file.length / 2] ^= 1;
    Files.write(folder.resolve("ship"), file);
    try (Database db = cluster.connect(options())) {
      assertThat(db.stats().bytesReceived()).isEqualTo(LARGE);
    }
    assertThat(afterCrash(file(), view -> showsThePresent(view, MESHES))).isTrue();
  }

  @Test
  void aRunWithASmallerCacheTakesNoObjectFromTheFile() {
    long[] zone = fill(200);
    try (Database db = cluster.connect(options())) {
      db.read(view -> view.getMany(zone));
    }
    try (Database tool = cluster.connect(options().withCacheBytes(1 << 20))) {
      tool.read(
          view -> view.getMany(Arrays.stream(zone).filter(id -> Ids.slot(id) == 0).toArray()));
    }
    assertThat(afterCrash(file(), view -> showsThePresent(view, zone))).isTrue();
  }

  private Database laptopWithMeshes(int length) {
    change(length, MESHES);
    Database db = cluster.connect(options());
    db.read(view -> view.getMany(X, Y));
    db.read(view -> view.getMany(MESHES));
    return db;
  }

  private static void prefetch(Database db, long... ids) {
    db.read(
        view -> {
          view.prefetch(ids);
          return true;
        });
  }

  private static boolean asksForOneValue(Request fetch) {
    return ((Request.Fetch) fetch).queries().stream().anyMatch(PageQuery::wantsOneSlot);
  }

  private static PageImage withheld(PageImage image) {
    List<Version> marks =
        image.versions().stream().map(v -> Version.withheld(v.id(), v.number())).toList();
    return new PageImage(image.page(), marks, image.tracked(), image.later());
  }
}
