package dev.keelson.client.internal.index;

import java.util.Arrays;

/**
 * An immutable node of a {@link Tree}: ascending keys, each with an object id.
 *
 * <p>In a leaf (height 0) the ids are the values. In a branch they are the children, and a child
 * holds the keys from its own up to the next child's. A branch's first key is never compared, since
 * its first child takes whatever is lower; it repeats the parent's key for this branch, so that
 * branches are split and joined just as leaves are.
 */
public final class Node {
  public static final Node EMPTY = new Node(0, new Object[0], new long[0], 0);

  private final int height;
  private final Object[] keys;
  private final long[] ids;
  private final long root;

  private Node(int height, Object[] keys, long[] ids, long root) {
    this.root = root;
    this.height = height;
    this.keys = keys;
    this.ids = ids;
  }

  @SuppressWarnings("unchecked") // All keys of an index have one comparable type.
  public static int compare(Object left, Object right) {
    return ((Comparable<Object>) left).compareTo(right);
  }

  /** The index that its stored form names. It is 0 in what releases up to 0.4.0 wrote. */
  public long root() {
    return root;
  }

  /** Whether it shows that it is the top of an index, if stored under this id. */
  public boolean isRoot(long id) {
    return root == id || (root == 0 && size() == 0);
  }

  public Node withRoot(long index) {
    return new Node(height, keys, ids, index);
  }

  public int height() {
    return height;
  }

  public boolean isLeaf() {
    return height == 0;
  }

  public int size() {
    return ids.length;
  }

  public Object key(int position) {
    return keys[position];
  }

  public long id(int position) {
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
  public int childFor(Object key) {
    int position = search(key);
    return position < 0 ? -position - 2 : position;
  }

  /** In a leaf, the id under this key or {@link Entry#NONE}. */
  public long idOf(Object key) {
    int position = search(key);
    return position < 0 ? Entry.NONE : ids[position];
  }

  /** The first position whose key is above the cut. */
  public int positionOf(Cut cut) {
    Object key = cut.key();
    if (key == null) {
      return cut.isAbove() ? size() : 0;
    }
    int position = search(key);
    return position < 0 ? -position - 1 : cut.isAbove() ? position + 1 : position;
  }

  /** The child where the keys just above the cut are or would be. */
  int childAbove(Cut cut) {
    return cut.key() instanceof Object key ? childFor(key) : 0;
  }

  /** The child where the keys just below the cut are or would be. */
  int childBelow(Cut cut) {
    return positionOf(cut) - 1;
  }

  public Node slice(int from, int to) {
    return new Node(height, Arrays.copyOfRange(keys, from, to), ids(from, to), 0);
  }

  /** The same entries, last first. */
  public Node reversed() {
    Builder turned = new Builder(height, size());
    for (int i = size() - 1; i >= 0; i--) {
      turned.add(keys[i], ids[i]);
    }
    return turned.build();
  }

  /** Collects entries in ascending order. */
  public static final class Builder {
    private final int height;
    private Object[] keys;
    private long[] ids;
    private int size;

    public Builder(int height, int expectedSize) {
      this.height = height;
      keys = new Object[expectedSize];
      ids = new long[expectedSize];
    }

    public void add(Object key, long id) {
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

    public int size() {
      return size;
    }

    public Node build() {
      return new Node(height, keys, ids, 0).slice(0, size);
    }

    private void ensure(int more) {
      if (size + more > ids.length) {
        keys = Arrays.copyOf(keys, 2 * (size + more));
        ids = Arrays.copyOf(ids, keys.length);
      }
    }
  }
}
