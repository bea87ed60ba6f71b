package dev.keelson.client.internal.cache;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that the cache, the views and transactions may ask about a value. A <i>composite</i>, such as
 * an index or a sum, is stored as a tree of objects, but is versioned, watched, locked and kept for
 * offline work as one. A null value is an absent object.
 */
public interface ValueFormat {
  /** Takes every value for an ordinary object's. */
  ValueFormat OPAQUE = new ValueFormat() {};

  /**
   * One of the trees that a value lists. Should it be dropped, readers turn to those with an equal
   * purpose.
   */
  record ListedTree(Object purpose, long root) {}

  /** A quick test, which almost every value fails that is no part of a composite. */
  default boolean mayBePart(byte[] bytes, int from, int length) {
    return false;
  }

  /** Whether it has children, or may come to have some. */
  default boolean canBranch(byte @Nullable [] value) {
    return false;
  }

  default boolean isBranch(byte @Nullable [] value) {
    return false;
  }

  /** The parts under a branch, in the order of their keys. None for any other value. */
  default List<Long> children(byte @Nullable [] value) {
    return List.of();
  }

  /** The ordinary objects that a leaf names. None for any other value. */
  default List<Long> members(byte @Nullable [] value) {
    return List.of();
  }

  /** The composite that a part names as its root, or 0. */
  default long rootOf(byte[] value) {
    return 0;
  }

  /** The other object whose locks and claims cover this part, or 0. */
  default long lockedWith(byte[] value) {
    return 0;
  }

  /** The complete trees of a table, if the value is its definition. */
  default List<ListedTree> treesOf(byte @Nullable [] value) {
    return List.of();
  }

  /** Whether the object is the library's own, so that a scan leaves it out. */
  default boolean isHidden(long id, byte[] value) {
    return false;
  }
}
