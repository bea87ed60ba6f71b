package dev.keelson.server.sequencer;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import dev.keelson.server.support.Context;
import dev.keelson.server.support.Counter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reservations, and the commits that wait for them. All of it is soft state: a turn only makes a
 * conflict unlikely, and validation still decides.
 *
 * <p>A request gets all its objects at once, when it clashes with no holder and with no request
 * ahead of it in one total order, so there is no deadlock. First come, first served would let one
 * writer of a hot object through for each batch of its readers. So there are two kinds of turn:
 *
 * <ul>
 *   <li>A <em>quick</em> one takes its place in the order as it arrives.
 *   <li>A <em>patient</em> one first waits, holding up no quick one, for the patient turns that it
 *       clashes with. It may pass one that cannot go yet, but each is passed only so often. Only
 *       then does it take a place, and that lies a few times its own length in the future, on a
 *       boundary that it shares with others of its length.
 * </ul>
 *
 * <p>That makes rounds. Readers go together whenever no writer waits, and none of them waits for
 * another meanwhile, so a writer waits for one reader's length and the writers before it. Writers
 * that never let up lose their lead at each boundary, to all the readers that are due.
 *
 * <p>Once writers queue, readers would fall between every two of them, and each would add its
 * length to the queue. So a reader takes the place of one that is overdue and no shorter, if there
 * is one.
 */
final class Turns {
  private static final long LEASE_MICROS = Limits.RESERVATION_LEASE_MILLIS * 1000;
  private static final long LIFE_MICROS = Limits.RESERVATION_LIFE_MILLIS * 1000;
  private static final long LONGEST_ROUND_MICROS = 1 << 21;
  private static final long SHORT_ROUND_MICROS = 1 << 16;

  private static final int MAX_READERS_SEEN = 64;
  private static final int MAX_CLAIMS = 1 << 20;
  private static final int MAX_TURNS = 1 << 14;

  /** Hears what becomes of a request, once. */
  interface Waiter {
    void onTurn(boolean granted);
  }

  /** Hears of a short turn that is held while another waits for it. */
  interface Bottleneck {
    void onHoldingUp(int gateway, long[] writtenPages);
  }

  private final Context context;
  private final Bottleneck bottleneck;
  private final Long2ObjectLinkedOpenHashMap<Turn> reservations =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Claims claims = new Claims();

  /** The waiting turns that may have become free. */
  private final PriorityQueue<Turn> unexamined = new PriorityQueue<>(Turn.ORDER);

  private long arrivals;

  private int turnCount;

  Turns(Context context, Bottleneck bottleneck) {
    this.context = context;
    this.bottleneck = bottleneck;
  }

  /** Asks for a reservation. Asking again only replaces the waiter. */
  void reserve(String owner, int gateway, Request.Reserve request, Waiter waiter) {
    Turn turn = reservations.get(request.reservation());
    if (turn == null) {
      turn = new Turn(request.reservation(), owner, ++arrivals, waiter);
      turn.leaseMicros = context.now() + LEASE_MICROS;
      turn.gateway = gateway;
      turn.roundMicros = roundMicros(request.holdMillis());
      if (enqueue(turn, request.shared(), request.exclusive())) {
        reservations.put(turn.id, turn);
        context.count(Counter.RESERVATIONS);
      }
    } else if (!turn.owner.equals(owner)) {
      waiter.onTurn(false);
    } else if (turn.granted) {
      turn.gateway = gateway;
      waiter.onTurn(true);
    } else {
      turn.gateway = gateway;
      turn.waiter = waiter;
    }
  }

  /** Whether a holder has reserved one of these objects. */
  boolean isReserved(long[] ids) {
    for (long id : ids) {
      if (claims.isHeld(id)) {
        return true;
      }
    }
    return false;
  }

  /** Makes a commit wait for its turn at the objects that it writes. */
  void park(ObjectSet writes, Waiter waiter) {
    enqueue(new Turn(0, "", ++arrivals, waiter), ObjectSet.EMPTY, writes);
    context.count(Counter.COMMITS_PARKED);
  }

  void renew(String owner, long reservation) {
    if (reservations.get(reservation) instanceof Turn turn && turn.owner.equals(owner)) {
      turn.leaseMicros = context.now() + LEASE_MICROS;
    }
  }

  /** Ends a reservation, and returns whether it was being held. */
  boolean release(String owner, long reservation) {
    if (reservations.get(reservation) instanceof Turn turn && turn.owner.equals(owner)) {
      end(turn);
      return turn.granted;
    }
    return false;
  }

