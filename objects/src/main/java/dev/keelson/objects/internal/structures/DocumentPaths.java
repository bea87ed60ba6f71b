package dev.keelson.objects.internal.structures;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.objects.Document;
import dev.keelson.objects.WrongTypeException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * A stored value's fields and references by path, for comparing values: see {@code StoredForms}.
 */
final class DocumentPaths {
  private DocumentPaths() {}

  /** Nested records are taken apart, and lists are not. */
  static Map<List<String>, Object> fields(byte[] value) {
    Map<List<String>, Object> fields = new HashMap<>();
    try {
      if (Document.isDocument(value)) {
        addFields(List.of(), Document.decode(value).fields(), fields);
      }
    } catch (WrongTypeException e) {
      fields.put(List.of(), ByteBuffer.wrap(value));
    }
    return fields;
  }

  static void forEachPlace(byte[] value, LongPredicate isTarget, BiConsumer<Long, Object> told) {
    fields(value)
        .forEach(
            (path, field) -> {
              if (field instanceof JsonNode node) {
                for (JsonNode element : node.isArray() ? node : List.of(node)) {
                  List<Long> targets = new ArrayList<>();
                  StringBuilder rest = new StringBuilder();
                  split(element, isTarget, targets, rest);
                  Object place = List.of(path, rest.toString());
                  targets.forEach(target -> told.accept(target, place));
                }
              }
            });
  }

  private static void split(
      JsonNode node, LongPredicate isTarget, List<Long> targets, StringBuilder rest) {
    if (Document.isReference(node)) {
      long id = Document.target(node);
      if (isTarget.test(id)) {
        targets.add(id);
      } else {
        rest.append('#').append(id);
      }
    } else if (node.isContainerNode()) {
      rest.append('(');
      node.fieldNames().forEachRemaining(name -> rest.append(name).append(':'));
      node.forEach(child -> split(child, isTarget, targets, rest));
    } else {
      rest.append(node);
    }
    rest.append(',');
  }

  private static void addFields(
      List<String> path, JsonNode node, Map<List<String>, Object> fields) {
    if (node.isObject() && !node.isEmpty() && !Document.isReference(node)) {
      node.properties()
          .forEach(
              field ->
                  addFields(
                      Stream.concat(path.stream(), Stream.of(field.getKey())).toList(),
                      field.getValue(),
                      fields));
    } else {
      fields.put(path, node);
    }
  }
}
