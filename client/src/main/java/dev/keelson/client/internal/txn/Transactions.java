package dev.keelson.client.internal.txn;

import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.view.Fetcher;
import dev.keelson.client.internal.view.Refiller;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Rights;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** The area that the program has named for new objects, or empty. */
  final String area;

  /** By area, the room in {@link #spacesOf}. */
  private final Map<String, AllocatedPages> spaces = new HashMap<>();

  private @Nullable Cache spacesOf;

  public Transactions(
      Session session,
      Fetcher fetcher,
      Refiller refiller,
      WriteGuard guard,
      Function<Tx, CommitHook> hooks,
      String area,
      long timeoutNanos) {
    this.area = area;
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
    recent = new RecentSnapshot(session, fetcher, refiller);
    runner = new Runner(this);
  }

  /** A page of this area that is empty and that nobody else will ever be given. */
  public long takeEmptyPage(Cache cache, String inArea) {
    return spaceIn(cache, inArea).takeEmptyPage(false);
  }

  /** One if the client has it at hand, and otherwise 0. */
  public long pollEmptyPage(Cache cache, String inArea) {
    return Objects.requireNonNullElse(spaceIn(cache, inArea).pollEmpty(), 0L);
  }

  /** Up to so many such pages, in a row. */
  public Reply.Allocated allocate(Cache cache, int pages, String inArea) {
    return spaceIn(cache, inArea).allocate(new Request.Allocate(0, pages, 0, inArea));
  }

  /** Takes one such page, on this object's shard if that has room. */
  public void allocateNear(Cache cache, long id) {
    String its = cache.rights().areaOf(Ids.shard(id));
    spaceIn(cache, its).allocate(new Request.Allocate(id, 1, 0, its));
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

  /** The area of what the program creates with nothing else to go by. */
  public String homeArea(Cache cache) {
    return area.isEmpty() ? ownArea(cache) : area;
  }

  /** The area of what the library creates for its own use: the named one, if it may write there. */
  public String ownArea(Cache cache) {
    Rights rights = cache.knownRights();
    if (area.isEmpty() && !rights.isRestricted()) {
      return Rights.NO_AREA;
    }
    List<String> writable = rights.writableAreas();
    if (writable.contains(area)) {
      return area;
    }
    return rights.isRestricted() && !writable.isEmpty() ? writable.getFirst() : Rights.NO_AREA;
  }

  synchronized AllocatedPages spaceIn(Cache cache, String inArea) {
    if (cache.isVoid()) {
      throw new DatabaseReplacedException();
    } else if (!cache.equals(spacesOf)) {
      spaces.clear();
      spacesOf = cache;
    }
    return spaces.computeIfAbsent(
        inArea, name -> new AllocatedPages(session, cache, name, timeoutNanos));
  }
}
