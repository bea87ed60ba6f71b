package dev.keelson.server.sequencer;

import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Admin;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Objects;
import java.util.OptionalInt;

/**
 * Keeps a change that was held up from undoing a later one. Its ticket says how many changes had
 * been decided before it set out, and it is turned away if one on the same subject came after
 * those. Nothing is stored, since the next sequencer honours none of this one's tickets.
 */
final class Tickets {
  /** Bounds the memory. Subjects that share a number only make each other ask again. */
  private static final int CLAIM_SUBJECTS = 1 << 16;

  private static final int CLUSTER = CLAIM_SUBJECTS;

  private final long sequencer;

  /** By subject, the value that {@link #changes} took with its last change. */
  private final Int2LongOpenHashMap lastChange = new Int2LongOpenHashMap();

  private long changes;

  Tickets(long sequencer) {
    this.sequencer = sequencer;
  }

  Reply.Ticket issue() {
    return new Reply.Ticket(sequencer, changes);
  }

  boolean admits(Reply.Ticket ticket, String caller, Request.Ordered change) {
    return ticket.sequencer() == sequencer
        && subjectOf(caller, change).stream()
            .allMatch(subject -> lastChange.get(subject) <= ticket.changes());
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
      case Request.Claims(ClaimCall.Change change) ->
          OptionalInt.of(Math.floorMod(Objects.hash(caller, change.name()), CLAIM_SUBJECTS));
      default -> OptionalInt.empty();
    };
  }
}
