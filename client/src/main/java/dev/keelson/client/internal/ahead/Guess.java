package dev.keelson.client.internal.ahead;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Page;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Objects of one page that may be read soon. */
final class Guess {
  /** A guess goes through these in order, and may stop at any. */
  enum State {
    /** Its sources could not pay for it. It is kept only to judge them. */
    NOTED,
    QUEUED,
    SENT,
    CACHED,
    /** Read, or given up. */
    OVER
  }

  final long page;

  /** All that have made this guess before it was queued. */
  final List<Source> sources = new ArrayList<>(1);

  long slots;
  State state = State.NOTED;

  /** When it was queued or cached. */
  long sinceNanos;

  /** While it is noted, the guesses that were made together with it. */
  List<Guess> siblings = List.of();

  /** The run of pages that it continues, if any. */
  Runs.@Nullable Run run;

  /** While it is sent, the call that carries it. */
  GuessSender.@Nullable Call call;

  /** What it counts for against the room for unread guesses. */
  long unreadBytes;

  /** What a fetch of these objects would bring or verify, or 0 if they need none. */
  static long slotsToFetch(Cache cache, long id, long slots) {
    Page page = cache.page(id);
    long unknown = page == null ? slots : slots & ~page.known();
    if (unknown != 0) {
      return cache.granularity.slotsToFetch(id, page, unknown, 1);
    }
    return page == null || page.verified() >= cache.through() ? 0 : page.known();
  }

  Guess(long page, long slots) {
    this.page = page;
    this.slots = slots;
  }
}
