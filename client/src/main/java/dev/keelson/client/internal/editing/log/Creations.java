package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.table.TableKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The typed objects that one run of a body created, and what it had read before each. A redo tells
 * from this whether its n-th new pipe stands for the same thing as before: see {@code NewIds}.
 *
 * @param objects in the order of creation
 * @param sources in the order in which the body first met them
 */
public record Creations(List<Created> objects, List<Source> sources) {
  public static final Creations NONE = new Creations(List.of(), List.of());

  private static final int CREATED_BYTES = 48;
  private static final int SOURCE_BYTES = 32;

  /** The digest is that of the value with which it was created. */
  public record Created(long id, String type, long digest) {}

  /**
   * An object that was read, or an entry that a stream gave.
   *
   * @param createdBefore how many objects the body had created by then
   */
  record Source(Object what, int createdBefore) {}

  private record ObjectId(long id) {}

  long heapBytes() {
    return (long) CREATED_BYTES * objects.size()
        + sources.stream().mapToLong(one -> SOURCE_BYTES + EntryRead.heapBytesOf(one.what)).sum();
  }

  public Set<Long> sourceIds() {
    Set<Long> ids = new HashSet<>();
    for (Source source : sources) {
      if (source.what instanceof ObjectId(long id)) {
        ids.add(id);
      }
    }
    return ids;
  }

  /** The same, but no later run counts as having met these objects. */
  public Creations losing(Set<Long> ids) {
    return new Creations(
        objects,
        sources.stream()
            .map(
                source ->
                    source.what instanceof ObjectId(long id) && ids.contains(id)
                        ? new Source(new Object(), source.createdBefore)
                        : source)
            .toList());
  }

  public List<Created> ofTypes(Set<String> types) {
    return objects.stream().filter(one -> types.contains(one.type)).toList();
  }

  /**
   * Whether a later run met all of this one's sources, in the same order and between the same two
   * objects of a type. It may have met others too.
   */
  public boolean sourcesRecurIn(Creations later, String type) {
    Iterator<Source> theirs = later.sourcesOf(type).iterator();
    for (Source source : sourcesOf(type)) {
      do {
        if (!theirs.hasNext()) {
          return false;
        }
      } while (!theirs.next().equals(source));
    }
    return true;
  }

  /** Those before the last object of a type, counting only the objects of that type. */
  private List<Source> sourcesOf(String type) {
    int[] counts = new int[objects.size() + 1];
    for (int i = 0; i < objects.size(); i++) {
      counts[i + 1] = counts[i] + (objects.get(i).type.equals(type) ? 1 : 0);
    }
    return sources.stream()
        .map(source -> new Source(source.what, counts[source.createdBefore]))
        .filter(source -> source.createdBefore < counts[objects.size()])
        .toList();
  }

  /** Follows a body as it runs. Its threads may differ. */
  public static final class Recorder {
    private final List<Created> objects = new ArrayList<>();
    private final Map<Object, Integer> sources = new LinkedHashMap<>();

    private final Set<Long> own = new HashSet<>();

    /** The body's own objects, and the only entry that it took of a stream, such as a last tag. */
    private final Set<Object> noSources = new HashSet<>();

    /** The entries of streams that were asked for more than one. */
    private final Set<Object> looped = new HashSet<>();

    public synchronized void onCreated(Created object) {
      objects.add(object);
      own.add(object.id);
      noSources.add(new ObjectId(object.id));
    }

    public synchronized void onRead(long id) {
      sources.putIfAbsent(new ObjectId(id), objects.size());
    }

    public Entries.Scan following(Entries.Scan stream) {
      return new Entries.Scan() {
        private @Nullable Entry first;
        private int calls;

        @Override
        public @Nullable Entry next() {
          Entry entry = stream.next();
          calls++;
          if (calls == 1) {
            first = entry;
          } else if (calls == 2) {
            onEntry(first, looped);
          }
          onEntry(entry, calls == 1 ? noSources : looped);
          return entry;
        }
      };
    }

    public synchronized Creations finish() {
      boolean hasSiblings = objects.stream().map(Created::type).distinct().count() < objects.size();
      return new Creations(
          List.copyOf(objects),
          !hasSiblings
              ? List.of()
              : sources.entrySet().stream()
                  .map(source -> new Source(source.getKey(), source.getValue()))
                  .filter(
                      source -> looped.contains(source.what) || !noSources.contains(source.what))
                  .toList());
    }

    /** A table's member, or the body's own object, stays the same thing when its key changes. */
    private synchronized void onEntry(@Nullable Entry entry, Set<Object> kind) {
      if (entry != null) {
        ObjectId object = new ObjectId(entry.id());
        Object what =
            entry.key() instanceof TableKey || own.contains(entry.id()) ? object : entry.key();
        sources.putIfAbsent(what, objects.size());
        // Between creations, even first entries may be the turns of a loop.
        (objects.isEmpty() ? kind : looped).addAll(List.of(what, object));
      }
    }
  }
}
