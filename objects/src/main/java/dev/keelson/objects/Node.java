package dev.keelson.objects;

import java.util.Arrays;

/**
 * An immutable node of an {@link Index}: ascending keys, each with an object id.
 *
 * <p>In a leaf (height 0) the ids are the values. In a branch they are the children, and a child
 * holds the keys from its own up to the next child's. A branch's first key is never compared, since
 * its first child takes whatever is lower; it repeats the parent's key for this branch, so that
 * branches are split and joined just as leaves are.
 */
final class Node {
  static final Node EMPTY = new Node(0, new Object[0], new long[0]);

  private final int height;
  private final Object[] keys;
  private final long[] ids;

  private Node(int height, Object[] keys, long[] ids) {
    this.height = height;
    this.keys = keys;
    this.ids = ids;
  }

  @SuppressWarnings("unchecked") // All keys of an index have one comparable type.
  static int compare(Object left, Object right) {
    return ((Comparable<Object>) left).compareTo(right);
  }

  int height() {
    return height;
  }

  boolean isLeaf() {
    return height == 0;
  }

  int size() {
    return ids.length;
  }

  Object key(int position) {
    return keys[position];
  }

  long id(int position) {
    return ids[position];
  }

  long[] ids(int from, int to) {
    return Arrays.copyOfRange(ids, from, to);
  }

  /** The key's position, as {@link Arrays#binarySearch} gives it. */
  int search(Object key) {
    return Arrays.binarySearch(keys, isLeaf() ? 0 : 1, keys.length, key);
  }

  /** The first position whose key is not below this one. */
  int ceiling(Object key) {
    int position = search(key);
    return position < 0 ? -position - 1 : position;
  }

  /** The child where this key is or would be. */
  int childFor(Object key) {
    int position = search(key);
    return position < 0 ? -position - 2 : position;
  }

  /** The child where the keys just below this one are or would be. */
  int childBelow(Object key) {
    return ceiling(key) - 1;
  }

  Node slice(int from, int to) {
    return new Node(height, Arrays.copyOfRange(keys, from, to), ids(from, to));
  }

  /** Collects entries in ascending order. */
  static final class Builder {
    private final int height;
    private Object[] keys;
    private long[] ids;
    private int size;

    Builder(int height, int expectedSize) {
      this.height = height;
      keys = new Object[expectedSize];
      ids = new long[expectedSize];
    }

    void add(Object key, long id) {
      ensure(1);
      keys[size] = key;
      ids[size++] = id;
    }

    void add(Node node, int from, int to) {
      ensure(to - from);
      System.arraycopy(node.keys, from, keys, size, to - from);
      System.arraycopy(node.ids, from, ids, size, to - from);
      size += to - from;
    }

    void add(Node node) {
      add(node, 0, node.size());
    }

    Node build() {
      return new Node(height, keys, ids).slice(0, size);
    }

    private void ensure(int more) {
      if (size + more > ids.length) {
        keys = Arrays.copyOf(keys, 2 * (size + more));
        ids = Arrays.copyOf(ids, keys.length);
      }
    }
  }
}
