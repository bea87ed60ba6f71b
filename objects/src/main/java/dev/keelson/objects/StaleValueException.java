package dev.keelson.objects;

import dev.keelson.client.KeelsonException;
import java.util.List;

/**
 * A {@link ObjectTransaction#put(Ref, Object, Object) put(ref, from, to)} would change a field that
 * is no longer as in {@code from}, or may have changed it in an array that both values share. It
 * has written nothing, and its transaction may go on. Running it again does not help: show the user
 * the present value.
 */
public final class StaleValueException extends KeelsonException {
  private final long id;
  private final String[] fields;

  /** Made by the library. */
  public StaleValueException(String type, long id, List<String> fields) {
    this(
        id,
        fields,
        ("%s %d has changed in %.200s since the value to start from was read. Read it again, and let"
                + " the user decide. If this was a redo, merge the clash instead.")
            .formatted(type, id, fields));
  }

  private StaleValueException(long id, List<String> fields, String message) {
    super(message);
    this.id = id;
    this.fields = fields.toArray(String[]::new);
  }

  /** Made by the library, for fields in which the two values share a mutable object. */
  public static StaleValueException ofShared(String type, long id, List<String> fields) {
    return new StaleValueException(
        id,
        fields,
        ("Cannot change %s %d: the old and the new value share %.200s, which somebody has changed"
                + " since, perhaps this program in place. Give the new value its own copy, as by"
                + " clone(), before you change it. If this was a redo, merge the clash instead.")
            .formatted(type, id, fields));
  }

  /** The object. */
  public long id() {
    return id;
  }

  /**
   * The stored names of the fields that the put would change, and that have other values by now.
   */
  public List<String> fields() {
    return List.of(fields);
  }
}
