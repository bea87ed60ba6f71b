package dev.keelson.simulation.world;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;

/** Each node's one way to the network, which all its connections share in both directions. */
public final class Cards {
  /**
   * What a card's work costs. A send counts as more than one packet if TCP acknowledges it
   * separately.
   *
   * @param reportedBytesPerSecond the traffic that each node reports to its peers. That of a busy
   *     real node excuses its slow round trips
   */
  public record Costs(
      double microsPerByte,
      double microsPerPacket,
      double clientPackets,
      double peerPackets,
      long reportedBytesPerSecond) {}

  private final World world;
  private final Costs costs;
  private final Int2DoubleOpenHashMap freeMicros = new Int2DoubleOpenHashMap();
  private final Int2DoubleOpenHashMap busyMicros = new Int2DoubleOpenHashMap();

  public Cards(World world, Costs costs) {
    this.world = world;
    this.costs = costs;
  }

  /** How long this node's card has been at work. */
  public double busyMicros(int node) {
    return busyMicros.get(node);
  }

  long reportedBytesPerSecond() {
    return costs.reportedBytesPerSecond();
  }

  /** What a message costs each card that it passes. */
  double workMicros(int from, int to, int bytes, boolean startsPacket) {
    double packets =
        Cluster.isNode(from) && Cluster.isNode(to) ? costs.peerPackets() : costs.clientPackets();
    return bytes * costs.microsPerByte() + (startsPacket ? packets * costs.microsPerPacket() : 0);
  }

  /** Queues work at a site's card, and returns how long from now until it is done. */
  long queue(int site, double workMicros) {
    if (!Cluster.isNode(site)) {
      return 0;
    }
    busyMicros.addTo(site, workMicros);
    freeMicros.put(site, Math.max(freeMicros.get(site), (double) world.nowMicros()) + workMicros);
    return (long) freeMicros.get(site) - world.nowMicros();
  }
}
