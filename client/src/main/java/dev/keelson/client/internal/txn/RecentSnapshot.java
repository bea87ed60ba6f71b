package dev.keelson.client.internal.txn;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.OfflinePicture;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.view.Fetcher;
import dev.keelson.client.internal.view.Refiller;
import dev.keelson.client.internal.view.ShownObjects;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot at which {@code readRecent} and {@code writeRecent} run. It stays put, and the cache
 * keeps its versions, while a thread asks for the present and fetches what the {@link ShownObjects}
 * lack there. Only then does it move, so a redraw finds all that the last one read.
 *
 * <p>Its age counts from when a read index was <i>requested</i> that it is known to cover (I3). The
 * client's lock guards it.
 */
public final class RecentSnapshot {
  private static final System.Logger LOG = System.getLogger(RecentSnapshot.class.getName());

  /** A renewal takes up to four round trips, and its snapshot must last until the next one ends. */
  private static final int RENEWALS_AN_AGE = 8;

  /** A renewal waits for the offline picture for so many periods at most. */
  private static final int PICTURE_PERIODS = 2;

  private static final long SHORTEST_PERIOD_NANOS = 100_000_000;
  private static final long LONGEST_PERIOD_NANOS = 1_000_000_000;

  /** Renewals go on for this long after the last call. */
  private static final long IDLE_NANOS = 60_000_000_000L;

  /** A time by both clocks, since the monotonic one may stop while a laptop sleeps. */
  public record Moment(long nanos, long wallMillis) {
    private long nanosUntil(Moment later) {
      long wallNanos = TimeUnit.MILLISECONDS.toNanos(later.wallMillis - wallMillis);
      return Math.max(later.nanos - nanos, wallNanos);
    }
  }

  /** A snapshot with every commit that was acknowledged before it was {@code asked} for. */
  private record Standing(long snapshot, Moment asked) implements Cache.Reader {
    @Override
    public void moveTo(long number) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean needsPin(long nowNanos) {
      return false;
    }

    @Override
    public boolean wantsLaterPages() {
      return true; // It reads nothing itself.
    }
  }

  private final Session session;
  private final Platform platform;
  private final Fetcher fetcher;
  private final Refiller refiller;

  /** The history that the next four belong to. */
  private Cache cache;

  private ShownObjects shown = new ShownObjects();
  private @Nullable Standing standing;

  /** When the newest read index that has come was requested. The cache has reached it. */
  private @Nullable Moment lastAsked;

  private long earliest;

  private boolean isRenewing;
  private long usedNanos;

  /** The shortest that any call has needed, until none has for {@link #IDLE_NANOS}. */
  private long periodNanos;

  private long periodNeededNanos;

  RecentSnapshot(Session session, Fetcher fetcher, Refiller refiller) {
    this.session = session;
    this.platform = session.platform;
    this.fetcher = fetcher;
    this.refiller = refiller;
    this.cache = session.cache();
  }

  /** Checks an application's argument. */
  public static long nanosOf(Duration maxAge) {
    if (maxAge.isNegative()) {
      throw new IllegalArgumentException("A view's maximum age cannot be negative: " + maxAge);
    }
    return TimeUnit.NANOSECONDS.convert(maxAge);
  }

  public Moment now() {
    return new Moment(platform.nanoTime(), platform.wallMillis());
  }

  /**
   * Begins a call, and tells whether there is a snapshot that is young enough. If not, the caller
   * gets a read index, and reports it to {@link #onPresent}.
   */
  public boolean isWithin(Cache history, long maxAgeNanos) {
    session.checkNotClosed();
    Moment now = now();
    if (session.callInOrder(() -> onCall(now.nanos, maxAgeNanos))) {
      platform.startPreemptible("keelson-recent", this::renewWhileUsed);
    }
    return session.callInOrder(
        () -> {
          if (!isCurrent(history)) {
            return false;
          }
          catchUpByPicture();
          if (standing != null
              && standing.snapshot >= earliest()
              && standing.asked.nanosUntil(now) < maxAgeNanos) {
            return true;
          } else if (lastAsked == null
              || lastAsked.nanosUntil(now) >= maxAgeNanos
              || cache.through() < earliest()) {
            return false;
          }
          moveTo(cache.through(), lastAsked); // The body may have to fetch what has changed.
          return true;
        });
  }

  /** Moves to where the cache stands, now that a read index has come that was requested then. */
  public void onPresent(Cache history, Moment asked) {
    session.runInOrder(
        () -> {
          if (isCurrent(history)) {
            moveTo(cache.through(), onReadIndex(asked));
          }
        });
  }

  /** No later view may show an earlier commit than this, which the cache has reached. */
  public void stayFrom(Cache history, long number) {
    session.runInOrder(
        () -> {
          if (isCurrent(history)) {
            earliest = Math.max(earliest, number);
          }
        });
  }

  /** The same for where the cache stands. */
  public void stayFromNow(Cache history) {
    stayFrom(history, history.through());
  }

  /** Gives its snapshot to an attempt that has read nothing. */
  void place(Attempt attempt) {
    session.runInOrder(
        () -> {
          if (!isCurrent(attempt.cache) || standing == null) {
            attempt.moveTo(attempt.cache.through());
            return;
          }
          catchUpByPicture();
          if (standing.snapshot < earliest()) {
            moveTo(cache.through(), standing.asked);
          }
          attempt.moveTo(standing.snapshot);
        });
  }

