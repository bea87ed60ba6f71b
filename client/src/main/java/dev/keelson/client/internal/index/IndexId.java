package dev.keelson.client.internal.index;

import dev.keelson.client.internal.format.Membership;

/**
 * Names an index or a set.
 *
 * @param root the id of its top node, which never changes
 * @param type the stored type of its nodes, which gives the type of its keys
 */
public record IndexId(long root, String type) {
  /** The type of a set, whose keys are its members' ids. */
  public static final String SET = "Index<Ref>";

  @Override
  public String toString() {
    return type + " " + root;
  }

  /** The stored type of the nodes of a table's indexes. */
  public static final String TABLE = Membership.NODE;
}
