package dev.keelson.server.gateway;

import dev.keelson.server.support.AgentContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decides when a gateway's reads of the shards start, so that workstations filling their caches do
 * not hold up those at work.
 *
 * <p>A small read starts at once. Larger ones start at a pace, which leaves most of each turn to
 * other work, and only while few are running. Among them, those of a session that asks for little
 * go first.
 */
final class ReadQueue {
  private static final int SMALL_PAGES = 8;
  private static final int MODEST_PAGES = 64;
  private static final int WINDOW_PAGES = 256;
  private static final int MAX_READS = 1 << 15;
  private static final int MAX_READS_PER_SESSION = 256;

  // About twice what it takes this thread to look at a page, and to send its values.
  private static final long PAGE_MICROS = 4;
  private static final long BYTES_PER_MICRO = 900;

  /** How much of the time since the last turn may be made up for. */
  private static final long CREDIT_MICROS = 200;

  /** A read that takes longer is waiting for a dead shard, and stops taking up the window. */
  private static final long WINDOW_MICROS = 250_000;

  /** Modest reads pass the others this often in a row at most. */
  private static final int MAX_PASSES = 3;

  private static final class Read {
    final Session session;
    final int pages;
    final int wholePages;
    final Consumer<Runnable> start;
    long startMicros;

    Read(Session session, int pages, int wholePages, Consumer<Runnable> start) {
      this.session = session;
      this.pages = pages;
      this.wholePages = wholePages;
      this.start = start;
    }
  }

  private final AgentContext context;
  private final ArrayDeque<Read> modest = new ArrayDeque<>();
  private final ArrayDeque<Read> greedy = new ArrayDeque<>();
  private final List<Read> window = new ArrayList<>();
  private long nextStartMicros = Long.MIN_VALUE;
  private int passes;
  private int reads;

  ReadQueue(AgentContext context) {
    this.context = context;
  }

  /**
   * Starts a read now or later, unless too many are waiting.
   *
   * @param wholePages how many of its pages are to be sent whole
   * @param start is given what it must run once the shards have answered
   */
  boolean offer(Session session, int pages, int wholePages, Consumer<Runnable> start) {
    boolean small = pages <= SMALL_PAGES;
    // The last places are kept for the misses of those at work.
    if (reads >= (small ? MAX_READS : MAX_READS * 7 / 8)
        || session.readsQueued >= MAX_READS_PER_SESSION) {
      return false;
    }
    Read read = new Read(session, pages, wholePages, start);
    account(read, 1);
    if (small) {
      start(read);
    } else {
      (session.wholePagesQueued <= MODEST_PAGES ? modest : greedy).add(read);
    }
    return true;
  }

  void step() {
    while (!modest.isEmpty() || !greedy.isEmpty()) {
      long now = context.now();
      window.removeIf(running -> running.startMicros < now - WINDOW_MICROS);
      if (now < nextStartMicros) {
        context.wakeBy(nextStartMicros);
        return;
      } else if (window.stream().mapToInt(running -> running.pages).sum() >= WINDOW_PAGES) {
        return;
      }
      Read next = takeNext();
      if (next.session.closed) {
        account(next, -1);
      } else {
        long bytes = next.wholePages * next.session.bytesPerPage;
        nextStartMicros =
            Math.max(nextStartMicros, now - CREDIT_MICROS)
                + next.pages * PAGE_MICROS
                + bytes / BYTES_PER_MICRO;
        next.startMicros = now;
        window.add(next);
        start(next);
      }
    }
  }

  private Read takeNext() {
    boolean passing = greedy.isEmpty() || (!modest.isEmpty() && passes < MAX_PASSES);
    passes = passing && !greedy.isEmpty() ? passes + 1 : 0;
    return (passing ? modest : greedy).removeFirst();
  }

  private void start(Read read) {
    read.start.accept(
        () -> {
          account(read, -1);
          window.remove(read);
        });
  }

  private void account(Read read, int sign) {
    reads += sign;
    read.session.readsQueued += sign;
    read.session.wholePagesQueued += sign * read.wholePages;
  }
}
