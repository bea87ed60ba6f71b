package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.index.StoredForms;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Collects the lists that a body read or wrote with one element for each object of some type that
 * it created. The n-th element may be all that tells what the n-th object stands for.
 */
final class ParallelLists {
  private final Set<Integer> lengths;
  private final int tooLong;
  private final Map<String, List<Long>> lists = new HashMap<>();

  /** Takes the number of new objects of each type. */
  ParallelLists(Set<Integer> lengths) {
    this.lengths = lengths;
    tooLong = Collections.max(lengths) + 1;
  }

  /** Each of an object's lists counts by itself, and joined to those of the others of its type. */
  void addListsOf(long id, byte[] value, LongPredicate isNew) {
    StoredForms forms = StoredForms.installed();
    String type = forms.typeOf(value);
    forms.forEachList(
        value,
        isNew,
        (path, elements) -> {
          List<Long> digests = elements.limit(tooLong).map(ParallelLists::digest).toList();
          add(id + path, digests.stream());
          add(type + path, digests.stream());
        });
  }

  void add(String name, Stream<Long> elements) {
    List<Long> list = lists.computeIfAbsent(name, unused -> new ArrayList<>());
    elements.limit(tooLong - list.size()).forEach(list::add);
  }

  /** By a name that is the same in every run, the digests of each list's elements. */
  Map<String, List<Long>> finish() {
    lists.values().removeIf(list -> !lengths.contains(list.size()));
    return Map.copyOf(lists);
  }

  static long digest(String element) {
    return Evidences.digest(element.getBytes(StandardCharsets.UTF_8));
  }
}
