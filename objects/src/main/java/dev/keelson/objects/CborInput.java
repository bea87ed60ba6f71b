package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads CBOR in place, in the forms that {@link CborOutput} writes. Any other form, and any damage,
 * gives {@link Irregular}: {@link Document#decode} can then rewrite the bytes, or say what is
 * wrong.
 */
class CborInput {
  /** The bytes are not as this library writes them. */
  @SuppressWarnings("serial")
  static final class Irregular extends RuntimeException {
    Irregular() {
      super(null, null, false, false);
    }
  }

  final byte[] bytes;

  /** The position of the next item. */
  int at;

  boolean hasSkippedEmptyNumber;

  /** How many more elements the bytes can hold. It bounds what false counts can allocate. */
  private int room;

  CborInput(byte[] bytes, int at) {
    this.bytes = bytes;
    this.at = at;
    room = bytes.length;
  }

  final boolean is(int major) {
    return (peek() & Cbor.MAJOR) == major;
  }

  /** Steps over the next byte if it is this one. */
  final boolean take(int first) {
    if (peek() != first) {
      return false;
    }
    at++;
    return true;
  }

  /** Steps over these bytes if they come next. */
  final boolean take(Literal literal) {
    int end = at + literal.length();
    boolean matches;
    if (literal.length() <= Literal.INLINE && at <= bytes.length - Literal.INLINE) {
      matches = literal.matches(Cbor.word(bytes, at), Cbor.word(bytes, at + Long.BYTES));
    } else {
      matches =
          end <= bytes.length
              && Arrays.equals(bytes, at, end, literal.bytes(), 0, literal.length());
    }
    if (matches) {
      at = end;
    }
    return matches;
  }

  final boolean isDouble() {
    return peek() == Cbor.DOUBLE;
  }

  final double float64() {
    return Double.longBitsToDouble((long) Cbor.LONG.get(bytes, advance(1 + Long.BYTES) + 1));
  }

  /** Whether a whole number comes next that fits a long. */
  final boolean isLong() {
    int first = peek();
    return first < Cbor.BYTES
        && ((first & Cbor.INFO) != Cbor.EIGHT_BYTES
            || (at + 1 < bytes.length && bytes[at + 1] >= 0));
  }

  final long integer() {
    return is(Cbor.NEGATIVE) ? ~argument() : argument();
  }

  /** Steps over the tag of a reference if one comes next, which leaves its id. */
  final boolean takeReferenceTag() {
    if (peek() == (Cbor.TAG | Cbor.ONE_BYTE)
        && at + 1 < bytes.length
        && bytes[at + 1] == Cbor.REFERENCE_TAG) {
      at += 2;
      if (isLong()) {
        return true;
      }
      throw new Irregular();
    }
    return false;
  }

  /** Whether the next item is text that has its length in its first byte. */
  final boolean isShortText() {
    return peek() >= Cbor.TEXT && peek() < (Cbor.TEXT | Cbor.ONE_BYTE);
  }

  final String text() {
    if (take(Cbor.TEXT | Cbor.INDEFINITE)) {
      return chunks();
    }
    int start = at;
    int length = length();
    String text = new String(bytes, advance(length), length, StandardCharsets.UTF_8);
    // That character may stand for bytes that are not UTF-8.
    return text.indexOf('\uFFFD') < 0 ? text : ForeignCbor.item(bytes, start, at).textValue();
  }

  /** Steps over the next item if it is text. */
  final boolean skipText() {
    if (!is(Cbor.TEXT)) {
      return false;
    } else if (peek() == (Cbor.TEXT | Cbor.INDEFINITE)) {
      text();
    } else {
      advance(length());
    }
    return true;
  }

  private String chunks() {
    StringBuilder text = new StringBuilder();
    while (!take(Cbor.BREAK)) {
      if (!is(Cbor.TEXT) || peek() == (Cbor.TEXT | Cbor.INDEFINITE)) {
        throw new Irregular();
      }
      text.append(text());
    }
    return text.toString();
  }

  final byte[] byteString() {
    int length = length();
    int start = advance(length);
    return Arrays.copyOfRange(bytes, start, start + length);
  }

  /** The argument of a head, where it counts things that take at least a byte each. */
  final int length() {
    long length = argument();
    if (length < 0 || length > bytes.length - at) {
      throw new Irregular();
    }
    return (int) length;
  }

  /** The same, for a collection that is about to be allocated. */
  final int size() {
    int size = length();
    room -= size;
    if (room < 0) {
      throw new Irregular();
    }
    return size;
  }

  /** The next item as a tree. */
  final JsonNode node() {
    return node(offset -> null, 0);
  }

  /**
   * The same, inside this many containers.
   *
   * @param special the empty node for the array or map at an offset, or null for a plain one
   */
  final JsonNode node(IntFunction<@Nullable JsonNode> special, int depth) {
    if (!is(Cbor.MAP) && !is(Cbor.ARRAY)) {
      return scalar();
    } else if (depth >= Document.MAX_DEPTH) {
      throw new Irregular();
    } else if (is(Cbor.ARRAY)) {
      ArrayNode array =
          special.apply(at) instanceof ArrayNode own ? own : JsonNodeFactory.instance.arrayNode();
      for (int left = length(); left > 0; left--) {
        array.add(node(special, depth + 1));
      }
      return array;
    }
    ObjectNode object =
        special.apply(at) instanceof ObjectNode own ? own : JsonNodeFactory.instance.objectNode();
    for (int left = length(); left > 0; left--) {
      if (!is(Cbor.TEXT)) {
        throw new Irregular();
      }
      object.set(text(), node(special, depth + 1));
    }
    return object;
  }

  private JsonNode scalar() {
    if (isLong()) {
      return LongNode.valueOf(integer());
    } else if (isDouble()) {
      return DoubleNode.valueOf(float64());
    } else if (is(Cbor.TEXT)) {
      return TextNode.valueOf(text());
    } else if (takeReferenceTag()) {
      return Document.reference(integer());
    } else if (is(Cbor.BYTES)) {
      return BinaryNode.valueOf(byteString());
    } else if (take(Cbor.NULL)) {
      return NullNode.getInstance();
    } else if (take(Cbor.UNDEFINED)) {
      return EmptyNumber.NODE;
    } else if (Cbor.isConstant(peek())) {
      return BooleanNode.valueOf((bytes[at++] & 0xFF) == Cbor.TRUE);
    }
    int start = at;
    if (take(Cbor.TAG | Cbor.DECIMAL_TAG) && take(Cbor.ARRAY | 2) && isLong()) {
      long scale = -integer();
      if (isLong() && scale == (int) scale) {
        return DecimalNode.valueOf(BigDecimal.valueOf(integer(), (int) scale));
      }
    }
    at = start;
    skip();
    return ForeignCbor.item(bytes, start, at); // A number of more than 64 bits.
  }

  /** Steps over the next item, however deep it is. */
  final void skip() {
    for (long due = 1; due > 0; due--) {
      int first = peek();
      switch (first & Cbor.MAJOR) {
        case Cbor.BYTES -> advance(length());
        case Cbor.TEXT -> skipText();
        case Cbor.ARRAY -> due += length();
        case Cbor.MAP -> due += 2L * length();
        case Cbor.TAG -> {
          if (!Cbor.isWritten(argument(), peek() & Cbor.MAJOR)) {
            throw new Irregular();
          }
          due++;
        }
        default -> {
          if (first >= Cbor.SIMPLE && first != Cbor.DOUBLE && !Cbor.isConstant(first)) {
            throw new Irregular();
          }
          hasSkippedEmptyNumber |= first == Cbor.UNDEFINED;
          argument();
        }
      }
    }
  }

  final int peek() {
    if (at >= bytes.length) {
      throw new Irregular();
    }
    return bytes[at] & 0xFF;
  }

  /** Reads a head, and returns the number in it. */
  private long argument() {
    int info = bytes[advance(1)] & Cbor.INFO;
    return info < Cbor.ONE_BYTE ? info : longArgument(info);
  }

  private long longArgument(int info) {
    if (info > Cbor.EIGHT_BYTES) {
      throw new Irregular();
    }
    int width = 1 << (info - Cbor.ONE_BYTE);
    int start = advance(width);
    long word =
        start <= bytes.length - Long.BYTES ? (long) Cbor.LONG.get(bytes, start) : lastBytes(start);
    return word >>> (Long.SIZE - width * Byte.SIZE);
  }

  /** The fewer than eight bytes from here to the end, followed by zeros. */
  private long lastBytes(int start) {
    long word = 0;
    for (int i = start; i < start + Long.BYTES; i++) {
      word = (word << Byte.SIZE) | (i < bytes.length ? bytes[i] & 0xFF : 0);
    }
    return word;
  }

  /** Steps over some bytes, and returns where they start. */
  private int advance(int length) {
    int start = at;
    if (length > bytes.length - start) {
      throw new Irregular();
    }
    at = start + length;
    return start;
  }
}
