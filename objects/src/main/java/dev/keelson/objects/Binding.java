package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Converts between the values of one Java type and their stored bytes, with no tree between. Only a
 * {@link Merge} works on trees, and it gets them from {@link #view}.
 */
sealed interface Binding
    permits Scalar, OptionalBinding, CollectionBinding, MapBinding, RecordBinding, SealedBinding {
  JsonNode NOTHING = MissingNode.getInstance();

  /** Reads an item that is not null. */
  Object read(Decoding in);

  void write(Encoding out, Object value);

  /**
   * Steps over an item that is not null, if this program's types hold all of it exactly: nothing in
   * it is unknown, missing, rounded or collapsed. Writing over such an item loses nothing. If it is
   * not one, the position is left anywhere.
   */
  default boolean skipIfExact(Decoding in) {
    int start = in.at;
    Object value = read(in);
    Encoding out = new Encoding(in.at - start, Encoding.Tracer.NONE);
    write(out, value);
    return out.equalsRange(in.bytes, start, in.at);
  }

  /** The value of a field that the object's writer did not have. */
  default @Nullable Object whenMissing() {
    return null;
  }

  /** The value of a stored null. */
  default @Nullable Object whenNull() {
    return null;
  }

  /** The kind of node that a value is stored as. */
  default JsonNodeType storedKind() {
    return JsonNodeType.OBJECT;
  }

  /** Whether some version of a record may declare this as a primitive, which cannot be empty. */
  default boolean hasPrimitiveForm() {
    return false;
  }

  /** Whether values can contain records, and so unknown fields. */
  default boolean holdsRecords() {
    return false;
  }

  /** Whether values can contain an enum with a {@link Fallback}, outside any record. */
  default boolean holdsFallbackEnum() {
    return false;
  }

  /** Whether a node has an enum constant that reads as a {@link Fallback}, outside any record. */
  default boolean hasUnknownConstant(JsonNode node) {
    return false;
  }

  /** The record that this node is, or null if it is something else. */
  default @Nullable RecordBinding recordIn(JsonNode node) {
    return null;
  }

  /**
   * A stored node as this program sees it: without unknown fields, and rounded to the declared
   * types. It is {@link #NOTHING} if the program cannot read the node.
   */
  default JsonNode view(JsonNode stored) {
    return view(stored, false, true);
  }

  /** A {@link #view} in which each record knows its stored node. */
  default JsonNode tracedView(JsonNode stored) {
    return holdsRecords() ? view(stored, true, true) : view(stored);
  }

  /** A {@link #view} without the stored orders that constructors lose. */
  default JsonNode shownView(JsonNode stored) {
    return view(stored, false, false);
  }

  private JsonNode view(JsonNode stored, boolean traced, boolean keepsOrders) {
    CborOutput item = new CborOutput(Literal.INLINE);
    item.node(stored);
    Decoding in = new Decoding(item.toArray(), 0, traced);
    in.keepsOrders = keepsOrders;
    Object value;
    try {
      value = stored.isMissingNode() ? whenMissing() : Items.read(this, in);
    } catch (WrongTypeException | CborInput.Irregular e) {
      return NOTHING;
    }
    Encoding.Tracer tracer = Encoding.Tracer.NONE;
    if (in.traces != null) {
      var origins = new IdentityHashMap<Object, Origin>(in.traces.size());
      in.traces.forEach(
          trace ->
              origins.put(
                  trace.record(), new Origin(in.bytes, trace.offset(), trace.isOneOfSeveral())));
      tracer = (binding, record) -> origins.get(record);
    }
    Encoding out = new Encoding(item.size(), tracer);
    Items.write(this, out, value);
    return out.tree(out.toArray(), 0);
  }
}
