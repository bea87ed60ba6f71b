package dev.keelson.client.internal.work;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.protocol.Rights;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A client's empty pages for the objects that its session files create offline. They belong to the
 * client because people copy session files, and two copies must not give out the same ids.
 */
public final class SparePages {
  private static final System.Logger LOG = System.getLogger(SparePages.class.getName());

  /** Half of these have ids for over 16,000 objects. */
  public static final int PAGES = 512;

  /** The pages from {@code next} up to {@code end}, in the database with this identity. */
  record Range(long database, long next, long end) {
    static final Range NONE = new Range(0, 0, 0);
  }

  private final Transactions shared;

  /** Null without a cache file, since no later run can then start offline. */
  private final @Nullable SparePagesFile file;

  private final @Nullable AreasFile areas;

  /** Null until the file has been read, or pages have been fetched. */
  private @Nullable Range range;

  /** The history in which this run has fetched the pages, or null if it has not. */
  private @Nullable Cache fetchedIn;

  public SparePages(Transactions shared, @Nullable Path cacheFile) {
    this.shared = shared;
    file = cacheFile == null ? null : new SparePagesFile(cacheFile);
    areas = cacheFile == null ? null : new AreasFile(cacheFile);
  }

  /** Also true of an earlier run's pages, which a clone of the disk may have too. */
  public synchronized boolean needsRefill(Cache cache) {
    return range == null || !cache.equals(fetchedIn) || range.end - range.next < PAGES / 2;
  }

  /** Takes these pages, which the cluster has just handed out, in place of all others. */
  public void refill(Cache cache, long first, long end) {
    replace(cache, new Range(identityOf(cache), first, end));
  }

  /** A page, or 0. The file says first that it is used, so that no later run takes it again. */
  public long take(Cache cache) {
    long database = identityOf(cache);
    recallAreas(cache);
    synchronized (this) {
      try {
        range = range != null ? range : file == null ? Range.NONE : file.read();
        long page = range.next;
        if (page == range.end
            || range.database != database
            || (fetchedIn != null && !fetchedIn.equals(cache))) {
          return 0;
        }
        Range rest = new Range(database, page + 1, range.end);
        if (file != null) {
          file.write(rest);
        }
        range = rest;
        return page;
      } catch (IOException e) {
        throw new KeelsonException(cannotKeep() + ": " + e + ". This edit was not made.", e);
      }
    }
  }

  private synchronized void replace(Cache cache, Range fetched) {
    range = fetched;
    fetchedIn = cache;
    try {
      if (file != null && areas != null) {
        areas.write(cache.rights());
        file.write(fetched);
      }
    } catch (IOException e) {
      LOG.log(Level.WARNING, cannotKeep(), e); // Edits need none while the client is online.
    }
  }

  private void recallAreas(Cache cache) {
    try {
      if (areas != null && cache.rights().equals(Rights.FULL)) {
        Rights known = areas.read();
        shared.session.runInOrder(
            () -> cache.setRights(cache.rights().equals(Rights.FULL) ? known : cache.rights()));
      }
    } catch (IOException e) {
      throw new KeelsonException(cannotKeep() + ": " + e + ". This edit was not made.", e);
    }
  }

  private long identityOf(Cache cache) {
    return shared.session.callInOrder(cache::identity);
  }

  private String cannotKeep() {
    return "Cannot keep the ids for offline work in " + (file == null ? "memory" : file.path);
  }
}
