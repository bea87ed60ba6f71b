package dev.keelson.site;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A queue in which workstations take turns, and work that cannot start holds up no other. */
final class FairQueue<T> {
  /** The next owner first. Null stands for the site node itself. No queue is empty. */
  private final SequencedMap<@Nullable SiteSession, ArrayDeque<T>> queues = new LinkedHashMap<>();

  private int size;

  int size() {
    return size;
  }

  void add(@Nullable SiteSession owner, T work) {
    queues.computeIfAbsent(owner, _ -> new ArrayDeque<>()).add(work);
    size++;
  }

  /** Takes the oldest work that may start, of the next owner who has any. */
  @Nullable T poll(Predicate<T> mayStart) {
    for (var entry : queues.entrySet()) {
      ArrayDeque<T> queue = entry.getValue();
      if (takeFirst(queue, mayStart) instanceof T work) {
        endTurn(entry.getKey(), queue);
        return work;
      }
    }
    return null;
  }

  List<T> takeAll() {
    List<T> all = queues.values().stream().flatMap(Collection::stream).toList();
    queues.clear();
    size = 0;
    return all;
  }

  private void endTurn(@Nullable SiteSession owner, ArrayDeque<T> rest) {
    size--;
    queues.remove(owner);
    if (!rest.isEmpty()) {
      queues.put(owner, rest);
    }
  }

  private @Nullable T takeFirst(ArrayDeque<T> queue, Predicate<T> mayStart) {
    for (Iterator<T> each = queue.iterator(); each.hasNext(); ) {
      T work = each.next();
      if (mayStart.test(work)) {
        each.remove();
        return work;
      }
    }
    return null;
  }
}
