package dev.keelson.client.internal.table;

import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.txn.AreaChoice;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Output;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which object of a copy stands for which of its original. It is kept for a catalogue, so that the
 * copies of ships that still refer to the original can refer to its copy.
 *
 * <p>It is stored outside all areas, under a root that ends with the id of the copy's first object.
 * The value is its own id, and then for each page of the original: the step from the last such
 * page, the new page, and the slots that were not copied.
 */
public final class Counterparts {
  private final PageMasks originals;
  private final Map<Long, Long> newPages;

  Counterparts(PageMasks originals, Map<Long, Long> newPages) {
    this.originals = originals;
    this.newPages = newPages;
  }

  /** The copy of an object, or 0 if it has none. */
  long of(long id) {
    return Ids.isValid(id) && originals.contains(id)
        ? Ids.of(newPages.getOrDefault(Ids.page(id), 0L), Ids.slot(id))
        : 0;
  }

  /** Those of the recorded copy that made this object, if there is one. */
  static List<Counterparts> ofCopyWith(View view, long object) {
    List<Counterparts> found = new ArrayList<>();
    view.roots()
        .forEach(
            (root, id) -> {
              if (root.startsWith(ReservedRoots.COUNTERPARTS)
                  && view.get(id) instanceof byte[] value
                  && isOne(id, value)) {
                Counterparts copy = decode(value);
                if (copy.hasMade(object)) {
                  found.add(copy);
                }
              }
            });
    return found;
  }

  /** An import gives the value another id, and so voids it. */
  public static boolean isOne(long id, byte @Nullable [] value) {
    return value != null && value.length >= Long.BYTES && ByteBuffer.wrap(value).getLong() == id;
  }

  /** A copy of over a million pages may not fit an object, and is then not recorded. */
  void write(Transaction tx, long start) {
    Output pages = new Output();
    long last = 0;
    for (Map.Entry<Long, Long> page : new TreeMap<>(newPages).entrySet()) {
      pages.writeVarLong(page.getKey() - last);
      pages.writeVarLong(page.getValue());
      pages.writeVarLong(~originals.maskOf(page.getKey()));
      last = page.getKey();
    }
    byte[] body = pages.toArray();
    if (body.length <= Limits.OBJECT_BYTES - Long.BYTES) {
      ReservedRoots.allowIn(tx);
      long id = tx.createApart(new byte[0], AreaChoice.OUTSIDE);
      tx.put(id, ByteBuffer.allocate(Long.BYTES + body.length).putLong(id).put(body).array());
      tx.setRoot(ReservedRoots.COUNTERPARTS + of(start), id);
    }
  }

  private static Counterparts decode(byte[] value) {
    var copy = new Counterparts(new PageMasks(), new HashMap<>());
    Input in = new Input(value, Long.BYTES, value.length - Long.BYTES);
    for (long page = 0; in.remaining() > 0; ) {
      page += in.readVarLong();
      copy.newPages.put(page, in.readVarLong());
      copy.originals.addAt(copy.originals.indexOf(page), ~in.readVarLong());
    }
    return copy;
  }

  private boolean hasMade(long object) {
    return newPages.containsValue(Ids.page(object));
  }
}
