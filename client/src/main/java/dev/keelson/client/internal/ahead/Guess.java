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

  /** How many scattered pages were guessed along with it, or 1. */
  final int together;

  /** The cache's clock when it was made. */
  final long madeAt;

  /** All that have made this guess and are judged on it. */
  final List<Source> sources = new ArrayList<>(1);

  /**
   * Whether an object that is being read names it. It is then read at once or never, so it goes
   * first, and takes no room from other guesses.
   */
  boolean imminent;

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
  static long slotsToFetch(Cache cache, long id, long slots, int together) {
    Page page = cache.page(id);
    long known = page == null ? 0 : page.known();
    if ((slots & ~known) != 0) {
      return cache.granularity.slotsToFetch(id, known, slots & ~known, together);
    }
    return page != null && (page.isPulled() || page.verified() < cache.through()) ? known : 0;
  }

  /** Whether a fetch of these objects would leave the rest of their page. */
  static boolean shipsAlone(Cache cache, long id, long slots, int together) {
    return (slotsToFetch(cache, id, slots, together) & ~slots) == 0;
  }

  Guess(long page, long slots, int together, long madeAt) {
    this.madeAt = madeAt;
    this.together = together;
    this.page = page;
    this.slots = slots;
  }
}