  /** Keeps current what an attempt has read. */
  public void keepShown(Attempt ended) {
    session.runInOrder(
        () -> {
          if (isCurrent(ended.cache)) {
            shown.add(ended.reads, platform.nanoTime());
          }
        });
  }

  /** Has the next renewal fetch an object that the views will need from then on. */
  public void expectRead(Cache history, long id) {
    session.runInOrder(
        () -> {
          if (isRenewing && isCurrent(history)) {
            shown.expect(id);
          }
        });
  }

  /** Tells whether the caller must start the renewals. */
  private boolean onCall(long nowNanos, long maxAgeNanos) {
    boolean starts = !isRenewing;
    long needed =
        Math.clamp(maxAgeNanos / RENEWALS_AN_AGE, SHORTEST_PERIOD_NANOS, LONGEST_PERIOD_NANOS);
    if (starts || needed <= periodNanos || nowNanos - periodNeededNanos > IDLE_NANOS) {
      periodNanos = needed;
      periodNeededNanos = nowNanos;
    }
    usedNanos = nowNanos;
    isRenewing = true;
    return starts;
  }

  /** Whether this is the session's cache. If that is another than before, it starts afresh. */
  private boolean isCurrent(Cache history) {
    if (!cache.equals(session.cache())) {
      release();
      cache = session.cache();
      shown = new ShownObjects();
      lastAsked = null;
      earliest = 0;
    }
    return cache.equals(history);
  }

  private long earliest() {
    return Math.max(earliest, Math.max(cache.picture.ownWork(), cache.picture.lastReported()));
  }

  /** A snapshot that must move on goes no further than the offline picture, if that will do. */
  private void catchUpByPicture() {
    if (standing != null && standing.snapshot < earliest() && cache.picture.reaches(earliest())) {
      moveTo(cache.picture.number(), standing.asked);
    }
  }

  private Moment onReadIndex(Moment asked) {
    lastAsked = later(lastAsked, asked);
    return lastAsked;
  }

  private static Moment later(@Nullable Moment one, Moment other) {
    return one != null && one.nanos - other.nanos > 0 ? one : other;
  }

  /** Never goes back. Whoever has kept the versions at this number may let go afterwards. */
  private void moveTo(long number, Moment asked) {
    Standing old = standing;
    Standing next =
        old == null
            ? new Standing(number, asked)
            : new Standing(Math.max(old.snapshot, number), later(old.asked, asked));
    if (!next.equals(old)) {
      cache.views.open(next);
      release();
      standing = next;
    }
  }

  private void release() {
    if (standing != null) {
      cache.close(standing);
      standing = null;
    }
  }

  private void renewWhileUsed() {
    boolean isIdle = false;
    try {
      long beganNanos = platform.nanoTime();
      while (!isIdle) {
        // In steps, since a call may need a shorter period, or the client be closed.
        long dueNanos = beganNanos + session.callInOrder(() -> periodNanos);
        long leftNanos = dueNanos - platform.nanoTime();
        if (leftNanos > 0) {
          platform.newSignal().await(dueNanos - Math.max(0, leftNanos - SHORTEST_PERIOD_NANOS));
        } else {
          beganNanos = platform.nanoTime();
          tryToRenew();
        }
        session.checkNotClosed();
        isIdle = session.callInOrder(this::stopIfIdle);
      }
    } catch (IllegalStateException closed) {
      LOG.log(Level.DEBUG, "The recent snapshot is no longer renewed", closed);
    } finally {
      if (!isIdle) {
        session.runInOrder(() -> isRenewing = false);
      }
    }
  }

  /** A later call starts from where the cache then stands, which is no earlier. */
  private boolean stopIfIdle() {
    if (platform.nanoTime() - usedNanos <= IDLE_NANOS) {
      return false;
    }
    isRenewing = false;
    release();
    return true;
  }

  private void tryToRenew() {
    try {
      renew(session.cache());
    } catch (KeelsonException e) {
      LOG.log(Level.DEBUG, "A call will ask for itself once its view is too old", e);
    }
  }

  private void renew(Cache history) {
    Moment asked = now();
    fetcher.readIndex(
        history, history.views.likelyHotObject(), Request.Sync.NOW, fetcher.newDeadline());
    Attempt next = new Attempt(session, fetcher, history, Attempt.ANY_PRESENT, ObjectSet.EMPTY);
    try {
      session.runInOrder(
          () -> {
            if (isCurrent(history)) {
              onReadIndex(asked);
            }
          });
      moveToPicture(next);
      PageMasks wanted = new PageMasks();
      long since =
          session.callInOrder(
              () -> {
                if (isCurrent(history)) {
                  shown.addCachedTo(wanted, history);
                }
                return standing == null ? next.snapshot() : standing.snapshot;
              });
      ShownObjects.fetch(next, wanted, since);
      session.runInOrder(
          () -> {
            if (isCurrent(history)) {
              moveTo(next.snapshot(), asked);
            }
          });
    } finally {
      next.endReading();
    }
  }

  /**
   * With a cache file, waits briefly until the offline picture has come as far. An edit that read
   * anything newer than that would end the picture, and wait for the next.
   */
  private void moveToPicture(Attempt next) {
    OfflinePicture picture = next.cache.picture;
    if (picture.isKept()) {
      long patienceNanos = PICTURE_PERIODS * session.callInOrder(() -> periodNanos);
      refiller.awaitPicture(next.snapshot(), fetcher.newDeadline().atMost(patienceNanos));
      session.runInOrder(
          () -> {
            if (picture.reaches(next.snapshot())) {
              next.moveTo(picture.number());
            }
          });
    }
  }
}
