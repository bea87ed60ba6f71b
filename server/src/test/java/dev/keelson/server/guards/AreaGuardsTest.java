package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.assertRefused;
import static dev.keelson.server.guards.Client.blind;
import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.guards.Client.text;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Areas.Right;
import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.protocol.RootBuckets;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Wire;
import dev.keelson.protocol.Write;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.wire.PeerMessage.Decide;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A group's member gets and changes only what is in its areas, whatever it sends. */
class AreaGuardsTest {
  /** Is in every value, message and name that the group must never be sent. */
  private static final String SECRET = "classified";

  private static final long BUCKET = Ids.of(Ids.ROOT_PAGE, 3);

  private final Cluster cluster = new Cluster();
  private final Client admin = cluster.connect(1, "admin");
  private final Client firm = cluster.connect(2, SECRET + " author");
  private final long ship = createIn("ship", Right.WRITE, "frame");
  private final long other = createIn(SECRET, Right.NONE, SECRET);
  private final long catalogue = createIn("catalogue", Right.READ, "valve");
  private final long outside = cluster.a;
  private final long lastCommit = commitSecrets();
  private final List<Client> members = new ArrayList<>();
  private final Client member = connectMember();

  @AfterEach
  void nothingForbiddenWasSent() {
    for (Answer answer : members.stream().flatMap(one -> one.received.stream()).toList()) {
      assertThat(new String(Wire.ANSWER.encode(answer), ISO_8859_1)).doesNotContain(SECRET);
      if (answer.changes() instanceof Answer.Changes changes) {
        assertThat(changes.versions()).extracting(Version::id).doesNotContain(other, outside);
      }
    }
  }

  @Test
  void everyKindOfRequestIsDeniedOrAnsweredWithoutSecrets() throws Exception {
    List<Request> sent = new ArrayList<>();
    for (long id : new long[] {other, outside}) {
      for (Request request : naming(id)) {
        assertRefused(member.ask(request), Reason.DENIED);
        sent.add(request);
      }
      for (Request request : allowed(id)) {
        var _ = member.send(request);
        cluster.run(50);
        sent.add(request);
      }
    }
    for (Class<?> kind : kindsOf(Admin.class).toList()) {
      Request request = (Request) blank(kind);
      if (!(request instanceof Admin.RevokedNodes)) {
        assertRefused(member.ask(request), Reason.DENIED);
      }
      sent.add(request);
    }
    firm.commit(blind(outside, SECRET + " again"), blind(other, SECRET + " again"));
    member.ask(Request.Sync.PLAIN);

    assertThat(member.closed).isFalse();
    // The connection turns these into a plain commit, or answers them itself.
    List<Class<?>> ofConnection =
        List.of(
            Request.Credit.class,
            Request.ReturnCredit.class,
            Request.CommitHead.class,
            Request.CommitPiece.class,
            Request.Unsupported.class);
    assertThat(Stream.concat(sent.stream().map(Object::getClass), ofConnection.stream()).toList())
        .containsAll(kindsOf(Request.class).toList());
  }

  @Test
  void groupReadsAndWritesAsGranted() {
    assertThat(text(member.fetch(member.through, pageOf(catalogue)).getFirst().versions()))
        .isEqualTo("valve");
    member.commit(put(ship, "plate"));

    assertRefused(member.ask(member.transaction(put(catalogue, "x"))), Reason.DENIED);
    assertRefused(member.ask(member.locking(1, catalogue)), Reason.DENIED);
    assertRefused(member.ask(new Request.Allocate(0, 1, 0, "catalogue")), Reason.DENIED);
    assertRefused(member.ask(new Request.Allocate(0, 1, 1 << 20, "ship")), Reason.DENIED);
    long root = Ids.of(Ids.ROOT_PAGE, 0);
    assertThat(member.fetch(member.through, pageOf(bucketIn(ship)))).hasSize(1);
    assertRefused(member.ask(member.transaction(put(root, "x"))), Reason.DENIED);
    assertRefused(member.ask(member.transaction(blind(bucketIn(ship), "x"))), Reason.DENIED);
  }

