package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.index.Cut;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.table.TableKey;
import java.util.stream.IntStream;

/**
 * A range of an index, and all the committed entries that were in it.
 *
 * @param found in ascending order. A key that an unsaved change hid may have {@link #UNKNOWN}, or
 *     be {@linkplain UnsavedStructures.KeyState#isCheckedRemoval left out}.
 */
public record EntryRead(KeyRange range, Node found) {
  /** In place of an id: nothing was learnt about the key's committed entry. */
  public static final long UNKNOWN = -1;

  /** The heap that one takes without its entries. */
  public static final int READ_BYTES = 256;

  private static final int ENTRY_BYTES = 12;

  public static EntryRead of(Object key, long id) {
    Node.Builder found = new Node.Builder(0, 1);
    found.add(key, id);
    return new EntryRead(KeyRange.only(key), found.build());
  }

  public static long heapBytesOfEntry(Object key) {
    return ENTRY_BYTES + heapBytesOf(key);
  }

  static long heapBytesOf(Object key) {
    return 48
        + switch (key) {
          case String text -> 2L * text.length();
          case TableKey entry -> entry.bytes().length;
          default -> 0L;
        };
  }

  /** The same for a part of the range. */
  EntryRead within(Cut from, Cut to) {
    return new EntryRead(
        new KeyRange(from, to), found.slice(found.positionOf(from), found.positionOf(to)));
  }

  boolean isSameAs(EntryRead other) {
    return range.equals(other.range)
        && found.size() == other.found.size()
        && IntStream.range(0, found.size())
            .allMatch(
                i -> found.id(i) == other.found.id(i) && found.key(i).equals(other.found.key(i)));
  }

  public long heapBytes() {
    long bytes = READ_BYTES;
    for (int i = 0; i < found.size(); i++) {
      bytes += heapBytesOfEntry(found.key(i));
    }
    return bytes;
  }
}
