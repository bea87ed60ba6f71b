package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.assertRefused;
import static dev.keelson.server.guards.Client.delete;
import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.guards.Client.text;
import static dev.keelson.server.guards.Cluster.IDENTITY;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Present;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What keeps a session's cache right: syncs, fetches, and the changes that answers carry. */
class ReadGuardsTest {
  private final Cluster cluster = new Cluster();
  private final long a = cluster.a;
  private final long b = cluster.b;
  private final long created = cluster.created;
  private final Client writer = cluster.connect(2);
  private final Client reader = cluster.connect(3);

  @Test
  void syncAndOpenWaitForALaggingGateway() {
    var feed = cluster.hold(Append.class, 1, 3);
    long number = writer.commit(put(a, "1"));
    var sync = reader.send(Request.Sync.PLAIN);
    var open = new Client(cluster, 3, "bob").send(Client.opening(0, 0, 0));
    cluster.run(100);
    assertThat(sync).isNotDone();
    assertThat(open).isNotDone();

    feed.release();
    assertThat(reader.through).isEqualTo(number);
    assertThat(open).isDone();
  }

  @Test
  void syncUsesAReadIndexAskedForSinceItsTransactionsLastCall() {
    long begun = reader.lastCall();
    reader.fetch(created, cluster.wholePage(0));
    cluster.connect(3);
    var _ = cluster.hold(Present.class, 1, 3);

    assertThat(reader.send(new Request.Sync(List.of(), begun))).isDone();
  }

  @Test
  void syncUsesAReadIndexAskedForSinceItsTransactionsFirstCall() {
    long begun = reader.lastCall();
    reader.fetch(created, cluster.wholePage(0));
    cluster.connect(3);
    var _ = cluster.hold(Present.class, 1, 3);
    reader.ask(new Request.Refresh(List.of()));

    assertThat(reader.send(new Request.Sync(List.of(), begun))).isDone();
  }

  @Test
  void syncUsesNoReadIndexFromBeforeItsTransaction() {
    reader.fetch(created, cluster.wholePage(0));
    cluster.connect(3);
    var feed = cluster.hold(Append.class, 1, 3);
    long number = writer.commit(put(a, "1"));
    var sync = reader.send(new Request.Sync(List.of(), reader.lastCall()));
    cluster.run(100);
    assertThat(sync).isNotDone();

    feed.release();
    assertThat(reader.through).isEqualTo(number);
  }

  @Test
  void syncUsesNoReadIndexFromBeforeItsTransactionsLastCall() {
    var feed = cluster.hold(Append.class, 1, 3);
    long number = writer.commit(put(a, "1"));
    long begun = reader.lastCall();
    reader.ask(new Request.Refresh(List.of()));
    var sync = reader.send(new Request.Sync(List.of(), begun));
    cluster.run(100);
    assertThat(sync).isNotDone();

    feed.release();
    assertThat(reader.through).isEqualTo(number);
  }

  @Test
  void cacheIsTrustedOnlyWithinThisDatabasesHistory() {
    long epoch = reader.epoch;
    cluster.node(1).crash();
    cluster.nominate(2);
    cluster.runUntil(() -> cluster.status(2).leader() == 2);
    long later = cluster.connect(2).commit(put(a, "1"));

    assertThat(isTrusted(IDENTITY, epoch, created)).isTrue();
    assertThat(isTrusted(IDENTITY + 1, epoch, created)).as("another database").isFalse();
    assertThat(isTrusted(IDENTITY, epoch + 1, created)).as("an unknown epoch").isFalse();
    assertThat(isTrusted(IDENTITY, epoch, later)).as("past its epoch's end").isFalse();
  }

  @Test
  void answersCarryTheWritesAndDeletionsOfTrackedPages() {
    reader.readPage();
    writer.commit(put(a, "1"), delete(b));
    reader.ask(Request.Sync.PLAIN);

    assertThat(text(reader.changes).split(",")).containsExactlyInAnyOrder("1", "DELETED");
  }

  @Test
  void answersCarryOnlyTheChangesOfTrackedObjects() {
    reader.ask(Request.Sync.PLAIN);
    reader.fetch(created, new PageQuery(Ids.page(a), Ids.bit(a) | Ids.bit(b), 0, true));
    var _ = reader.send(Request.Forget.of(ObjectSet.of(b)));
    reader.ask(Request.Sync.PLAIN);
    writer.commit(put(a, "1"), put(b, "2"));
    reader.ask(Request.Sync.PLAIN);

    assertThat(text(reader.changes)).isEqualTo("1");
  }

  @Test
  void gatewayReadsItsOwnReplicaAtTheSnapshotAndNoLater() {
    long snapshot = writer.commit(put(a, "1"));
    writer.commit(put(a, "2"));
    cluster.overflowChanges();
    assertThat(fetched(snapshot, new PageQuery(Ids.page(a), Ids.bit(a), 0, false))).isEqualTo("1");
  }

  @Test
  void answerCarriesTheNewestOfSeveralChanges() {
    reader.readPage();
    writer.commit(put(a, "1"));
    writer.commit(put(a, "2"));
    reader.ask(Request.Sync.PLAIN);

    assertThat(text(reader.changes)).isEqualTo("2");
  }

