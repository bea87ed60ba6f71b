package dev.keelson.server.guards;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.wire.Principal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A bare session at one gateway. It has no cache and retries nothing. */
final class Client implements ClientLink {
  final int gateway;

  /** The changes that answers have carried so far. */
  final List<Version> changes = new ArrayList<>();

  /** What has come unasked so far. */
  final List<Reply> unasked = new ArrayList<>();

  /** All that has come so far. */
  final List<Answer> received = new ArrayList<>();

  long id;
  long epoch;
  long through;
  boolean closed;
  boolean isOnNodesMachine = true;
  String key = "";
  ReleaseNumber release = ReleaseNumber.CURRENT;

  /** That of its connection. The client itself could speak the newest. */
  FormatVersion agreed = FormatVersion.NEWEST;

  private final Cluster cluster;
  private final String name;
  private final String group;
  private final Listener listener;
  private final Map<Long, CompletableFuture<Reply>> calls = new HashMap<>();
  private int lanes;

  /** Connects without opening the session. Only "admin" has more than a writer's rights. */
  Client(Cluster cluster, int gateway, String name) {
    this(cluster, gateway, name, "");
  }

  Client(Cluster cluster, int gateway, String name, String group) {
    this.group = group;
    this.cluster = cluster;
    this.gateway = gateway;
    this.name = name;
    this.listener = cluster.node(gateway).logic().gateways().getFirst().onConnect(this);
  }

  static Write put(long id, String value) {
    return new Write(id, Write.Kind.PUT, value.getBytes(UTF_8));
  }

  static Write blind(long id, String value) {
    return new Write(id, Write.Kind.BLIND, value.getBytes(UTF_8));
  }

  static Write delete(long id) {
    return new Write(id, Write.Kind.DELETE, new byte[0]);
  }

  /** The values with commas between them, and the kind of each version that has none. */
  static String text(List<Version> versions) {
    return String.join(
        ",",
        versions.stream()
            .map(
                v ->
                    v.kind() == Version.Kind.VALUE ? new String(v.bytes(), UTF_8) : v.kind().name())
            .toList());
  }

  static void assertRefused(Reply reply, Reason reason) {
    assertThat(reply)
        .isInstanceOfSatisfying(Reply.Refused.class, r -> assertThat(r.reason()).isEqualTo(reason));
  }

  static Request.Open opening(long identity, long epoch, long number) {
    return new Request.Open(identity, epoch, number);
  }

  Client open() {
    assertThat(ask(opening(0, 0, 0))).isInstanceOf(Reply.Welcome.class);
    id = ((Reply.Registered) ask(new Request.Register())).client();
    return this;
  }

  long lastCall() {
    return calls.size();
  }

  /** Sends the request, and lets no time pass. */
  CompletableFuture<Reply> send(Request request) {
    long call = lastCall() + 1;
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    calls.put(call, reply);
    listener.onCall(new Call(call, request));
    cluster.settle();
    return reply;
  }

  Reply await(CompletableFuture<Reply> reply) {
    cluster.runUntil(reply::isDone);
    return reply.join();
  }

  Reply ask(Request request) {
    return await(send(request));
  }

  void hangUp() {
    listener.onClosed();
  }

  long allocate(int shard) {
    long near = Ids.of(Ids.pageOf(shard, Ids.FIRST_FREE_PAGE), 0);
    long page = ((Reply.Allocated) ask(new Request.Allocate(near, 1))).firstPage();
    assertThat(Ids.shardOfPage(page)).isEqualTo(shard);
    return page;
  }

  /** A transaction, in a lane of its own, that read what it writes as of the last answer. */
  Request.Commit transaction(Write... writes) {
    long[] reads =
        Stream.of(writes).filter(w -> w.kind() != Write.Kind.BLIND).mapToLong(Write::id).toArray();
    return new Request.Commit(
        new TxId(id, lanes++, 1),
        through,
        ObjectSet.of(reads),
        List.of(writes),
        0,
        id,
        new long[0]);
  }

  /** Commits, and returns the commit number. */
  long commit(Write... writes) {
    Reply reply = ask(transaction(writes));
    assertThat(reply).isInstanceOf(Reply.Committed.class);
    return ((Reply.Committed) reply).number();
  }

  Request.Lock locking(long lock, long object) {
    return new Request.Lock(id, lock, ObjectSet.of(object), stamp());
  }

  Reply.Stamp stamp() {
    return (Reply.Stamp) ask(Request.Heartbeat.PING);
  }

  List<PageImage> fetch(long snapshot, PageQuery... queries) {
    Reply reply = ask(new Request.Fetch(snapshot, List.of(queries)));
    assertThat(reply).isInstanceOf(Reply.Pages.class);
    return ((Reply.Pages) reply).pages();
  }

  /** The present values of a and b, such as "1,0". */
  String readPage() {
    ask(Request.Sync.PLAIN);
    return text(fetch(through, cluster.wholePage(0)).getFirst().versions());
  }

  @Override
  public Principal principal() {
    var role = name.equals("admin") ? Principal.Role.ADMIN : Principal.Role.WRITER;
    return new Principal(name, role, false, 0, true, isOnNodesMachine, group, key);
  }

  @Override
  public ReleaseNumber release() {
    return release;
  }

  @Override
  public void send(Answer answer) {
    received.add(answer);
    if (answer.id() == 0) {
      unasked.add(answer.reply());
    }
    if (answer.changes() instanceof Answer.Changes news) {
      epoch = news.epoch();
      through = news.through();
      changes.addAll(news.versions());
    }
    if (calls.get(answer.id()) instanceof CompletableFuture<Reply> call) {
      call.complete(answer.reply());
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  @Override
  public boolean isBehind(FormatVersion cluster) {
    return !agreed.includes(cluster);
  }
}
