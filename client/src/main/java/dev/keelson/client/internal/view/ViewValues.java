package dev.keelson.client.internal.view;

import dev.keelson.client.Decoder;
import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.heap.Account;
import dev.keelson.client.internal.heap.Layout;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What one view has decoded of versions that the cache keeps no values for: its own writes, and
 * versions that have been replaced. The least recently read go when all views together have too
 * much. The view's lock guards it.
 */
final class ViewValues {
  private static final int ENTRY_BYTES = 120;

  private record Key(long id, int decoderHash) {}

  /** Such versions lie in arrays of their own, which never change and so identify them. */
  private record Entry(byte[] version, Decoder<?> decoder, Object value, long bytes) {}

  private final Account account;
  private @Nullable LinkedHashMap<Key, Entry> entries;

  ViewValues(Account account) {
    this.account = account;
  }

  @SuppressWarnings("ReferenceEquality") // Results are cached by decoder identity.
  @Nullable Object get(long id, Cursor at, Decoder<?> decoder) {
    Entry entry = entries == null ? null : entries.get(key(id, decoder));
    return entry != null && entry.version == at.bytes && entry.decoder == decoder
        ? entry.value
        : null;
  }

  <T> void put(long id, Cursor at, Decoder<T> decoder, T value) {
    if (value == null || at.length != at.bytes.length) {
      return;
    }
    long bytes =
        ENTRY_BYTES
            + Layout.bytes(at.length)
            + decoder.heapBytes(value)
            + decoder.extraBytes(value);
    entries = entries == null ? new LinkedHashMap<>(16, 0.75f, true) : entries;
    Entry replaced = entries.put(key(id, decoder), new Entry(at.bytes, decoder, value, bytes));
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

  private static Key key(long id, Decoder<?> decoder) {
    return new Key(id, System.identityHashCode(decoder));
  }
}
