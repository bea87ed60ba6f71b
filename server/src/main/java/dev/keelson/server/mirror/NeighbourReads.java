package dev.keelson.server.mirror;

import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.limits.MirrorLimits;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage.Exactly;
import dev.keelson.server.wire.PeerMessage.Read;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import dev.keelson.server.wire.Staged;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the other mirrors of a shard with values that this node has fetched and not applied. They
 * ask when it does, so a request waits for those values to arrive.
 */
final class NeighbourReads {
  private static final long WAIT_MICROS = MirrorLimits.FRESH_MICROS / 2;
  private static final long ANSWER_BYTES = 1 << 20;
  private static final int MAX_WAITING = 4096;

  private record Waiting(int from, Read read, Exactly wanted, long untilMicros) {}

  private final CoreContext context;
  private final Feed feed;
  private final Tail tail;
  private final BiConsumer<Integer, Read> replicas;
  private final List<Waiting> waiting = new ArrayList<>();

  /**
   * @param replicas answer for what has been applied
   */
  NeighbourReads(CoreContext context, Feed feed, Tail tail, BiConsumer<Integer, Read> replicas) {
    this.context = context;
    this.feed = feed;
    this.tail = tail;
    this.replicas = replicas;
  }

  void onRead(int from, Read read, Exactly wanted) {
    long waitMicros = waiting.size() < MAX_WAITING ? WAIT_MICROS : 0;
    Waiting request = new Waiting(from, read, wanted, context.now() + waitMicros);
    if (!tryToAnswer(request)) {
      waiting.add(request);
    }
  }

  void step() {
    waiting.removeIf(this::tryToAnswer);
  }

  void close() {
    waiting.forEach(request -> replicas.accept(request.from, request.read));
  }

  private boolean tryToAnswer(Waiting request) {
    long[] ids = request.wanted.ids();
    long[] numbers = request.wanted.numbers();
    if (numbers[0] <= feed.ledger().commitNumber()) {
      replicas.accept(request.from, request.read);
      return true;
    }
    List<Version> versions = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < ids.length && bytes < ANSWER_BYTES; i++) {
      if (!(tail.staged(request.read.shard(), numbers[i]) instanceof Staged staged
          && find(staged.writes(), ids[i]) instanceof Write write)) {
        break;
      }
      versions.add(
          write.kind() == Write.Kind.DELETE
              ? Version.deleted(ids[i], numbers[i])
              : Version.value(ids[i], numbers[i], write.value()));
      bytes += write.value().length;
    }
    if (versions.isEmpty() && context.now() < request.untilMicros) {
      return false;
    }
    Status status = versions.isEmpty() ? Status.NOT_READY : Status.OK;
    context.send(request.from, new ReadResult(request.read.call(), status, versions, 0));
    return true;
  }

  private static @Nullable Write find(List<Write> writes, long id) {
    Write key = new Write(id, Write.Kind.DELETE, new byte[0]);
    int place = Collections.binarySearch(writes, key, Comparator.comparingLong(Write::id));
    return place < 0 ? null : writes.get(place);
  }
}