  /** Grants whatever has become free. */
  void step() {
    while (unexamined.poll() instanceof Turn turn) {
      if (turn.ended) {
        continue;
      }
      Turn blocker = lastBlockerOf(turn);
      if (blocker != null) {
        blocker.blocked.add(turn);
        if (blocker.granted && blocker.blocked.size() == 1) {
          reportHoldingUp(blocker);
        }
      } else if (turn.placeMicros == Turn.NO_PLACE) {
        place(turn);
      } else {
        grant(turn);
      }
    }
  }

  void lapseSilentHolders() {
    long now = context.now();
    lapse(turn -> now > Math.min(turn.leaseMicros, turn.lifeMicros));
  }

  /** A commit that was lost with its gateway would otherwise hold its turn for a whole lease. */
  void onGatewayLost(int gateway) {
    lapse(turn -> turn.gateway == gateway);
  }

  private void lapse(Predicate<Turn> which) {
    for (Turn turn : List.copyOf(reservations.values())) {
      if (which.test(turn)) {
        end(turn);
        context.count(Counter.RESERVATIONS_LAPSED);
      }
    }
  }

  private boolean enqueue(Turn turn, ObjectSet shared, ObjectSet exclusive) {
    if (claims.count() + shared.pageCount() + exclusive.pageCount() > MAX_CLAIMS
        || turnCount >= MAX_TURNS) {
      turn.waiter.onTurn(false);
      return false;
    }
    claims.add(turn, shared, exclusive);
    if (turn.roundMicros == 0) {
      takePlace(turn, context.now());
    }

    turnCount++;
    unexamined.add(turn);
    return true;
  }

  /** A power of two, so that rounds nest, which leaves quick turns three quarters of the time. */
  private static long roundMicros(long holdMillis) {
    long holdMicros = Math.clamp(holdMillis, 0, Limits.RESERVATION_LIFE_MILLIS) * 1000;
    return Math.min(Long.highestOneBit(8 * holdMicros), LONGEST_ROUND_MICROS);
  }

  /** Of the turns that this one must wait for, the one likely to end last; or null. */
  private @Nullable Turn lastBlockerOf(Turn turn) {
    @Nullable Turn[] last = {null};
    claims.forEachClash(
        turn,
        other -> {
          if (turn.waitsFor(other) && (last[0] == null || Turn.ORDER.compare(other, last[0]) > 0)) {
            last[0] = other;
          }
        });
    return last[0];
  }

  /** Gives a patient turn its place, ahead of any earlier ones that still cannot have theirs. */
  private void place(Turn turn) {
    Set<Turn> passed = new HashSet<>();
    claims.forEachClash(
        turn,
        other -> {
          if (other.arrival < turn.arrival && passed.add(other)) {
            other.timesPassed++;
          }
        });
    long round = turn.roundMicros;
    takePlace(turn, Math.ceilDiv(context.now() + round / 2, round) * round);
    unexamined.add(turn);
  }

  /** Its own place, or the earliest of an overdue turn that waits to read the same object. */
  private void takePlace(Turn turn, long ownMicros) {
    long now = context.now();
    long place =
        claims
            .fellowReaders(turn, MAX_READERS_SEEN)
            .filter(
                reader ->
                    !reader.granted
                        && !reader.joined
                        && reader.roundMicros >= turn.roundMicros
                        && reader.placeMicros < now)
            .mapToLong(reader -> reader.placeMicros)
            .reduce(ownMicros, Math::min);
    turn.placeMicros = place;
    turn.joined = place != ownMicros;
  }

  private void grant(Turn turn) {
    turn.granted = true;
    turn.lifeMicros = context.now() + LIFE_MICROS;
    if (turn.id == 0) {
      end(turn);
    } else if (!turn.blocked.isEmpty()) {
      reportHoldingUp(turn);
    }
    turn.waiter.onTurn(true);
  }

  private void reportHoldingUp(Turn turn) {
    if (turn.roundMicros <= SHORT_ROUND_MICROS) {
      bottleneck.onHoldingUp(
          turn.gateway,
          turn.claims.stream()
              .filter(claim -> claim.exclusive() != 0)
              .mapToLong(Claims.Claim::page)
              .toArray());
    }
  }

  private void end(Turn turn) {
    reservations.remove(turn.id);
    claims.remove(turn);
    turnCount--;
    turn.ended = true;
    unexamined.addAll(turn.blocked);
    if (!turn.granted) {
      turn.waiter.onTurn(false);
    }
  }
}
