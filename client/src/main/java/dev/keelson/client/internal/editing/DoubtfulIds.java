package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.editing.log.Creations.Created;
import dev.keelson.client.internal.editing.log.Evidences;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.Renumbering;
import dev.keelson.client.internal.table.Membership;
import dev.keelson.client.internal.table.TableForms;
import dev.keelson.protocol.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjLongConsumer;

/**
 * Tells which of the ids that a redone body has kept may now stand for something else. That is all
 * of them, but for an object whose value is unchanged, as are the edit's entries and objects that
 * refer to it, and which does not owe its id to its position: it is the only one of its kind, or it
 * was found by its value at another position.
 */
final class DoubtfulIds {
  private DoubtfulIds() {}

  static Set<Long> between(RecordedEdit before, RecordedEdit after) {
    Set<Long> doubtful = new HashSet<>();
    Map<Object, List<Long>> former = byKind(before);
    if (former.isEmpty()) {
      return doubtful;
    }
    Map<Long, Set<Object>> was = descriptions(before);
    Map<Long, Set<Object>> is = descriptions(after);
    byKind(after)
        .forEach(
            (kind, ids) -> {
              List<Long> old = former.getOrDefault(kind, List.of());
              boolean hasSiblings = ids.size() > 1 || old.size() > 1;
              for (int n = 0; n < ids.size(); n++) {
                long id = ids.get(n);
                boolean isByPosition = hasSiblings && n < old.size() && old.get(n) == id;
                if (was.containsKey(id)
                    && (isByPosition || !Objects.equals(was.get(id), is.get(id)))) {
                  doubtful.add(id);
                }
              }
            });
    return doubtful;
  }

  /**
   * The ids that a program can hold, in the order of creation. An object's kind is its type, and a
   * table's is its definition without the ids.
   */
  private static Map<Object, List<Long>> byKind(RecordedEdit edit) {
    Map<Object, List<Long>> ids = new HashMap<>();
    for (Created object : edit.creations.objects()) {
      byte[] value = edit.value(object.id());
      Object kind = object.type();
      if (value != null && Membership.isDefinition(value)) {
        kind = ByteBuffer.wrap(TableForms.installed().relink(value, id -> 1));
      } else if (Membership.isInternal(value)) {
        continue;
      }
      ids.computeIfAbsent(kind, unused -> new ArrayList<>()).add(object.id());
    }
    return ids;
  }

  /** For each new object: its value, and the values and entries of the edit that refer to it. */
  private static Map<Long, Set<Object>> descriptions(RecordedEdit edit) {
    Map<Long, Set<Object>> all = new HashMap<>();
    edit.objects.created().forEach(id -> all.put(id, new HashSet<>()));
    ObjLongConsumer<Object> note =
        (fact, id) -> {
          if (all.get(id) instanceof Set<Object> facts) {
            facts.add(fact);
          }
        };
    for (Write write : edit.objects.writes()) {
      Object fact = List.of(write.id(), Evidences.digest(write.value()));
      note.accept(fact, write.id());
      Renumbering.referencesIn(write.value()).forEach(id -> note.accept(fact, id));
    }
    edit.indexes.forEach(
        (index, use) -> use.changed().forEach((key, id) -> note.accept(List.of(index, key), id)));
    return all;
  }
}
