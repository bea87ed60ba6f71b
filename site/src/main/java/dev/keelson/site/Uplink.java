package dev.keelson.site;

import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a site node's fetches to the cluster. All of the site's transactions wait behind whatever
 * is on that link, so batches go only as fast as their answers stay prompt, and single misses go
 * first.
 */
final class Uplink {
  /** A batch is cut into calls for about this many objects. */
  static final int CALL_OBJECTS = 512;

  private static final int MISS_OBJECTS = 2 * Ids.SLOTS;
  private static final int FIRST_WINDOW_OBJECTS = 8 * CALL_OBJECTS;
  private static final int MAX_CALLS = Limits.CALLS_IN_FLIGHT / 2;

  /** An answer that takes this much longer than a round trip has queued. */
  private static final long QUEUE_NANOS = 50_000_000;

  private static final Reply LOST =
      new Reply.Refused(Reply.Reason.UNAVAILABLE, "The site node has lost its session");

  private record Ask(Request.Fetch fetch, int objects, Consumer<Reply> then) {}

  private final Session session;
  private final ArrayDeque<Ask> misses = new ArrayDeque<>();
  private final ArrayDeque<Ask> batches = new ArrayDeque<>();
  private final Set<Ask> sent = new LinkedHashSet<>();
  private final ArrayDeque<Runnable> awaitingAnswer = new ArrayDeque<>();

  /** What to do with the reply of the answer that is arriving, once its changes are taken in. */
  private @Nullable Runnable replied;

  private long objectsOnLink;
  private long windowObjects = FIRST_WINDOW_OBJECTS;

  Uplink(Session session) {
    this.session = session;
  }

  /** Whether a batch would wait for over a round trip before it is sent. */
  boolean isBackedUp() {
    return (long) batches.size() * MISS_OBJECTS > windowObjects;
  }

  /** Sends a fetch in its turn. If the session ends first, the reply is a refusal. */
  void fetch(Request.Fetch fetch, Consumer<Reply> then) {
    int objects = fetch.queries().stream().mapToInt(PageQuery::likelyObjects).sum();
    (objects <= MISS_OBJECTS && !fetch.guess() ? misses : batches)
        .add(new Ask(fetch, objects, then));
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
  void onAnswer() {
    for (int left = awaitingAnswer.size(); left > 0; left--) {
      awaitingAnswer.remove().run();
    }
    if (replied instanceof Runnable due) {
      replied = null;
      due.run();
    }
  }

  void onLost() {
    List<Ask> lost = Stream.of(sent, misses, batches).flatMap(Collection::stream).toList();
    sent.clear();
    misses.clear();
    batches.clear();
    replied = null;
    objectsOnLink = 0;
    lost.forEach(ask -> ask.then.accept(LOST));
    onAnswer();
  }

  private void sendDue() {
    while (sent.size() < MAX_CALLS
        && (!misses.isEmpty() || (!batches.isEmpty() && objectsOnLink < windowObjects))) {
      Ask ask = (misses.isEmpty() ? batches : misses).remove();
      long sentNanos = session.platform.nanoTime();
      sent.add(ask);
      objectsOnLink += ask.objects;
      call(ask.fetch, reply -> onReply(ask, reply, session.platform.nanoTime() - sentNanos));
    }
  }

  /** In a round trip, a window that is in use doubles, or with a queue shrinks by a quarter. */
  private void onReply(Ask ask, Reply reply, long nanos) {
    long roundTripNanos = session.roundTrips.shortestNanos();
    if (roundTripNanos > 0 && nanos > roundTripNanos + QUEUE_NANOS) {
      windowObjects = Math.max(CALL_OBJECTS, windowObjects - ask.objects / 4);
    } else if (2 * objectsOnLink >= windowObjects) {
      windowObjects += ask.objects;
    }
    sent.remove(ask);
    objectsOnLink -= ask.objects;
    ask.then.accept(reply);
    sendDue();
  }
}
