package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stops a transaction that takes a record out of one object and builds it anew in another, without
 * the fields that the program does not know. {@link Merge} sees only one object at a time.
 *
 * <p>The record may have been edited on the way. So any record of its shape that is new to another
 * object counts as that one, unless its {@link Key} differs. Without a key, a deleted object counts
 * as moved only if an equal record turns up. So does a record that an earlier edit of the same
 * session has cut, since a session holds much unrelated work.
 */
final class MoveGuard {
  /** A record that has left an object with its unknown fields. */
  record Removal(Ref<?> from, PartlyKnown record) {}

  /** What a nested record keeps when it is edited: the names of its fields, and its key if any. */
  private record Likeness(Set<String> fields, List<JsonNode> key) {
    static Likeness of(RecordBinding binding, JsonNode view) {
      return new Likeness(
          namesIn(view),
          binding.fields().stream()
              .filter(RecordField::isKey)
              .map(field -> view.path(field.name()))
              .toList());
    }
  }

  private static final byte[] NOTHING = {};

  /** By object, what it held before the first write. */
  private final Map<Long, byte[]> written = new HashMap<>();

  private final List<Removal> removals = new ArrayList<>();

  void wrote(long id) {
    wrote(id, NOTHING);
  }

  void wrote(long id, byte[] before) {
    written.putIfAbsent(id, before);
  }

  boolean hasWritten(long id) {
    return written.containsKey(id);
  }

  void removed(Ref<?> from, List<PartlyKnown> records) {
    records.forEach(record -> removals.add(new Removal(from, record)));
  }

  /** Nothing can have been moved out of an object that was not read, so that is not fetched. */
  void deleting(Ref<?> ref, Transaction transaction) {
    byte[] stored = transaction.hasRead(ref.id()) ? transaction.get(ref.id()) : null;
    if (stored != null) {
      try {
        removed(ref, ref.codec().partlyKnownIn(stored));
      } catch (WrongTypeException e) {
        // What the program cannot read, it cannot have moved.
      }
    }
  }

  /**
   * Throws if a removed record turns up, without its unknown fields, in a written object.
   *
   * @param earlier what the unsaved edits before this one have removed
   * @return those of its own removals that have not turned up at all
   */
  List<Removal> check(Transaction transaction, List<Removal> earlier) {
    if (removals.isEmpty() && earlier.isEmpty()) {
      return List.of();
    }
    Map<JsonNode, Integer> arrived = new HashMap<>();
    Map<Long, Set<JsonNode>> arrivals = new HashMap<>();
    written.forEach(
        (id, before) -> {
          Map<JsonNode, Integer> gained = new HashMap<>();
          forEachRecord(transaction.get(id), record -> gained.merge(record, 1, Integer::sum));
          forEachRecord(before, record -> gained.merge(record, -1, Integer::sum));
          gained.values().removeIf(count -> count <= 0);
          gained.forEach((record, count) -> arrived.merge(record, count, Integer::sum));
          arrivals.put(id, gained.keySet());
        });
    Losses losses = new Losses();
    List<Removal> lost = new ArrayList<>();
    earlier.forEach(removal -> losses.add(removal, false));
    for (Removal removal : removals) {
      boolean movedWhole = arrived.merge(fieldsOf(removal.record.stored()), -1, Integer::sum) >= 0;
      if (!movedWhole) {
        losses.add(removal, !removal.record.path().isEmpty());
        lost.add(removal);
      }
    }
    arrivals.forEach((id, records) -> records.forEach(record -> losses.check(record, id)));
    return lost;
  }

  /** The records that have gone with their unknown fields, in the ways that they could turn up. */
  private static final class Losses {
    /** By what the program saw of each. */
    private final Map<JsonNode, Removal> byView = new HashMap<>();

    /** Those of which an edited version could be recognised. Two objects are enough for each. */
    private final Map<Likeness, Map<Long, Removal>> editable = new HashMap<>();

    private final Map<Set<String>, Set<RecordBinding>> bindingsByFields = new HashMap<>();

    void add(Removal removal, boolean byShapeAlone) {
      RecordBinding binding = removal.record.binding();
      JsonNode view = DeepStack.call(() -> binding.view(removal.record.stored()));
      if (view.isEmpty()) {
        return;
      }
      byView.put(view, removal);
      if (binding.hasKey() || byShapeAlone) {
        Likeness likeness = Likeness.of(binding, view);
        bindingsByFields.computeIfAbsent(likeness.fields, key -> new HashSet<>()).add(binding);
        Map<Long, Removal> bySource = editable.computeIfAbsent(likeness, key -> new HashMap<>());
        if (bySource.size() < 2) {
          bySource.put(removal.from.id(), removal);
        }
      }
    }

    /** Throws if a record that is new in this object may be one of them. */
    void check(JsonNode record, long id) {
      if (byView.get(record) instanceof Removal removal) {
        throw refusal(
            removal,
            "it would be lost on the way to object %d. Add it to your record, or pass on the instance that you read"
                .formatted(id));
      }
      for (RecordBinding binding : bindingsByFields.getOrDefault(namesIn(record), Set.of())) {
        for (Removal removal :
            editable.getOrDefault(Likeness.of(binding, record), Map.of()).values()) {
          if (removal.from.id() != id) {
            throw refusal(
                removal,
                ("it would be lost if that is the %s which is new in object %d. Add it to your record. If"
                        + " it is another, tell them apart with @Key, or use two transactions")
                    .formatted(binding.name(), id));
          }
        }
      }
    }
  }

  private static WrongTypeException refusal(Removal removal, String reason) {
    return removal.record.refusal(reason).at("Cannot move a record out of " + removal.from);
  }

  private static JsonNode fieldsOf(JsonNode record) {
    ObjectNode fields = JsonNodeFactory.instance.objectNode().setAll((ObjectNode) record);
    return fields.without(SealedBinding.TYPE_FIELD);
  }

  private static Set<String> namesIn(JsonNode record) {
    return record.propertyStream().map(Map.Entry::getKey).collect(Collectors.toSet());
  }

  private static void forEachRecord(byte @Nullable [] object, Consumer<JsonNode> action) {
    if (object != null && Document.isDocument(object)) {
      forEachRecord(Document.decode(object).fields(), action);
    }
  }

  /** Visits the fields of each record or map in a node, without the names of their types. */
  private static void forEachRecord(JsonNode node, Consumer<JsonNode> action) {
    if (node.isObject()) {
      action.accept(fieldsOf(node));
    }
    for (JsonNode part : node) {
      forEachRecord(part, action);
    }
  }
}
