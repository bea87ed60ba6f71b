package dev.keelson.objects.versions;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.objects.UnknownFields;
import dev.keelson.objects.versions.WriteModel.Carrier;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a write may do to the unknown and the absent fields of nested records. */
final class NestedModel {
  private NestedModel() {}

  /**
   * Whether a record from elsewhere lacks the unknown fields of a stored one of its class, which is
   * neither unchanged nor in its place with them.
   */
  static boolean mayDropUnknownFields(ReadModel reads, WriteModel before, WriteModel after) {
    for (Carrier next : after.carriers) {
      Object record = next.record();
      List<Carrier> atRisk =
          before.carriers.stream()
              .filter(old -> old.record().getClass() == record.getClass())
              .filter(old -> !rest(record).names().containsAll(rest(old.record()).names()))
              .toList();
      Map<Integer, Carrier> pairs = new HashMap<>();
      if (!reads.isFromLastRead(rest(record))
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

  /** Takes the defaults out of what was meant that were absent from the records passed on. */
  static void leaveAbsent(WriteModel write) {
    write.sources.forEach(
        (meant, source) ->
            write.defaults.get(meant).stream()
                .filter(name -> !source.has(name))
                .forEach(((ObjectNode) meant)::remove));
  }
}
