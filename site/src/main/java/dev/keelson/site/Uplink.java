package dev.keelson.site;

import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a site node's fetches to the cluster. All of the site's transactions wait behind whatever
 * is on that link, so batches go only as fast as their answers stay prompt, and single misses go
 * first.
 *
 * <p>A call is on the link until it or a later one is answered, and a quiet gateway is pinged. From
 * then on it waits in the cluster, and holds up only batches for the same shards (I8).
 */
final class Uplink {
  /** A batch is cut into calls for about this many objects. */
  static final int CALL_OBJECTS = 512;

  private static final int MISS_OBJECTS = 2 * Ids.SLOTS;

  /** What one workstation without a site node would put on the link. */
  private static final int FIRST_WINDOW_OBJECTS = 32 * CALL_OBJECTS;

  private static final int MAX_CALLS = Limits.CALLS_IN_FLIGHT / 2;

  /** An answer that takes this much longer than a round trip has queued. */
  private static final long QUEUE_NANOS = 50_000_000;

  private static final Reply LOST =
      new Reply.Refused(Reply.Reason.UNAVAILABLE, "The site node has lost its session");

  private static final Reply ABANDONED =
      new Reply.Refused(Reply.Reason.UNAVAILABLE, "The workstation has left");

  private record Ask(
      Request.Fetch fetch,
      Set<Integer> shards,
      int objects,
      BooleanSupplier isAbandoned,
      Consumer<Reply> then) {}

  private final Session session;
  private final ArrayDeque<Ask> misses = new ArrayDeque<>();
  private final FairQueue<Ask> batches = new FairQueue<>();

  /** By the number of its call. Those after {@link #lastAnswered} are on the link. */
  private final NavigableMap<Long, Ask> sent = new TreeMap<>();

  private final Map<Set<Integer>, Integer> objectsInCluster = new HashMap<>();
  private final ArrayDeque<Runnable> awaitingAnswer = new ArrayDeque<>();

  /** What to do with the reply of the answer that is arriving, once its changes are taken in. */
  private @Nullable Runnable replied;

  private long lastAnswered;
  private long objectsOnLink;
  private long windowObjects = FIRST_WINDOW_OBJECTS;

  Uplink(Session session) {
    this.session = session;
  }

  /** Whether a batch would wait for over a round trip before it is sent. */
  boolean isBackedUp() {
    return (long) batches.size() * MISS_OBJECTS > windowObjects;
  }

  static Set<Integer> shardsOf(List<PageQuery> queries) {
    return queries.stream()
        .map(query -> Ids.shardOfPage(query.page()))
        .collect(Collectors.toUnmodifiableSet());
  }

  static int objectsOf(List<PageQuery> queries) {
    return queries.stream().mapToInt(PageQuery::likelyObjects).sum();
  }

  /**
   * Sends a fetch in its owner's turn. If it is abandoned by then, or the session ends first, the
   * reply is a refusal.
   *
   * @param batchObjects the size of the whole of which it is a part
   */
  void fetch(
      @Nullable SiteSession owner,
      Request.Fetch fetch,
      int batchObjects,
      BooleanSupplier isAbandoned,
      Consumer<Reply> then) {
    Ask ask =
        new Ask(fetch, shardsOf(fetch.queries()), objectsOf(fetch.queries()), isAbandoned, then);
    if (batchObjects <= MISS_OBJECTS && !fetch.guess()) {
      misses.add(ask);
    } else {
      batches.add(owner, ask);
    }
    sendDue();
  }

  /** Sends any other call at once. The reply comes after its answer's changes, or never. */
  void call(Request request, Consumer<Reply> then) {
    session.post(request, reply -> replied = () -> then.accept(reply));
  }

  /** Runs a task once the next answer's changes are taken in, or the session has ended. */
  void afterNextAnswer(Runnable task) {
    awaitingAnswer.add(task);
  }

  /** An answer's changes have been taken in. */
  void onAnswer(long call) {
    if (call > lastAnswered) {
      for (Ask passed : sent.subMap(lastAnswered, false, call, true).values()) {
        objectsOnLink -= passed.objects;
        countInCluster(passed, passed.objects);
      }
      lastAnswered = call;
    }
    if (sent.remove(call) instanceof Ask answered) {
      countInCluster(answered, -answered.objects);
    }
    runDue();
    sendDue();
  }

  private void countInCluster(Ask ask, int objects) {
    if (objectsInCluster.merge(ask.shards, objects, Integer::sum) == 0) {
      objectsInCluster.remove(ask.shards);
    }
  }

  private void runDue() {
    for (int left = awaitingAnswer.size(); left > 0; left--) {
      awaitingAnswer.remove().run();
    }
    if (replied instanceof Runnable due) {
      replied = null;
      due.run();
    }
  }

  void onLost() {
    List<Ask> lost =
        Stream.of(sent.values(), misses, batches.takeAll()).flatMap(Collection::stream).toList();
    sent.clear();
    misses.clear();
    objectsInCluster.clear();
    replied = null;
    objectsOnLink = 0;
    lost.forEach(ask -> ask.then.accept(LOST));
    runDue();
  }

  private void sendDue() {
    while (sent.size() < MAX_CALLS && session.isOpen() && takeNext() instanceof Ask ask) {
      if (ask.isAbandoned.getAsBoolean()) {
        ask.then.accept(ABANDONED);
      } else {
        long sentNanos = session.platform.nanoTime();
        call(ask.fetch, reply -> onReply(ask, reply, session.platform.nanoTime() - sentNanos));
        sent.put(session.lastCallId(), ask);
        objectsOnLink += ask.objects;
      }
    }
  }

  private @Nullable Ask takeNext() {
    return !misses.isEmpty() || objectsOnLink >= windowObjects
        ? misses.poll()
        : batches.poll(ask -> objectsAheadOf(ask) < windowObjects);
  }

  private long objectsAheadOf(Ask ask) {
    return objectsOnLink + objectsInCluster.getOrDefault(ask.shards, 0);
  }

  private void onReply(Ask ask, Reply reply, long nanos) {
    if (reply instanceof Reply.Pages) {
      resizeWindow(ask, nanos); // The time until a refusal says nothing of the link.
    }
    ask.then.accept(reply);
  }

  /** In a round trip, a window that is in use doubles, or with a queue shrinks by a quarter. */
  private void resizeWindow(Ask ask, long nanos) {
    long roundTripNanos = session.roundTrips.shortestNanos();
    if (roundTripNanos > 0 && nanos > roundTripNanos + QUEUE_NANOS) {
      windowObjects = Math.max(CALL_OBJECTS, windowObjects - Math.ceilDiv(ask.objects, 4));
    } else if (2 * (objectsAheadOf(ask) + ask.objects) >= windowObjects) {
      windowObjects += ask.objects;
    }
  }
}
