package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.table.TableKey;
import dev.keelson.protocol.Write;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The typed objects that one run of a body created. A redo tells from this which of its new objects
 * stand for the same things as before: see {@code NewIds}.
 *
 * @param objects in the order of creation
 * @param sources none unless it created several objects of a type
 * @param answers a digest of the ids, entries and sums that the body read, in order
 * @param values a digest of the values of the objects that it read
 * @param lists see {@link ParallelLists}
 */
public record Creations(
    List<Created> objects,
    Sources sources,
    long answers,
    long values,
    Map<String, List<Long>> lists) {
  public static final Creations NONE = new Creations(List.of(), Sources.NONE, 0, 0, Map.of());

  private static final int LIST_BYTES = 160;
  private static final int ELEMENT_BYTES = 24;
  private static final int CREATED_BYTES = 48;

  /** An object, its stored type, and the digest of the value with which it was created. */
  public record Created(long id, String type, long digest) {}

  long heapBytes() {
    return (long) CREATED_BYTES * objects.size()
        + sources.heapBytes()
        + lists.values().stream()
            .mapToLong(list -> LIST_BYTES + (long) ELEMENT_BYTES * list.size())
            .sum();
  }

  /** Each type's ids, in the order of creation. */
  public Map<String, List<Long>> byType() {
    return objects.stream()
        .collect(
            Collectors.groupingBy(
                Created::type, Collectors.mapping(Created::id, Collectors.toList())));
  }

  /** The digests of a type's objects, in the order of creation. */
  public List<Long> digestsOf(String type) {
    return objects.stream().filter(one -> one.type.equals(type)).map(Created::digest).toList();
  }

  /** Whether another run read the same objects and entries, and created the same types in turn. */
  public boolean wentTheSameWayAs(Creations other) {
    return answers == other.answers && types().equals(other.types());
  }

  /**
   * Whether a later run made as many objects of a type, in the same order among the other types,
   * and several only from the same sources.
   *
   * @param isShifted whether an element has moved in a list of an object
   */
  public boolean keepsPositionsIn(Creations later, String type, LongPredicate isShifted) {
    Map<String, Long> counts = counts();
    counts.entrySet().retainAll(later.counts().entrySet());
    Sources own = sources.before(type, types());
    return counts.get(type) instanceof Long count
        && types().stream()
            .filter(counts::containsKey)
            .toList()
            .equals(later.types().stream().filter(counts::containsKey).toList())
        && (count == 1
            || (own.ids().noneMatch(isShifted)
                && own.recurIn(later.sources.before(type, later.types()))));
  }

  private Map<String, Long> counts() {
    return objects.stream()
        .collect(Collectors.groupingBy(Created::type, HashMap::new, Collectors.counting()));
  }

  private List<String> types() {
    return objects.stream().map(Created::type).toList();
  }

  /** Follows a body as it runs. Its threads may differ. */
  public static final class Recorder {
    private final List<Created> objects = new ArrayList<>();
    private final Sources.Recorder sources = new Sources.Recorder();
    private final MessageDigest answers = Evidences.newDigest();
    private final MessageDigest values = Evidences.newDigest();
    private final List<LongStream.Builder> streams = new ArrayList<>();
    private final PageMasks own = new PageMasks();
    private final PageMasks read = new PageMasks();
    private final Set<IndexId> lastKeysTaken = new HashSet<>();

    public synchronized void onCreated(Created object) {
      objects.add(object);
      own.add(object.id);
      sources.onCreated(object.id);
    }

    /** The body is given the value at the cursor. */
    public synchronized void onRead(long id, Cursor at) {
      if (!own.contains(id) && !read.contains(id)) {
        read.add(id);
        sources.onRead(id);
        onTold(id);
        if (at.exists()) {
          values.update(at.bytes, at.offset, at.length);
        }
      }
    }

    /** The body is given a number, such as a sum or the id under a key. */
    public synchronized void onTold(long answer) {
      answers.update(ByteBuffer.allocate(Long.BYTES).putLong(answer).array());
    }

    /**
     * Notes what a stream gives. That leaves out the last entry of an index, if the body takes only
     * that one before it creates anything: it then numbers its objects from there.
     */
    public synchronized Entries.Scan following(Entries.Scan stream) {
      LongStream.Builder given = LongStream.builder();
      streams.add(given);
      Entries.Scan followed = sources.following(stream);
      return new Entries.Scan() {
        private boolean isFirst = true;
        private @Nullable Entry lastOfIndex;

        @Override
        public @Nullable Entry next() {
          Entry entry = followed.next();
          if (entry != null) {
            given.add(digestOf(entry));
          }
          if (isFirst && takesLastKey(stream)) {
            lastOfIndex = entry;
          } else {
            onEntry(lastOfIndex);
            onEntry(entry);
            lastOfIndex = null;
          }
          isFirst = false;
          return entry;
        }
      };
    }

    public synchronized void onEntry(@Nullable Entry entry) {
      onTold(entry == null ? Entry.NONE : digestOf(entry));
    }

    /**
     * Is called once, when the body has ended.
     *
     * @param valueOf gives an object that the body has read, as it now is
     */
    public synchronized Creations finish(
        List<Write> writes, LongFunction<byte @Nullable []> valueOf) {
      if (objects.isEmpty()) {
        return NONE;
      }
      Map<String, Integer> counts = new HashMap<>();
      objects.forEach(object -> counts.merge(object.type, 1, Integer::sum));
      ParallelLists lists = new ParallelLists(Set.copyOf(counts.values()));
      for (Write write : writes) {
        read.remove(write.id());
        lists.addListsOf(write.id(), write.value(), own::contains);
      }
      read.toSet()
          .forEach(
              id -> {
                if (valueOf.apply(id) instanceof byte[] value) {
                  lists.addListsOf(id, value, own::contains);
                }
              });
      for (int n = 0; n < streams.size(); n++) {
        lists.add("stream " + n, streams.get(n).build().boxed());
      }
      return new Creations(
          List.copyOf(objects),
          counts.size() < objects.size() ? sources.finish() : Sources.NONE,
          ByteBuffer.wrap(answers.digest()).getLong(),
          ByteBuffer.wrap(values.digest()).getLong(),
          lists.finish());
    }

    /** The body's own object stays the same thing when its key changes. */
    private synchronized long digestOf(Entry entry) {
      return entry.key() instanceof TableKey || own.contains(entry.id())
          ? entry.id()
          : ParallelLists.digest(entry.id() + " " + entry.key());
    }

    private synchronized boolean takesLastKey(Entries.Scan stream) {
      return objects.isEmpty()
          && MergedEntries.indexScannedBackwardsBy(stream) instanceof IndexId index
          && lastKeysTaken.add(index);
    }
  }
}
