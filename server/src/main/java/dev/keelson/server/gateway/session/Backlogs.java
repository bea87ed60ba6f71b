package dev.keelson.server.gateway.session;

import static dev.keelson.server.support.AgentContext.check;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Difference;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.gateway.values.SharedChange;
import dev.keelson.server.gateway.values.Values;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes that each session has yet to be told of.
 *
 * <p>A change with few holders is added to each one's own list. One that many hold is added once to
 * a shared list, with the set of their seats, and each session has only its position in that. So a
 * widely held object costs no visit to a session until the session is answered anyway.
 */
public final class Backlogs {
  /** The most that one session's values and differences come to, waiting or in one answer. */
  private static final int PUSHED_BYTES = 192 << 10;

  /** Widely held changes stop here, so that a busy area leaves room for a session's own work. */
  private static final int WIDELY_HELD_BYTES = 128 << 10;

  /** Visiting one session costs about as much as this many passing over a shared change. */
  private static final int SESSIONS_A_VISIT = 16;

  /** With fewer holders than this, a set of seats costs more than it saves. */
  private static final int MIN_SHARED_HOLDERS = 3;

  /** The most changes that one bulk commit adds, since its step may hold up the core's thread. */
  static final int MAX_BULK_CHANGES = 1 << 20;

  private static final int SITE_WEIGHT = 16;

  private static final long ACTIVE_MICROS = 2_000_000;
  private static final int FIRST_LIST_LENGTH = 16;

  /** What the owner of the sessions does when a backlog needs it. */
  interface Listener {
    /** The session has so many changes that it should be sent them unasked. */
    void onLong(Session session);

    /** There is no room for the session's changes. */
    void onNoRoom(Session session);

    void onWatchedChange(Session session);
  }

  private record Shared(SharedChange change, BitSet seats) {}

  private final AgentContext context;
  private final Interest interest;
  private final Values values;
  private final Collection<Session> sessions;
  private final Collection<Session> watchers;
  private final Listener listener;

  /** The most changes in all the sessions' own lists together. */
  private final long capacity;

  private final List<Shared> shared = new ArrayList<>();

  /** The seats that hold the object whose change is being noted. */
  private final IntArrayList holders = new IntArrayList();

  /** What the shared list keeps alive. It has a budget as large as that of all the others. */
  private long sharedBytes;

  private long pendingChanges;
  private long pendingBytes;

  Backlogs(
      AgentContext context,
      Interest interest,
      Values values,
      Collection<Session> sessions,
      Collection<Session> watchers,
      long capacity,
      Listener listener) {
    this.context = context;
    this.interest = interest;
    this.values = values;
    this.sessions = sessions;
    this.watchers = watchers;
    this.capacity = capacity;
    this.listener = listener;
  }

  public static boolean isActive(Session session, long now) {
    return session.activeMicros > now - ACTIVE_MICROS;
  }

  boolean isCrowded() {
    return pendingChanges > capacity / 2;
  }

  void onConnected(Session session) {
    session.sharedHeard = shared.size();
  }

  /**
   * Notes a commit for the holders of its objects. Its writer needs no values.
   *
   * @param writes those of the commit's writes that are at hand, in ascending order of id
   */
  void onDecision(Decision decision, List<Write> writes, @Nullable Session writer) {
    long number = decision.number();
    // A commit that fills a backlog by itself is too large to read or compare anything for.
    boolean bulk = decision.size() >= GatewayLimits.MAX_PENDING_CHANGES;
    if (!bulk) {
      interest.expect(decision.commit().written());
    } else if (decision.size() * (long) interest.seats() > MAX_BULK_CHANGES
        && dropsHoldersOf(decision)) {
      return;
    }
    int next = 0;
    for (long id : decision.commit().written()) {
      interest.collectHolders(id, holders);
      if (holders.isEmpty()) {
        continue;
      }
      while (next < writes.size() && writes.get(next).id() < id) {
        next++;
      }
      boolean atHand = next < writes.size() && writes.get(next).id() == id;
      byte[] value = atHand ? writes.get(next).value() : null;
      if (writer != null && !writer.closed && holders.rem(writer.seat)) {
        note(writer, new SharedChange(id, number, false));
      }
      if (bulk) {
        tellHolders(Values.alone(id, number, value));
      } else if (value == null) {
        tellHolders(isAwaited(id) ? values.onWriteElsewhere(id, number) : withheld(id, number));
      } else if (!holders.isEmpty() || value.length > Limits.SMALL_OBJECT_BYTES) {
        tellHolders(values.onWrite(id, number, value, weightOfHolders()));
      }
    }
    for (long id : decision.commit().deleted()) {
      interest.collectHolders(id, holders);
      tellHolders(new SharedChange(id, number, true));
    }
  }

