package dev.keelson.client.internal.view;

import dev.keelson.client.internal.cache.Cache.Ask;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** How many queries and slots go in one call, and how many calls are in flight. */
record FetchBatching(int queries, int slots, int calls, ToIntFunction<Ask> size) {
  /** A gateway sends an answer in one go, and its other workstations wait meanwhile. */
  static final FetchBatching OBJECTS = new FetchBatching(Limits.FETCH_PAGES, 16 * Ids.SLOTS, 16);

  static final FetchBatching PARTS = new FetchBatching(64, Integer.MAX_VALUE, 6);
  static final FetchBatching LARGE_OBJECTS =
      new FetchBatching(Limits.FETCH_PAGES, 256, 6, FetchBatching::sizeOfOne);
  static final FetchBatching CHECKS = new FetchBatching(Limits.FETCH_PAGES, Integer.MAX_VALUE, 6);

  FetchBatching(int queries, int slots, int calls) {
    this(queries, slots, calls, ask -> ask.query().likelyObjects());
  }

  /** A value that comes alone counts as a page, unless its last version shows it to be small. */
  private static int sizeOfOne(Ask ask) {
    return ask.base() instanceof Copy base
        ? Math.clamp(base.weight() / 1024, 1, Ids.SLOTS)
        : Ids.SLOTS;
  }

  List<List<Ask>> split(List<Ask> asks) {
    List<List<Ask>> parts = new ArrayList<>();
    for (int from = 0, to = 0; from < asks.size(); from = to) {
      for (int room = slots; to < asks.size() && to - from < queries && room > 0; to++) {
        room -= size.applyAsInt(asks.get(to));
      }
      parts.add(asks.subList(from, to));
    }
    return parts;
  }
}
