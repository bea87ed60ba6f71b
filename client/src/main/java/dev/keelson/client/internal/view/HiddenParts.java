package dev.keelson.client.internal.view;

import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.ValueFormat;
import dev.keelson.protocol.ObjectSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The objects under the sums, indexes and sets that a watch was given. A change of one is reported
 * as a change of the whole. Only the watch's running round uses this.
 */
final class HiddenParts {
  final ObjectSet given;

  /** By the id of a node or a sum, the objects that it listed when it was last seen. */
  private final Map<Long, List<Long>> children = new HashMap<>();

  /** By the id of a part, the given object that it lies under. */
  private Map<Long, Long> wholes = Map.of();

  /** The given objects that had to be fetched to tell that they are ordinary ones. */
  private final Set<Long> largeOrdinary = new HashSet<>();

  HiddenParts(ObjectSet given) {
    this.given = given;
  }

  /** The given object that stands for this one. */
  long wholeOf(long id) {
    return wholes.isEmpty() ? id : wholes.getOrDefault(id, id);
  }

  /** The given objects and their parts. */
  ObjectSet all() {
    return wholes.isEmpty()
        ? given
        : ObjectSet.of(
            LongStream.concat(
                    LongStream.of(given.toArray()), wholes.keySet().stream().mapToLong(id -> id))
                .toArray());
  }

  /** Notes what these objects list, and tells whether that is news. */
  boolean learn(BaseView view, ObjectSet objects) {
    Map<Long, List<Long>> news = new HashMap<>();
    for (long id : objects.toArray()) {
      if (listedBy(view, id) instanceof List<Long> listed && !listed.equals(children.get(id))) {
        news.put(id, listed);
      }
    }
    if (!news.isEmpty()) { // Only now, since a read may fail.
      children.putAll(news);
      findWholes();
    }
    return !news.isEmpty();
  }

  private void findWholes() {
    Map<Long, Long> found = new HashMap<>();
    Deque<Long> branches = new ArrayDeque<>(children.keySet());
    branches.removeIf(id -> !given.contains(id));
    while (branches.poll() instanceof Long branch) {
      for (long child : children.getOrDefault(branch, List.of())) {
        if (!given.contains(child)
            && found.putIfAbsent(child, found.getOrDefault(branch, branch)) == null) {
          branches.add(child);
        }
      }
    }
    children.keySet().removeIf(id -> !given.contains(id) && !found.containsKey(id));
    wholes = found;
  }

  /** Null for an ordinary object, whose value is fetched at most once. */
  private @Nullable List<Long> listedBy(BaseView view, long id) {
    ValueFormat format = view.cache.format;
    boolean isOfStructure = children.containsKey(id) || wholes.containsKey(id);
    long outer = view.viewLock.acquire();
    try {
      view.locate(id, isOfStructure ? BaseView.Need.VALUE : BaseView.Need.EXISTENCE);
      Cursor at = view.at;
      if (at.length == Cursor.WITHHELD && !largeOrdinary.contains(id)) {
        view.locate(id, BaseView.Need.VALUE);
        if (at.exists() && !format.mayBePart(at.bytes, at.offset, at.length)) {
          largeOrdinary.add(id);
        }
      }
      byte[] value = format.mayBePart(at.bytes, at.offset, at.length) ? at.copyOfValue() : null;
      return isOfStructure || format.canBranch(value) ? format.children(value) : null;
    } finally {
      view.viewLock.holder = outer;
    }
  }
}
