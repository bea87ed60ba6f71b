package dev.keelson.server.gateway;

import static dev.keelson.server.support.AgentContext.check;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sessions, and what each has yet to be told. A change costs a workstation no message of its
 * own: it waits, coalesced by object, for the next answer. Only a watch, or a backlog that has
 * grown large, makes the gateway speak first.
 */
final class Sessions {
  private static final int PUSHED_BYTES_PER_ANSWER = 64 << 10;
  private static final long ACTIVE_MICROS = 2_000_000;
  private static final long LEASE_MICROS = Limits.SESSION_LEASE_MILLIS * 1000;

  /**
   * A change that waits to be told, shared by all the sessions that it waits for.
   *
   * @param longest the length up to which its value is sent unasked, or {@link #NO_VALUE}
   * @param hot whether the session is to hear that the object is hot
   */
  record Change(Version version, int valueBytes, int longest, boolean hot) {
    /** For a deletion, and for the session that made the change. */
    static final int NO_VALUE = -1;

    /** A change whose value is not needed. */
    Change(Version version) {
      this(version, 0, NO_VALUE, false);
    }

    Change(Version version, boolean hot) {
      this(version, version.bytes().length, Values.longestPushed(hot), hot);
    }
  }

  private final AgentContext context;
  private final LedgerView feed;
  private final Values values;
  private final Int2ObjectLinkedOpenHashMap<Session> byNumber = new Int2ObjectLinkedOpenHashMap<>();
  private final Interest interest;
  private final List<Session> watchesDue = new ArrayList<>();
  private final List<Session> overflowing = new ArrayList<>();

  /** The sessions whose watched objects did not fit. Each is pushed all of its changes instead. */
  private final IntSet watchingAll = new IntOpenHashSet();

  /** The most pending changes, and the most watched pages, of all sessions together. */
  private final long capacity;

  /** The sessions that track the object whose changes are being told. */
  private final List<Session> holders = new ArrayList<>();

  private final Consumer<Session> addHolder = holders::add;
  private long pendingChanges;
  private long pendingBytes;
  private long watchedPages;
  private int lastNumber;

  Sessions(AgentContext context, LedgerView feed, Values values) {
    this.context = context;
    this.feed = feed;
    this.values = values;
    this.capacity = Math.max(2L * Limits.TRANSACTION_WRITES, context.tuning().rememberedChanges());
    this.interest =
        new Interest(8L * context.tuning().rememberedChanges(), number -> byNumber.get(number));
  }

  Collection<Session> all() {
    return byNumber.values();
  }

  Interest interest() {
    return interest;
  }

  Session connect(ClientLink link) {
    Session session = new Session(++lastNumber, link, context.now());
    byNumber.put(session.number, session);
    return session;
  }

  void close(Session session) {
    if (!session.closed) {
      session.closed = true;
      clearPending(session);
      watch(session, ObjectSet.EMPTY);
      byNumber.remove(session.number);
      interest.onSessionClosed(session);
      session.link.close();
    }
  }

  /** Replaces the objects whose changes are pushed to the session. */
  void watch(Session session, ObjectSet objects) {
    watchedPages -= session.watched.pageCount();
    boolean fits = watchedPages + objects.pageCount() <= capacity;
    session.watched = fits ? objects : ObjectSet.EMPTY;
    watchedPages += session.watched.pageCount();
    if (fits) {
      watchingAll.remove(session.number);
    } else {
      watchingAll.add(session.number);
    }
  }

  /** Closes these sessions, whose workstations then move to another gateway or reconnect. */
  void closeAll(Predicate<Session> which, Counter why) {
    for (Session session : all().stream().filter(which).toList()) {
      context.count(why);
      close(session);
    }
  }

