package dev.keelson.site;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.ClientStats;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Rights;
import dev.keelson.site.PageStore.Place;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site node's logic. To the cluster it is one reader, whose {@link Session} tracks all that the
 * site's workstations hold. To those it is the part of a gateway that feeds their caches. Their
 * commits, locks and claims never come here.
 *
 * <p>It has no threads, clock or I/O of its own, so the simulation runs it. The session's lock
 * guards all of it.
 */
public final class SiteNode implements Session.Participant {
  private static final Logger LOG = LoggerFactory.getLogger(SiteNode.class);
  private static final int FOLLOW_AGAIN_TICKS = 16;
  private static final long CONNECTING_NANOS = 5_000_000_000L;

  private final Session session;
  private final SurvivingPages store;
  private final long memoryBytes;
  private final Runnable onRemoved;
  private final Timers timers;
  private final Uplink uplink;
  private final SharedReadIndex readIndex;
  private final SiteSessions sessions;

  /** The epochs that the present session has been in. */
  private final Set<Long> epochs = new HashSet<>();

  /** The session's own cache, which holds no page. It is replaced when the history is. */
  private Cache history = new Cache(0);

  private SiteCache cache;
  private SiteFetches fetches;

  /** Whether the gateway pushes to it, and has named all who are revoked. */
  private boolean isServing;

  private @Nullable String refusal;
  private boolean hasWarned;
  private long ticks;

  /**
   * Makes one that has not connected yet.
   *
   * @param options its name, the cluster's addresses, and as the cache's size its memory for pages
   * @param onRemoved runs, and must not wait, when the cluster says that its name is revoked
   */
  public SiteNode(Platform platform, ClientOptions options, PageStore store, Runnable onRemoved) {
    Place place = store.place();
    history.moveTo(place.identity(), place.epoch(), place.number());
    this.session = new Session(platform, options, history);
    this.store = new SurvivingPages(store);
    this.memoryBytes = options.cacheBytes();
    this.onRemoved = onRemoved;
    this.timers = new Timers(platform, this::run);
    this.uplink = new Uplink(session);
    this.readIndex = new SharedReadIndex(uplink, timers, session.roundTrips::shortestNanos);
    this.sessions = new SiteSessions(this, readIndex);
    startCache(place);
  }

  /** Connects to the cluster, and goes on trying for as long as it takes. */
  public void start() {
    session.addParticipant(this);
    session.neverUseSite();
    session.submit(null, Request.Heartbeat.PING, null);
    timers.every(CONNECTING_NANOS, this::keepConnecting);
  }

  /** Takes a workstation whose certificate has been checked. Any thread may call this. */
  public WorkstationLink.Listener onConnect(WorkstationLink link) {
    SiteSession added = new SiteSession(link, this::cache, timers);
    run(() -> sessions.add(added));
    return new WorkstationLink.Listener() {
      @Override
      public void onCall(Call call) {
        run(() -> sessions.onCall(added, call));
      }

      @Override
      public void onClosed() {
        run(() -> sessions.close(added));
      }
    };
  }

  public Reply.SiteReport report() {
    return session.callInOrder(
        () -> {
          ClientStats link = session.stats();
          return new Reply.SiteReport(
              isServing ? "" : Objects.requireNonNullElseGet(refusal, session::trouble),
              sessions.openCount(),
              session.roundTrips.shortestNanos() / 1000,
              cache.bytes(),
              store.bytes(),
              fetches.answered(),
              fetches.answeredLocally(),
              link.bytesSent() + link.bytesReceived());
        });
  }

  /** Ends all sessions for good. */
  public void stop() {
    session.close();
  }

  /** Hands the store some of what it lacks, and tells whether there is more. */
  public boolean saveSome() {
    return session.callInOrder(
        () -> {
          cache.pages.saveChangesToo();
          return cache.pages.saveSome();
        });
  }

