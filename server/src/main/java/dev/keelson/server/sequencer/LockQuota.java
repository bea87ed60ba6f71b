package dev.keelson.server.sequencer;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.Locks;
import dev.keelson.server.limits.SequencerLimits;
import org.jspecify.annotations.Nullable;

/**
 * Shares out the memory for locks, which is counted in pages. Large holders are refused first, and
 * then the busiest name, so neither one client nor one user's many clients can shut the rest out.
 */
final class LockQuota {

  private LockQuota() {}

  /** The client's own limit if the lock would pass it, whatever others hold. Otherwise null. */
  static @Nullable Refused checkOwn(Locks locks, Request.Lock request) {
    return objectsAfter(locks, request) > Limits.LOCKED_OBJECTS
        ? limit("A client may lock " + Limits.LOCKED_OBJECTS + " objects at most")
        : null;
  }

  /** The limit that the lock would pass together with other clients' locks, or null. */
  static @Nullable Refused checkShared(Locks locks, String name, Request.Lock request) {
    return checkPages(locks, name, request, locks.pages(), locks.pagesHeldBy(name))
            instanceof Refused refusal
        ? refusal
        : locks.checkRoomForHolder(request.client());
  }

  /** The limit on pages that the lock would pass even if all lapsed locks were ended, or null. */
  static @Nullable Refused checkWithoutLapsed(Locks locks, String name, Request.Lock request) {
    return checkPages(
        locks,
        name,
        request,
        locks.pages() - locks.lapsedPages(_ -> true),
        locks.pagesHeldBy(name) - locks.lapsedPages(name::equals));
  }

  private static @Nullable Refused checkPages(
      Locks locks, String name, Request.Lock request, int allPages, int pagesOfName) {
    int pages = request.objects().pageCount();
    if (objectsAfter(locks, request) > SequencerLimits.SMALL_HOLDER_OBJECTS
        && allPages > SequencerLimits.LOCKED_PAGES_FOR_LARGE_HOLDERS) {
      return limit(
          "While the cluster's locks cover over %d pages, a client may lock %d objects at most"
              .formatted(
                  SequencerLimits.LOCKED_PAGES_FOR_LARGE_HOLDERS,
                  SequencerLimits.SMALL_HOLDER_OBJECTS));
    } else if (pagesOfName + pages > SequencerLimits.MAX_LOCKED_PAGES_PER_NAME) {
      return limit(
          "The locks of "
              + name
              + " may cover "
              + SequencerLimits.MAX_LOCKED_PAGES_PER_NAME
              + " pages at most");
    } else if (allPages + pages > SequencerLimits.MAX_LOCKED_PAGES) {
      return limit(
          "The cluster's locks may cover " + SequencerLimits.MAX_LOCKED_PAGES + " pages at most");
    }
    return null;
  }

  private static int objectsAfter(Locks locks, Request.Lock request) {
    return locks.objectsHeldBy(request.client()) + request.objects().size();
  }

  private static Refused limit(String message) {
    return new Refused(Reason.LIMIT, message);
  }
}
