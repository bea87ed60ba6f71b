package dev.keelson.objects;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One reading of stored bytes as a value. */
final class Decoding extends CborInput {
  /**
   * A record that was read.
   *
   * @param holdsUnknown whether it, or anything inside it, has something that this program lacks
   * @param isOneOfSeveral see {@link Origin}
   */
  record Trace(
      Object record,
      RecordBinding binding,
      int offset,
      boolean holdsUnknown,
      boolean isOneOfSeveral) {
    Trace asOneOfSeveral() {
      return new Trace(record, binding, offset, true, true);
    }
  }

  /** The records so far, those inside each first, or null if they are not wanted. */
  final @Nullable List<Trace> traces;

  /**
   * How much it has met that writing the value would not give back: unknown fields, constants and
   * kinds, scalars that it reads inexactly, absent numbers, the twins in a set, and an order that
   * it sorts or loses.
   */
  int unknowns;

  /** How often a {@link Fallback} was stored under its own name. */
  int fallbacks;

  /** Whether it remembers the orders that constructors lose. See {@link ChanceOrder}. */
  boolean keepsOrders = true;

  /** The heap that those take. */
  long orderBytes;

  /** What was read for the fields that can hold a set or map, of the records not yet complete. */
  final List<@Nullable Object> arguments = new ArrayList<>();

  // Of the innermost record. See StoredFields.
  int recordStart;
  int entriesLeft;
  int @Nullable [] places;

  private int depth;

  Decoding(byte[] bytes, int at, boolean traced) {
    super(bytes, at);
    traces = traced ? new ArrayList<>() : null;
  }

  /** Goes into an array or a map. */
  void descend() {
    if (++depth > Document.MAX_DEPTH) {
      throw new Irregular();
    }
    DeepStack.check(depth);
  }

  void ascend() {
    depth--;
  }
}
