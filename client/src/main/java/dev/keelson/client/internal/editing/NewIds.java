package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.index.StoredForms;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives the objects that a redone body creates the ids that they had.
 *
 * <p>The n-th object of a type gets the n-th old id. That holds only for the types of which the
 * body creates as many as before, in the same order: otherwise a later edit's reference could lead
 * to another pipe than it meant. Only the end of a run shows that, so a run that {@linkplain
 * #isFaithful guessed wrong} is repeated with {@link #narrowed} ids. Plain bytes have no type, and
 * always get new ids.
 */
final class NewIds {
  record Created(long id, String type) {}

  private final List<Created> former;
  private final Map<String, Queue<Long>> unused = new HashMap<>();
  private final List<Created> created = new ArrayList<>();
  private final Set<String> reusedTypes = new HashSet<>();

  /**
   * @param former what the body's last run created, as far as it may be reused
   */
  NewIds(List<Created> former) {
    this.former = former;
    former.forEach(old -> unused.computeIfAbsent(old.type, type -> new ArrayDeque<>()).add(old.id));
  }

  /** The id for a new object, or 0 if it needs a new one. */
  long take(byte[] value) {
    String type = unused.isEmpty() ? "" : typeOf(value);
    if (unused.get(type) instanceof Queue<Long> ids && ids.poll() instanceof Long id) {
      reusedTypes.add(type);
      return id;
    }
    return 0;
  }

  void onCreated(long id, byte[] value) {
    String type = typeOf(value);
    if (!type.isEmpty()) {
      created.add(new Created(id, type.intern()));
    }
  }

  List<Created> created() {
    return List.copyOf(created);
  }

  boolean isFaithful() {
    return only(created, reusedTypes).equals(only(former, reusedTypes));
  }

  /** For another run, with fewer types. */
  NewIds narrowed() {
    Map<String, Long> before = counts(former);
    Map<String, Long> now = counts(created);
    Set<String> kept = new HashSet<>(reusedTypes);
    kept.removeIf(type -> !Objects.equals(before.get(type), now.get(type)));
    boolean isInOrder = only(created, kept).equals(only(former, kept));
    return new NewIds(isInOrder ? only(former, kept) : List.of());
  }

  private static List<Created> only(List<Created> all, Set<String> types) {
    return all.stream().filter(one -> types.contains(one.type)).toList();
  }

  private static Map<String, Long> counts(List<Created> all) {
    return all.stream().collect(Collectors.groupingBy(Created::type, Collectors.counting()));
  }

  private static String typeOf(byte[] value) {
    return StoredForms.ifInstalled().map(forms -> forms.typeOf(value)).orElse("");
  }
}
