package dev.keelson.objects.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;

/** Tells how much a program's record sees of a stored field. */
public final class FieldCoverage {
  private FieldCoverage() {}

  public static boolean declares(RecordBinding record, String field) {
    return record.fields().stream().anyMatch(declared -> declared.name().equals(field));
  }

  /**
   * Whether the record declares the field, and each record within this value stores exactly the
   * fields that its class declares. The value is one that the record has read.
   */
  public static boolean seesAllOf(RecordBinding record, String field, JsonNode value) {
    return record.fields().stream()
        .anyMatch(declared -> declared.name().equals(field) && isExact(declared.binding(), value));
  }

  private static boolean isExact(Binding binding, JsonNode value) {
    if (!value.isContainerNode()) {
      return true;
    }
    return switch (binding) {
      case Scalar scalar -> true;
      case OptionalBinding optional -> isExact(optional.content(), value);
      case SealedBinding family -> isExact(family.namedIn(value), value);
      case CollectionBinding collection -> areExact(collection.element(), value);
      case MapBinding map ->
          areExact(
              map.value(),
              map.entries(value).values().stream().map(MapBinding.Entry::value).toList());
      case RecordBinding record -> hasExactFields(record, value);
    };
  }

  // Loops take less stack than streams, and values nest deeply.
  private static boolean areExact(Binding binding, Iterable<JsonNode> values) {
    for (JsonNode value : values) {
      if (!isExact(binding, value)) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasExactFields(RecordBinding record, JsonNode value) {
    for (RecordField field : record.fields()) {
      if (!value.has(field.name()) || !isExact(field.binding(), value.get(field.name()))) {
        return false;
      }
    }
    return value.size() == record.fields().size() + (value.has(SealedBinding.TYPE_FIELD) ? 1 : 0);
  }
}
