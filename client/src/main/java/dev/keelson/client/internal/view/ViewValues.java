package dev.keelson.client.internal.view;

import dev.keelson.client.Decoder;
import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.heap.Account;
import dev.keelson.client.internal.heap.ObjectSizes;
import dev.keelson.protocol.Ids;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What one view has decoded of versions that the cache keeps no values for: its own writes,
 * versions that have been replaced, and those that it decodes again and again since the cache drops
 * them. The least recently read go when all views together have too much. The view's lock guards
 * it.
 */
final class ViewValues {
  private static final int ENTRY_BYTES = 120;

  private record Key(long id, int decoderHash) {}

  /** A committed version is kept at its third decode, unless others have drowned it out. */
  private static final int DECODES_TO_KEEP = 3;

  private static final int COUNTED_OBJECTS = 16;

  /**
   * A decoded version.
   *
   * @param version its number or, while it has none, its array, which is its own and never changes
   */
  private record Entry(Object version, Decoder<?> decoder, Object value, long bytes) {}

  private final Account account;
  private @Nullable LinkedHashMap<Key, Entry> entries;

  /** Pairs of an object and the bytes decoded of it, less those of others that hash alike. */
  private long @Nullable [] counted;

  ViewValues(Account account) {
    this.account = account;
  }

  @SuppressWarnings("ReferenceEquality") // Results are cached by decoder identity.
  @Nullable Object get(long id, Cursor at, Decoder<?> decoder) {
    Entry entry = entries == null ? null : entries.get(key(id, decoder));
    return entry != null && entry.version.equals(versionOf(at)) && entry.decoder == decoder
        ? entry.value
        : null;
  }

  /** Counts a decode, and tells whether this object makes up a good part of the view's decoding. */
  boolean recurs(long id, int length) {
    long[] pairs = counted == null ? new long[2 * COUNTED_OBJECTS] : counted;
    counted = pairs;
    int cell = 2 * ((int) (id + Ids.page(id)) & (COUNTED_OBJECTS - 1));
    long weight = (long) ENTRY_BYTES + length;
    pairs[cell + 1] += pairs[cell] == id ? weight : -weight;
    if (pairs[cell + 1] < 0) {
      pairs[cell] = id;
      pairs[cell + 1] = weight;
    }
    return pairs[cell] == id && pairs[cell + 1] > (DECODES_TO_KEEP - 1) * weight;
  }

  <T> void put(long id, Cursor at, Decoder<T> decoder, T value) {
    if (value == null) {
      return;
    }
    long bytes =
        ENTRY_BYTES
            + ObjectSizes.bytes(at.length)
            + decoder.heapBytes(value)
            + decoder.extraBytes(value);
    entries = entries == null ? new LinkedHashMap<>(16, 0.75f, true) : entries;
    Entry replaced = entries.put(key(id, decoder), new Entry(versionOf(at), decoder, value, bytes));
    account.add(bytes - (replaced == null ? 0 : replaced.bytes));
    while (account.isOverdrawn() && !entries.isEmpty()) {
      account.add(-entries.pollFirstEntry().getValue().bytes);
    }
  }

  void clear() {
    if (entries != null) {
      entries.values().forEach(entry -> account.add(-entry.bytes));
      entries = null;
    }
  }

  private static Object versionOf(Cursor at) {
    return at.isNumbered() ? (Object) at.number() : at.bytes;
  }

  private static Key key(long id, Decoder<?> decoder) {
    return new Key(id, System.identityHashCode(decoder));
  }
}
