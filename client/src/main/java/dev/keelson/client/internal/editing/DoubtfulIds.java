package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.editing.log.Creations.Created;
import dev.keelson.client.internal.editing.log.Evidences;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.Renumbering;
import dev.keelson.client.internal.table.Membership;
import dev.keelson.client.internal.table.TableForms;
import dev.keelson.protocol.Write;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of the ids that the bodies of one redo have kept may now stand for something else.
 * That is all of them, but for the only object of its kind in an edit, if it refers to no doubtful
 * object and is unchanged, as are the edit's entries and objects that refer to it.
 */
final class DoubtfulIds {
  private final Set<Long> soFar = new HashSet<>();

  /** Is given the redone edits in order. */
  Set<Long> between(RecordedEdit before, RecordedEdit after) {
    Set<Long> doubtful = new HashSet<>();
    Map<Object, List<Long>> former = byKind(before);
    if (former.isEmpty()) {
      return doubtful;
    }
    Map<Long, Set<Object>> was = descriptions(before);
    Map<Long, Set<Object>> is = descriptions(after);
    Queue<Long> found = new ArrayDeque<>();
    Map<Long, List<Long>> referrers = new HashMap<>();
    byKind(after)
        .forEach(
            (kind, ids) -> {
              boolean hasSiblings =
                  ids.size() > 1 || former.getOrDefault(kind, List.of()).size() > 1;
              for (long id : ids.stream().filter(was::containsKey).toList()) {
                List<Long> targets = targetsOf(after.value(id));
                targets.forEach(
                    target ->
                        referrers.computeIfAbsent(target, unused -> new ArrayList<>()).add(id));
                if (hasSiblings
                    || !Objects.equals(was.get(id), is.get(id))
                    || targets.stream().anyMatch(soFar::contains)) {
                  found.add(id);
                }
              }
            });
    while (found.poll() instanceof Long id) {
      if (doubtful.add(id)) {
        found.addAll(referrers.getOrDefault(id, List.of()));
      }
    }
    soFar.addAll(doubtful);
    return doubtful;
  }

  private static List<Long> targetsOf(byte @Nullable [] value) {
    return value == null ? List.of() : Renumbering.referencesIn(value).boxed().toList();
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
