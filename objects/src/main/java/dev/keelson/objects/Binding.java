package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import org.jspecify.annotations.Nullable;

/**
 * Converts between the values of one Java type and their place in a {@link Document}.
 *
 * <p>Writing is given what was stored in that place before, so that the fields which this program
 * does not know can be carried over.
 */
interface Binding {
  JsonNode NOTHING = MissingNode.getInstance();

  /** An immutable value, from a node that is neither null nor missing. */
  Object read(JsonNode node);

  /** The node that takes the place of {@code stored}, which may be {@link #NOTHING}. */
  JsonNode write(Object value, JsonNode stored);

  /** The value of a field that the object's writer did not have. */
  default @Nullable Object whenMissing() {
    return null;
  }

  /** The value of a stored null. */
  default @Nullable Object whenNull() {
    return null;
  }

  /** Whether values can contain records, and so unknown fields. */
  default boolean holdsRecords() {
    return false;
  }

  /** What marks two stored values as versions of one list element, or {@link #NOTHING}. */
  default JsonNode identity(JsonNode node) {
    return NOTHING;
  }

  default @Nullable Object readNullable(JsonNode node) {
    if (node.isMissingNode()) {
      return whenMissing();
    }
    return node.isNull() ? whenNull() : read(node);
  }

  default JsonNode writeNullable(@Nullable Object value, JsonNode stored) {
    return value == null ? NullNode.getInstance() : write(value, stored);
  }
}