  @Test
  void storedRootsAndThoseOfOtherAreasAreNeverSent() {
    long number = storeRoots(Map.of("ship", ship, SECRET, other, SECRET + 2, outside));
    member.ask(Request.Sync.PLAIN);

    for (long id : new long[] {BUCKET, bucketIn(other), bucketIn(outside)}) {
      assertRefused(member.ask(new Request.Fetch(number, List.of(pageOf(id)))), Reason.DENIED);
      assertRefused(member.ask(new Request.Versions(id, number, 10)), Reason.DENIED);
      assertRefused(
          member.ask(new Request.VersionsAt(new long[] {id}, new long[] {number}, 1000)),
          Reason.DENIED);
      member.ask(new Request.Sync(List.of(new Request.Held(id, 0)), Request.Sync.NOW));
    }
    member.ask(new Request.Scan(number, 0));
  }

  @Test
  void areasBucketHasOneValueForEveryClient() {
    long number = storeRoots(Map.of("ship", ship, "valve", catalogue, SECRET, other));

    for (Client client : List.of(member, firm)) {
      client.ask(Request.Sync.PLAIN);
      assertThat(client.fetch(number, pageOf(bucketIn(catalogue)), pageOf(bucketIn(ship))))
          .extracting(image -> RootBuckets.decode(image.versions().getFirst().bytes()))
          .containsExactly(Map.of("valve", catalogue), Map.of("ship", ship));
      var _ =
          client.send(
              new Request.Forget(new long[] {Ids.ROOT_PAGE, Ids.page(bucketIn(catalogue))}));
    }
    long later = storeRoots(Map.of(SECRET, other));

    for (Client client : List.of(member, firm)) {
      client.ask(Request.Sync.PLAIN);
      assertThat(client.changes)
          .anyMatch(one -> one.id() == bucketIn(ship) && one.number() == later);
    }
  }

  @Test
  void manyAreasPagesCostTheStoredBucketsBytesOnce() {
    Map<String, Long> roots = new TreeMap<>(Map.of("ship", ship));
    for (int i = 0; i < 5000; i++) {
      roots.put("x".repeat(200) + i, outside);
    }
    long number = storeRoots(roots);
    List<PageQuery> queries = new ArrayList<>();
    for (int area = 0; area < 12; area++) {
      long bucket = bucketIn(createIn("area-" + area, Right.READ, "frame"));
      queries.add(new PageQuery(Ids.page(bucket), Ids.bit(bucket), 0, false));
    }
    member.ask(Request.Sync.PLAIN);

    assertThat(member.fetch(number, queries.toArray(PageQuery[]::new)))
        .hasSize(12)
        .allMatch(image -> image.versions().getFirst().kind() == Version.Kind.VALUE);
  }

  @Test
  void readOfAnAreasBucketIsValidated() {
    Request.Commit stale =
        member.transaction(put(ship, "x")).withReads(ObjectSet.of(ship, bucketIn(ship)), List.of());
    long number = storeRoots(Map.of(SECRET, other));

    var conflict = (Reply.Conflict) member.ask(stale);

    assertThat(conflict.newer())
        .singleElement()
        .matches(one -> one.id() == bucketIn(ship) && one.number() == number);
  }

  @Test
  void onlyAGroupNeedsAClientThatKnowsTheAreasRoots() {
    member.release = ReleaseNumber.parse("0.7.0");
    firm.release = member.release;

    assertRefused(member.ask(member.transaction(blind(ship, "x"))), Reason.OUTDATED);
    firm.commit(blind(ship, "x"));
  }

  private long storeRoots(Map<String, Long> roots) {
    return admin.commit(new Write(BUCKET, Write.Kind.BLIND, RootBuckets.encode(roots)));
  }

  /** {@link #BUCKET} on the page of roots of this object's area. */
  private static long bucketIn(long object) {
    return Ids.firstOf(Ids.shard(object)) + BUCKET;
  }

  @Test
  void pagesComeFromTheNamedAreaWhereverTheNeighbourIs() {
    var inShip = (Reply.Allocated) member.ask(new Request.Allocate(other, 1, 0, "ship"));
    assertThat(Ids.shardOfPage(inShip.firstPage())).isEqualTo(Ids.shard(ship));

    for (int i = 0; i < 6; i++) {
      var plain = (Reply.Allocated) firm.ask(new Request.Allocate(i % 2 * ship, 1));
      assertThat(Ids.shardOfPage(plain.firstPage())).isIn(0, 1);
    }
  }

