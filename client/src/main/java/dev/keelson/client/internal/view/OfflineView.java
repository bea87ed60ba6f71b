package dev.keelson.client.internal.view;

import dev.keelson.client.Decoder;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Ids;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the cache alone, starting from its picture if it keeps one. Its pages may be verified up to
 * different numbers, so the view keeps the range of numbers at which all that it has read was
 * current, and refuses what would empty it. It pins the end of that range, so that what other
 * threads replace stays readable.
 */
public final class OfflineView extends BaseView {
  private final Runnable checkCaller;
  private long earliest;
  private long latest;

  /**
   * @param earliest the view refuses what it could show only as of an earlier commit, or of one
   *     before the picture's earliest view
   * @param checkCaller throws if the calling thread may not read offline
   */
  public OfflineView(Session session, Cache cache, long earliest, Runnable checkCaller) {
    super(session, cache);
    checkCaller.run();
    this.checkCaller = checkCaller;
    this.earliest = earliest;
    session.runInOrder(this::pinStart);
  }

  /** For an open view that goes on at its snapshot without the cluster. */
  public static OfflineView at(Session session, Cache cache, long snapshot) {
    OfflineView view = new OfflineView(session, cache, snapshot, () -> {});
    view.earliest = snapshot;
    view.latest = snapshot;
    return view;
  }

  @Override
  public boolean isOffline() {
    return true;
  }

  @Override
  public void locate(long id, Need need) {
    at.pointAt(copyOf(id, need));
  }

  /** Reads an object, for this view or for one that reads through it. */
  public Copy copyOf(long id, Need need) {
    checkCaller.run();
    cache.unloaded.load(Ids.page(id));
    return session.callInOrder(() -> find(id, need));
  }

  /** The cache does not count this view as open, so it may look at a head only under the lock. */
  @Override
  @Nullable Object decodedOn(Page holder, long id, long number, Decoder<?> decoder) {
    try (var held = session.lock()) {
      return super.decodedOn(holder, id, number, decoder);
    }
  }

  /** Reads at this number at most, unless the object is known not to have changed since. */
  public void stayBeforeChangeOf(long id, long number) {
    session.runInOrder(
        () -> {
          if (!(cache.find(id, latest) instanceof Copy copy) || copy.number() > number) {
            latest = Math.min(latest, number);
            cache.offlinePins.renew(latest);
          }
        });
  }

  /** The last commit at which all that was read so far was current. Later reads may lower it. */
  public long latest() {
    return latest;
  }

  /** Whether the view must stay before a commit that it may not hide, and so refuses everything. */
  public boolean showsNothing() {
    return latest < earliest;
  }

  private void pinStart() {
    earliest = Math.max(earliest, cache.picture.earliestView());
    latest = cache.picture.numberForView(session.isOpen());
    cache.offlinePins.renew(latest);
  }

  private Copy find(long id, Need need) {
    session.checkNotClosed();
    page = cache.page(Ids.page(id));
    long number = page == null ? latest : Math.min(latest, page.verified());
    Copy copy =
        number < Math.max(earliest, cache.picture.earliestViewOf(id))
            ? null
            : cache.find(id, number);
    if (copy == null || (need == Need.VALUE && copy.isWithheld())) {
      throw new UnavailableException(
          "Object " + id + " is not cached as of commit " + latest + ". Read it when connected.");
    }
    earliest = Math.max(earliest, copy.number());
    latest = number;
    cache.offlinePins.renew(latest);
    return copy;
  }

  /** Does nothing, since there is nowhere to fetch from. */
  @Override
  public void prefetch(long... ids) {}

  @Override
  public void prefetchReachable(long id, int depth, Function<byte[], long[]> references) {}

  @Override
  public long commitNumber() {
    long outer = viewLock.acquire();
    try {
      earliest = Math.max(earliest, latest);
      return latest;
    } finally {
      viewLock.holder = outer;
    }
  }
}
