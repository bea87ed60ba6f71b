package dev.keelson.server.wire;

/**
 * What a node's work has taken in about the last second.
 *
 * @param roundTripMicros to its peers: the quickest, which neither a slow peer nor a busy moment
 *     moves
 * @param resentPerMille of the packets that it sent to other nodes
 * @param stallMicros how late its core's timer has run, in four pulses of five
 * @param cpuPercent how much it uses of all the CPU that it could, see {@code Host.cpuPercent}
 * @param bytesPerSecond what it sends or, if more, receives
 * @param fsyncMicros from appending to its log until that is durable
 * @param feedLagMicros how long after its peers it applies the sequencer's log
 */
public record Vitals(
    long roundTripMicros,
    long resentPerMille,
    long stallMicros,
    long cpuPercent,
    long bytesPerSecond,
    long fsyncMicros,
    long feedLagMicros) {
  /** Whether the node has been in touch for long enough to have measured its round trips. */
  public boolean isComplete() {
    return roundTripMicros > 0;
  }
}
