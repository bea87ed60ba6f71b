package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;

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

  /** A written node, with what the program cannot see put back in each record that it passes on. */
  static JsonNode restore(JsonNode written) {
    if (!(written instanceof PassedOn record)) {
      return restoreParts(written);
    }
    // Not simply the origin: a constructor may have handed out a collection that can be changed.
    ObjectNode whole = Merge.record(record.binding(), record.origin(), record, removed -> {});
    JsonNode type = record.path(SealedBinding.TYPE_FIELD);
    return type.isMissingNode()
        ? whole.without(SealedBinding.TYPE_FIELD)
        : whole.set(SealedBinding.TYPE_FIELD, type);
  }

  /** The same for what is inside a node, but not for the node itself. */
  static JsonNode restoreParts(JsonNode written) {
    if (!(written instanceof PassedOn) && !passesAnyOn(written)) {
      return written;
    }
    if (written.isArray()) {
      ArrayNode array = JsonNodeFactory.instance.arrayNode(written.size());
      for (JsonNode item : written) {
        array.add(restore(item));
      }
      return array;
    }
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    for (Map.Entry<String, JsonNode> field : written.properties()) {
      object.set(field.getKey(), restore(field.getValue()));
    }
    return object;
  }

  private static boolean passesAnyOn(JsonNode written) {
    for (JsonNode part : written) {
      if (part instanceof PassedOn || passesAnyOn(part)) {
        return true;
      }
    }
    return false;
  }
}