  @Test
  void scanSkipsOtherAreas() {
    List<Version> found = new ArrayList<>();
    long from = 0;
    do {
      var part = (Reply.Scanned) member.ask(new Request.Scan(member.through, from));
      found.addAll(part.versions());
      from = part.nextId();
    } while (from != 0);

    assertThat(found).extracting(Version::id).containsExactly(ship, catalogue);
  }

  @Test
  void logShowsOnlyTheGroupsPartOfEachCommit() {
    var log = (Reply.Scanned) member.ask(new Request.Log(lastCommit - 2, 2));
    List<CommitRecord> records =
        log.versions().stream().map(one -> CommitRecord.CODEC.decode(one.bytes())).toList();

    assertThat(records).extracting(CommitRecord::author).containsExactly("", "admin");
    assertThat(records).extracting(CommitRecord::message).containsOnly(CommitRecord.PARTLY_HIDDEN);
    assertThat(records.get(0).written()).isEmpty();
    assertThat(records.get(1).written()).containsExactly(ship);
  }

  @Test
  void claimOnAnotherAreaIsNotShown() {
    var take =
        new ClaimCall.Take(new TxId(admin.id, 9, 1), SECRET, 60_000, ObjectSet.of(ship, other));
    long claim = ((Reply.Claims) admin.ask(new Request.Claims(take))).claims().getFirst().number();

    assertRefused(member.ask(new Request.Claims(new ClaimCall.Show(claim))), Reason.DENIED);
    assertRefused(member.ask(new Request.Claims(new ClaimCall.After(0, false))), Reason.DENIED);
    assertThat(member.ask(new Request.Claims(new ClaimCall.On(ship))))
        .isInstanceOf(Reply.Claims.class);
    assertRefused(member.ask(member.transaction(put(ship, "x"))), Reason.LOCKED);
  }

  @Test
  void messageOfACommitThatAlsoChangedARootIsHidden() {
    long commit =
        commitWithSecretMessage(blind(Ids.of(Ids.ROOT_PAGE, 3), "x"), blind(ship, "plate"));

    var log = (Reply.Scanned) connectMember().ask(new Request.Log(commit - 1, 1));

    assertThat(CommitRecord.CODEC.decode(log.versions().getFirst().bytes()).message())
        .isEqualTo(CommitRecord.PARTLY_HIDDEN);
  }

  @Test
  void namesakeNeitherSeesNorUsesNorEndsAnothersClaim() {
    Client firmsBob = cluster.connect(1, "bob");
    long second = createIn("second", Right.WRITE, "frame");
    claim(firmsBob, 1, "main", outside);
    claim(firmsBob, 2, SECRET, ship);

    var own = (Reply.Claims) member.ask(new Request.Claims(new ClaimCall.After(0, true)));
    assertThat(own.claims()).isEmpty();
    member.ask(new Request.Claims(new ClaimCall.On(ship)));
    assertRefused(member.ask(member.transaction(blind(ship, "x"))), Reason.LOCKED);
    assertRefused(member.ask(member.locking(1, ship)), Reason.LOCKED);
    claim(member, 1, "main", second);

    assertRefused(admin.ask(admin.transaction(blind(outside, "x"))), Reason.LOCKED);
    assertRefused(firmsBob.ask(firmsBob.transaction(blind(second, "x"))), Reason.LOCKED);
  }

  @Test
  void withdrawalFreesWhatWasLockedOrClaimedThereAndNothingElse() {
    long kept = createIn("second", Right.WRITE, "frame");
    admin.commit(blind(ship + 1, "pipe"), blind(ship + 2, "pipe"), blind(kept + 1, "pipe"));
    assertThat(member.ask(member.locking(1, ship))).isEqualTo(Reply.DONE);
    assertThat(member.ask(member.locking(2, kept))).isEqualTo(Reply.DONE);
    claim(member, 1, "one", ship + 1);
    claim(member, 2, "both", ship + 2, kept + 1);

    grant("ship", Right.READ);

    admin.commit(blind(ship, "x"), blind(ship + 1, "x"), blind(ship + 2, "x"));
    assertRefused(admin.ask(admin.transaction(blind(kept, "x"))), Reason.LOCKED);
    assertRefused(admin.ask(admin.transaction(blind(kept + 1, "x"))), Reason.LOCKED);
  }

