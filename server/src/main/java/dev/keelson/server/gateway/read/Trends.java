package dev.keelson.server.gateway.read;

import dev.keelson.protocol.Reply;
import dev.keelson.server.gateway.session.Session;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pages that several sessions have begun to miss, and how fast, so that the others can
 * read them ahead. Each client judges for itself at what pace that pays.
 */
final class Trends {

  /** A page is announced at so many misses. More give a surer pace, and spare fewer sessions. */
  private static final int FEWEST_MISSES = 3;

  private static final int MOST_MISSES = 8;

  /** Between those, it is announced once this share of the sessions have missed it. */
  private static final int SHARE = 16;

  private static final long WINDOW_MICROS = 10_000_000;

  /** A page is announced once in this time, since those who still miss it have declined it. */
  private static final long MEMORY_MICROS = 60_000_000;

  private static final int MAX_PAGES = 1 << 14;

  /** A session that falls further behind hears only of the latest. */
  private static final int MAX_NEWS = 64;

  private static final long NEWS_MICROS = 3_000_000;

  private static final class Misses {
    final long firstMicros;
    int count;
    int lastSession;
    boolean announced;

    Misses(long firstMicros) {
      this.firstMicros = firstMicros;
    }
  }

  private record News(long page, long gapMillis, long micros) {}

  private final Long2ObjectLinkedOpenHashMap<Misses> oldestFirst =
      new Long2ObjectLinkedOpenHashMap<>();

  private final News[] ring = new News[MAX_NEWS];
  private long newsCount;

  /** Counts a read's miss of a whole page, at a gateway with this many sessions. */
  void onMiss(Session session, long page, int sessions, long now) {
    while (!oldestFirst.isEmpty()
        && (oldestFirst.size() >= MAX_PAGES
            || now - oldestFirst.get(oldestFirst.firstLongKey()).firstMicros > MEMORY_MICROS)) {
      oldestFirst.removeFirst();
    }
    Misses misses = oldestFirst.computeIfAbsent(page, _ -> new Misses(now));
    if (!misses.announced && now - misses.firstMicros > WINDOW_MICROS) {
      misses = new Misses(now);
      oldestFirst.putAndMoveToLast(page, misses);
    }
    if (misses.lastSession != session.number && !misses.announced) {
      misses.lastSession = session.number;
      if (++misses.count >= Math.clamp(sessions / SHARE, FEWEST_MISSES, MOST_MISSES)) {
        misses.announced = true;
        long gapMillis = (now - misses.firstMicros) * sessions / (misses.count - 1) / 1000;
        ring[(int) (newsCount++ % MAX_NEWS)] = new News(page, gapMillis, now);
      }
    }
  }

  /** The pages that have lately become popular and that the session has not heard of, if any. */
  Reply.@Nullable Popular takeNews(Session session, long now) {
    if (session.trendsHeard == newsCount) {
      return null;
    }
    LongArrayList pages = new LongArrayList();
    LongArrayList gaps = new LongArrayList();
    for (long i = Math.max(session.trendsHeard, newsCount - MAX_NEWS); i < newsCount; i++) {
      News news = ring[(int) (i % MAX_NEWS)];
      if (now - news.micros <= NEWS_MICROS) {
        pages.add(news.page);
        gaps.add(news.gapMillis);
      }
    }
    session.trendsHeard = newsCount;
    return pages.isEmpty() ? null : new Reply.Popular(pages.toLongArray(), gaps.toLongArray());
  }
}
