package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Converts between the values of one Java type and their place in a {@link Document}. */
sealed interface Binding
    permits Scalar, OptionalBinding, CollectionBinding, MapBinding, RecordBinding, SealedBinding {
  JsonNode NOTHING = MissingNode.getInstance();

  /** Is told of each record that is read, those inside it first. */
  interface Listener {
    Listener NONE = (record, node, hasUnknownFields) -> {};

    void onRecord(Object record, JsonNode node, boolean hasUnknownFields);
  }

  /** Says which stored node a record instance was read from, if any. */
  interface Tracer {
    Tracer NONE = record -> null;

    @Nullable JsonNode originOf(Object record);
  }

  /** An immutable value, from a node that is neither null nor missing. */
  Object read(JsonNode node, Listener listener);

  /**
   * The node for a value that lies inside {@code depth} records. A traced record gets a {@link
   * PassedOn}.
   */
  JsonNode write(Object value, int depth, Tracer tracer);

  /** The value of a field that the object's writer did not have. */
  default @Nullable Object whenMissing() {
    return null;
  }

  /** The value of a stored null. */
  default @Nullable Object whenNull() {
    return null;
  }

  /** The stored kind if this is a number or a flag, whose default looks like a real value. */
  default @Nullable JsonNodeType quantityKind() {
    return null;
  }

  /** Whether values can contain records, and so unknown fields. */
  default boolean holdsRecords() {
    return false;
  }

  /** The record that this node is, or null if it is something else. */
  default @Nullable RecordBinding recordIn(JsonNode node) {
    return null;
  }

  /**
   * A stored node as this program sees it: without unknown fields, and rounded to the declared
   * types. It is {@link #NOTHING} if the program cannot read the node.
   */
  default JsonNode view(JsonNode stored) {
    return view(stored, Listener.NONE, Tracer.NONE);
  }

  /** A {@link #view} in which each record knows its stored node. */
  default JsonNode tracedView(JsonNode stored) {
    var origins = new IdentityHashMap<Object, JsonNode>();
    return view(
        stored, (record, node, hasUnknownFields) -> origins.put(record, node), origins::get);
  }

  private JsonNode view(JsonNode stored, Listener listener, Tracer tracer) {
    try {
      return writeNullable(readNullable(stored, listener), 0, tracer);
    } catch (WrongTypeException e) {
      return NOTHING;
    }
  }

  default @Nullable Object readNullable(JsonNode node, Listener listener) {
    if (node.isMissingNode()) {
      return whenMissing();
    }
    return node.isNull() ? whenNull() : read(node, listener);
  }

  default JsonNode writeNullable(@Nullable Object value, int depth, Tracer tracer) {
    return value == null ? NullNode.getInstance() : write(value, depth, tracer);
  }
}
