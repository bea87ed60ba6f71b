package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.objects.MoveGuard.Likeness;
import dev.keelson.objects.MoveGuard.Removal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The records that have gone with their unknown fields, in the ways that they could turn up. */
final class Losses {
  /** It counts for the edits at later places. */
  private record Loss(Removal removal, long place) {
    Loss earlier(Loss other) {
      return place <= other.place ? this : other;
    }
  }

  /** By what the program saw of each. */
  private final Map<Long, Loss> byView = new HashMap<>();

  /** Those of which an edited version could be recognised, by the object that each has left. */
  private final Map<Likeness, Map<Long, Loss>> editable = new HashMap<>();

  private final Map<Set<String>, Set<RecordBinding>> bindingsByFields = new HashMap<>();

  boolean isEmpty() {
    return byView.isEmpty();
  }

  void add(Removal removal, boolean byShapeAlone, long place) {
    RecordBinding binding = removal.binding();
    Likeness likeness = removal.likeness();
    if (likeness.fields().isEmpty()) {
      return;
    }
    Loss loss = new Loss(removal, place);
    byView.merge(removal.view(), loss, Loss::earlier);
    bindingsByFields.computeIfAbsent(likeness.fields(), key -> new HashSet<>()).add(binding);
    if (binding.hasKey() || byShapeAlone) {
      editable
          .computeIfAbsent(likeness, key -> new HashMap<>())
          .merge(removal.from().id(), loss, Loss::earlier);
    }
  }

  /** Throws if a record that is new in this object may be one of those before this place. */
  void check(JsonNode record, long print, long id, long place) {
    checkIsNoCopy(print, id, place);
    for (RecordBinding binding : bindingsByFields.getOrDefault(namesIn(record), Set.of())) {
      if (!binding.unknownFields(record).isEmpty()) {
        continue; // It has a constant or kind that the program cannot have built.
      }
      // The records inside it may have brought their own unknown fields along.
      checkIsNoCopy(Fingerprints.of(DeepStack.call(() -> binding.shownView(record))), id, place);
      for (Loss loss : editable.getOrDefault(Likeness.of(binding, record), Map.of()).values()) {
        if (loss.place < place && loss.removal.from().id() != id) {
          throw loss.removal.refusal(
              ("it would be lost if that is the %s which is new in object %d. Add it to your record. If"
                      + " it is another, tell them apart with @Key, or use two transactions")
                  .formatted(binding.name(), id));
        }
      }
    }
  }

  private void checkIsNoCopy(long print, long id, long place) {
    if (byView.get(print) instanceof Loss loss && loss.place < place) {
      throw loss.removal.refusal(
          "it would be lost on the way to object %d. Add it to your record, or pass on the instance that you read"
              .formatted(id));
    }
  }

  static Set<String> namesIn(JsonNode record) {
    return record
        .propertyStream()
        .map(Map.Entry::getKey)
        .filter(name -> !name.equals(SealedBinding.TYPE_FIELD))
        .collect(Collectors.toSet());
  }
}
