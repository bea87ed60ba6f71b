package dev.keelson.server.replication;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What the replicated log drives. */
public interface StateMachine {
  /** The database's identity, or 0 before the first snapshot. */
  long identity();

  /** The nodes of the main site, which all follow the log. */
  List<Integer> members();

  /** Those of the second site. They are sent only what is committed. */
  default List<Integer> mirrors() {
    return List.of();
  }

  /**
   * Applies a committed entry, and returns what the log should keep of it for nodes that lag. That
   * may be less, if a node can get the rest in another way.
   */
  byte[] apply(byte[] data);

  /** Applies a change of the voters. The state only keeps their count, for its snapshots. */
  void applyVoterChanges(long changes);

  long voterChanges();

  /** Is told the term of every committed entry, also of one without data. */
  default void applyTerm(long term, boolean isData) {}

  /** Names this stretch of the history. Each leader's first data begins a new one. */
  long epoch();

  /** Whether the state is known to have passed through that epoch. */
  boolean hasPassedThrough(long epoch);

  /** Captures the present state, to be encoded later on any thread. */
  Supplier<byte[]> capture();

  /** Whether a captured state is known to lack some of this one, or of these later entries. */
  default boolean isLostIn(byte[] state, Stream<byte[]> entries) {
    return false;
  }

  /** Replaces the state with a later one. The log still has the entries that it replaces. */
  void restore(byte[] state);
}
