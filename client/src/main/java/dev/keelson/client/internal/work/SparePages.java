package dev.keelson.client.internal.work;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.txn.AreaChoice;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Rights;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A client's empty pages for the objects that its session files create offline. They belong to the
 * client because people copy session files, and two copies must not give out the same ids. Each
 * area has its own.
 */
public final class SparePages {
  private static final System.Logger LOG = System.getLogger(SparePages.class.getName());

  /** Half of these have ids for over 16,000 objects. */
  public static final int PAGES = 512;

  /** The pages from {@code next} up to {@code end}, in the database with this identity. */
  record Range(long database, long next, long end) {
    static final Range NONE = new Range(0, 0, 0);
  }

  private static final class Stock {
    /** Null without a cache file, since no later run can then start offline. */
    final @Nullable SparePagesFile file;

    /** Null until the file has been read, or pages have been fetched. */
    @Nullable Range range;

    /** The history in which this run has fetched the pages, or null if it has not. */
    @Nullable Cache fetchedIn;

    Stock(@Nullable SparePagesFile file) {
      this.file = file;
    }

    String cannotKeep() {
      return "Cannot keep the ids for offline work in " + (file == null ? "memory" : file.path);
    }
  }

  private final Transactions shared;
  private final @Nullable Path cacheFile;
  private final Map<String, Stock> byArea = new HashMap<>();

  public SparePages(Transactions shared, @Nullable Path cacheFile) {
    this.shared = shared;
    this.cacheFile = cacheFile;
  }

  /** Also true of an earlier run's pages, which a clone of the disk may have too. */
  public synchronized boolean needsRefill(Cache cache, String area) {
    Stock stock = stockOf(area);
    return stock.range == null
        || !cache.equals(stock.fetchedIn)
        || stock.range.end - stock.range.next < PAGES / 2;
  }

  /** Takes these pages, which the cluster has just handed out, in place of the area's others. */
  public void refill(Cache cache, String area, long first, long end) {
    Range fetched = new Range(identityOf(cache), first, end);
    synchronized (this) {
      Stock stock = stockOf(area);
      stock.range = fetched;
      stock.fetchedIn = cache;
      try {
        if (stock.file != null) {
          stock.file.write(fetched);
        }
      } catch (IOException e) {
        LOG.log(Level.WARNING, stock.cannotKeep(), e); // Edits need none while it is online.
      }
    }
  }

  /** A page of this area, or 0. */
  public long take(Cache cache, String area) {
    long database = identityOf(cache);
    if (!cache.knowsAreas()
        || (!area.isEmpty() && cache.knownRights().areas().named(area).isEmpty())) {
      return 0;
    }
    synchronized (this) {
      long page = takeFrom(stockOf(area), cache, database, area);
      // Release 0.7.0 kept those of any area in one file.
      return page != 0 ? page : takeFrom(stockOf(Rights.NO_AREA), cache, database, area);
    }
  }

  /** The file says first that the page is used, so that no later run takes it again. */
  private static long takeFrom(Stock stock, Cache cache, long database, String area) {
    try {
      if (stock.range == null) {
        stock.range = stock.file == null ? Range.NONE : stock.file.read();
      }
      long page = stock.range.next;
      if (page == stock.range.end
          || stock.range.database != database
          || (stock.fetchedIn != null && !stock.fetchedIn.equals(cache))
          || !AreaChoice.liesIn(cache.knownRights(), Ids.of(page, 0), area)) {
        return 0;
      }
      Range rest = new Range(database, page + 1, stock.range.end);
      if (stock.file != null) {
        stock.file.write(rest);
      }
      stock.range = rest;
      return page;
    } catch (IOException e) {
      throw new KeelsonException(stock.cannotKeep() + ": " + e + ". This edit was not made.", e);
    }
  }

  private Stock stockOf(String area) {
    return byArea.computeIfAbsent(
        area, name -> new Stock(cacheFile == null ? null : new SparePagesFile(cacheFile, name)));
  }

  private long identityOf(Cache cache) {
    return shared.session.callInOrder(cache::identity);
  }
}
