package dev.keelson.client.internal.txn;

import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.view.Fetcher;
import dev.keelson.client.internal.view.Refiller;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What all the transactions of one client share. */
public final class Transactions {
  public final Session session;
  final Heat heat;
  final WriteGuard guard;
  final Function<Tx, CommitHook> hooks;
  final HotObjectUsage hotUsage;
  public final Fetcher fetcher;
  public final Refiller refiller;
  public final Checkouts locks;
  public final ClientClaims claims;
  public final Committer committer;
  public final Bodies bodies;
  public final Runner runner;
  public final RecentSnapshot recent;
  public final SavePace savePace = new SavePace();
  private final long timeoutNanos;
  private @Nullable AllocatedPages space;

  public Transactions(
      Session session,
      Fetcher fetcher,
      Refiller refiller,
      WriteGuard guard,
      Function<Tx, CommitHook> hooks,
      long timeoutNanos) {
    this.hooks = hooks;
    this.guard = guard;
    this.session = session;
    heat = new Heat(session.platform);
    session.addParticipant(heat);
    hotUsage = new HotObjectUsage(session.roundTrips);
    this.fetcher = fetcher;
    this.refiller = refiller;
    this.timeoutNanos = timeoutNanos;
    Registrar registrar = new Registrar(session);
    locks = new Checkouts(session, registrar, timeoutNanos);
    claims = new ClientClaims(session, registrar, timeoutNanos);
    committer = new Committer(session, registrar, locks, timeoutNanos);
    bodies = new Bodies(session.platform);
    recent = new RecentSnapshot(session, fetcher);
    runner = new Runner(this);
  }

  /** A page that is empty and that nobody else will ever be given. */
  public long takeEmptyPage(Cache cache) {
    return spaceIn(cache).takeEmptyPage(false);
  }

  /** The same if the client has one at hand, and otherwise 0. */
  public long pollEmptyPage(Cache cache) {
    return Objects.requireNonNullElse(spaceIn(cache).pollEmpty(), 0L);
  }

  /** Up to so many such pages, in a row. */
  public Reply.Allocated allocate(Cache cache, int pages) {
    return spaceIn(cache).allocate(new Request.Allocate(0, pages));
  }

  /** Takes one such page, on this object's shard if that has room. */
  public void allocateNear(Cache cache, long id) {
    spaceIn(cache).allocate(new Request.Allocate(id, 1));
  }

  /** How long a commit usually takes to be answered. */
  public long commitNanos() {
    return hotUsage.commitNanos(false);
  }

  /** The objects that an update treats as hot. */
  public ObjectSet hotForUpdate() {
    return heat.forUpdate(
        hotUsage.updateNanos(), session.roundTrips.isDistant(), hotUsage.hasLongBodies());
  }

  /** Those that cost an update in twenty an attempt, which is too few to reserve them for. */
  ObjectSet warmForUpdate() {
    return heat.forUpdate(hotUsage.updateNanos(), session.roundTrips.isDistant(), true);
  }

  synchronized AllocatedPages spaceIn(Cache cache) {
    if (cache.isVoid()) {
      throw new DatabaseReplacedException();
    } else if (space == null || space.isVoid()) {
      space = new AllocatedPages(session, cache, timeoutNanos);
    }
    return space;
  }
}
