package dev.keelson.protocol;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * Named roots hash into the 64 objects of {@link Ids#ROOT_PAGE}. Such a bucket is a format byte and
 * then each name, in UTF-8, with its id.
 *
 * <p>A group reads its areas' pages of roots instead. Each has the same number in its area's first
 * shard, and the same versions, with only the roots that lead into that area. Gateways derive them
 * from the stored buckets. Who asks plays no part, so a version has one value in every cache.
 */
public final class RootBuckets {
  public static final int FORMAT = 1;

  public static final ObjectSet STORED =
      ObjectSet.ofPages(new long[] {Ids.ROOT_PAGE}, page -> Ids.ALL_SLOTS);

  // The library's own roots, which every client must be able to find.
  public static final String TABLES = "keelson.tables";
  public static final String ALTERNATIVES = "keelson.alternatives";
  public static final String SEALS = "keelson.seals";
  public static final String UNFINISHED_RESTORE = "keelson.unfinished-restore";

  private static final Set<String> PUBLIC = Set.of(TABLES, ALTERNATIVES, SEALS, UNFINISHED_RESTORE);

  private RootBuckets() {}

  public static byte[] encode(Map<String, Long> roots) {
    Output out = new Output();
    out.writeByte(FORMAT);
    roots.forEach(
        (name, id) -> {
          byte[] text = name.getBytes(StandardCharsets.UTF_8);
          out.writeBytes(text, 0, text.length);
          out.writeVarLong(id);
        });
    return out.toArray();
  }

  /** Returns a new map, in the order of the names. */
  public static Map<String, Long> decode(byte[] bytes) {
    Input in = new Input(bytes, 0, bytes.length);
    if (in.readByte() != FORMAT) {
      throw new MalformedException("the roots are in an unknown format");
    }
    Map<String, Long> roots = new TreeMap<>();
    while (in.remaining() > 0) {
      roots.put(new String(in.readBytes(), StandardCharsets.UTF_8), in.readVarLong());
    }
    return roots;
  }

  /** Whether every area's page has this root. */
  public static boolean isPublic(String name) {
    return PUBLIC.contains(name);
  }

  static long pageOf(Areas.Area area) {
    return Ids.pageOf(area.opened().getFirst().number(), Ids.ROOT_PAGE);
  }

  /** A stored bucket's value on each area's page. One that is malformed stays so, but is empty. */
  public static LongFunction<byte[]> byAreaPage(byte[] stored, Rights all) {
    Map<String, Long> roots;
    try {
      roots = decode(stored);
    } catch (MalformedException e) {
      return page -> new byte[0];
    }
    Map<String, Long> everywhere = new TreeMap<>();
    Map<Long, Map<String, Long>> byPage = new HashMap<>();
    roots.forEach(
        (name, id) ->
            (isPublic(name)
                    ? everywhere
                    : byPage.computeIfAbsent(
                        all.rootPageOf(Ids.shard(id)), page -> new TreeMap<>()))
                .put(name, id));
    return page -> {
      Map<String, Long> shown = new TreeMap<>(everywhere);
      shown.putAll(byPage.getOrDefault(page, Map.of()));
      return encode(shown);
    };
  }
}
