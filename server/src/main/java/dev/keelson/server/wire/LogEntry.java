package dev.keelson.server.wire;

import dev.keelson.protocol.Tag;
import java.util.List;

/** An entry of the sequencer's replicated log. */
public record LogEntry(long term, Body body) {
  /** What an entry holds. */
  public sealed interface Body {}

  /** An encoded {@link Batch}. */
  @Tag(1)
  public record Data(byte[] bytes) implements Body {}

  /**
   * The voters from this entry on. They differ from those before by one node at most.
   *
   * @param changes how often the voters have changed, this time included. The change before is
   *     committed.
   */
  @Tag(4)
  public record Voters(List<Integer> nodes, long changes) implements Body {}

  /** {@link Voters} as data folder formats 3 and 4 stored it. */
  @Tag(2)
  public record UncountedVoters(List<Integer> nodes) implements Body {}

  /** Holds nothing. It opens a term, or is what a restarted node must hold before it counts. */
  @Tag(3)
  public record Marker() implements Body {}

  /** About how much memory the entry takes. */
  public int weight() {
    return 64 + (body instanceof Data data ? data.bytes.length : 0);
  }
}