  @Test
  void groupsLocksTakeNoneOfTheOthersRoom() {
    int pages = Limits.LOCKED_OBJECTS;
    for (int i = 0; i <= SequencerLimits.LOCKED_PAGES_FOR_LARGE_HOLDERS / pages; i++) {
      Client client = new Client(cluster, 2, "bob", "yard").open();
      long first = Ids.page(ship) + (long) i * pages + 1;
      client.ask(lockOfPages(client, first, pages));
    }

    assertThat(
            admin.ask(
                lockOfPages(admin, Ids.page(outside), 2 * SequencerLimits.SMALL_HOLDER_OBJECTS)))
        .isEqualTo(Reply.DONE);
  }

  private static Request.Lock lockOfPages(Client client, long first, int count) {
    ObjectSet objects = ObjectSet.ofPages(LongStream.range(first, first + count).toArray(), _ -> 1);
    return new Request.Lock(client.id, 1, objects, client.stamp());
  }

  private static void claim(Client client, long sequence, String name, long... ids) {
    var take =
        new ClaimCall.Take(new TxId(client.id, 9, sequence), name, 60_000, ObjectSet.of(ids));
    assertThat(client.ask(new Request.Claims(take))).isInstanceOf(Reply.Claims.class);
  }

  @Test
  void takingARightAwayEndsTheSessionAndGivingOneDoesNot() {
    grant("catalogue", Right.WRITE);
    member.commit(put(catalogue, "pump"));
    assertThat(member.unasked).hasAtLeastOneElementOfType(Reply.Scope.class);

    member.fetch(member.through, pageOf(ship));
    grant("ship", Right.NONE);
    firm.commit(blind(ship, SECRET));

    assertThat(member.closed).isTrue();
    Client again = connectMember();
    assertRefused(
        again.ask(new Request.Fetch(again.through, List.of(pageOf(ship)))), Reason.DENIED);
  }

  @Test
  void commitThatWasOnItsWayWhenTheRightWentIsRefused() {
    Decide late = cluster.stageOnly(member, member.transaction(put(ship, "late")));
    grant("ship", Right.READ);

    assertRefused(cluster.decide(late), Reason.DENIED);
  }

  @Test
  void rightsSurviveARestartOfAllNodes() {
    cluster.nodes().forEach(node -> cluster.awaitCheckpoint(node.id));
    cluster.nodes().forEach(node -> node.crash());
    cluster.nodes().forEach(node -> node.start());
    cluster.awaitReady();
    Client again = connectMember();

    assertThat(again.fetch(again.through, pageOf(ship))).hasSize(1);
    assertRefused(
        again.ask(new Request.Fetch(again.through, List.of(pageOf(other)))), Reason.DENIED);
  }

  @Test
  void clientThatKnowsNoAreasIsTurnedAway() {
    firm.release = ReleaseNumber.parse("0.6.0");

    assertRefused(firm.ask(firm.transaction(blind(ship, "x"))), Reason.OUTDATED);
    assertRefused(firm.ask(firm.transaction(blind(outside, "x"))), Reason.OUTDATED);
  }

  /** Each of these must be denied for an object that the group may not read. */
  private List<Request> naming(long id) {
    ObjectSet set = ObjectSet.of(id);
    Request.Commit own = member.transaction(put(ship, "x"));
    var take = new ClaimCall.Take(new TxId(member.id, 9, 1), "c", 60_000, set);
    return List.of(
        new Request.Fetch(member.through, List.of(pageOf(ship), pageOf(id))),
        new Request.Fetch(member.through, List.of(pageOf(id)), true, true),
        new Request.Watch(set),
        new Request.Versions(id, member.through, 10),
        new Request.VersionsAt(new long[] {id}, new long[] {member.through}, 1000),
        new Request.Inspect(id),
        member.transaction(blind(id, "x")),
        new Request.Commit(
            own.id(), own.snapshot(), ObjectSet.of(ship, id), own.writes(), 0, 0, new long[0]),
        own.with(own.writes(), List.of(new Request.Held(id, lastCommit))),
        new Request.Reserve(1, set, ObjectSet.EMPTY, 0, 100, List.of(), true),
        new Request.Reserve(1, ObjectSet.EMPTY, set, 0, 100, List.of(), true),
        member.locking(1, id),
        new Request.Allocate(id, 1, 0, id == other ? "elsewhere" : ""),
        new Request.Claims(take),
        new Request.Claims(new ClaimCall.On(id)),
        new Request.Ticketed(new Reply.Ticket(0, 0), new Request.Claims(take)),
        new Request.Pins(),
        new Request.KeepBaseline("b", lastCommit, null),
        new Request.DropBaseline("b", 1),
        new Request.Follow());
  }