  /**
   * Tells the holders of a commit's objects, except that its writer needs no values.
   *
   * @param writes those of the commit's writes that are at hand, in ascending order of id
   */
  void onDecision(Decision decision, List<Write> writes, @Nullable Session writer) {
    int next = 0;
    for (long id : decision.commit().written()) {
      holders.clear();
      interest.forEachHolder(id, addHolder);
      while (next < writes.size() && writes.get(next).id() < id) {
        next++;
      }
      if (!holders.isEmpty()) {
        boolean atHand = next < writes.size() && writes.get(next).id() == id;
        tellHolders(id, decision.number(), atHand ? writes.get(next).value() : null, writer);
      }
    }
    holders.clear();
    for (long id : decision.commit().deleted()) {
      Change deletion = new Change(Version.deleted(id, decision.number()));
      interest.forEachHolder(id, session -> note(session, deletion));
    }
  }

  /** Answers a call, with the changes up to where this node's feed has reached. */
  void answer(Session session, long call, Reply reply) {
    answer(session, call, reply, _ -> false);
  }

  /** The same, with the values of the objects that the client is about to read, if not large. */
  void answer(Session session, long call, Reply reply, LongPredicate wanted) {
    session.callsInFlight--;
    if (reply instanceof Reply.Refused) {
      context.count(Counter.REFUSALS);
    }
    send(session, call, reply, PUSHED_BYTES_PER_ANSWER, wanted);
  }

  /** Says something that was not asked for. */
  void tell(Session session, Reply news) {
    send(session, 0, news, PUSHED_BYTES_PER_ANSWER, _ -> false);
  }

  void refuse(Session session, long call, Reason reason, String message) {
    answer(session, call, new Reply.Refused(reason, message));
  }

  /** Pushes backlogs that have passed the bound, without values. */
  void step() {
    for (Session session : overflowing) {
      push(session, 0);
    }
    overflowing.clear();
    if (pendingChanges > capacity / 2) {
      List.copyOf(all()).forEach(session -> push(session, 0));
    }
  }

  void tick() {
    long now = context.now();
    watchesDue.removeIf(
        session -> {
          if (now < session.nextPushMicros) {
            return false;
          }
          session.pushDue = false;
          session.nextPushMicros = now + GatewayLimits.WATCH_INTERVAL_MICROS;
          push(session, PUSHED_BYTES_PER_ANSWER);
          return true;
        });
    interest.sweep();
  }

  void expireSilent() {
    long since = context.now() - LEASE_MICROS;
    closeAll(session -> session.heardMicros < since, Counter.SESSIONS_LAPSED);
  }

  private void tellHolders(
      long id, long number, byte @Nullable [] value, @Nullable Session writer) {
    if (holders.size() == 1
        && holders.getFirst().equals(writer)
        && value != null
        && value.length <= Values.PUSHED_BYTES) {
      note(holders.getFirst(), new Change(Version.withheld(id, number)));
      return;
    }
    boolean hot = values.isHot(id);
    Change bare = new Change(Version.withheld(id, number), hot);
    Change full = bare;
    if (value != null) {
      if (hot && value.length > Values.PUSHED_BYTES) {
        values.offer(id, number, value);
      }
      if (value.length <= Limits.SMALL_OBJECT_BYTES
          && pendingBytes < context.tuning().valueCacheBytes()) {
        full = new Change(Version.value(id, number, value), hot);
      }
    }
    boolean awaited = false;
    long activeSince = value == null ? context.now() - ACTIVE_MICROS : Long.MAX_VALUE;
    for (Session session : holders) {
      if (session.equals(writer)) {
        note(session, new Change(bare.version));
      } else {
        note(session, session.pendingBytes < 2 * PUSHED_BYTES_PER_ANSWER ? full : bare);
        awaited |= session.activeMicros > activeSince || session.pushDue;
      }
    }
    if (value == null && awaited) {
      values.prefetch(id, number);
    }
  }

