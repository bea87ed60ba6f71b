package dev.keelson.server.sequencer;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.Locks;
import org.jspecify.annotations.Nullable;

/**
 * Shares out the memory for locks, which is counted in pages. Large holders are refused first, and
 * then the busiest name, so neither one client nor one user's many clients can shut the rest out.
 */
final class LockQuota {
  /** A client with no more objects than this may use the room that large holders may not. */
  private static final int SMALL_HOLDER_OBJECTS = 1_000;

  private static final int PAGES_BEFORE_LARGE_HOLDERS = 1_000_000;
  private static final int PAGES_PER_NAME = 1_200_000;
  private static final int MAX_PAGES = 1_500_000;

  private LockQuota() {}

  /** The limit that the lock would pass, or null. */
  static @Nullable Refused check(Locks locks, String name, Request.Lock request) {
    int objects = locks.objectsHeldBy(request.client()) + request.objects().size();
    int pages = request.objects().pageCount();
    if (objects > Limits.LOCKED_OBJECTS) {
      return limit("A client may lock " + Limits.LOCKED_OBJECTS + " objects at most");
    } else if (objects > SMALL_HOLDER_OBJECTS && locks.pages() > PAGES_BEFORE_LARGE_HOLDERS) {
      return limit(
          "While the cluster's locks cover over %d pages, a client may lock %d objects at most"
              .formatted(PAGES_BEFORE_LARGE_HOLDERS, SMALL_HOLDER_OBJECTS));
    } else if (locks.pagesHeldBy(name) + pages > PAGES_PER_NAME) {
      return limit("The locks of " + name + " may cover " + PAGES_PER_NAME + " pages at most");
    } else if (locks.pages() + pages > MAX_PAGES) {
      return limit("The cluster's locks may cover " + MAX_PAGES + " pages at most");
    }
    return null;
  }

  private static Refused limit(String message) {
    return new Refused(Reason.LIMIT, message);
  }
}
