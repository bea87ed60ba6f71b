package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One writing of a value as bytes. They hold what the program gives, and no unknown fields. */
final class Encoding extends CborOutput {
  /** Says where a record instance was read from, if that is known. */
  interface Tracer {
    Tracer NONE = (binding, record) -> null;

    @Nullable Origin originOf(RecordBinding binding, Object record);
  }

  private record Passed(RecordBinding binding, Origin origin) {}

  private static final int[] NO_FIELDS = {};

  /** An object's array, and the map of its fields. */
  private static final int OBJECT_DEPTH = 2;

  private final Tracer tracer;

  /** The records that were traced, by their offsets. */
  private @Nullable Map<Integer, Passed> passed;

  /** The offsets of the sets and maps whose order is chance. */
  private @Nullable Set<Integer> unordered;

  /** Where each of an object's own fields begins. It is empty unless this is a whole object. */
  private int[] fieldStarts = NO_FIELDS;

  boolean hasFallbacks;

  /** Whether a set or map has an order that may be a constructor's doing, and not an edit. */
  boolean hasUnsureOrder;

  Encoding(int capacity, Tracer tracer) {
    super(capacity);
    this.tracer = tracer;
  }

  /** Writes a whole object. */
  void object(RecordBinding record, Object value) {
    fieldStarts = new int[record.fields().size()];
    put(record.documentHead());
    descend();
    record.write(this, value);
  }

  void key(RecordField field) {
    if (depth() == OBJECT_DEPTH && fieldStarts.length > 0) {
      fieldStarts[field.index()] = size();
    }
    put(field.key());
  }

  int fieldStart(int index) {
    return fieldStarts[index];
  }

  /** Opens an array or a map, which {@link #ascend} closes. */
  void open(int major, int size) {
    DeepStack.check(descend());
    head(major, size);
  }

  /** Notes the record whose map is opened next. */
  void trace(RecordBinding binding, Object record) {
    if (tracer.originOf(binding, record) instanceof Origin origin) {
      if (passed == null) {
        passed = new HashMap<>();
      }
      passed.put(size(), new Passed(binding, origin));
    }
  }

  boolean passesAnyOn() {
    return passed != null;
  }

  /** Notes that the set or map which is opened next has its order by chance. */
  void markUnordered() {
    if (unordered == null) {
      unordered = new HashSet<>();
    }
    unordered.add(size());
  }

  /** The tree of an item of these bytes, with its {@link PassedOn} and {@link Unordered} nodes. */
  JsonNode tree(byte[] bytes, int start) {
    CborInput in = new CborInput(bytes, start);
    return in.node(
        offset -> {
          if (passed != null && passed.get(offset) instanceof Passed record) {
            return new PassedOn(record.binding, record.origin);
          } else if (unordered != null && unordered.contains(offset)) {
            return in.is(Cbor.MAP) ? new Unordered.TextMap() : new Unordered.Array();
          }
          return null;
        },
        0);
  }
}
