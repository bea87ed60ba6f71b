package dev.keelson.cli.commands.data;

import static java.util.Objects.requireNonNull;

import dev.keelson.cli.commands.ObjectNames;
import dev.keelson.client.History.Change;
import dev.keelson.client.Transaction;
import dev.keelson.client.internal.Revert;
import dev.keelson.objects.Document;
import dev.keelson.objects.internal.merge.FieldMerge;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Takes back changes of records by field, and tells what it did. */
final class FieldReverts {
  /**
   * One run of the transaction.
   *
   * @param changes a line for each field or object that changes
   * @param conflicts those that leave only their field or object as it is
   * @param mustStay the commits that cannot go, with their conflicts. If there are any, the
   *     transaction must not commit
   */
  record Outcome(
      Revert.Plan plan,
      List<String> changes,
      List<String> conflicts,
      Map<Long, List<String>> mustStay) {}

  private final Map<Long, ObjectCourse> courses = new HashMap<>();

  /** Takes each object's writes in order. */
  void onWrite(long commit, Change change) {
    courses
        .computeIfAbsent(change.id(), _ -> new ObjectCourse(change.before()))
        .writes
        .add(FieldWrite.of(commit, change));
  }

  Outcome applyIn(Transaction tx, Revert.Plan plan) {
    Map<Long, ObjectCourse> planned = new TreeMap<>(courses);
    planned.keySet().retainAll(plan.objects());
    RevertConflicts conflicts = new RevertConflicts(tx, plan, planned);
    if (!conflicts.ofCommits().isEmpty()) {
      return new Outcome(plan, List.of(), List.of(), conflicts.ofCommits());
    }
    Map<Long, byte @Nullable []> values = new TreeMap<>();
    List<String> changes = new ArrayList<>();
    List<String> ofFields = new ArrayList<>(conflicts.ofFields());
    planned.forEach(
        (id, course) -> {
          byte[] present = tx.get(id);
          byte[] next = course.reverted(present, plan::fateOf);
          Set<String> torn = course.tornApart(present, next, plan::fateOf);
          if (!torn.isEmpty()) {
            next = ObjectCourse.keeping(torn, requireNonNull(present), requireNonNull(next));
            ofFields.add(
                "object %d, %s: added, removed or retyped together with a field that has been written since"
                    .formatted(id, String.join(", ", torn)));
          }
          if (!Arrays.equals(present, next)) {
            values.put(id, next);
            changes.addAll(describe(id, present, next));
          }
        });
    Map<Long, List<String>> mustStay = new TreeMap<>();
    for (Revert.Dangling each : plan.applyIn(tx, values)) {
      mustStay
          .computeIfAbsent(each.commit(), _ -> new ArrayList<>())
          .add(
              "without commit %d, %s would refer to object %d, which would not exist"
                  .formatted(each.commit(), each.holder(), each.target()));
    }
    return new Outcome(plan, changes, ofFields, mustStay);
  }

  private static List<String> describe(long id, byte @Nullable [] old, byte @Nullable [] next) {
    String name = "Object %d, %s".formatted(id, ObjectNames.typeOf(old == null ? next : old));
    Document from = FieldWrite.recordIn(old);
    Document to = FieldWrite.recordIn(next);
    if (from != null && to != null) {
      return FieldMerge.differences(from, to).stream()
          .map(
              field ->
                  "%s, %s: %s -> %s".formatted(name, field, text(from, field), text(to, field)))
          .toList();
    }
    return List.of(name + (old == null ? ": returns" : next == null ? ": goes" : ": goes back"));
  }

  private static String text(Document document, String field) {
    return RevertConflicts.text(Optional.ofNullable(document.fields().get(field)));
  }
}
