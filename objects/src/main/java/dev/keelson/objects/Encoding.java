package dev.keelson.objects;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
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

  /** The records that were traced, by how many maps come before each. */
  private @Nullable Map<Integer, Passed> passed;

  private int maps;

  /** Where each of an object's own fields begins. It is empty unless this is a whole object. */
  private int[] fieldStarts = NO_FIELDS;

  boolean hasFallbacks;

  /** Whether it has a set or map of {@link ChanceOrder}. */
  boolean hasChanceOrder;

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
    maps += major == Cbor.MAP ? 1 : 0;
  }

  /** Notes the record whose map is opened next. */
  void trace(RecordBinding binding, Object record) {
    if (tracer.originOf(binding, record) instanceof Origin origin) {
      if (passed == null) {
        passed = new HashMap<>();
      }
      passed.put(maps, new Passed(binding, origin));
    }
  }

  boolean passesAnyOn() {
    return passed != null;
  }

  /**
   * Gives the nodes for a tree of these bytes, in order: a {@link PassedOn} where one was traced.
   */
  Supplier<ObjectNode> nodes() {
    Map<Integer, Passed> traced = passed == null ? Map.of() : passed;
    return new Supplier<>() {
      private int next;

      @Override
      public ObjectNode get() {
        return traced.get(next++) instanceof Passed record
            ? new PassedOn(record.binding, record.origin)
            : JsonNodeFactory.instance.objectNode();
      }
    };
  }
}
