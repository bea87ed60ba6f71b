package dev.keelson.server.sequencer;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.Locks;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.wire.Owner;
import org.jspecify.annotations.Nullable;

/**
 * Shares out the memory for locks, which is counted in pages. Large holders are refused first, and
 * then the busiest name, so neither one client nor one user's many clients can shut the rest out.
 * Groups are counted apart from all others, and so take none of their room.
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
  static @Nullable Refused checkShared(Locks locks, Owner owner, Request.Lock request) {
    return checkPages(locks, owner, request, locks.pagesBeside(owner), locks.pagesHeldBy(owner))
            instanceof Refused refusal
        ? refusal
        : locks.checkRoomForHolder(request.client());
  }

  /** The limit on pages that the lock would pass even if all lapsed locks were ended, or null. */
  static @Nullable Refused checkWithoutLapsed(Locks locks, Owner owner, Request.Lock request) {
    return checkPages(
        locks,
        owner,
        request,
        locks.pagesBeside(owner)
            - locks.lapsedPages(other -> other.isInGroup() == owner.isInGroup()),
        locks.pagesHeldBy(owner)
            - locks.lapsedPages(other -> Locks.accountOf(other).equals(Locks.accountOf(owner))));
  }

  private static @Nullable Refused checkPages(
      Locks locks, Owner owner, Request.Lock request, int allPages, int pagesOfName) {
    int pages = request.objects().pageCount();
    int most =
        owner.isInGroup()
            ? SequencerLimits.MAX_LOCKED_PAGES_PER_GROUP
            : SequencerLimits.MAX_LOCKED_PAGES_PER_NAME;
    if (objectsAfter(locks, request) > SequencerLimits.SMALL_HOLDER_OBJECTS
        && allPages > SequencerLimits.LOCKED_PAGES_FOR_LARGE_HOLDERS) {
      return limit(
          "While the cluster's locks cover over %d pages, a client may lock %d objects at most"
              .formatted(
                  SequencerLimits.LOCKED_PAGES_FOR_LARGE_HOLDERS,
                  SequencerLimits.SMALL_HOLDER_OBJECTS));
    } else if (pagesOfName + pages > most) {
      return limit(
          "The locks of %s may cover %d pages at most"
              .formatted(owner.isInGroup() ? "the group " + owner.group() : owner.name(), most));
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
