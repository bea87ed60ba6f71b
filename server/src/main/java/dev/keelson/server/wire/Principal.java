package dev.keelson.server.wire;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Since;

/**
 * Who a client is, and what it may do. Without TLS, every client is an admin.
 *
 * @param isSite whether it has a site node's certificate, which counts only while the database
 *     lists that site
 * @param otherDatabase the database that its certificate names, if it is a node of another; -1 if
 *     it is one and names none; else 0
 * @param isIssuedHere whether its certificate names this database. Only its gateway knows.
 * @param isOnThisMachine whether it runs on the machine of its gateway, which alone knows
 * @param group the one to whose areas it is restricted, or empty
 * @param key names its certificate's key, which can be revoked by itself; or is empty
 */
public record Principal(
    String name,
    Role role,
    @Since(value = FormatVersion.V0_6, droppable = true) boolean isSite,
    @Since(value = FormatVersion.V0_6, droppable = true) long otherDatabase,
    @Since(value = FormatVersion.V0_7, droppable = true) boolean isIssuedHere,
    @Since(value = FormatVersion.V0_7, droppable = true) boolean isOnThisMachine,
    @Since(FormatVersion.V0_7) String group,
    @Since(value = FormatVersion.V0_7, droppable = true) String key) {
  /** One without a certificate, which only a node on loopback takes. */
  public Principal(String name, Role role) {
    this(name, role, false, 0, true, true, "", "");
  }

  /** Each role may do what those before it may. */
  public enum Role {
    READER,
    WRITER,
    ADMIN
  }

  public boolean isRestricted() {
    return !group.isEmpty();
  }

  public boolean may(Role needed) {
    return role.compareTo(needed) >= 0;
  }
}
