package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.editing.log.Creations;
import dev.keelson.client.internal.editing.log.Evidences;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.index.StoredForms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the objects that a redone body creates the ids that they had, so that later edits'
 * references lead to what they meant.
 *
 * <p>Which objects are the same is for {@link Counterparts} to say, and is known only when the run
 * has ended. So the first guesses by position, and a run with wrong ids is repeated. Plain bytes
 * have no type, and always get new ids.
 */
final class NewIds {
  /** Values hold ids, so a correction can call for another. After these, a type gets new ids. */
  private static final int MOST_CORRECTIONS = 3;

  final Creations.Recorder recorder = new Creations.Recorder();
  private final @Nullable RecordedEdit former;

  /** By type, the id for each creation in turn, or 0 for a new one. */
  private final Map<String, List<Long>> offered;

  private final int corrections;
  private final Map<String, Integer> taken = new HashMap<>();

  /** For a body's first run. */
  NewIds() {
    this(null, Map.of(), 0);
  }

  /** For a redo. */
  NewIds(RecordedEdit former) {
    this(former, former.creations.byType(), 0);
  }

  private NewIds(@Nullable RecordedEdit former, Map<String, List<Long>> offered, int corrections) {
    this.former = former;
    this.offered = offered;
    this.corrections = corrections;
  }

  /** The id for a new object, or 0 if it needs a new one. */
  long take(byte[] value) {
    if (offered.isEmpty()) {
      return 0;
    }
    String type = typeOf(value);
    return offered(type, taken.merge(type, 1, Integer::sum) - 1);
  }

  void onCreated(long id, byte[] value) {
    String type = typeOf(value);
    if (!type.isEmpty()) {
      recorder.onCreated(new Creations.Created(id, type.intern(), Evidences.digest(value)));
    }
  }

  /** The ids for another run, or null if this one had the right ones. */
  @Nullable NewIds corrected(Counterparts.Output run, LongPredicate isShifted) {
    if (former == null || offered.isEmpty()) {
      return null;
    }
    Creations now = run.creations();
    var counterparts =
        new Counterparts(
            new Counterparts.Output(former.creations, former.objects.writes(), former.indexes),
            run,
            isShifted);
    Map<String, List<Long>> before = former.creations.byType();
    Map<String, List<Long>> next = new HashMap<>(offered);
    now.byType()
        .forEach(
            (type, ids) -> {
              if (offered.containsKey(type) && before.get(type) instanceof List<Long> old) {
                List<Long> right = counterparts.of(type, old, ids);
                if (IntStream.range(0, ids.size())
                    .anyMatch(n -> right.get(n) != offered(type, n))) {
                  next.compute(
                      type, (unused, wrong) -> corrections < MOST_CORRECTIONS ? right : null);
                }
              }
            });
    return next.equals(offered) ? null : new NewIds(former, next, corrections + 1);
  }

  private long offered(String type, int n) {
    return offered.get(type) instanceof List<Long> ids && n < ids.size() ? ids.get(n) : 0;
  }

  private static String typeOf(byte[] value) {
    return StoredForms.ifInstalled().map(forms -> forms.typeOf(value)).orElse("");
  }
}
