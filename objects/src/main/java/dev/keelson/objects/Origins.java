package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which stored node each record instance was read from, for as long as the instance
 * lives. A record has no room for fields that it does not declare, so this is how they follow it.
 *
 * <p>Only objects with unknown fields are remembered, so a current program leaves the table empty.
 * An entry holds the object's bytes and a position, since a tree of nodes is many times larger.
 */
final class Origins {
  private static final Map<Instance, Origin> TABLE = new ConcurrentHashMap<>();
  private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();

  /** A key, a value and their place in the table. */
  private static final int ENTRY_BYTES = 128;

  /** A weak key that compares by identity. */
  private static final class Instance extends WeakReference<Object> {
    private final int hash;

    Instance(Object record, @Nullable ReferenceQueue<Object> queue) {
      super(record, queue);
      hash = System.identityHashCode(record);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other
          || (other instanceof Instance that && get() instanceof Object it && that.refersTo(it));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  /** The record at this position in the order of reading. */
  private record Origin(Source source, int position) {}

  /** A stored object. */
  private static final class Source {
    private final RecordBinding type;
    private final byte[] bytes;
    private final int entries;
    private volatile WeakReference<List<JsonNode>> parsed = new WeakReference<>(null);

    Source(RecordBinding type, byte[] bytes, int entries) {
      this.entries = entries;
      this.type = type;
      this.bytes = bytes;
    }

    List<JsonNode> records() {
      if (parsed.get() instanceof List<JsonNode> records) {
        return records;
      }
      List<JsonNode> records = new ArrayList<>();
      type.read(Document.decode(bytes).fields(), (record, node, partly) -> records.add(node));
      parsed = new WeakReference<>(records);
      return records;
    }
  }

  /** The records of one object. Its own is the last. */
  private static final class Reading implements Binding.Listener {
    private final List<Object> records = new ArrayList<>();
    private int firstPartlyKnown = -1;

    @Override
    public void onRecord(Object record, JsonNode node, boolean hasUnknownFields) {
      if (hasUnknownFields && firstPartlyKnown < 0) {
        firstPartlyKnown = records.size();
      }
      records.add(record);
    }
  }

  private Origins() {}

  /** Reads an object's value from its fields, and remembers its records if it needs to. */
  static Object read(RecordBinding type, JsonNode fields, byte[] bytes) {
    Reading reading = new Reading();
    Object value = type.read(fields, reading);
    if (reading.firstPartlyKnown >= 0) {
      forgetCollected();
      // Once a nested record has unknown fields, the others must be told from it too.
      int last = reading.records.size() - 1;
      int first = reading.firstPartlyKnown == last ? last : 0;
      Source source = new Source(type, bytes, last - first + 1);
      for (int i = first; i <= last; i++) {
        TABLE.put(new Instance(reading.records.get(i), COLLECTED), new Origin(source, i));
      }
    }
    return value;
  }

  /** The node that this very instance was read from, if it is remembered. */
  static @Nullable JsonNode of(Object record) {
    Origin origin = find(record);
    return origin == null ? null : origin.source.records().get(origin.position);
  }

  /** The heap that is spent here on an object's value. */
  static long bytesFor(Object value) {
    Origin origin = find(value);
    return origin == null
        ? 0
        : origin.source.bytes.length + (long) ENTRY_BYTES * origin.source.entries;
  }

  private static @Nullable Origin find(Object record) {
    if (TABLE.isEmpty()) {
      return null;
    }
    forgetCollected();
    return TABLE.get(new Instance(record, null));
  }

  private static void forgetCollected() {
    for (Reference<?> gone = COLLECTED.poll(); gone != null; gone = COLLECTED.poll()) {
      TABLE.remove((Instance) gone);
    }
  }
}
