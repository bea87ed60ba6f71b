package dev.keelson.simulation.oracle;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.simulation.world.Violation;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What became of each commit request, as gateways have said, whether or not a client heard it. All
 * that they say of one request must agree.
 */
final class Fates {
  /** One request to commit a run. */
  static final class Fate {
    private static final long UNDECIDED = -1;
    private static final long ABORTED = 0;

    final TxId id;
    final Request.Commit request;
    final Run run;
    final long sentAt;
    final long sentMicros;
    long number = UNDECIDED;

    /** When a gateway first told what became of it. */
    long answeredMicros;

    private Fate(Request.Commit request, Run run, long sentAt, long sentMicros) {
      this.id = request.id();
      this.request = request;
      this.run = run;
      this.sentAt = sentAt;
      this.sentMicros = sentMicros;
    }
  }

  private final Map<TxId, Fate> fates = new LinkedHashMap<>();
  private boolean historyWasLost;

  void sent(Request.Commit request, Run run, long tick, long micros) {
    if (fates.put(request.id(), new Fate(request, run, tick, micros)) != null) {
      throw new Violation("outcome", request.id() + " is sent twice");
    }
  }

  void answered(Request request, Reply reply, long micros) {
    Fate fate =
        switch (request) {
          case Request.Commit commit -> fates.get(commit.id());
          case Request.Resolve resolve -> fates.get(resolve.id());
          default -> null;
        };
    long number =
        switch (reply) {
          case Reply.Committed committed -> committed.number();
          case Reply.Conflict _, Reply.MustReserve _, Reply.MustWait _, Reply.Fenced _ ->
              Fate.ABORTED;
          case Reply.Refused _ when request instanceof Request.Commit -> Fate.ABORTED;
          case Reply.Unknown _
              when historyWasLost
                  && request instanceof Request.Resolve
                  && fate != null
                  && fate.number == Fate.UNDECIDED ->
              Fate.ABORTED;
          default -> Fate.UNDECIDED;
        };
    if (fate == null || number == Fate.UNDECIDED) {
      return;
    }
    if (fate.number != Fate.UNDECIDED && fate.number != number) {
      throw new Violation(
          "outcome",
          "%s had the number %d (0 is none), and now %s".formatted(fate.id, fate.number, reply));
    }
    if (fate.number == Fate.UNDECIDED) {
      fate.answeredMicros = micros;
    }
    fate.number = number;
  }

  List<Fate> undecided() {
    return fates.values().stream().filter(fate -> fate.number == Fate.UNDECIDED).toList();
  }

  /** In order of commit number. */
  List<Fate> committed() {
    return fates.values().stream()
        .filter(fate -> fate.number > 0)
        .sorted(Comparator.comparingLong(fate -> fate.number))
        .toList();
  }

  /** Every disk has been rolled back, so some clients still send under ids that nobody knows. */
  void onHistoryLost() {
    historyWasLost = true;
    fates.clear();
  }
}
