package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The node of a record that the program read and now writes: the very instance, not an equal. */
@SuppressWarnings({"unchecked", "serial"}) // Both come with ObjectNode.
final class PassedOn extends ObjectNode {
  private final RecordBinding binding;
  private final Origin place;
  private @Nullable JsonNode origin;

  PassedOn(RecordBinding binding, Origin place) {
    super(JsonNodeFactory.instance);
    this.binding = binding;
    this.place = place;
  }

  RecordBinding binding() {
    return binding;
  }

  /** The stored node that the record was read from. */
  JsonNode origin() {
    if (origin == null) {
      origin = place.parse(binding);
    }
    return origin;
  }

  /** The record with what the program cannot see of it. */
  ObjectNode whole() {
    if (place.isOneOfSeveral()) {
      throw new WrongTypeException(
          ("this %s was read from a set that shows several as one. They differ in what this"
                  + " program cannot see, so it cannot be moved or copied. Its unknown fields are"
                  + " %.200s. Add those to your record, or declare a List")
              .formatted(binding.name(), binding.unknownFields(origin())));
    }
    // Not simply the origin: a constructor may have handed out a collection that can be changed.
    return Merge.record(binding, origin(), this, removed -> {});
  }

  /** A written node, with what the program cannot see put back in each record that it passes on. */
  static JsonNode restore(JsonNode written) {
    if (!(written instanceof PassedOn record)) {
      return restoreParts(written);
    }
    ObjectNode whole = record.whole();
    if (record.binding.isFallback()) {
      return whole;
    }
    JsonNode type = record.path(SealedBinding.TYPE_FIELD);
    return type.isMissingNode()
        ? whole.without(SealedBinding.TYPE_FIELD)
        : whole.set(SealedBinding.TYPE_FIELD, type);
  }

  /** The same for what is inside a node, but not for the node itself. */
  static JsonNode restoreParts(JsonNode written) {
    if (!isOrHoldsOne(written)) {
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

  static boolean isOrHoldsOne(JsonNode written) {
    if (written instanceof PassedOn) {
      return true;
    }
    for (JsonNode part : written) {
      if (isOrHoldsOne(part)) {
        return true;
      }
    }
    return false;
  }
}
