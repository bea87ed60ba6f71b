package dev.keelson.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Named roots hash into the 64 objects of {@link Ids#ROOT_PAGE}. Such a bucket is a format byte and
 * then each name, in UTF-8, with its id.
 */
public final class RootBuckets {
  public static final int FORMAT = 1;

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

  /** Whether a client with these rights may know of this root. */
  public static boolean isShown(String name, long id, Rights rights) {
    return rights.mayRead(Ids.page(id)) || PUBLIC.contains(name);
  }
}
