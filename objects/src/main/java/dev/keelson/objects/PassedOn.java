package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;

/** The node of a record that the program read and now writes: the very instance, not an equal. */
@SuppressWarnings({"unchecked", "serial"}) // Both come with ObjectNode.
final class PassedOn extends ObjectNode {
  private final RecordBinding binding;
  private final JsonNode origin;

  PassedOn(RecordBinding binding, JsonNode origin) {
    super(JsonNodeFactory.instance);
    this.binding = binding;
    this.origin = origin;
  }

  RecordBinding binding() {
    return binding;
  }

  /** The stored node that the record was read from. */
  JsonNode origin() {
    return origin;
  }
}
