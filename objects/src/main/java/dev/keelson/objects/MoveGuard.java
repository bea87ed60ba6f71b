package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Transaction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stops a transaction that takes a record out of one object and puts it in another without the
 * fields that the program does not know. {@link Merge} sees only one object at a time.
 *
 * <p>The record may have been edited on the way. So any record of its shape that is new to another
 * object counts as that one, unless its {@link Key} differs. Without a key, a deleted object counts
 * as moved only if an equal record turns up.
 */
final class MoveGuard {
  private static final int READ_BITS = 4093;

  private record Removal(Ref<?> from, PartlyKnown record) {}

  /** What a nested record keeps when it is edited: the names of its fields, and its key if any. */
  private record Likeness(Set<String> fields, List<JsonNode> key) {
    static Likeness of(RecordBinding binding, JsonNode view) {
      return new Likeness(
          namesIn(view),
          binding.fields().stream()
              .filter(RecordBinding.Field::isKey)
              .map(field -> view.path(field.name()))
              .toList());
    }
  }

  private static final byte[] NOTHING = {};

  /** By object, what it held before the first write. */
  private final Map<Long, byte[]> written = new HashMap<>();

  /** A Bloom filter of what was read, so that deleting an unread object does not fetch it. */
  private final AtomicLongArray read = new AtomicLongArray(READ_BITS / Long.SIZE + 1);

  /** By what the program saw of each. */
  private final Map<JsonNode, Removal> removals = new HashMap<>();

  /** Those of which an edited version could be recognised. Two objects are enough for each. */
  private final Map<Likeness, Map<Long, Removal>> editable = new HashMap<>();

  private final Map<Set<String>, Set<RecordBinding>> bindingsByFields = new HashMap<>();

  /** Needs no lock, unlike the other methods. */
  void read(long id) {
    if (!mayHaveRead(id)) {
      int bit = Math.floorMod(id, READ_BITS);
      read.accumulateAndGet(bit / Long.SIZE, 1L << bit, (word, mask) -> word | mask);
    }
  }

  private boolean mayHaveRead(long id) {
    int bit = Math.floorMod(id, READ_BITS);
    return (read.get(bit / Long.SIZE) & 1L << bit) != 0;
  }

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
    for (PartlyKnown record : records) {
      JsonNode view = record.binding().view(record.stored());
      if (!view.isEmpty()) {
        Removal removal = new Removal(from, record);
        removals.put(view, removal);
        if (record.binding().hasKey() || !record.path().isEmpty()) {
          Likeness likeness = Likeness.of(record.binding(), view);
          bindingsByFields
              .computeIfAbsent(likeness.fields, key -> new HashSet<>())
              .add(record.binding());
          Map<Long, Removal> bySource = editable.computeIfAbsent(likeness, key -> new HashMap<>());
          if (bySource.size() < 2) {
            bySource.put(from.id(), removal);
          }
        }
      }
    }
  }

  void deleting(Ref<?> ref, Transaction transaction) {
    byte[] stored = mayHaveRead(ref.id()) ? transaction.get(ref.id()) : null;
    if (stored != null) {
      try {
        removed(ref, ref.codec().partlyKnownIn(stored));
      } catch (WrongTypeException e) {
        // What the program cannot read, it cannot have moved.
      }
    }
  }

  /** Throws if a removed record turns up, without its unknown fields, in a written object. */
  void check(Transaction transaction) {
    if (removals.isEmpty()) {
      return;
    }
    for (Map.Entry<Long, byte[]> object : written.entrySet()) {
      long id = object.getKey();
      Map<JsonNode, Integer> gained = new HashMap<>();
      forEachRecord(transaction.get(id), record -> gained.merge(record, 1, Integer::sum));
      forEachRecord(object.getValue(), record -> gained.merge(record, -1, Integer::sum));
      gained.forEach(
          (record, count) -> {
            if (count > 0) {
              checkArrival(record, id);
            }
          });
    }
  }

  private void checkArrival(JsonNode record, long id) {
    if (removals.get(record) instanceof Removal removal) {
      throw refusal(
          removal, "it would be lost on the way to object " + id + ". Add it to your record");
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

  private static WrongTypeException refusal(Removal removal, String reason) {
    return removal.record.refusal(reason).at("Cannot move a record out of " + removal.from);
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
    if (node instanceof ObjectNode record) {
      ObjectNode fields = record.objectNode().setAll(record);
      action.accept(fields.without(SealedBinding.TYPE_FIELD));
    }
    for (JsonNode part : node) {
      forEachRecord(part, action);
    }
  }
}
