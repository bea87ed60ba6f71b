package dev.keelson.protocol;

/** The first frame on a connection, which says who is calling. */
public sealed interface Hello {
  /** A workstation or a tool. A certificate's name overrides this one. */
  @Tag(1)
  record Client(String name) implements Hello {}

  /**
   * Another node, which is answered with the called node's own hello. From then on it only sends.
   *
   * @param address where it can be called back
   * @param bulk whether this is its connection for large messages
   */
  @Tag(2)
  record Peer(int node, String address, boolean bulk) implements Hello {}
}
