package dev.keelson.server.sequencer;

import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Admin;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a change that was held up from undoing a later one. Its ticket says how many changes had
 * been decided before it set out, and it is turned away if one on the same subject came after
 * those. Nothing is stored, since the next sequencer honours none of this one's tickets.
 *
 * <p>A client whose change to a claim is turned away, and again with a newer ticket, has the next
 * turn on that subject. Otherwise nearer clients could overtake it for ever. The newer ticket shows
 * that it is alive: late copies from a dead process take no turn.
 */
final class Tickets {
  /** Bounds the memory. Subjects that share a number only make each other ask again. */
  private static final int NAMED_SUBJECTS = 1 << 16;

  private static final int CLUSTER = NAMED_SUBJECTS;

  /** Time to fetch a ticket and send the change again. A turn that is not used costs this much. */
  private static final long TURN_MICROS = 5_000_000;

  private static final int MOST_TURNED_AWAY = 1 << 16;

  private record Attempt(long client, int subject) {}

  private record Turn(long client, long untilMicros) {}

  private final long sequencer;

  /** By subject, the value that {@link #changes} took with its last change. */
  private final Int2LongOpenHashMap lastChange = new Int2LongOpenHashMap();

  /** By subject, the only client whose change is let through for now. It may have lapsed. */
  private final Map<Integer, Turn> turns = new HashMap<>();

  /** Oldest first, the value of {@link #changes} when each was last turned away. */
  private final SequencedMap<Attempt, Long> turnedAway = new LinkedHashMap<>();

  /** How many ticketed changes this sequencer has decided. */
  private long changes;

  Tickets(long sequencer) {
    this.sequencer = sequencer;
  }

  Reply.Ticket issue() {
    return new Reply.Ticket(sequencer, changes);
  }

  /**
   * Why the change cannot be made now, or null.
   *
   * @param sender the client that will send it again if it is turned away, or 0
   */
  @Nullable Reply objection(
      Reply.Ticket ticket, Request.Sequenced change, String caller, long sender, long now) {
    if (ticket.sequencer() != sequencer) {
      return new Reply.Fenced();
    }
    OptionalInt subject = subjectOf(caller, change);
    if (subject.isEmpty()) {
      return null;
    }
    int key = subject.getAsInt();
    boolean isOvertaken = lastChange.get(key) > ticket.changes();
    if (sender != 0) {
      if (turns.get(key) instanceof Turn turn && turn.client != sender && now < turn.untilMicros) {
        return new Reply.Refused(Reply.Reason.OVERLOADED, "Another client is changing that claim");
      }
      Attempt attempt = new Attempt(sender, key);
      boolean triedAgain =
          turnedAway.remove(attempt) instanceof Long then && ticket.changes() >= then;
      turns.compute(
          key, (_, _) -> isOvertaken && triedAgain ? new Turn(sender, now + TURN_MICROS) : null);
      if (isOvertaken) {
        turnedAway.put(attempt, changes);
      }
      if (turnedAway.size() > MOST_TURNED_AWAY) {
        turnedAway.pollFirstEntry();
      }
    }
    return isOvertaken ? new Reply.Fenced() : null;
  }

  /**
   * A change counts even if it is refused or finds nothing to do, since its caller goes on. A
   * revocation does not: nothing can undo it, and one that must wait is asked for again and again.
   */
  void onDeciding(String caller, Request.Sequenced request) {
    if (!(request instanceof Admin.Revoke)) {
      subjectOf(caller, request).ifPresent(subject -> lastChange.put(subject, ++changes));
    }
  }

  private static OptionalInt subjectOf(String caller, Request.Sequenced request) {
    return switch (request) {
      case Admin.Allocate _, Admin.Provision _ -> OptionalInt.empty(); // They only use up pages.
      case Admin.Change _ -> OptionalInt.of(CLUSTER);
      case Request.Claims(ClaimCall.Change change) -> named(caller, change.name());
      case Request.KeepBaseline keep -> named("", keep.name());
      case Request.DropBaseline drop -> named("", drop.name());
      default -> OptionalInt.empty();
    };
  }

  private static OptionalInt named(String owner, String name) {
    return OptionalInt.of(Math.floorMod(Objects.hash(owner, name), NAMED_SUBJECTS));
  }
}
