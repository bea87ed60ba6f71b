package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import org.jspecify.annotations.Nullable;

/** Converts between the values of one Java type and their place in a {@link Document}. */
sealed interface Binding
    permits Scalar, OptionalBinding, CollectionBinding, MapBinding, RecordBinding, SealedBinding {
  JsonNode NOTHING = MissingNode.getInstance();

  /** An immutable value, from a node that is neither null nor missing. */
  Object read(JsonNode node);

  /** The node for a value that lies inside {@code depth} records. */
  JsonNode write(Object value, int depth);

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

  /**
   * A stored node as this program sees it: without unknown fields, and rounded to the declared
   * types. It is {@link #NOTHING} if the program cannot read the node.
   */
  default JsonNode view(JsonNode stored) {
    try {
      return writeNullable(readNullable(stored), 0);
    } catch (WrongTypeException e) {
      return NOTHING;
    }
  }

  default @Nullable Object readNullable(JsonNode node) {
    if (node.isMissingNode()) {
      return whenMissing();
    }
    return node.isNull() ? whenNull() : read(node);
  }

  default JsonNode writeNullable(@Nullable Object value, int depth) {
    return value == null ? NullNode.getInstance() : write(value, depth);
  }
}