  @Test
  void fetchNamesWhatChangedAfterItsSnapshotEvenWhileItWasRead() {
    writer.commit(put(a, "1"));
    cluster.node(3).workersStalled = true;
    var fetch = reader.send(new Request.Fetch(created, List.of(cluster.wholePage(0))));
    writer.commit(put(b, "1"));
    cluster.node(3).workersStalled = false;
    PageImage page = ((Reply.Pages) reader.await(fetch)).pages().getFirst();

    assertThat(text(page.versions())).isEqualTo("0,0");
    assertThat(page.later()).extracting(Version::id).containsExactlyInAnyOrder(a, b);
  }

  @Test
  void checkOfACachedPageLeavesOutWhatFollowsItsSnapshot() {
    long snapshot = writer.commit(put(a, "1"));
    writer.commit(put(a, "2"));
    assertThat(fetched(snapshot, cluster.wholePage(created))).isEqualTo("1");
  }

  @Test
  void pageIsNotTrackedFromASnapshotThatTheGatewayHasForgotten() {
    writer.commit(put(a, "1"));
    cluster.overflowChanges();
    assertThat(reader.fetch(created, cluster.wholePage(0)).getFirst().tracked()).isFalse();
  }

  @Test
  void changesThatTheGatewayHasForgottenAreReadFromTheShard() {
    writer.commit(put(a, "1"));
    cluster.overflowChanges();
    long now = cluster.connect(3).commit(put(b, "2"));

    assertThat(fetched(now, cluster.wholePage(created))).isEqualTo("1,2");
    assertThat(fetched(now, new PageQuery(Ids.page(a), 0b11, 0, false))).isEqualTo("1,2");
  }

  @Test
  void gapInTheFeedClosesSessionsAndVoidsWhatTheGatewayRemembers() {
    var feed = cluster.hold(Append.class, 1, 3);
    writer.commit(put(a, "1"));
    cluster.overflowLog();
    feed.discard();
    cluster.runUntil(() -> cluster.status(3).commitNumber() > created);
    assertThat(cluster.measure(1, "snapshots_sent")).isEqualTo(3);
    assertThat(reader.closed).isTrue();

    Client again = cluster.connect(3);
    assertThat(text(again.fetch(again.through, cluster.wholePage(created)).getFirst().versions()))
        .isEqualTo("1");
  }

  @Test
  void snapshotThatIsGoneGetsAnErrorAndNoValues() {
    writer.commit(put(a, "1"));
    cluster.forgetOldVersions();

    assertRefused(
        reader.ask(new Request.Fetch(created, List.of(cluster.wholePage(0)))), Reason.TOO_OLD);
    assertRefused(reader.ask(new Request.Scan(created, 0)), Reason.TOO_OLD);
  }

  @Test
  void fetchOfAPageThatCannotHaveChangedIsAnswered() {
    List<PageImage> pages = reader.fetch(created, cluster.wholePage(created));
    assertThat(pages.getFirst().versions()).isEmpty();
  }

  @Test
  void readAtACommitThatHasNotHappenedIsRefused() {
    long future = created + 1;
    assertRefused(
        reader.ask(new Request.Fetch(future, List.of(cluster.wholePage(created)))), Reason.INVALID);
    assertRefused(reader.ask(new Request.Scan(future, 0)), Reason.INVALID);
  }

  @Test
  void fetchOfAnImpossiblePageOrVersionIsRefused() {
    for (PageQuery query : List.of(new PageQuery(-1, 1, 0, true), cluster.wholePage(-1))) {
      assertRefused(reader.ask(new Request.Fetch(created, List.of(query))), Reason.INVALID);
    }
  }

  @Test
  void eachQueryOfAFetchGetsItsOwnVersions() {
    long other = Ids.of(writer.allocate(0), 5);
    long now = writer.commit(put(a, "1"), put(other, "2"));
    cluster.overflowChanges();
    PageQuery both = new PageQuery(Ids.page(a), 0b11, 0, false);
    List<PageImage> pages =
        reader.fetch(
            now,
            cluster.wholePage(created),
            new PageQuery(Ids.page(a), Ids.bit(b), 0, false),
            both,
            cluster.wholePage(0),
            new PageQuery(Ids.page(other), Ids.ALL_SLOTS, 0, false));

    assertThat(pages)
        .extracting(page -> text(page.versions()))
        .containsExactly("1", "0", "1,0", "1,0", "2");
  }

  @Test
  void scanLeavesOutDeletedObjectsAndGoesOnToTheNextShard() {
    long now = writer.commit(put(a, "1"), delete(b));
    var scanned = (Reply.Scanned) reader.ask(new Request.Scan(now, 0));

    assertThat(text(scanned.versions())).isEqualTo("1");
    assertThat(scanned.nextId()).isEqualTo(Ids.firstOf(1));
  }

  @Test
  void closedSessionIsSentNothing() {
    var answers = cluster.hold(Present.class, ANY, 3);
    var sync = reader.send(Request.Sync.PLAIN);
    cluster.run(10);
    reader.hangUp();
    answers.release();

    assertThat(sync).isNotDone();
  }

  @Test
  void silentSessionEndsWithItsLease() {
    cluster.run(Limits.SESSION_LEASE_MILLIS + 1100);
    assertThat(reader.closed).isTrue();
  }

  private String fetched(long snapshot, PageQuery query) {
    return text(reader.fetch(snapshot, query).getFirst().versions());
  }

  private boolean isTrusted(long identity, long epoch, long number) {
    Reply welcome = new Client(cluster, 2, "ann").ask(Client.opening(identity, epoch, number));
    return ((Reply.Welcome) welcome).trusted();
  }
}
