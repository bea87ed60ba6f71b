package dev.keelson.objects.versions;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.objects.UnknownFields;
import dev.keelson.objects.versions.WriteModel.Carrier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What a write may do to the unknown and the absent fields of nested records. */
final class NestedModel {
  private NestedModel() {}

  /**
   * Whether a changed record lacks the unknown fields of one of its class, which is neither
   * unchanged nor in its place with them.
   */
  static boolean mayDropUnknownFields(WriteModel before, WriteModel after) {
    List<Carrier> unclaimed = new ArrayList<>(before.carriers);
    for (Carrier next : after.carriers) {
      Object record = next.record();
      Optional<Carrier> earlier =
          unclaimed.stream()
              .filter(old -> haveSameRest(old, next))
              .filter(old -> !rest(record).isEmpty() || old.record().equals(record))
              .findFirst();
      earlier.ifPresent(unclaimed::remove);
      List<Carrier> atRisk =
          before.carriers.stream()
              .filter(old -> old.record().getClass() == record.getClass())
              .filter(old -> !rest(record).names().containsAll(rest(old.record()).names()))
              .toList();
      Map<Integer, Carrier> pairs = new HashMap<>();
      if (earlier.isEmpty()
          && !atRisk.stream().allMatch(old -> pair(old, after.carriers, pairs, new HashSet<>()))) {
        return true;
      }
    }
    return false;
  }

  /** Finds an old record a successor of its own, if need be by giving others another. */
  private static boolean pair(
      Carrier old, List<Carrier> after, Map<Integer, Carrier> pairs, Set<Integer> tried) {
    for (int i = 0; i < after.size(); i++) {
      Carrier next = after.get(i);
      if (haveSameRest(old, next)
          && (old.place().equals(next.place()) || old.record().equals(next.record()))
          && tried.add(i)
          && (!pairs.containsKey(i) || pair(pairs.get(i), after, pairs, tried))) {
        pairs.put(i, old);
        return true;
      }
    }
    return false;
  }

  private static boolean haveSameRest(Carrier one, Carrier other) {
    return one.record().getClass() == other.record().getClass()
        && rest(one.record()).equals(rest(other.record()));
  }

  private static UnknownFields rest(Object record) {
    return (UnknownFields) Editor.partsOf(record).getLast();
  }

  /**
   * Takes the defaults out of what was meant that the write has left absent. Each must have been
   * absent from an earlier record at that place, or from the one that is passed on.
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
        assertThat(Stream.concat(earlier.stream(), Stream.ofNullable(write.sources.get(meant))))
            .as(name)
            .anyMatch(record -> record.isObject() && !record.has(name));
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
