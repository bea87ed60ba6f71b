package dev.keelson.objects.versions;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.objects.UnknownFields;
import java.util.ArrayList;
import java.util.List;

/** What a write may do to the unknown and the absent fields of nested records. */
final class NestedModel {
  private NestedModel() {}

  /** Whether a record's unknown fields are gone, and a changed record of its class lacks them. */
  static boolean mayDropUnknownFields(WriteModel before, WriteModel after) {
    List<Object> gone = new ArrayList<>(before.carriers);
    List<Object> come = new ArrayList<>();
    for (Object record : after.carriers) {
      gone.stream()
          .filter(old -> old.getClass() == record.getClass() && rest(old).equals(rest(record)))
          .filter(old -> !rest(old).isEmpty() || old.equals(record))
          .findFirst()
          .ifPresentOrElse(gone::remove, () -> come.add(record));
    }
    for (Object old : gone) {
      for (Object record : come) {
        if (old.getClass() == record.getClass()
            && !rest(record).names().containsAll(rest(old).names())) {
          return true;
        }
      }
    }
    return false;
  }

  private static UnknownFields rest(Object record) {
    return (UnknownFields) Editor.partsOf(record).getLast();
  }

  /**
   * Takes the defaults out of what was meant that the write has left absent. Each must have been
   * absent from an earlier record at that place.
   */
  static void leaveAbsent(
      WriteModel write, JsonNode meant, JsonNode stored, List<JsonNode> earlier) {
    List<String> defaults = write.defaults.get(meant);
    if (defaults == null) {
      List<JsonNode> inner = earlier.stream().flatMap(JsonNode::valueStream).toList();
      meant.forEachEntry((key, part) -> leaveAbsent(write, part, stored.path(key), inner));
      for (int i = 0; meant.isArray() && i < meant.size(); i++) {
        leaveAbsent(write, meant.get(i), stored.path(i), inner);
      }
      return;
    }
    for (String name : defaults) {
      if (!stored.has(name)) {
        assertThat(earlier).as(name).anyMatch(record -> record.isObject() && !record.has(name));
        ((ObjectNode) meant).remove(name);
      }
    }
    meant.forEachEntry(
        (name, part) ->
            leaveAbsent(
                write,
                part,
                stored.path(name),
                earlier.stream().map(it -> it.path(name)).toList()));
  }
}
