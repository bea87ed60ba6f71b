package dev.keelson.server.sequencer;

import dev.keelson.server.sequencer.Reservation.State;
import dev.keelson.server.sequencer.ReservationIndex.Entry;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the request of a distant or long update ceases to stand aside. Until then it holds
 * up no quick one, so no quick request waits behind a queue of slow ones.
 *
 * <p>It first waits for the slow holders that it clashes with. It then goes at once if no quick
 * request wants its objects, and none of them is {@linkplain ContestedObjects contested}. Otherwise
 * it needs a {@linkplain SlowRounds round}. The oldest are looked at first, so all get through.
 */
final class SlowAdmission {
  private final ReservationIndex index;
  private final SlowRounds rounds;
  private final ContestedObjects contested = new ContestedObjects();

  SlowAdmission(ReservationIndex index, SlowRounds rounds) {
    this.index = index;
    this.rounds = rounds;
  }

  /**
   * Tells whether a request may go now. If not, it waits for the next round, or for the one that
   * {@code waitFor} is given, or for whichever comes first.
   */
  boolean tryToAdmit(Reservation request, long now, Consumer<Reservation> waitFor) {
    request.needsRound = contested.includeAnyOf(request, now);
    if (index.findClash(request, (own, other) -> waitsForSlow(own, other, now))
        instanceof Reservation slow) {
      waitFor.accept(slow);
      return false;
    }
    Reservation quick =
        request.needsRound
            ? null
            : index.findClash(request, (own, other) -> meetsQuick(own, other, now));
    if (quick == null && !request.needsRound) {
      return true;
    } else if (!rounds.admits(request, now)) {
      rounds.await(request, now);
      if (quick != null) {
        waitFor.accept(quick);
      }
      return false;
    } else if (findImpassable(request, now) instanceof Reservation earlier) {
      waitFor.accept(earlier);
      return false;
    }
    request.round = rounds.number(now);
    index.findClash(
        request,
        (own, other) -> {
          if (meetsQuick(own, other, now) && other.reservation.state != State.HELD) {
            onHeldUp(other, own, request, now);
          }
          return false;
        });
    return true;
  }

  /** A quick request waits for a slow one, because of its clash with the other entry. */
  void onHeldUp(Entry entry, Entry other, Reservation slow, long now) {
    Reservation quick = entry.reservation;
    if (!quick.wasHeldUp) {
      quick.wasHeldUp = true;
      contested.onWait(entry.pageId(), entry.slotsWrittenWith(other), now, slow.slowMicros);
    }
    if (!slow.isCommitting()
        && (slow.round != 0 || slow.wasInTheWay || contested.includeAnyOf(slow, now))) {
      rounds.onInTheWay(slow, now);
      quick.round = quick.round == 0 ? rounds.number(now) : quick.round;
    }
  }

  /**
   * Of two entries that clash, whether the first stands aside for the other because that is slow.
   */
  private boolean waitsForSlow(Entry ownEntry, Entry otherEntry, long now) {
    Reservation own = ownEntry.reservation;
    Reservation other = otherEntry.reservation;
    if (!other.isSlow() || other.hasExpired(now)) {
      return false;
    } else if (other.isCommitting()) {
      return Reservation.waitsFor(ownEntry, otherEntry);
    }
    return other.state == State.ASIDE
        ? Reservation.waitsForHolder(otherEntry, ownEntry) && leavesRoomFor(own, other, now)
        : Reservation.waitsForHolder(ownEntry, otherEntry);
  }

  /**
   * Whether a slow request gives way to an older one that also stands aside. It never does to one
   * that itself gives way, since such chains would leave most of an office idle.
   */
  private boolean leavesRoomFor(Reservation own, Reservation other, long now) {
    if (other.arrival > own.arrival
        || (other.blocker != null && other.blocker.state == State.ASIDE)) {
      return false;
    }
    return other.needsRound
        ? (other.blocker == null || own.mayNotPass(other)) && rounds.wouldOverlapNext(own, now)
        : own.mayNotPass(other);
  }

  /** Of two entries that clash, whether the other is quick, and either would wait for the other. */
  private static boolean meetsQuick(Entry own, Entry other, long now) {
    Reservation quick = other.reservation;
    return !quick.isSlow()
        && !quick.hasExpired(now)
        && (quick.state == State.HELD
            ? Reservation.waitsForHolder(own, other)
            : !Reservation.goesBeside(own, other));
  }

  /**
   * No member waits for what another slow holder holds up, and no quick request for two rounds.
   * Latecomers may, since in a backlog each round leaves new ones behind.
   */
  private @Nullable Reservation findImpassable(Reservation request, long now) {
    long round = rounds.number(now);
    return index.findClash(
        request,
        (own, other) ->
            meetsQuick(own, other, now)
                && (goesBeforeRound(other.reservation, request, now)
                    || (other.reservation.wasHeldUp
                        && ((other.reservation.round != 0
                                && other.reservation.round != round
                                && !other.reservation.isLatecomerTo(request))
                            || Reservation.waitsInRoundFor(own, other)))));
  }

  /**
   * Whether a quick request is a commit that has waited for more than short readers, so that a
   * round would be its second long wait. None counts that came after the slow request was due, so a
   * stream of them cannot keep that out.
   */
  private boolean goesBeforeRound(Reservation quick, Reservation slow, long now) {
    return quick.isCommitting()
        && now - quick.askedMicros > Reservations.SHORT_HOLD_MICROS
        && !rounds.isUnderWay(now)
        && quick.askedMicros < Math.max(slow.askedMicros, rounds.nextRoundMicros());
  }
}