  /** These may be answered, but must reveal nothing of the object. */
  private List<Request> allowed(long id) {
    List<Request.Held> wanted = List.of(new Request.Held(id, 0));
    return List.of(
        Client.opening(0, 0, 0),
        Request.Heartbeat.PING,
        new Request.Sync(wanted, Request.Sync.NOW),
        new Request.Refresh(wanted),
        new Request.Reserve(2, ObjectSet.of(ship), ObjectSet.EMPTY, 0, 100, wanted, true),
        new Request.Release(2),
        new Request.Forget(new long[] {Ids.page(id)}),
        new Request.Scan(member.through, id),
        new Request.Scan(member.through, id, 0),
        new Request.Log(0, 100),
        new Request.Commits(new long[] {lastCommit, lastCommit - 1}),
        new Request.Earliest(),
        new Request.Baselines(""),
        new Request.Describe(),
        new Request.Await(0),
        new Request.Mirrored(),
        new Request.Ticket(),
        new Request.Now(0),
        new Request.Pin(lastCommit, new long[] {lastCommit}, 5, 1),
        new Request.Register(),
        new Request.Resolve(new TxId(firm.id, 0, 1)),
        new Request.Unlock(firm.id, 1),
        new Request.CheckLock(firm.id, 1));
  }

  private static Stream<Class<?>> kindsOf(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Stream.of(type.getPermittedSubclasses()).flatMap(AreaGuardsTest::kindsOf).distinct();
  }

  /** A value of this type with nothing but zeros and empty parts. */
  private static Object blank(Class<?> type) throws ReflectiveOperationException {
    if (type.isRecord()) {
      Class<?>[] parts =
          Stream.of(type.getRecordComponents()).map(RecordComponent::getType).toArray(Class[]::new);
      Object[] values = new Object[parts.length];
      for (int i = 0; i < parts.length; i++) {
        values[i] = blank(parts[i]);
      }
      return type.getConstructor(parts).newInstance(values);
    } else if (type.isEnum()) {
      return type.getEnumConstants()[0];
    }
    return type == String.class
        ? ""
        : type == List.class ? List.of() : type == boolean.class ? (Object) false : (Object) 0;
  }

  private long createIn(String area, Right right, String value) {
    assertThat(admin.ask(new Admin.CreateArea(area))).isEqualTo(Reply.DONE);
    grant(area, right);
    var pages = (Reply.Allocated) admin.ask(new Request.Allocate(0, 1, 0, area));
    long id = Ids.of(pages.firstPage(), 0);
    admin.commit(put(id, value));
    return id;
  }

  private void grant(String area, Right right) {
    assertThat(admin.ask(new Admin.Grant(area, new Areas.Grant("yard", right))))
        .isEqualTo(Reply.DONE);
  }

  /** The values are then at hand in the member's gateway, too. */
  private long commitSecrets() {
    firm.commit(blind(outside, SECRET), blind(other, SECRET));
    firm.fetch(firm.through, pageOf(outside), pageOf(other));
    firm.commit(blind(outside, SECRET + 2), blind(other, SECRET + 2));
    return commitWithSecretMessage(blind(ship, "frame"), blind(other, SECRET + 3));
  }

  private long commitWithSecretMessage(Write... writes) {
    Request.Commit both = admin.transaction(writes);
    var described =
        new Request.Commit(
            both.id(),
            both.snapshot(),
            both.reads(),
            both.writes(),
            0,
            0,
            new long[0],
            List.of(),
            SECRET,
            false,
            List.of(),
            new long[0],
            List.of(SECRET),
            null,
            false);
    return ((Reply.Committed) admin.ask(described)).number();
  }

  private Client connectMember() {
    members.add(new Client(cluster, 2, "bob", "yard").open());
    return members.getLast();
  }

  private static PageQuery pageOf(long id) {
    return new PageQuery(Ids.page(id), Ids.ALL_SLOTS, 0, true);
  }
}