  private void note(Session session, Change change) {
    long id = change.version.id();
    if (session.closed) {
      return;
    } else if (session.pending == null) {
      session.pending = new Long2ObjectOpenHashMap<>(12);
    }
    Change replaced = session.pending.put(id, change);
    int moreBytes = change.valueBytes - (replaced == null ? 0 : replaced.valueBytes);
    session.pendingBytes += moreBytes;
    pendingBytes += moreBytes;
    if (replaced == null) {
      int size = session.pending.size();
      // No push can leave in the middle of a commit. The client checks its cache in a new session.
      if (++pendingChanges > capacity && size > capacity / byNumber.size()) {
        context.count(Counter.SESSIONS_DROPPED);
        close(session);
        return;
      } else if (size == GatewayLimits.MAX_PENDING_CHANGES) {
        overflowing.add(session);
      }
    }
    if (!session.pushDue && isWatching(session, id)) {
      session.pushDue = true;
      watchesDue.add(session);
    }
  }

  private boolean isWatching(Session session, long id) {
    return session.watched.pageCount() > 0
        ? session.watched.contains(id)
        : !watchingAll.isEmpty() && watchingAll.contains(session.number);
  }

  private void clearPending(Session session) {
    pendingChanges -= session.pending == null ? 0 : session.pending.size();
    pendingBytes -= session.pendingBytes;
    check(pendingChanges >= 0 && pendingBytes >= 0, "pending changes are subtracted once");
    session.pendingBytes = 0;
    session.pending = null;
  }

  private void push(Session session, int valueBytes) {
    if (session.pending != null) {
      context.count(Counter.PUSHES);
      send(session, 0, Reply.DONE, valueBytes, _ -> false);
    }
  }

  private void send(Session session, long call, Reply reply, int valueBytes, LongPredicate wanted) {
    if (!session.closed) {
      Answer.Changes changes =
          session.open ? takeChanges(session, reply, valueBytes, wanted) : null;
      session.link.send(new Answer(call, changes, reply));
    }
  }

  private Answer.Changes takeChanges(
      Session session, Reply reply, int valueBytes, LongPredicate wanted) {
    List<Answer.Hot> hot = new ArrayList<>(0);
    if (reply instanceof Reply.Conflict(List<Version> newer)) {
      newer.forEach(version -> addIfHot(version.id(), hot));
    } else if (reply instanceof Reply.MustReserve(ObjectSet held)) {
      held.forEach(id -> addIfHot(id, hot));
    }
    List<Version> versions = takePending(session, valueBytes, wanted, hot);
    return new Answer.Changes(feed.ledger().epoch(), feed.ledger().commitNumber(), versions, hot);
  }

  private void addIfHot(long id, List<Answer.Hot> hot) {
    int rate = values.changesPerSecond(id);
    if (rate > 0) {
      hot.add(new Answer.Hot(id, rate));
    }
  }

  private List<Version> takePending(
      Session session, int valueBytes, LongPredicate wanted, List<Answer.Hot> hot) {
    Long2ObjectOpenHashMap<Change> pending = session.pending;
    if (pending == null) {
      return List.of();
    }
    clearPending(session);
    List<Version> versions = new ArrayList<>(pending.size());
    for (Change change : pending.values()) {
      Version version = change.version;
      long id = version.id();
      if (change.hot) {
        addIfHot(id, hot);
      }
      boolean small = version.kind() == Version.Kind.VALUE && change.valueBytes <= change.longest;
      if (valueBytes <= 0 || change.longest == Change.NO_VALUE) {
        version = Version.mark(id, version.number(), version.kind() == Version.Kind.DELETED);
      } else if (!small) {
        int longest =
            session.watched.contains(id) || wanted.test(id)
                ? Limits.SMALL_OBJECT_BYTES
                : change.longest;
        version =
            change.valueBytes > longest
                ? Version.withheld(id, version.number())
                : values.filled(version, longest);
      }
      valueBytes -= version.bytes().length;
      versions.add(version);
    }
    context.count(Counter.CHANGES_SENT, versions.size());
    return versions;
  }
}
