package dev.keelson.server.wire;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Since;

/**
 * Who a client is, and what it may do. Without TLS, every client is an admin.
 *
 * @param isSite whether it has a site node's certificate, which counts only while the database
 *     lists that site
 */
public record Principal(
    String name, Role role, @Since(value = FormatVersion.V0_6, droppable = true) boolean isSite) {
  public Principal(String name, Role role) {
    this(name, role, false);
  }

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
