package dev.keelson.server.wire;

/**
 * Who holds a lock or a claim. People in different groups may have the same name.
 *
 * @param group empty for credentials with a role
 */
public record Owner(String name, String group) {
  public boolean isInGroup() {
    return !group.isEmpty();
  }
}
