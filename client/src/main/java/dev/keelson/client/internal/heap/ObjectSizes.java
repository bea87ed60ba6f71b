package dev.keelson.client.internal.heap;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Map;
import java.util.RandomAccess;

/**
 * The sizes of single objects in HotSpot. Where a size is hidden, such as a collection's spare
 * room, it is the largest that the JDK's classes have in ordinary use.
 */
public final class ObjectSizes {
  private static final long REFERENCE =
      System.getProperty("java.vm.compressedOopsMode") == null ? 8 : 4;

  private static final int HEADER = 12;
  private static final int ARRAY_HEADER = 16;

  private static final long STRING = instance(String.class);
  private static final long WRAPPER = object(4 * REFERENCE);
  private static final long HASH_MAP = object(20 + 6 * REFERENCE);
  private static final long LINKED_ENTRY = object(4 + 5 * REFERENCE);

  static {
    // Now, since a class that first loads while the heap is full stays broken.
    var unused = HeapRegions.occupiedBy(HeapRegions.SMALL_BYTES);
  }

  private ObjectSizes() {}

  public static long bytes(long length) {
    long size = align(ARRAY_HEADER + length);
    return size <= HeapRegions.SMALL_BYTES ? size : HeapRegions.occupiedBy(size);
  }

  public static long references(long length) {
    return bytes(length * REFERENCE);
  }

  static long array(Class<?> element, long length) {
    return bytes(length * width(element));
  }

  static long instance(Class<?> type) {
    long fields = 0;
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      for (Field field : owner.getDeclaredFields()) {
        fields += Modifier.isStatic(field.getModifiers()) ? 0 : width(field.getType());
      }
    }
    return object(fields);
  }

  static long string(String text) {
    int bits = 0;
    for (int i = 0; i < text.length(); i++) {
      bits |= text.charAt(i);
    }
    return STRING + bytes(bits > 0xFF ? 2L * text.length() : text.length());
  }

  /** Without its elements. */
  static long collection(Collection<?> values) {
    int size = values.size();
    return values instanceof RandomAccess
        ? WRAPPER + object(8 + REFERENCE) + references(size + size / 2)
        : hashTable(size);
  }

  /** Without its keys and values. */
  static long map(Map<?, ?> entries) {
    return hashTable(entries.size());
  }

  private static long hashTable(long size) {
    long cells = Math.max(16, 2 * Long.highestOneBit(size * 4 / 3));
    return WRAPPER + HASH_MAP + (size == 0 ? 0 : references(cells) + size * LINKED_ENTRY);
  }

  private static long object(long fieldBytes) {
    return align(HEADER + fieldBytes);
  }

  private static long align(long size) {
    return (size + 7) & -8;
  }

  private static long width(Class<?> type) {
    if (type == long.class || type == double.class) {
      return 8;
    } else if (type == int.class || type == float.class) {
      return 4;
    } else if (type == short.class || type == char.class) {
      return 2;
    }
    return type.isPrimitive() ? 1 : REFERENCE;
  }
}
