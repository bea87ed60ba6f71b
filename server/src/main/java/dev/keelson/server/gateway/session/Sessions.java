package dev.keelson.server.gateway.session;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.gateway.values.Values;
import dev.keelson.server.gateway.values.VersionCompressor;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Period;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sessions, and the answers to them. A change costs a workstation no message of its own: it
 * waits in the {@link Backlogs} for the next answer. Only a watch, or a backlog that has grown
 * long, makes the gateway speak first.
 */
public final class Sessions implements Backlogs.Listener {
  private static final long LEASE_MICROS = Limits.SESSION_LEASE_MILLIS * 1000;

  /** How often it is forgotten where sessions have missed changed values. */
  private static final long MISSES_MICROS = 60_000_000;

  private final AgentContext context;
  private final LedgerView feed;
  private final Values values;
  private final Set<Session> all = new LinkedHashSet<>();
  private final Set<Session> watchers = new LinkedHashSet<>();
  private final Interest interest;
  private final Backlogs backlogs;
  private final VersionCompressor compressor = new VersionCompressor();
  private final List<Session> watchesDue = new ArrayList<>();
  private final List<Session> overflowing = new ArrayList<>();
  private final Period forgettingMisses = new Period(MISSES_MICROS);

  /** The most pending changes, and the most watched pages, of all sessions together. */
  private final long capacity;

  private long watchedPages;
  private int lastNumber;
  private long opened;
  private long closed;

  public Sessions(AgentContext context, LedgerView feed, Values values) {
    this.context = context;
    this.feed = feed;
    this.values = values;
    this.capacity = Math.max(2L * Limits.TRANSACTION_WRITES, context.tuning().rememberedChanges());
    this.interest = new Interest(context.tuning().trackingBytes() / Long.BYTES);
    this.backlogs = new Backlogs(context, interest, values, all, watchers, capacity, this);
  }

  public Collection<Session> all() {
    return all;
  }

  public Interest interest() {
    return interest;
  }

  public Session connect(ClientLink link) {
    Session session = new Session(++lastNumber, link, context.now());
    all.add(session);
    interest.seat(session);
    backlogs.onConnected(session);
    return session;
  }

  public void open(Session session) {
    if (!session.open && !session.closed) {
      opened++;
    }
    session.open = true;
  }

  /** How many sessions are open. */
  public long openCount() {
    return opened - closed;
  }

  /** Rises whenever a session is opened, or an open one is closed. */
  long turnover() {
    return opened + closed;
  }

  public void close(Session session) {
    if (!session.closed) {
      closed += session.open ? 1 : 0;
      session.closed = true;
      backlogs.clear(session);
      watch(session, ObjectSet.EMPTY);
      all.remove(session);
      interest.vacate(session);
      session.link.close();
    }
  }

  /** Replaces the objects whose changes are pushed to the session. */
  public void watch(Session session, ObjectSet objects) {
    watchedPages -= session.watched.pageCount();
    boolean fits = objects.pageCount() == 0 || watchedPages + objects.pageCount() <= capacity;
    session.watched = fits ? objects : ObjectSet.EMPTY;
    watchedPages += session.watched.pageCount();
    session.watchesAll = !fits;
    if (objects.pageCount() == 0) {
      watchers.remove(session);
    } else {
      watchers.add(session);
    }
  }

  /** Closes these sessions, whose workstations then move to another gateway or reconnect. */
  public void closeAll(Predicate<Session> which, Counter why) {
    for (Session session : all().stream().filter(which).toList()) {
      context.count(why);
      close(session);
    }
  }

  /** See {@link Backlogs#onDecision}. */
  public void onDecision(Decision decision, List<Write> writes, @Nullable Session writer) {
    if (interest.mayHoldAny(decision.commit().written())
        || interest.mayHoldAny(decision.commit().deleted())) {
      backlogs.onDecision(decision, writes, writer);
    }
  }

  @Override
  public void onLong(Session session) {
    overflowing.add(session);
  }

  @Override
  public void onNoRoom(Session session) {
    context.count(Counter.SESSIONS_DROPPED);
    close(session);
  }

  @Override
  public void onWatchedChange(Session session) {
    session.pushDue = true;
    watchesDue.add(session);
  }

  /** Answers a call, with the changes up to where this node's feed has reached. */
  public void answer(Session session, long call, Reply reply) {
    answer(session, call, reply, _ -> false);
  }

  /** The same, with the values of the objects that the client is about to read, if not large. */
  public void answer(Session session, long call, Reply reply, LongPredicate wanted) {
    session.callsInFlight--;
    if (session.awaitedCall == call) {
      session.awaitedCall = 0;
    }
    if (reply instanceof Reply.Refused) {
      context.count(Counter.REFUSALS);
    }
    send(session, call, reply, wanted);
  }

  /** Says something that was not asked for. */
  public void tell(Session session, Reply news) {
    send(session, 0, news, _ -> false);
  }

  public void refuse(Session session, long call, Reason reason, String message) {
    answer(session, call, new Reply.Refused(reason, message));
  }

  /** Pushes the backlogs that have passed their bound. An idle session gets no values. */
  public void step() {
    backlogs.step();
    while (!overflowing.isEmpty()) {
      Session session = overflowing.removeLast();
      push(session, Backlogs.isActive(session, context.now()));
    }
    if (backlogs.isCrowded()) {
      List.copyOf(all).forEach(session -> push(session, false));
    }
  }

  public void tick() {
    long now = context.now();
    watchesDue.removeIf(
        session -> {
          if (now < session.nextPushMicros) {
            return false;
          }
          session.pushDue = false;
          session.nextPushMicros = now + GatewayLimits.WATCH_INTERVAL_MICROS;
          push(session, true);
          return true;
        });
    interest.sweep();
    if (forgettingMisses.isDue(now)) {
      all.forEach(session -> session.missedShards = 0);
    }
  }

  public void expireSilent() {
    long since = context.now() - LEASE_MICROS;
    closeAll(session -> session.heardMicros < since, Counter.SESSIONS_LAPSED);
  }

  private void push(Session session, boolean withValues) {
    if (session.open && !session.closed) {
      Answer.Changes changes = takeChanges(session, Reply.DONE, withValues, _ -> false);
      if (!changes.versions().isEmpty()) {
        context.count(Counter.PUSHES);
        send(session, new Answer(0, changes, Reply.DONE));
      }
    }
  }

  private void send(Session session, long call, Reply reply, LongPredicate wanted) {
    if (!session.closed) {
      Answer.Changes changes = session.open ? takeChanges(session, reply, true, wanted) : null;
      send(session, new Answer(call, changes, reply));
    }
  }

  private void send(Session session, Answer answer) {
    session.link.send(session.roots.toAsked(answer, feed.ledger()));
  }

  private Answer.Changes takeChanges(
      Session session, Reply reply, boolean withValues, LongPredicate wanted) {
    List<Answer.Hot> hot = new ArrayList<>(0);
    if (reply instanceof Reply.Conflict(List<Version> newer)) {
      newer.forEach(version -> addIfHot(version.id(), hot));
    } else if (reply instanceof Reply.MustReserve(ObjectSet held)) {
      held.forEach(id -> addIfHot(id, hot));
    }
    List<Version> versions = compressor.compress(backlogs.take(session, withValues, wanted, hot));
    return new Answer.Changes(feed.ledger().epoch(), feed.ledger().commitNumber(), versions, hot);
  }

  private void addIfHot(long id, List<Answer.Hot> hot) {
    if (values.heatOf(id) instanceof Answer.Hot heat) {
      hot.add(heat);
    }
  }
}
