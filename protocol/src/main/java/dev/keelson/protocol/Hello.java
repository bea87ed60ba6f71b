package dev.keelson.protocol;

/**
 * The first frame on a connection, which says who is calling. It is sent before a version is agreed
 * on, so it can never change.
 */
public sealed interface Hello {
  /** A workstation or a tool. A certificate's name overrides this one. */
  @Tag(1)
  record Client(String name, ReleaseNumber release) implements Hello {
    public Client(String name) {
      this(name, ReleaseNumber.CURRENT);
    }
  }

  /**
   * Another node, which is answered with the called node's own hello. Then either may send.
   *
   * @param address where it can be called back
   * @param bulk whether this is its connection for large messages
   * @param run a random number that names this start of the node's process
   */
  @Tag(2)
  record Peer(int node, String address, boolean bulk, long run) implements Hello {}

  /**
   * A node that calls its own address, to learn whether another process runs as that node, or
   * another node's, to learn whether that is there. It is answered in kind, and nothing follows.
   *
   * @param database the identity of its database, or 0 while it has none
   */
  @Tag(3)
  record Namesake(int node, long database, long run) implements Hello {}
}
