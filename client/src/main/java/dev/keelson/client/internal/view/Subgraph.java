package dev.keelson.client.internal.view;

import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.view.BaseView.Need;
import dev.keelson.protocol.Ids;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Prefetches what an object leads to, breadth first, and adds nothing to the read set. */
final class Subgraph {
  /** A level is fetched in stretches, so that a wide one cannot go far past the limit. */
  private static final int STRETCH_OBJECTS = 16_384;

  /** A narrower level is left to the read-ahead, which takes a chain many pages at a time. */
  private static final int BATCHED_OBJECTS = 4;

  private static final int OVERHEAD_BYTES = 32;

  private Subgraph() {}

  static void prefetch(BaseView view, long root, int depth, Function<byte[], long[]> references) {
    if (depth < 0) {
      throw new IllegalArgumentException("The depth must not be negative");
    }
    long room = view.cache.budgetBytes() / 2;
    PageMasks seen = new PageMasks();
    seen.add(root);
    long[] level = BaseView.isObject(root) ? new long[] {root} : new long[0];
    for (int left = depth; level.length > 0; left--) {
      LongStream.Builder next = LongStream.builder();
      for (int i = 0; i < level.length; i++) {
        if (i % STRETCH_OBJECTS == 0 && level.length >= BATCHED_OBJECTS) {
          view.prefetch(Arrays.copyOfRange(level, i, Math.min(level.length, i + STRETCH_OBJECTS)));
        }
        Cursor object = look(view, level[i]);
        room -= OVERHEAD_BYTES + Math.max(0, object.length);
        if (room < 0) {
          return;
        } else if (left > 0 && object.length >= 0) {
          for (long id : references.apply(object.copyOfValue())) {
            if (BaseView.isObject(id)
                && !seen.contains(id)
                && view.cache.rights().mayRead(Ids.page(id))) {
              seen.add(id);
              next.add(id);
            }
          }
        }
      }
      level = next.build().toArray();
    }
  }

  private static Cursor look(BaseView view, long id) {
    view.locate(id, Need.EXISTENCE);
    if (view.at.length == Cursor.WITHHELD) {
      view.prefetch(id);
      view.locate(id, Need.EXISTENCE);
    }
    return view.at;
  }
}
