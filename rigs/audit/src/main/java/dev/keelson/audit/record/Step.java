package dev.keelson.audit.record;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/**
 * One thing that a body saw or did. The database is modelled as a map from keys to short texts.
 *
 * <ul>
 *   <li>{@code b12} is the object 12 in plain bytes, by its checksum, and {@code o12} a typed one.
 *   <li>{@code k7} is an index's key, {@code r3} a root, {@code m12} an object's place in the set,
 *       and {@code s} the sum.
 *   <li>A value such as {@code 81,tag=5,deck=2} puts its key in the groups {@code tag=5} and {@code
 *       deck=2}. A query names a group, and its value lists the keys that it found.
 * </ul>
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Step(Op op, String key, String value) {
  public static final String ABSENT = "";
  public static final String SUM = "s";
  public static final String IN_SET = "set=1";

  public enum Op {
    READ,
    VERSION,
    QUERY,
    WRITE,
    ADD
  }

  public static String bytesKey(long id) {
    return "b" + id;
  }

  public static String objectKey(long id) {
    return "o" + id;
  }

  /** A query's value. */
  public static String listOf(Collection<String> keys) {
    return keys.stream().sorted().collect(Collectors.joining(","));
  }

  public static List<String> partsOf(String value) {
    return value.isEmpty() ? List.of() : List.of(value.split(","));
  }

  public boolean writes() {
    return op == Op.WRITE || op == Op.ADD;
  }

  @Override
  public String toString() {
    return op + " " + key + ":" + value;
  }
}
