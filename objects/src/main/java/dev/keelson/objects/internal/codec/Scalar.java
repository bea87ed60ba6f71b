package dev.keelson.objects.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.LongNode;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.objects.internal.cbor.Cbor;
import dev.keelson.objects.internal.cbor.WrongType;
import java.lang.reflect.Array;
import java.time.DateTimeException;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The binding of a type without parts. Its two functions on nodes define it. The common types in
 * {@link Scalars} also go straight to and from the bytes that they write themselves.
 */
public non-sealed class Scalar implements Binding {
  private final Class<?> type;
  private final Function<JsonNode, @Nullable Object> reader;
  private final Function<Object, JsonNode> writer;

  /** What a primitive is when nothing is stored. */
  private final @Nullable Object zero;

  /** The reader gives null, or throws, for a node that is not such a value. */
  Scalar(
      Class<?> type,
      Function<JsonNode, @Nullable Object> reader,
      Function<Object, JsonNode> writer) {
    this.type = type;
    this.reader = reader;
    this.writer = writer;
    zero = type.isPrimitive() ? Array.get(Array.newInstance(type, 1), 0) : null;
  }

  final Class<?> type() {
    return type;
  }

  String description() {
    return type.getSimpleName();
  }

  public final Object read(JsonNode node) {
    Object value;
    try {
      value = reader.apply(node);
    } catch (ArithmeticException | IllegalArgumentException | DateTimeException e) {
      value = null;
    }
    if (value == null) {
      throw WrongType.expected(description(), node);
    }
    return value;
  }

  @Override
  public Object read(Decoding in) {
    return readNoting(in);
  }

  private Object readNoting(Decoding in) {
    int start = in.at;
    JsonNode stored = in.node();
    Object value = read(stored);
    if (value instanceof Number number && !Spellings.isBinary(number)) {
      in.respelled += Spellings.isWrittenAs(number, stored) ? 0 : 1;
      if (in.reals != null) {
        in.reals.add(new Spellings.Real(number, start, in.at));
      }
    }
    noteLoss(in, value, stored);
    return value;
  }

  /** Notes if a value holds less than the item that it was read from. Spelling does not count. */
  void noteLoss(Decoding in, Object value, JsonNode stored) {
    if (value instanceof Float || value instanceof Double) {
      Spellings.note(in, (Number) value, stored);
    }
  }

  public final JsonNode write(Object value) {
    return writer.apply(value);
  }

  @Override
  public void write(Encoding out, Object value) {
    out.node(write(value));
  }

  @Override
  public final @Nullable Object whenMissing() {
    return zero;
  }

  @Override
  public final @Nullable Object whenNull() {
    if (zero != null) {
      throw new WrongTypeException(
          "it is empty, which %s cannot be. Declare a box or an Optional".formatted(type));
    }
    return null;
  }

  @Override
  public final boolean hasPrimitiveForm() {
    return reader.apply(BooleanNode.TRUE) != null
        || reader.apply(LongNode.valueOf(0)) != null
        || type == char.class
        || type == Character.class;
  }

  // For fields and arrays of primitive types, without boxing what was stored as that type.

  final double readDouble(Decoding in) {
    int start = in.at;
    double value = in.isDouble() ? in.float64() : (Double) readPrimitive(in);
    if (in.reals != null) {
      in.reals.add(new Spellings.Real(value, start, in.at));
    }
    return value;
  }

  final float readFloat(Decoding in) {
    int start = in.at;
    double stored = in.isDouble() ? in.float64() : Double.NaN;
    float value = (float) stored;
    if (value != stored && Spellings.hasFewDigits(stored)) {
      in.respelled++;
    } else if (value != stored && (in.loss == null || !Float.isFinite(value))) {
      in.at = start;
      value = (Float) readPrimitive(in);
    }
    if (in.reals != null) {
      in.reals.add(new Spellings.Real(value, start, in.at));
    }
    return value;
  }

  final long readLong(Decoding in) {
    return in.isLong() && in.reals == null ? in.integer() : (Long) readPrimitive(in);
  }

  final int readInt(Decoding in) {
    if (in.isLong() && in.reals == null) {
      int start = in.at;
      long value = in.integer();
      if (value == (int) value) {
        return (int) value;
      }
      in.at = start;
    }
    return (Integer) readPrimitive(in);
  }

  private Object readPrimitive(Decoding in) {
    if (in.take(Cbor.NULL) || in.take(Cbor.UNDEFINED)) {
      return Objects.requireNonNull(whenNull());
    }
    return readNoting(in);
  }
}
