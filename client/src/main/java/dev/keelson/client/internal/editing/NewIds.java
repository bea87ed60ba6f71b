package dev.keelson.client.internal.editing;

import dev.keelson.client.View;
import dev.keelson.client.internal.editing.log.Creations;
import dev.keelson.client.internal.editing.log.Creations.Created;
import dev.keelson.client.internal.editing.log.Evidences;
import dev.keelson.client.internal.index.StoredForms;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives the objects that a redone body creates the ids that they had.
 *
 * <p>The n-th object of a type gets the n-th old id, if the body {@linkplain #keepsPositions goes
 * the same way} as before. Otherwise a later edit's reference could lead to another pipe than it
 * meant, so an object then gets an old id only by its value, which must be as before both when it
 * is created and when the body ends. Only the end of a run shows which it is, so a run that is not
 * {@linkplain #isFaithful faithful} is repeated with {@link #narrowed} ids. Plain bytes have no
 * type, and always get new ids.
 */
final class NewIds {
  final Creations.Recorder recorder = new Creations.Recorder();

  private final Creations former;

  /** What the former run left in each of its objects. */
  private final LongFunction<byte @Nullable []> formerValues;

  /** The types of which an object began with a former value, and ended with another. */
  private final Set<String> typesNotByValue;

  /** The ids that are left, for each type that goes by position. */
  private final Map<String, Queue<Long>> byPosition = new HashMap<>();

  /** By digest, the id of the only former object with that value, or 0 if several had it. */
  private final Map<Long, Long> byValue = new HashMap<>();

  private final Set<String> reusedTypes = new HashSet<>();

  /** The type of each id that was given by value. */
  private final Map<Long, String> givenByValue = new HashMap<>();

  private boolean wasMisledByValue;

  /** The ids of all that the run has created, in order, with those of plain bytes. */
  final List<Long> given = new ArrayList<>();

  /** The ids that are left, if they are {@link #dictated}. */
  private final Queue<Long> dictated = new ArrayDeque<>();

  /** For a body's first run. */
  NewIds() {
    this(Creations.NONE, id -> null);
  }

  NewIds(Creations former, LongFunction<byte @Nullable []> formerValues) {
    this(
        former,
        formerValues,
        former.objects().stream().map(Created::type).collect(Collectors.toSet()),
        Set.of());
  }

  private NewIds(
      Creations former,
      LongFunction<byte @Nullable []> formerValues,
      Set<String> typesByPosition,
      Set<String> typesNotByValue) {
    this.former = former;
    this.formerValues = formerValues;
    this.typesNotByValue = new HashSet<>(typesNotByValue);
    for (Created old : former.objects()) {
      byValue.merge(old.digest(), old.id(), (one, other) -> 0L);
      if (typesByPosition.contains(old.type())) {
        byPosition.computeIfAbsent(old.type(), type -> new ArrayDeque<>()).add(old.id());
      }
    }
  }

  /** Gives out these ids in turn, whatever the objects are. 0 stands for a new id. */
  static NewIds dictated(List<Long> ids) {
    NewIds dictated = new NewIds();
    dictated.dictated.addAll(ids);
    return dictated;
  }

  /** The id for a new object, or 0 if it needs a new one. */
  long take(byte[] value) {
    if (former.objects().isEmpty()) {
      return Objects.requireNonNullElse(dictated.poll(), 0L);
    }
    String type = typeOf(value);
    if (byPosition.get(type) instanceof Queue<Long> ids) {
      reusedTypes.add(type);
      return Objects.requireNonNullElse(ids.poll(), 0L);
    } else if (!typesNotByValue.contains(type)
        && byValue.remove(Evidences.digest(value)) instanceof Long id) {
      givenByValue.put(id, type);
      return id;
    }
    return 0;
  }

  void onCreated(long id, byte[] value) {
    given.add(id);
    String type = typeOf(value);
    if (!type.isEmpty()) {
      recorder.onCreated(new Created(id, type.intern(), Evidences.digest(value)));
    }
  }

  /** Is given the body's transaction once the body has returned. */
  void onEnded(View written) {
    givenByValue.forEach(
        (id, type) -> {
          if (!Arrays.equals(written.get(id), formerValues.apply(id))) {
            typesNotByValue.add(type);
            wasMisledByValue = true;
          }
        });
  }

  boolean isFaithful(Creations now) {
    return !wasMisledByValue
        && isInOrder(now, reusedTypes)
        && reusedTypes.stream().allMatch(type -> keepsPositions(now, type));
  }

  /** For another run, in which fewer types go by position or by value. */
  NewIds narrowed() {
    Creations now = recorder.finish();
    Set<String> kept = new HashSet<>(reusedTypes);
    kept.removeIf(type -> !keepsPositions(now, type));
    return new NewIds(
        former, formerValues, isInOrder(now, kept) ? kept : Set.of(), typesNotByValue);
  }

  /**
   * Whether there are as many objects of a type as before. Several must also come of the same
   * sources, and none may have the value that another had.
   */
  private boolean keepsPositions(Creations now, String type) {
    List<Created> objects = now.ofTypes(Set.of(type));
    return isInOrder(now, Set.of(type))
        && (objects.size() == 1
            || (former.sourcesRecurIn(now, type)
                && objects.stream().noneMatch(this::hasValueOfAnother)));
  }

  private boolean hasValueOfAnother(Created object) {
    long owner = byValue.getOrDefault(object.digest(), 0L);
    return owner != 0 && owner != object.id();
  }

  private boolean isInOrder(Creations now, Set<String> types) {
    return ids(now.ofTypes(types)).equals(ids(former.ofTypes(types)));
  }

  private static List<Long> ids(List<Created> objects) {
    return objects.stream().map(Created::id).toList();
  }

  private static String typeOf(byte[] value) {
    return StoredForms.ifInstalled().map(forms -> forms.typeOf(value)).orElse("");
  }
}
