package dev.keelson.server.wire;

/** Who a client is, and what it may do. Without TLS, every client is an admin. */
public record Principal(String name, Role role) {
  /** Each role may do what those before it may. */
  public enum Role {
    READER,
    WRITER,
    ADMIN
  }

  public boolean may(Role needed) {
    return role.compareTo(needed) >= 0;
  }
}
