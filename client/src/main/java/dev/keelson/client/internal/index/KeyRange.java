package dev.keelson.client.internal.index;

import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** The keys between two cuts. */
public record KeyRange(Cut from, Cut to) {
  public static final KeyRange ALL = new KeyRange(Cut.FIRST, Cut.LAST);
  static final KeyRange NONE = new KeyRange(Cut.LAST, Cut.FIRST);

  /** From one key up to, but not including, another. Null leaves an end open. */
  public static KeyRange halfOpen(@Nullable Object from, @Nullable Object to) {
    if (from != null && to != null && Node.compare(from, to) > 0) {
      throw new IllegalArgumentException("The range starts at " + from + ", after its end " + to);
    }
    return new KeyRange(
        from == null ? Cut.FIRST : Cut.below(from), to == null ? Cut.LAST : Cut.below(to));
  }

  public static KeyRange only(Object key) {
    return new KeyRange(Cut.below(key), Cut.above(key));
  }

  public boolean isEmpty() {
    return from.compareTo(to) >= 0;
  }

  public boolean contains(Object key) {
    return from.isBelow(key) && !to.isBelow(key);
  }

  /** Whether an ascending scan of it is a search, which passes over keys. */
  boolean skips() {
    return from.key() instanceof SkippingStart start && start.skips();
  }

  /** The first key from this one on that an ascending scan may want. */
  Object nextWanted(Object key) {
    return from.key() instanceof SkippingStart start ? start.nextWanted(key) : key;
  }

  /** What a scan in this direction has still to cover once it has given this key. */
  public KeyRange beyond(Object key, boolean ascending) {
    return ascending ? new KeyRange(Cut.above(key), to) : new KeyRange(from, Cut.below(key));
  }

  /** What a scan in this direction has covered once it has given this key. */
  public KeyRange through(Object key, boolean ascending) {
    return ascending ? new KeyRange(from, Cut.above(key)) : new KeyRange(Cut.below(key), to);
  }

  /** The first of a map's entries that a scan of this range would meet, or null. */
  public <V> Map.@Nullable Entry<Object, V> firstIn(
      NavigableMap<Object, V> map, boolean ascending) {
    if (map.isEmpty() || isEmpty()) {
      return null;
    }
    Cut start = ascending ? from : to;
    Object key = start.key();
    Map.Entry<Object, V> first;
    if (ascending) {
      first =
          key == null
              ? map.firstEntry()
              : start.isAbove() ? map.higherEntry(key) : map.ceilingEntry(key);
    } else {
      first =
          key == null
              ? map.lastEntry()
              : start.isAbove() ? map.floorEntry(key) : map.lowerEntry(key);
    }
    return first != null && contains(first.getKey()) ? first : null;
  }
}
