package dev.keelson.objects.internal.structures;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.keelson.objects.Document;
import dev.keelson.objects.WrongTypeException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A stored value's fields and references by path, for comparing values: see {@code StoredForms}.
 */
final class DocumentPaths {
  private final LongPredicate isNew;

  private DocumentPaths(LongPredicate isNew) {
    this.isNew = isNew;
  }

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

  static void forEachPlace(byte[] value, LongPredicate isNew, BiConsumer<Long, Object> told) {
    new DocumentPaths(isNew).addPlaces(treeOf(value), "", List.of(), told);
  }

  static void forEachList(
      byte[] value, LongPredicate isNew, BiConsumer<String, Stream<String>> told) {
    new DocumentPaths(isNew).addLists(treeOf(value), "", told);
  }

  /** Plain bytes may hold anything. */
  static boolean hasMovedElement(byte[] before, byte[] after) {
    JsonNode earlier = treeOf(before);
    JsonNode later = treeOf(after);
    return earlier.isMissingNode() || later.isMissingNode() || hasMovedElement(earlier, later);
  }

  private static boolean hasMovedElement(JsonNode before, JsonNode after) {
    List<Object> earlier = elementsOrKeys(before);
    List<Object> later = elementsOrKeys(after);
    Set<Object> known = new HashSet<>(earlier);
    Iterator<JsonNode> earlierValues = before.iterator();
    Iterator<JsonNode> laterValues = after.iterator();
    for (int i = 0; i < Math.min(earlier.size(), later.size()); i++) {
      if ((!later.get(i).equals(earlier.get(i)) && known.contains(later.get(i)))
          || hasMovedElement(earlierValues.next(), laterValues.next())) {
        return true;
      }
    }
    return false;
  }

  private static List<Object> elementsOrKeys(JsonNode node) {
    List<Object> all = new ArrayList<>();
    (node.isObject() ? node.fieldNames() : node.iterator()).forEachRemaining(all::add);
    return all;
  }

  /**
   * Adds to the place whatever stands beside each part of the node.
   *
   * @param neighbours the collections beside the node, which may be parallel to it
   */
  private void addPlaces(
      JsonNode node, String place, List<JsonNode> neighbours, BiConsumer<Long, Object> told) {
    if (isNewReference(node)) {
      told.accept(Document.target(node), place);
    } else if (node.isArray()) {
      for (int n : IntStream.range(0, node.size()).filter(n -> leadsToNew(node.get(n))).toArray()) {
        Stream<JsonNode> row =
            Stream.concat(Stream.of(node), neighbours.stream()).map(list -> list.path(n));
        addPlaces(node.get(n), digest(place, row), List.of(), told);
      }
    } else {
      List<JsonNode> rest = node.valueStream().filter(field -> !leadsToNew(field)).toList();
      // The fields at the top describe the holder itself.
      String here = digest(place, place.isEmpty() ? Stream.empty() : rest.stream());
      for (Map.Entry<String, JsonNode> field : node.properties()) {
        if (leadsToNew(field.getValue())) {
          Stream<JsonNode> row = neighbours.stream().map(map -> map.path(field.getKey()));
          addPlaces(field.getValue(), digest(here + field.getKey(), row), rest, told);
        }
      }
    }
  }

  private void addLists(JsonNode node, String path, BiConsumer<String, Stream<String>> told) {
    if (node.isArray()) {
      told.accept(path, node.valueStream().map(this::text));
      String inner = path + "[]";
      for (JsonNode element : node) {
        addLists(element, inner, told);
      }
    }
    for (Map.Entry<String, JsonNode> field : node.properties()) {
      if (field.getValue().isContainerNode()) {
        addLists(field.getValue(), path + "/" + field.getKey(), told);
      }
    }
  }

  private boolean isNewReference(JsonNode node) {
    return Document.isReference(node) && isNew.test(Document.target(node));
  }

  private boolean leadsToNew(JsonNode node) {
    for (JsonNode part : node) {
      if (leadsToNew(part)) {
        return true;
      }
    }
    return isNewReference(node);
  }

  /** All that the node holds, but for the ids of new objects. */
  private String text(JsonNode node) {
    StringBuilder text = new StringBuilder();
    append(node, text);
    return text.toString();
  }

  private void append(JsonNode node, StringBuilder text) {
    if (Document.isReference(node)) {
      text.append('#').append(isNewReference(node) ? 0 : Document.target(node));
    } else if (node.isContainerNode()) {
      text.append('(');
      node.fieldNames().forEachRemaining(name -> text.append(name).append(':'));
      node.forEach(part -> append(part, text));
    } else {
      text.append(node.asText());
    }
    text.append(',');
  }

  private String digest(String place, Stream<JsonNode> beside) {
    StringBuilder text = new StringBuilder(place).append('/');
    beside.filter(node -> !node.isMissingNode()).forEach(node -> append(node, text));
    return UUID.nameUUIDFromBytes(text.toString().getBytes(StandardCharsets.UTF_8)).toString();
  }

  private static JsonNode treeOf(byte[] value) {
    try {
      return Document.isDocument(value)
          ? Document.decode(value).fields()
          : MissingNode.getInstance();
    } catch (WrongTypeException plainBytes) {
      return MissingNode.getInstance();
    }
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
      fields.put(path, Document.isReference(node) ? (Object) Document.target(node) : node);
    }
  }
}