  /**
   * Ends the holders' sessions if there is too much to tell. They check their caches in new ones.
   */
  private boolean dropsHoldersOf(Decision decision) {
    long[] ids =
        LongStream.concat(
                Arrays.stream(decision.commit().written()),
                Arrays.stream(decision.commit().deleted()))
            .toArray();
    long changes = 0;
    for (int i = 0; i < ids.length && changes <= MAX_BULK_CHANGES; i++) {
      interest.collectHolders(ids[i], holders);
      changes += holders.size();
    }
    if (changes > MAX_BULK_CHANGES) {
      interest.holdersOfAny(ObjectSet.of(ids)).forEach(listener::onNoRoom);
    }
    return changes > MAX_BULK_CHANGES;
  }

  /** Empties a shared list that has grown long, into the lists of those who are behind in it. */
  void step() {
    if (shared.size() >= GatewayLimits.MAX_PENDING_CHANGES
        || sharedBytes > context.tuning().valueCacheBytes() / 2) {
      for (Session session : List.copyOf(sessions)) {
        for (int at = session.sharedHeard; at < shared.size() && !session.closed; at++) {
          if (shared.get(at).seats.get(session.seat)) {
            add(session, shared.get(at).change);
          }
        }
        session.sharedHeard = 0;
      }
      shared.clear();
      sharedBytes = 0;
    }
  }

  /**
   * Takes the newest change of each object in a session's backlog.
   *
   * @param withValues whether values and differences come along
   * @param wanted the objects that the client is about to read
   * @param hot is given those of the objects that are hot
   */
  List<Version> take(
      Session session, boolean withValues, LongPredicate wanted, List<Answer.Hot> hot) {
    SharedChange[] changes = session.pending;
    int count = session.pendingCount;
    clear(session);
    for (int at = session.sharedHeard; at < shared.size(); at++) {
      if (shared.get(at).seats.get(session.seat)) {
        if (count == changes.length) {
          changes = Arrays.copyOf(changes, count + shared.size() - at);
        }
        changes[count++] = shared.get(at).change;
      }
    }
    session.sharedHeard = shared.size();
    if (session.hasForgotten) {
      session.hasForgotten = false;
      count = retainTracked(session, changes, count);
    }
    if (count == 0) {
      return List.of();
    }
    SharedChange[] oldest = new SharedChange[count];
    count = coalesce(changes, count, oldest);
    List<Version> versions = new ArrayList<>(count);
    int sentBytes = 0;
    int differences = 0;
    for (int i = 0; i < count; i++) {
      SharedChange change = changes[i];
      if (change.hot != null) {
        hot.add(change.hot);
      }
      Version version =
          withValues && sentBytes < roomFor(change)
              ? formOf(session, change, oldest[i], wanted)
              : change.mark();
      sentBytes += version.bytes().length;
      differences += version.kind() == Version.Kind.DELTA ? 1 : 0;
      versions.add(version);
    }
    context.count(Counter.CHANGES_SENT, count);
    context.count(Counter.DIFFERENCES_SENT, differences);
    return versions;
  }

  void clear(Session session) {
    pendingChanges -= session.pendingCount;
    pendingBytes -= session.pendingBytes;
    check(pendingChanges >= 0 && pendingBytes >= 0, "pending changes are subtracted once");
    session.pending = Session.NO_CHANGES;
    session.pendingCount = 0;
    session.pendingBytes = 0;
  }

  /** Moves the changes that the session still tracks to the front, and counts them. */
  private int retainTracked(Session session, SharedChange[] changes, int count) {
    int retained = 0;
    long page = -1;
    long slots = 0;
    for (int i = 0; i < count; i++) {
      long id = changes[i].id;
      if (Ids.page(id) != page) {
        page = Ids.page(id);
        slots = interest.trackedSlots(session, page);
      }
      if ((slots & Ids.bit(id)) != 0) {
        changes[retained++] = changes[i];
      }
    }
    return retained;
  }

  /**
   * Leaves each object's newest change at the front, with its oldest at the same index of the other
   * array, and returns how many objects there are.
   */
  private static int coalesce(SharedChange[] changes, int count, SharedChange[] oldest) {
    int[] places = new int[4 * Integer.highestOneBit(count)];
    int objects = 0;
    for (int i = 0; i < count; i++) {
      SharedChange change = changes[i];
      int cell = (int) HashCommon.mix(change.id) & (places.length - 1);
      while (places[cell] != 0 && changes[places[cell] - 1].id != change.id) {
        cell = (cell + 1) & (places.length - 1);
      }
      int place = places[cell] - 1;
      if (place < 0) {
        oldest[objects] = change;
        changes[objects] = change;
        places[cell] = ++objects;
      } else if (change.number > changes[place].number) {
        changes[place] = change;
      } else if (change.number < oldest[place].number) {
        oldest[place] = change;
      }
    }
    return objects;
  }

