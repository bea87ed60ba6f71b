package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.guards.Cluster.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What gateways show of deferred commits. A reader holds a, and so keeps its changes deferred. */
class ShownValuesGuardsTest {
  private static final long HOLDER = 1;

  private final Cluster cluster = new Cluster(3, 1 << 10);
  private final Client holder = cluster.connect(3, "holder");
  private final Client writer = cluster.connect(2, "writer");
  private final Client next = cluster.connect(2, "next");
  private final Client reader = cluster.connect(3, "reader");
  private final long a = cluster.a;
  private final long b = cluster.b;
  private final long z = cluster.z;
  private long lastReservation = HOLDER;

  @Test
  void readerIsDecidedBetweenTheChangeThatItSawAndTheNext() {
    hold(HOLDER, a, 0);
    var first = defer(writer, ObjectSet.EMPTY, put(a, "1"));
    var copy = reader.send(copyOf(show(a)));
    var second = defer(next, ObjectSet.EMPTY, put(a, "2"));
    assertThat(copy).isNotDone();
    var _ = holder.send(new Request.Release(HOLDER));

    assertThat(writer.await(first)).isEqualTo(committed(1));
    assertThat(reader.await(copy)).isEqualTo(committed(2));
    assertThat(next.await(second)).isEqualTo(committed(3));
  }

  @Test
  void readerThatComesAfterTheNextChangeLoses() {
    hold(HOLDER, a, 0);
    var _ = defer(writer, ObjectSet.EMPTY, put(a, "1"));
    Request.Commit late = copyOf(show(a));
    var second = defer(next, ObjectSet.EMPTY, put(a, "2"));
    var _ = holder.send(new Request.Release(HOLDER));
    next.await(second);

    assertThat(reader.ask(late)).isInstanceOf(Reply.Conflict.class);
  }

  @Test
  void waitingReaderIsValidatedAgain() {
    hold(HOLDER, a, 0);
    var _ = defer(writer, ObjectSet.EMPTY, put(a, "1"));
    var copy = reader.send(copyOf(show(a)));
    cluster.run(20);
    next.commit(put(b, "1"));
    var _ = holder.send(new Request.Release(HOLDER));

    assertThat(((Reply.Conflict) reader.await(copy)).newer()).anyMatch(newer -> newer.id() == b);
  }

  @Test
  void commitIsShownWhole() {
    hold(HOLDER, a, 0);
    var _ = defer(writer, ObjectSet.EMPTY, put(a, "1"), put(b, "2"));

    assertThat(show(a).deferred())
        .map(one -> new String(one.write().value(), UTF_8))
        .containsExactly("1", "2");
  }

  @Test
  void commitIsNotShownWithoutItsPredecessor() {
    hold(HOLDER, z, 900);
    var _ = defer(writer, ObjectSet.EMPTY, put(z, "1"));
    hold(++lastReservation, a, 0);
    var _ = defer(next, ObjectSet.of(z), put(a, "1"));

    assertThat(show(a).deferred()).isEmpty();
  }

  private void hold(long reservation, long id, long slowMillis) {
    holder.ask(
        new Request.Reserve(
            reservation,
            ObjectSet.of(id),
            ObjectSet.EMPTY,
            900,
            2000,
            List.of(),
            false,
            false,
            ObjectSet.EMPTY,
            slowMillis));
  }

  /** So many that the changes of a are deferred steadily. */
  private void bringReaders() {

    for (int i = 0; i < 30; i++) {
      var _ = holder.send(optional(a));
      var _ = holder.send(new Request.Release(lastReservation));
    }
  }

  private Request.Reserve optional(long id) {
    ObjectSet hot = ObjectSet.of(id);
    return new Request.Reserve(
        ++lastReservation, hot, ObjectSet.EMPTY, 10, 15, List.of(), false, false, hot, 0);
  }

  private Reply.Shown show(long id) {
    return (Reply.Shown) reader.ask(optional(id));
  }

  private Request.Commit copyOf(Reply.Shown shown) {
    assertThat(shown.deferred()).hasSize(1);
    Request.Commit commit =
        reading(reader.transaction(put(b, "1")), ObjectSet.of(a), shown.deferred());
    return with(commit, "hotReads", new Request.HotReads(ObjectSet.of(a), shown.micros()));
  }

  private CompletableFuture<Reply> defer(Client client, ObjectSet reads, Write... writes) {
    bringReaders();
    ObjectSet written = ObjectSet.of(Stream.of(writes).mapToLong(Write::id).toArray());
    Reply grant =
        client.ask(
            new Request.Reserve(++lastReservation, reads, written, 0, 1000, List.of(), true));
    Request.Commit commit =
        reading(
            client.transaction(writes),
            reads,
            grant instanceof Reply.Granted granted ? granted.deferred() : List.of());
    long before = cluster.measure(1, "commits_deferred");
    CompletableFuture<Reply> outcome = client.send(with(commit, "reservation", lastReservation));
    cluster.runUntil(() -> cluster.measure(1, "commits_deferred") > before);
    cluster.run(20);
    return outcome;
  }

  private static Request.Commit reading(
      Request.Commit commit, ObjectSet more, List<Reply.DeferredWrite> deferred) {
    return with(
        with(with(commit, "reads", commit.reads().with(more)), "defers", true),
        "deferredReads",
        deferred.stream()
            .map(one -> new Request.DeferredRead(one.write().id(), one.key()))
            .toList());
  }

  private Reply committed(int afterCreation) {
    return new Reply.Committed(cluster.created + afterCreation);
  }
}
