package dev.keelson.client.internal.view;

import dev.keelson.client.Decoder;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.RootBuckets;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Map;

/** Named roots, which are stored in {@link RootBuckets}. */
public final class Roots {
  /**
   * Begins a name that is too long for an application's root, and that no list of roots shows. A
   * restore keeps its progress in one, in each commit that becomes a baseline.
   */
  public static final String HIDDEN = "*".repeat(Limits.NAME_CHARS + 1);

  public static final Decoder<Map<String, Long>> DECODER = Roots::decode;

  /** The type that a clash or a conflict over roots names. */
  public static final String TYPE = "Roots";

  private Roots() {}

  public static boolean isHidden(String name) {
    return name.startsWith(HIDDEN);
  }

  public static long bucketOf(String name) {
    return bucketOf(name, Ids.ROOT_PAGE);
  }

  /** The same on the stored page of roots, or on an area's. */
  public static long bucketOf(String name, long page) {
    return Ids.of(page, (name.hashCode() * 0x9E3779B9) >>> 26);
  }

  /** The journal of a copy has the name of the copy's root after a prefix, which does not count. */
  public static void checkName(String name) {
    String prefix = ReservedRoots.UNFINISHED_COPY;
    checkName("A root's", name.startsWith(prefix) ? name.substring(prefix.length()) : name);
  }

  /** Checks a name that a user has chosen. The message begins with whose it is. */
  public static void checkName(String whose, String name) {
    if (name.isEmpty() || !StandardCharsets.UTF_8.newEncoder().canEncode(name)) {
      throw new IllegalArgumentException(whose + " name must be text, and not empty");
    } else if (name.length() > Limits.NAME_CHARS) {
      throw new LimitExceededException(
          whose + " name has at most " + Limits.NAME_CHARS + " characters, not " + name.length());
    }
  }

  public static byte[] encode(Map<String, Long> roots) {
    return RootBuckets.encode(roots);
  }

  private static Map<String, Long> decode(byte[] bytes) {
    if (bytes.length > 0 && bytes[0] != RootBuckets.FORMAT) {
      throw new KeelsonException(
          "The roots are in format " + Byte.toUnsignedInt(bytes[0]) + ". Use a newer client.");
    }
    return Collections.unmodifiableMap(RootBuckets.decode(bytes));
  }
}
