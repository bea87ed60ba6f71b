package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.table.TableKey;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The typed objects that one run of a body created. A redo tells from this which of its new objects
 * stand for the same things as before: see {@code NewIds}.
 *
 * @param objects in the order of creation
 * @param inputs a digest of all that the database told the body, in order
 */
public record Creations(List<Created> objects, long inputs) {
  public static final Creations NONE = new Creations(List.of(), 0);

  private static final int CREATED_BYTES = 40;

  /** An object and its stored type. */
  public record Created(long id, String type) {}

  long heapBytes() {
    return (long) CREATED_BYTES * objects.size();
  }

  /** Each type's ids, in the order of creation. */
  public Map<String, List<Long>> byType() {
    return objects.stream()
        .collect(
            Collectors.groupingBy(
                Created::type, Collectors.mapping(Created::id, Collectors.toList())));
  }

  /** Whether another run was told the same, and created the same types in the same order. */
  public boolean isRepeatedBy(Creations other) {
    return inputs == other.inputs && types().equals(other.types());
  }

  private List<String> types() {
    return objects.stream().map(Created::type).toList();
  }

  /** Follows a body as it runs. Its threads may differ. */
  public static final class Recorder {
    private final List<Created> objects = new ArrayList<>();
    private final MessageDigest inputs = Evidences.newDigest();
    private final PageMasks own = new PageMasks();
    private final PageMasks read = new PageMasks();
    private final Set<IndexId> lastKeysTaken = new HashSet<>();

    public synchronized void onCreated(Created object) {
      objects.add(object);
      own.add(object.id);
    }

    /** The body is given the value at the cursor. */
    public synchronized void onRead(long id, Cursor at) {
      if (!own.contains(id) && !read.contains(id)) {
        read.add(id);
        onTold(id);
        if (at.exists()) {
          inputs.update(at.bytes, at.offset, at.length);
        }
      }
    }

    /** The body is given a number, such as a sum or the id under a key. */
    public synchronized void onTold(long answer) {
      inputs.update(ByteBuffer.allocate(Long.BYTES).putLong(answer).array());
    }

    /**
     * Notes what a stream gives. That leaves out the last entry of an index, if the body takes only
     * that one before it creates anything: it then numbers its objects from there.
     */
    public Entries.Scan following(Entries.Scan stream) {
      return new Entries.Scan() {
        private boolean isFirst = true;
        private @Nullable Entry lastOfIndex;

        @Override
        public @Nullable Entry next() {
          Entry entry = stream.next();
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

    /** The body's own object stays the same thing when its key changes. */
    public synchronized void onEntry(@Nullable Entry entry) {
      onTold(entry == null ? Entry.NONE : entry.id());
      if (entry != null && !(entry.key() instanceof TableKey) && !own.contains(entry.id())) {
        inputs.update(entry.key().toString().getBytes(StandardCharsets.UTF_8));
      }
    }

    /** Is called once, when the body has ended. */
    public synchronized Creations finish() {
      return new Creations(List.copyOf(objects), ByteBuffer.wrap(inputs.digest()).getLong());
    }

    private synchronized boolean takesLastKey(Entries.Scan stream) {
      return objects.isEmpty()
          && MergedEntries.indexScannedBackwardsBy(stream) instanceof IndexId index
          && lastKeysTaken.add(index);
    }
  }
}