  /** The client has the version before the oldest change, unless that was withheld from it. */
  private Version formOf(
      Session session, SharedChange change, SharedChange oldest, LongPredicate wanted) {
    if (wanted.test(change.id)
        && values.shortest(change, 0, Limits.SMALL_OBJECT_BYTES) instanceof Version whole
        && whole.kind() == Version.Kind.VALUE) {
      return whole;
    } else if (!Values.isPushed(change) && !session.watches(change.id)) {
      return change.mark();
    } else if (change.loading && session.pendingCount < GatewayLimits.MAX_PENDING_CHANGES / 2) {
      // The next answer has it again. Until then the client keeps the value that it starts from.
      add(session, oldest);
      add(session, change);
      return new Version(change.id, change.number, Version.Kind.DELTA, Difference.NONE);
    }
    return values.shortest(change, oldest.number - 1, Limits.SMALL_OBJECT_BYTES);
  }

  /** Bytes on a long link are dear, so a site node counts as many. It matters only among few. */
  private int weightOfHolders() {
    for (int i = 0; i < holders.size() && holders.size() < SITE_WEIGHT; i++) {
      if (interest.sessionAt(holders.getInt(i)) instanceof Session session && session.isSite) {
        return SITE_WEIGHT;
      }
    }
    return holders.size();
  }

  private static int roomFor(SharedChange change) {
    return change.isWidelyHeld ? WIDELY_HELD_BYTES : PUSHED_BYTES;
  }

  private SharedChange withheld(long id, long number) {
    SharedChange change = new SharedChange(id, number, false);
    change.hot = holders.isEmpty() ? null : values.heatOf(id);
    return change;
  }

  /**
   * Whether a value is worth reading from another node before it is asked for. A lone holder has
   * mostly just passed by the page, unless it has had to ask for changes in that shard.
   */
  private boolean isAwaited(long id) {
    for (int i = 0; i < holders.size(); i++) {
      if (interest.sessionAt(holders.getInt(i)) instanceof Session session
          && (session.watches(id)
              || (isActive(session, context.now())
                  && (holders.size() > 1 || session.hasMissedIn(Ids.shard(id)))))) {
        return true;
      }
    }
    return false;
  }

  private void tellHolders(SharedChange change) {
    if (holders.size() < MIN_SHARED_HOLDERS
        || holders.size() * SESSIONS_A_VISIT < sessions.size()) {
      for (int i = 0; i < holders.size(); i++) {
        if (interest.sessionAt(holders.getInt(i)) instanceof Session session) {
          note(session, change);
        }
      }
      return;
    }
    change.isWidelyHeld = true;
    BitSet seats = new BitSet(sessions.size());
    for (int i = 0; i < holders.size(); i++) {
      seats.set(holders.getInt(i));
    }
    SharedChange noted = sharedBytes < context.tuning().valueCacheBytes() ? change : change.bare();
    sharedBytes += noted.pendingBytes();
    shared.add(new Shared(noted, seats));
    for (Session watcher : watchers) {
      if (!watcher.pushDue && seats.get(watcher.seat) && watcher.watches(change.id)) {
        listener.onWatchedChange(watcher);
      }
    }
  }

  private void note(Session session, SharedChange change) {
    add(session, change);
    if (!session.pushDue && session.watches(change.id)) {
      listener.onWatchedChange(session);
    }
  }

  private void add(Session session, SharedChange change) {
    if (session.closed) {
      return;
    }
    int bytes = change.pendingBytes();
    if (bytes > 0
        && (session.pendingBytes >= roomFor(change)
            || pendingBytes >= context.tuning().valueCacheBytes())) {
      change = change.bare();
      bytes = 0;
    }
    if (session.pendingCount == session.pending.length) {
      session.pending =
          Arrays.copyOf(session.pending, Math.max(FIRST_LIST_LENGTH, 2 * session.pendingCount));
    }
    session.pending[session.pendingCount++] = change;
    session.pendingBytes += bytes;
    pendingBytes += bytes;
    // No push can leave in the middle of a commit. The client checks its cache in a new session.
    if (++pendingChanges > capacity && session.pendingCount > capacity / sessions.size()) {
      listener.onNoRoom(session);
    } else if (session.pendingCount == GatewayLimits.MAX_PENDING_CHANGES) {
      listener.onLong(session);
    }
  }
}
