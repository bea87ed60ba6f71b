package dev.keelson.objects;

import dev.keelson.client.KeelsonException;
import java.util.List;

/**
 * A {@link ObjectTransaction#put(Ref, Object, Object) put(ref, from, to)} would change a field that
 * is no longer as in {@code from}. It has written nothing, and its transaction may go on. Running
 * it again does not help: show the user the present value.
 */
public final class StaleValueException extends KeelsonException {
  private final long id;
  private final String[] fields;

  /** Made by the library. */
  public StaleValueException(String type, long id, List<String> fields) {
    super(
        ("%s %d has changed in %.200s since the value to start from was read. Read it again, and let"
                + " the user decide. If this was a redo, merge the clash instead.")
            .formatted(type, id, fields));
    this.id = id;
    this.fields = fields.toArray(String[]::new);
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
