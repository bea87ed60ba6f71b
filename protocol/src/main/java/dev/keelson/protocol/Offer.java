package dev.keelson.protocol;

import java.util.Arrays;
import java.util.function.ToIntFunction;

/** The versions of the client protocol and of the peer protocol that one side can speak. */
public record Offer(Range client, Range peer) {
  static final int BYTES = 4;

  /** All that this build speaks. */
  public static final Offer ALL = ofNodeAt(FormatVersion.NEWEST);

  /** From one version through another. */
  public record Range(int oldest, int newest) {
    @Override
    public String toString() {
      return oldest == newest ? String.valueOf(newest) : oldest + " to " + newest;
    }
  }

  /**
   * A node's offer. It gives clients nothing past the cluster version, since the nodes that it
   * passes their requests to may run an older release.
   */
  public static Offer ofNodeAt(FormatVersion cluster) {
    FormatVersion oldest = FormatVersion.OLDEST_WRITTEN;
    return new Offer(
        new Range(oldest.clientProtocol(), cluster.clientProtocol()),
        new Range(oldest.peerProtocol(), FormatVersion.NEWEST.peerProtocol()));
  }

  /** From the end of a preamble. */
  public static Offer of(byte[] bytes) {
    Input in = new Input(bytes, bytes.length - BYTES, BYTES);
    return new Offer(
        new Range(in.readByte(), in.readByte()), new Range(in.readByte(), in.readByte()));
  }

  /** The newest that both offer. Throws {@link MalformedException} if there is none. */
  public FormatVersion clientVersionWith(Offer other) {
    return agree(client, other.client, FormatVersion::clientProtocol);
  }

  /** Like {@link #clientVersionWith}, between two nodes. */
  public FormatVersion peerVersionWith(Offer other) {
    return agree(peer, other.peer, FormatVersion::peerProtocol);
  }

  void write(Output out) {
    for (int version : new int[] {client.oldest, client.newest, peer.oldest, peer.newest}) {
      out.writeByte(version);
    }
  }

  private static FormatVersion agree(Range own, Range other, ToIntFunction<FormatVersion> number) {
    int newest = Math.min(own.newest, other.newest);
    if (newest < Math.max(own.oldest, other.oldest)) {
      throw new MalformedException(
          "%s%s, and this side (Keelson %s) %s. Upgrade %s"
              .formatted(
                  Wire.OTHER_VERSION,
                  other,
                  ReleaseNumber.CURRENT,
                  own,
                  own.newest < other.newest
                      ? "this side"
                      : "the other side. If that is a cluster at version 0.5, stop all its nodes, and start them with the new release"));
    }
    return Arrays.stream(FormatVersion.values())
        .filter(version -> number.applyAsInt(version) == newest)
        .findFirst()
        .orElseThrow();
  }
}
