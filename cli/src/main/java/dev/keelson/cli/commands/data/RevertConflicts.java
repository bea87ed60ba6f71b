package dev.keelson.cli.commands.data;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.cli.commands.data.FieldWrite.Fields;
import dev.keelson.cli.commands.data.FieldWrite.Whole;
import dev.keelson.cli.transfer.LineWriter;
import dev.keelson.client.Transaction;
import dev.keelson.client.internal.Revert;
import dev.keelson.client.internal.Revert.Fate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the author's writes that a later one in force has met, whatever value that left.
 *
 * <p>A field in conflict can be kept by itself, unless its commit added to a sum: nothing says how
 * much of the addition was for that field. Such a commit must stay whole, and so must one whose new
 * object a colleague has changed. It is then in the way of earlier ones, as a colleague's is.
 */
final class RevertConflicts {
  /** The writes in force of one object that are later than the commit at hand. */
  private static final class Later {
    final Map<String, Fields> byField = new HashMap<>();
    final List<Long> commits = new ArrayList<>();
    @Nullable Whole whole;
    boolean endsDeleted;

    final Map<Long, Search> sums = new HashMap<>();

    void add(FieldWrite write) {
      if (write instanceof Fields fields) {
        fields.values().keySet().forEach(name -> byField.putIfAbsent(name, fields));
      } else if (whole == null) {
        whole = (Whole) write;
        endsDeleted = commits.isEmpty() && whole.value() == null;
      }
      commits.add(write.commit());
    }
  }

  /** For one of the later commits that changed a sum. */
  private static final class Search {
    int next;
    @Nullable Long found;
  }

  private record Field(long id, String name) {}

  private final Transaction tx;
  private final Revert.Plan plan;
  private final Map<Long, Later> later = new HashMap<>();
  private final Map<Field, String> ofFields = new LinkedHashMap<>();
  private final Map<Long, List<String>> ofCommits = new TreeMap<>();

  RevertConflicts(Transaction tx, Revert.Plan plan, Map<Long, ObjectCourse> courses) {
    this.tx = tx;
    this.plan = plan;
    TreeMap<Long, Map<Long, FieldWrite>> commits = new TreeMap<>();
    courses.forEach(
        (id, course) -> {
          for (FieldWrite write : course.writes) {
            commits.computeIfAbsent(write.commit(), _ -> new TreeMap<>()).put(id, write);
          }
        });
    commits
        .reversed()
        .forEach(
            (commit, writes) -> {
              Fate fate = plan.fateOf(commit);
              if (fate == Fate.STANDS
                  || (fate == Fate.TAKEN && mustStay(commit, writes, courses))) {
                writes.forEach(
                    (id, write) -> later.computeIfAbsent(id, _ -> new Later()).add(write));
              }
            });
  }

  /** Those that leave only their field or object as it is. */
  List<String> ofFields() {
    return List.copyOf(ofFields.values());
  }

  /** The commits that must stay whole, each with its conflicts. */
  Map<Long, List<String>> ofCommits() {
    return ofCommits;
  }

  private boolean mustStay(
      long commit, Map<Long, FieldWrite> writes, Map<Long, ObjectCourse> courses) {
    Map<Field, String> found = new LinkedHashMap<>();
    List<Long> sums = plan.sumsOf(commit);
    boolean isWhole = !sums.isEmpty();
    for (var each : writes.entrySet()) {
      long id = each.getKey();
      Later since = later.get(id);
      if (since == null || (each.getValue() instanceof Fields fields && !fields.isChange())) {
        continue;
      }
      int before = found.size();
      Field object = new Field(id, "");
      if (since.endsDeleted) {
        if (!wasCreatedByAuthor(courses.get(id))) {
          found.put(object, "object %d has been deleted since commit %d".formatted(id, commit));
          isWhole |= each.getValue() instanceof Whole;
        }
      } else if (since.whole == null && each.getValue() instanceof Fields fields) {
        findFields(id, fields, since, found);
      } else {
        found.put(
            object,
            "object %d: commit %d has written it since commit %d"
                .formatted(id, since.commits.getLast(), commit));
        isWhole = true;
      }
      for (long sum : found.size() == before ? sums : List.<Long>of()) {
        Long other = changerOf(sum, since);
        if (other != null) {
          found.put(
              object,
              "object %d: commits %d and %d each changed both it and Sum %d"
                  .formatted(id, commit, other, sum));
        }
      }
    }
    if (isWhole && !found.isEmpty()) {
      ofCommits.put(commit, List.copyOf(found.values()));
      return true;
    }
    found.forEach(ofFields::putIfAbsent);
    return false;
  }

  private static void findFields(long id, Fields write, Later since, Map<Field, String> found) {
    write
        .values()
        .forEach(
            (name, value) -> {
              Fields last = since.byField.get(name);
              if (last != null) {
                found.put(
                    new Field(id, name),
                    "object %d, %s: commit %d set %s, and then commit %d set %s"
                        .formatted(
                            id,
                            name,
                            write.commit(),
                            text(value),
                            last.commit(),
                            text(last.values().getOrDefault(name, Optional.empty()))));
              }
            });
  }

  /** A later addition may have been worked out from the author's value, in any field. */
  private @Nullable Long changerOf(long sum, Later since) {
    Search search = since.sums.computeIfAbsent(sum, _ -> new Search());
    while (search.found == null && search.next < since.commits.size()) {
      long commit = since.commits.get(search.next++);
      search.found = plan.changes(tx, commit, sum) ? commit : null;
    }
    return search.found;
  }

  private boolean wasCreatedByAuthor(@Nullable ObjectCourse course) {
    return course != null
        && course.writes.getFirst() instanceof Whole first
        && first.isCreation()
        && plan.fateOf(first.commit()) == Fate.TAKEN;
  }

  static String text(Optional<JsonNode> value) {
    return value.map(LineWriter::json).orElse("nothing");
  }
}