  @Override
  public void onOpened() {
    Cache opened = session.cache();
    Place place = new Place(opened.identity(), opened.epoch(), opened.through());
    store.setTakeOvers(session.takeOvers());
    Rights rights = opened.rights();
    LongPredicate isForbidden = page -> !rights.mayRead(page);
    if (rights.isRestricted()
        && (cache.pages.containsAny(isForbidden) || store.containsAny(isForbidden))) {
      LOG.warn("Its group has lost a right to read, so the cache is erased");
      history = opened;
      erase(place);
    } else if (!opened.equals(history) && opened.followsTakeOver()) {
      LOG.warn("The second site has taken over. The cache keeps what is older than the loss");
      history = opened;
      startCache(place);
    } else if (!opened.equals(history)) {
      LOG.warn("The database has another history than the cache, which is therefore erased");
      history = opened;
      erase(place);
    }
    cache.moveTo(place);
    follow();
  }

  @Override
  public void onLost() {
    if (isServing) {
      LOG.warn("The session with the cluster has ended: {}", session.trouble());
    }
    isServing = false;
    refusal = null;
    epochs.clear();
    sessions.closeAll(_ -> true);
    readIndex.onLost();
    cache.onGap();
    uplink.onLost();
  }

  @Override
  public void onNews(Answer answer) {
    if (answer.reply() instanceof Reply.RevokedNames(List<String> names, _, _)) {
      sessions.onRevoked(names);
    } else if (answer.reply() instanceof Reply.Revoked notice
        && notice.concerns(cache.place().identity())) {
      onLost();
      erase(cache.place());
      onRemoved.run();
    } else if (answer.reply() instanceof Reply.Refused refused
        && refused.reason() == Reply.Reason.OUTDATED) {
      // The refusal is not for its workstations, which can go to the cluster themselves.
      isServing = false;
      sessions.closeAll(_ -> true);
      onRefused(refused);
    }
    if (answer.changes() instanceof Answer.Changes changes && session.isOpen()) {
      epochs.add(changes.epoch());
      cache.advance(changes);
      sendForget();
    }
    uplink.onAnswer(answer.id());
    sessions.onAdvanced();
    step();
  }

  @Override
  public void onTick() {
    sessions.tick();
    cache.pages.tick();
    if (++ticks % FOLLOW_AGAIN_TICKS == 0 && refusal != null) {
      follow();
    }
  }

  @Override
  public boolean isRelying() {
    return true;
  }

  boolean isServing() {
    return isServing;
  }

  SiteCache cache() {
    return cache;
  }

  Rights rights() {
    return history.rights();
  }

  SiteFetches fetches() {
    return fetches;
  }

  /** Whether the present session has come by this place. */
  boolean hasPassed(Request.Open place) {
    return place.identity() == cache.place().identity()
        && epochs.contains(place.epoch())
        && place.number() <= cache.through();
  }

  /** A session that was turned away for its release connects again only for a new call. */
  private void keepConnecting() {
    if (!session.isOpen() && !hasWarned) {
      LOG.warn("Still trying to reach the cluster: {}", session.trouble());
    }
    if (session.isOutdated()) {
      session.submit(null, Request.Heartbeat.PING, null);
    }
    hasWarned = !session.isOpen();
  }

  private void startCache(Place place) {
    cache = new SiteCache(store, memoryBytes, place);
    fetches =
        new SiteFetches(
            cache, new Loads(cache, store, uplink, timers), uplink, timers, memoryBytes);
  }

  private void erase(Place place) {
    store.clear();
    startCache(place);
  }

  private void follow() {
    uplink.call(
        new Request.Follow(),
        reply -> {
          if (reply instanceof Reply.Refused refused) {
            onRefused(refused);
          } else {
            LOG.info("Serving workstations from commit {}", cache.through());
            refusal = null;
            isServing = true;
          }
        });
  }

  private void onRefused(Reply.Refused refused) {
    if (refusal == null) {
      LOG.warn("The cluster refuses this site node: {}", refused.message());
    }
    refusal = refused.message();
  }

  /** Handles one event that does not come from the session. */
  private void run(Runnable event) {
    session.runInOrder(
        () -> {
          event.run();
          step();
        });
    session.flush();
  }

  private void step() {
    readIndex.step();
    fetches.step();
    cache.pages.trim();
    sendForget();
  }

  /** It follows each change of tracking at once, so that no later load is forgotten with it. */
  private void sendForget() {
    long[] pages = cache.takeForgettable();
    if (pages.length > 0) {
      session.post(new Request.Forget(pages), null);
    }
  }
}
