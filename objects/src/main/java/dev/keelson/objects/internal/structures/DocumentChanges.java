package dev.keelson.objects.internal.structures;

import static dev.keelson.objects.internal.codec.SealedBinding.TYPE_FIELD;
import static java.util.function.Predicate.not;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.objects.Document;
import dev.keelson.objects.WrongTypeException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The differences between two versions of a document, or of a part of one. */
record DocumentChanges(JsonNode before, JsonNode after) {
  /** False also if one of the values is not a document. */
  static boolean areKept(byte[] before, byte[] after, byte[] value) {
    try {
      return new DocumentChanges(fields(before), fields(after)).areIn(fields(value));
    } catch (WrongTypeException unreadable) {
      return false;
    }
  }

  /** Whether a value is like the later version wherever the two differ. */
  private boolean areIn(JsonNode value) {
    if (before.equals(after) || value.equals(after)) {
      return true;
    } else if (Stream.of(before, after, value).allMatch(JsonNode::isArray)) {
      return areInList(value);
    }
    return Stream.of(before, after, value).allMatch(JsonNode::isObject)
        && Stream.concat(before.propertyStream(), after.propertyStream())
            .map(Map.Entry::getKey)
            .distinct()
            .allMatch(
                name ->
                    new DocumentChanges(before.path(name), after.path(name))
                        .areIn(value.path(name)));
  }

  private boolean areInList(JsonNode value) {
    Set<JsonNode> inBefore = elements(before);
    Set<JsonNode> inAfter = elements(after);
    Set<JsonNode> inValue = elements(value);
    List<JsonNode> removed = before.valueStream().filter(not(inAfter::contains)).toList();
    List<JsonNode> added = after.valueStream().filter(not(inBefore::contains)).toList();
    if (removed.stream().anyMatch(inValue::contains)) {
      return false;
    }
    boolean isRestUnchanged =
        before
            .valueStream()
            .filter(inAfter::contains)
            .toList()
            .equals(after.valueStream().filter(inBefore::contains).toList());
    // After mere removals, a new element may be a removed one in another form.
    return areAtEachPosition(value)
        || (isRestUnchanged
            && (added.isEmpty() ? inAfter.containsAll(inValue) : inValue.containsAll(added)));
  }

  private boolean areAtEachPosition(JsonNode value) {
    return before.size() == value.size()
        && after.size() == value.size()
        && IntStream.range(0, value.size())
            .allMatch(n -> new DocumentChanges(before.get(n), after.get(n)).areIn(value.get(n)));
  }

  private static Set<JsonNode> elements(JsonNode list) {
    return list.valueStream().collect(Collectors.toSet());
  }

  /** With the type among them, as in a nested record. */
  private static JsonNode fields(byte[] value) {
    Document document = Document.decode(value);
    return document.fields().put(TYPE_FIELD, document.type());
  }
}
