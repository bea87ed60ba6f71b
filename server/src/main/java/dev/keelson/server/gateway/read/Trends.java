package dev.keelson.server.gateway.read;

import dev.keelson.server.gateway.session.Session;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Finds the pages that many sessions have begun to miss, so that the others can read them ahead.
 * Each client judges for itself whether that pays.
 */
final class Trends {
  /** A page is popular once this share of the sessions, and at least two, miss it in a window. */
  private static final int SHARE = 6;

  private static final long WINDOW_MICROS = 3_000_000;

  private static final int MAX_PAGES = 4096;

  /** A session that falls further behind hears only of the latest. */
  private static final int MAX_NEWS = 64;

  private static final long[] NO_NEWS = {};

  private static final class Misses {
    final long firstMicros;
    int count;
    int lastSession;
    boolean announced;

    Misses(long firstMicros) {
      this.firstMicros = firstMicros;
    }
  }

  private final Long2ObjectLinkedOpenHashMap<Misses> oldestFirst =
      new Long2ObjectLinkedOpenHashMap<>();

  // A ring of the pages that became popular, and when.
  private final long[] newsPages = new long[MAX_NEWS];
  private final long[] newsMicros = new long[MAX_NEWS];
  private long newsCount;

  /** Counts a read's miss of a whole page, at a gateway with this many sessions. */
  void onMiss(Session session, long page, int sessions, long now) {
    while (!oldestFirst.isEmpty()
        && (oldestFirst.size() >= MAX_PAGES
            || now - oldestFirst.get(oldestFirst.firstLongKey()).firstMicros > WINDOW_MICROS)) {
      oldestFirst.removeFirst();
    }
    Misses misses = oldestFirst.computeIfAbsent(page, _ -> new Misses(now));
    if (misses.lastSession != session.number) {
      misses.lastSession = session.number;
      if (++misses.count >= Math.max(2, sessions / SHARE) && !misses.announced) {
        misses.announced = true;
        int place = (int) (newsCount++ % MAX_NEWS);
        newsPages[place] = page;
        newsMicros[place] = now;
      }
    }
  }

  /** The pages that have lately become popular, and that the session has not heard of. */
  long[] takeNews(Session session, long now) {
    if (session.trendsHeard == newsCount) {
      return NO_NEWS;
    }
    LongArrayList pages = new LongArrayList();
    for (long i = Math.max(session.trendsHeard, newsCount - MAX_NEWS); i < newsCount; i++) {
      int place = (int) (i % MAX_NEWS);
      if (now - newsMicros[place] <= WINDOW_MICROS) {
        pages.add(newsPages[place]);
      }
    }
    session.trendsHeard = newsCount;
    return pages.toLongArray();
  }
}
