package dev.keelson.server.gateway;

import dev.keelson.protocol.Reply;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pages that many sessions have begun to miss, so that the others can read them ahead.
 * Each client judges for itself whether that pays.
 */
final class Trends {
  /** A page is popular once this share of the sessions, and at least two, miss it in a window. */
  private static final int SHARE = Integer.getInteger("share", 16);

  private static final long WINDOW_MICROS = Long.getLong("window", 4) * 1_000_000;

  private static final int MAX_PAGES = 4096;

  /** A session that falls further behind hears only of the latest. */
  private static final int MAX_NEWS = 64;

  /** One session's place in the news. */
  static final class Reader {
    private long heard;
    private long lastMissed;
    private long lastMicros;
  }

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
  private final Long2LongLinkedOpenHashMap next = new Long2LongLinkedOpenHashMap();
  private final long[] newsPages = new long[MAX_NEWS];
  private final long[] newsMicros = new long[MAX_NEWS];
  private long newsCount;

  /** Counts a read's miss of a whole page, at a gateway with this many sessions. */
  void onMiss(Session session, long page, int sessions, long now) {
    while (!oldestFirst.isEmpty()
        && (oldestFirst.size() >= MAX_PAGES
            || now - oldestFirst.firstEntry().getValue().firstMicros > WINDOW_MICROS)) {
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
    Reader reader = session.trends;
    if (now - reader.lastMicros < 200_000) {
      next.putAndMoveToLast(reader.lastMissed, page);
      if (next.size() > 1 << 18) {
        next.removeFirstLong();
      }
    }
    reader.lastMissed = page;
    reader.lastMicros = now;
  }

  /** The popular pages that a session has not heard of, or null if there are none. */
  Reply.@Nullable Popular takeNews(Session session, long missed, long now) {
    Reader reader = session.trends;
    LongArrayList followers = new LongArrayList();
    for (long page = next.get(missed); page != 0 && followers.size() < 32; page = next.get(page)) {
      followers.add(page);
    }
    LongArrayList pages = new LongArrayList();
    for (long i = Math.max(reader.heard, newsCount - MAX_NEWS); i < newsCount; i++) {
      int place = (int) (i % MAX_NEWS);
      if (now - newsMicros[place] <= WINDOW_MICROS) {
        pages.add(newsPages[place]);
      }
    }
    reader.heard = newsCount;
    return pages.isEmpty() && followers.isEmpty() ? null : new Reply.Popular(pages.toLongArray(), followers.toLongArray());
  }
}
