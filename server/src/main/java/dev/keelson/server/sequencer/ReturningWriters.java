package dev.keelson.server.sequencer;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The writers that wait for each change before they begin the next, and have fallen behind. Their
 * backlog is at their workstations, so it shows only in that each comes back at once. Readers that
 * were granted in that gap would leave such a writer one change for each of their groups. So long
 * readers wait for it, for no longer than one of its turns may take.
 */
final class ReturningWriters {
  /** A writer is expected once it has come back at once this often in a row. */
  private static final int RETURNS = 2;

  /** A group of readers that are shorter than this many such gaps costs less than the waiting. */
  private static final double LONG_READER_GAPS = 1.5;

  /** More writers than this keep an object busy although each waits for its readers. */
  private static final int MAX_WRITERS = 64;

  private record Writer(long answeredMicros, int returns) {}

  private record Expected(
      ObjectSet writes, long gapMicros, long endMicros, List<Runnable> readers) {}

  private final Long2ObjectLinkedOpenHashMap<Writer> byClient =
      new Long2ObjectLinkedOpenHashMap<>();
  private final List<Expected> expected = new ArrayList<>();

  /**
   * A quick change is durable, and its client is about to hear that.
   *
   * @param askedMicros when its reservation came
   * @param gapMicros how soon a client comes back if it does so at once
   */
  void onAnswered(long client, ObjectSet writes, long askedMicros, long gapMicros, long now) {
    int returns =
        byClient.get(client) instanceof Writer last
                && askedMicros >= last.answeredMicros
                && askedMicros < last.answeredMicros + gapMicros
            ? Math.min(last.returns + 1, RETURNS)
            : 0;
    byClient.putAndMoveToLast(client, new Writer(now, returns));
    if (byClient.size() > MAX_WRITERS) {
      byClient.removeFirst();
    }
    if (returns == RETURNS && expected.size() < MAX_WRITERS) {
      expected.add(new Expected(writes, gapMicros, now + gapMicros, new ArrayList<>()));
    }
  }

  /** A writer of these objects has its turn. It counts as the one that was expected first. */
  void onGranted(ObjectSet writes) {
    for (int i = 0; i < expected.size(); i++) {
      if (expected.get(i).writes.intersects(writes)) {
        end(i);
        return;
      }
    }
  }

  /** Tells whether a reader should wait for a writer, and runs the task when that wait is over. */
  boolean holdBack(Request.Reserve reader, Runnable task) {
    for (Expected writer : expected) {
      if (reader.holdMillis() > LONG_READER_GAPS * writer.gapMicros / 1000
          && writer.writes.intersects(reader.shared())) {
        writer.readers.add(task);
        return true;
      }
    }
    return false;
  }

  /** Gives up on the writers that are overdue, and returns when the next one will be. */
  long step(long now) {
    long nextMicros = Long.MAX_VALUE;
    for (int i = expected.size() - 1; i >= 0; i--) {
      if (expected.get(i).endMicros <= now) {
        end(i);
      } else {
        nextMicros = Math.min(nextMicros, expected.get(i).endMicros);
      }
    }
    return nextMicros;
  }

  private void end(int place) {
    expected.remove(place).readers.forEach(Runnable::run);
  }
}
