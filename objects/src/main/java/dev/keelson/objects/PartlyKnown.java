package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A stored record with fields that this program lacks.
 *
 * @param path the fields that lead to it from its object
 */
record PartlyKnown(RecordBinding binding, JsonNode stored, String path, List<String> unknown) {
  static String pathOf(String parent, String field) {
    return parent.isEmpty() ? field : parent + "." + field;
  }

  /** Equal for the same unknown fields of what may be the same record. */
  Object fingerprint() {
    return List.of(path.isEmpty() ? path : Views.key(binding, stored), binding.unknownPart(stored));
  }

  /** The error for a write that would have to guess where the unknown fields belong. */
  WrongTypeException refusal(String reason) {
    return refusal(unknownFields(), reason);
  }

  static WrongTypeException refusal(String unknownFields, String reason) {
    return new WrongTypeException(
        "this program does not know the stored field %s, and %s".formatted(unknownFields, reason));
  }

  String unknownFields() {
    String fields = unknown.stream().map(f -> pathOf(path, f)).collect(Collectors.joining(", "));
    return "%.300s of %s".formatted(fields, binding.name());
  }

  WrongTypeException uncertainMatch() {
    return refusal(
        ("cannot tell which %1$s it belongs to now. Add the field to your record. Or pass on the"
                + " %1$s instances that you have just read, not equal ones; to edit one, mark what"
                + " identifies it with @Key; to replace one, remove it in one put and add the new"
                + " one in another")
            .formatted(binding.name()));
  }
}
