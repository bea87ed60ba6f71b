package dev.keelson.simulation.oracle;

import dev.keelson.client.Outcome;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.Workstation;
import java.util.ArrayList;
import java.util.List;

/** One call of the client library that runs a body, perhaps several times. */
public final class Operation {
  /** What the call promises about the run that it returns from. */
  public enum Kind {
    /** It saw every commit acknowledged before the call. */
    READ,
    /** All that it read was still current after the body ended. */
    UPDATE,
    /**
     * It saw every commit acknowledged its maximum age before the call, its client's own commits,
     * and all that its client's earlier calls of this kind saw.
     */
    RECENT,
    /** Only that it saw one store snapshot. */
    OFFLINE
  }

  enum Ending {
    /** It is under way, or its client crashed. */
    NONE,
    RETURNED,
    /** The body's own exception reached the caller. */
    THREW,
    FAILED,
    IN_DOUBT
  }

  final Oracle oracle;
  final Kind kind;
  final Workstation workstation;
  final List<Run> runs = new ArrayList<>();
  final long beganAt;
  Ending ending = Ending.NONE;
  long endedAt = Long.MAX_VALUE;
  long toldNumber;

  /** For {@link Kind#RECENT}: the last tick that was its maximum age before the call. */
  long agedAt;

  /** Whether its caller was left in doubt, so that only others may know how it ended. */
  boolean wasInDoubt;

  private final long beganMicros;

  Operation(Oracle oracle, Kind kind, Workstation workstation, long beganMicros) {
    this.oracle = oracle;
    this.kind = kind;
    this.workstation = workstation;
    this.beganMicros = beganMicros;
    this.beganAt = oracle.tick();
  }

  public Run newRun() {
    runs.add(oracle.newRun(this));
    return runs.getLast();
  }

  /** The call returned, with this commit number or, if it gave none, 0. */
  public void returned(long commitNumber) {
    toldNumber = commitNumber;
    end(Ending.RETURNED);
  }

  public void threw() {
    end(Ending.THREW);
  }

  /** The caller was told that it had no effect. */
  public void failed() {
    end(Ending.FAILED);
  }

  public void inDoubt() {
    wasInDoubt = true;
    end(Ending.IN_DOUBT);
  }

  /** Somebody has asked what became of it. */
  public void resolved(Outcome outcome) {
    switch (outcome) {
      case Outcome.Committed committed -> returned(committed.commitNumber());
      case Outcome.Aborted _ -> failed();
      case Outcome.Unknown _ -> {
        if (!oracle.wasRewound()) {
          throw new Violation("outcome", this + " resolves to unknown");
        }
      }
    }
  }

  @Override
  public String toString() {
    return "%s by %s at %.6f (%s)".formatted(kind, workstation, beganMicros / 1e6, ending);
  }

  private void end(Ending how) {
    ending = how;
    endedAt = oracle.tickAtEnd();
    oracle.count(kind + " " + how);
  }
}
