package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.table.TableKey;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The objects and entries that one run of a body read, in the order in which it first met them. An
 * object that a redo changes keeps its id among others of its type only if these recur.
 */
public record Sources(List<Source> all) {
  static final Sources NONE = new Sources(List.of());

  private static final int SOURCE_BYTES = 32;

  /**
   * @param what an {@link ObjectId}, or the key of an entry
   * @param createdBefore how many objects the body had created by then
   */
  record Source(Object what, int createdBefore) {}

  private record ObjectId(long id) {}

  long heapBytes() {
    return all.stream().mapToLong(one -> SOURCE_BYTES + EntryRead.heapBytesOf(one.what)).sum();
  }

  public LongStream ids() {
    return all.stream()
        .flatMapToLong(
            one -> one.what instanceof ObjectId(long id) ? LongStream.of(id) : LongStream.empty());
  }

  /** Those before the last object of a type, with only the objects of that type counted. */
  Sources before(String type, List<String> createdTypes) {
    int[] counts = new int[createdTypes.size() + 1];
    IntStream.range(0, createdTypes.size())
        .forEach(n -> counts[n + 1] = counts[n] + (createdTypes.get(n).equals(type) ? 1 : 0));
    return new Sources(
        all.stream()
            .map(source -> new Source(source.what, counts[source.createdBefore]))
            .filter(source -> source.createdBefore < counts[createdTypes.size()])
            .toList());
  }

  /** Whether a later run met all of these in order, and between the same creations. */
  boolean recurIn(Sources later) {
    Iterator<Source> theirs = later.all.iterator();
    for (Source source : all) {
      do {
        if (!theirs.hasNext()) {
          return false;
        }
      } while (!theirs.next().equals(source));
    }
    return true;
  }

  /** Follows a body as it runs. Its threads may differ. */
  static final class Recorder {
    private final Map<Object, Integer> met = new LinkedHashMap<>();
    private final Set<ObjectId> own = new HashSet<>();

    /** The first entries of streams before any creation, such as a last tag, and their objects. */
    private final Set<Object> taken = new HashSet<>();

    /** The same for all other entries, and for all those of a stream that was asked again. */
    private final Set<Object> looped = new HashSet<>();

    synchronized void onCreated(long id) {
      own.add(new ObjectId(id));
    }

    synchronized void onRead(long id) {
      met.putIfAbsent(new ObjectId(id), own.size());
    }

    Entries.Scan following(Entries.Scan stream) {
      return new Entries.Scan() {
        private @Nullable Entry first;
        private int calls;

        @Override
        public @Nullable Entry next() {
          Entry entry = stream.next();
          if (++calls == 1) {
            first = entry;
          } else if (calls == 2) {
            onEntry(first, true);
          }
          onEntry(entry, calls > 1);
          return entry;
        }
      };
    }

    synchronized Sources finish() {
      return new Sources(
          met.entrySet().stream()
              .map(source -> new Source(source.getKey(), source.getValue()))
              .filter(
                  source ->
                      looped.contains(source.what)
                          || !(taken.contains(source.what)
                              || (source.what instanceof ObjectId id && own.contains(id))))
              .toList());
    }

    /** A table's member, or the body's own object, stays the same thing when its key changes. */
    private synchronized void onEntry(@Nullable Entry entry, boolean isLooped) {
      if (entry != null) {
        ObjectId object = new ObjectId(entry.id());
        Object what =
            entry.key() instanceof TableKey || own.contains(object) ? object : entry.key();
        met.putIfAbsent(what, own.size());
        (isLooped || !own.isEmpty() ? looped : taken).addAll(List.of(what, object));
      }
    }
  }
}
