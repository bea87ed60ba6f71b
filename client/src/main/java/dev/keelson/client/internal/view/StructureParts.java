package dev.keelson.client.internal.view;

import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.ValueFormat;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The versions of the objects that make up one sum, index or set. The newest is the version of the
 * whole, since a commit that adds or deletes a part also writes its parent.
 */
public final class StructureParts {
  /** Reads objects as of one commit. It may leave out those that were never made. */
  interface Source {
    void read(long[] ids, BiConsumer<Long, Copy> found);
  }

  private final ValueFormat format;
  private final Map<Long, Long> versions = new HashMap<>();
  private final Set<Long> unread = new LinkedHashSet<>();

  /** These objects and all under them. None has been read yet. */
  public StructureParts(ValueFormat format, List<Long> ids) {
    this.format = format;
    ids.forEach(this::add);
  }

  /** The parts that a sum or the root of an index lists. None for any other value. */
  static List<Long> listedByRoot(ValueFormat format, long id, byte @Nullable [] value) {
    long root = value == null ? 0 : format.rootOf(value);
    return root == 0 || root == id ? format.children(value) : List.of();
  }

  /** Has the parts among these objects read again, and tells whether there are any. */
  public boolean forget(List<Long> changed) {
    List<Long> parts = changed.stream().filter(versions::containsKey).toList();
    parts.forEach(versions::remove);
    return unread.addAll(parts);
  }

  /** Has the parts read again that changed after this commit. */
  void forgetAfter(long commit) {
    forget(
        versions.entrySet().stream()
            .filter(part -> part.getValue() > commit)
            .map(Map.Entry::getKey)
            .toList());
  }

  /** Reads the unread parts as they are committed, and returns the version of the whole. */
  public long readFrom(View view) {
    return read(
        (ids, found) -> {
          view.prefetch(ids);
          for (long id : ids) {
            found.accept(id, ((BaseView) view).committedCopy(id));
          }
        });
  }

  /** Reads the unread parts, a level at a time, and returns the version of the whole. */
  long read(Source source) {
    while (!unread.isEmpty()) {
      List<Long> level = List.copyOf(unread);
      source.read(
          level.stream().mapToLong(id -> id).toArray(),
          (id, copy) -> {
            versions.put(id, copy.number());
            format.children(copy.value()).forEach(this::add);
          });
      level.forEach(unread::remove);
    }
    return versions.values().stream().reduce(0L, Math::max);
  }

  private void add(long id) {
    if (BaseView.isObject(id) && !versions.containsKey(id)) {
      unread.add(id);
    }
  }
}
