package dev.keelson.client.internal;

import dev.keelson.client.internal.Revert.Dangling;
import dev.keelson.client.internal.RevertReader.Step;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.table.TableForms;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.undo.Undo;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.protocol.CommitRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the references that a revert would leave dangling: to an object that it deletes, or in a
 * value that it brings back. Only what was written since an object's creation can refer to that.
 */
final class RevertReferences {
  private final PastReads reads;

  // Since the start of the span.
  private final PageMasks written = new PageMasks();
  private final PageMasks deleted = new PageMasks();

  /** The written objects and buckets of roots whose values have not been searched. */
  private final PageMasks unsearched = new PageMasks();

  private final Set<Long> created = new HashSet<>();

  // Those that have been seen to refer to a created object.
  private final Set<Long> holders = new TreeSet<>();
  private final Set<String> roots = new TreeSet<>();

  RevertReferences(PastReads reads) {
    this.reads = reads;
  }

  static long[] in(byte @Nullable [] value) {
    return value == null ? new long[0] : TableForms.installed().references(value);
  }

  /** Takes each commit since the start of the span. */
  void note(CommitRecord record) {
    for (long id : record.written()) {
      written.add(id);
      unsearched.add(id);
    }
    Arrays.stream(record.deleted()).forEach(deleted::add);
  }

  /** Searches what it has not yet, as of the last commit noted. */
  void findHolders(List<Step> steps, long present) {
    if (created.addAll(createdBy(steps))) {
      unsearched.addAll(written);
    }
    if (!created.isEmpty()) {
      reads.forEachObject(
          present, unsearched.toSet().toArray(), (id, copy) -> search(id, copy.value()));
    }
    unsearched.clear();
  }

  List<Long> absentOfCreated(Tx tx, List<Step> steps) {
    return tx.findAbsent(createdBy(steps).stream().mapToLong(id -> id).toArray());
  }

  /**
   * Follows the revert's writes.
   *
   * @param tidied the created objects that were gone before those
   */
  List<Dangling> findDangling(Tx tx, List<Step> newestFirst, Set<Long> tidied) {
    Map<Long, Long> blamed = new HashMap<>();
    for (Step step : newestFirst) {
      step.unlinked().stream()
          .filter(deleted::contains)
          .forEach(target -> blamed.put(target, step.commit()));
      step.created().stream()
          .filter(target -> !tidied.contains(target))
          .forEach(target -> blamed.put(target, step.commit()));
    }
    blamed
        .keySet()
        .retainAll(
            new HashSet<>(tx.findAbsent(blamed.keySet().stream().mapToLong(id -> id).toArray())));
    if (blamed.isEmpty()) {
      return List.of();
    }
    List<Dangling> found = new ArrayList<>();
    BiConsumer<String, Long> check =
        (holder, target) -> {
          if (blamed.get(target) instanceof Long commit) {
            found.add(new Dangling(commit, holder, target));
          }
        };
    Set<Long> objects = new TreeSet<>(holders);
    Arrays.stream(tx.writtenIds().toArray()).filter(BaseView::isObject).forEach(objects::add);
    tx.prefetch(objects.stream().mapToLong(id -> id).toArray());
    for (long id : objects) {
      Arrays.stream(in(tx.get(id)))
          .distinct()
          .forEach(target -> check.accept("object " + id, target));
    }
    Set<String> names = new TreeSet<>(roots);
    newestFirst.forEach(step -> names.addAll(step.undo().rootNames()));
    names.forEach(name -> check.accept("root \"" + name + '"', tx.root(name).orElse(0)));
    return found;
  }

  private void search(long id, byte @Nullable [] value) {
    if (!BaseView.isObject(id)) {
      Undo.rootsIn(value).entrySet().stream()
          .filter(root -> created.contains(root.getValue()))
          .forEach(root -> roots.add(root.getKey()));
    } else if (Arrays.stream(in(value)).anyMatch(created::contains)) {
      holders.add(id);
    }
  }

  private static List<Long> createdBy(List<Step> steps) {
    return steps.stream().flatMap(step -> step.created().stream()).distinct().toList();
  }
}
