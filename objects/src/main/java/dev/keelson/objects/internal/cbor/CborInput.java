package dev.keelson.objects.internal.cbor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.objects.Document;
import dev.keelson.objects.WrongTypeException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Reads CBOR in place, in the forms that {@link CborOutput} writes. Any other form, and any damage,
 * gives {@link Irregular}: {@link Document#decode} can then rewrite the bytes, or say what is
 * wrong.
 */
public class CborInput {
  /** The bytes are not as this library writes them. */
  @SuppressWarnings("serial")
  public static final class Irregular extends RuntimeException {
    public Irregular() {
      super(null, null, false, false);
    }
  }

  public final byte[] bytes;

  /** The position of the next item. */
  public int at;

  /** What an array without a tag is, which depends on the object's format. */
  public ArrayKind bareArray = ArrayKind.LIST;

  // What skip() has met, from which a write's format follows.
  boolean hasSkippedEmptyNumber;
  boolean hasSkippedListOrSet;
  boolean hasSkippedUnstatedArray;

  /** How many more elements the bytes can hold. It bounds what false counts can allocate. */
  private int room;

  public CborInput(byte[] bytes, int at) {
    this.bytes = bytes;
    this.at = at;
    room = bytes.length;
  }

  public final boolean is(int major) {
    return (peek() & Cbor.MAJOR) == major;
  }

  /** Steps over the next byte if it is this one. */
  public final boolean take(int first) {
    if (peek() != first) {
      return false;
    }
    at++;
    return true;
  }

  /** Steps over these bytes if they come next. */
  public final boolean take(Literal literal) {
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

  public final boolean isDouble() {
    return peek() == Cbor.DOUBLE;
  }

  public final double float64() {
    return Double.longBitsToDouble((long) Cbor.LONG.get(bytes, advance(1 + Long.BYTES) + 1));
  }

  /** Whether a whole number comes next that fits a long. */
  public final boolean isLong() {
    int first = peek();
    return first < Cbor.BYTES
        && ((first & Cbor.INFO) != Cbor.EIGHT_BYTES
            || (at + 1 < bytes.length && bytes[at + 1] >= 0));
  }

  public final long integer() {
    return is(Cbor.NEGATIVE) ? ~argument() : argument();
  }

  /** Steps over the tag of a reference if one comes next, which leaves its id. */
  public final boolean takeReferenceTag() {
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

  /** Steps over the tag of an array if one comes next, and says what kind of array it is. */
  public final ArrayKind takeArrayKind() {
    if (peek() != (Cbor.TAG | Cbor.TWO_BYTES)) {
      return bareArray;
    }
    boolean isSet = take(ArrayKind.SET_HEAD);
    if (!(isSet || take(ArrayKind.UNSTATED_HEAD)) || !is(Cbor.ARRAY)) {
      throw new Irregular();
    }
    return isSet ? ArrayKind.SET : ArrayKind.UNSTATED;
  }

  /** Whether the next item is text that has its length in its first byte. */
  public final boolean isShortText() {
    return peek() >= Cbor.TEXT && peek() < (Cbor.TEXT | Cbor.ONE_BYTE);
  }

  public final String text() {
    if (take(Cbor.TEXT | Cbor.INDEFINITE)) {
      return chunks();
    }
    int length = length();
    int start = advance(length);
    String text = new String(bytes, start, length, StandardCharsets.UTF_8);
    if (text.indexOf('\uFFFD') >= 0) { // That character may stand for bytes that are not UTF-8.
      try {
        StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, start, length));
      } catch (CharacterCodingException e) {
        throw new WrongTypeException("it is not a well-formed typed object", e);
      }
    }
    return text;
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

  public final byte[] byteString() {
    int length = length();
    int start = advance(length);
    return Arrays.copyOfRange(bytes, start, start + length);
  }

  /** The argument of a head, where it counts things that take at least a byte each. */
  public final int length() {
    long length = argument();
    if (length < 0 || length > bytes.length - at) {
      throw new Irregular();
    }
    return (int) length;
  }

  /** The same, for a collection that is about to be allocated. */
  public final int size() {
    int size = length();
    room -= size;
    if (room < 0) {
      throw new Irregular();
    }
    return size;
  }

  /** The next item as a tree. */
  public final JsonNode node() {
    return node(0);
  }

  /** The same, inside this many containers. */
  public final JsonNode node(int depth) {
    ArrayKind kind = takeArrayKind();
    if (!is(Cbor.MAP) && !is(Cbor.ARRAY)) {
      return scalar();
    } else if (depth >= Document.MAX_DEPTH) {
      throw new Irregular();
    } else if (is(Cbor.ARRAY)) {
      ArrayNode array = kind.newNode();
      for (int left = length(); left > 0; left--) {
        array.add(node(depth + 1));
      }
      return array;
    }
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    for (int left = length(); left > 0; left--) {
      if (!is(Cbor.TEXT) || object.replace(text(), node(depth + 1)) != null) {
        throw new Irregular();
      }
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
    if (!take(Cbor.TAG | Cbor.DECIMAL_TAG)) {
      return BigIntegerNode.valueOf(bigInteger());
    } else if (!take(Cbor.ARRAY | 2) || !isLong()) {
      throw new Irregular();
    }
    long scale = -integer();
    if (scale != (int) scale) {
      throw new Irregular();
    }
    return DecimalNode.valueOf(
        isLong()
            ? BigDecimal.valueOf(integer(), (int) scale)
            : new BigDecimal(bigInteger(), (int) scale));
  }

  /** A whole number that does not fit a long. */
  private BigInteger bigInteger() {
    boolean isNegative = is(Cbor.NEGATIVE);
    BigInteger magnitude;
    if (isNegative || is(Cbor.UNSIGNED)) {
      magnitude = new BigInteger(Long.toUnsignedString(argument()));
    } else {
      isNegative = take(Cbor.TAG | Cbor.NEGATIVE_BIG_TAG);
      if (!(isNegative || take(Cbor.TAG | Cbor.POSITIVE_BIG_TAG)) || !is(Cbor.BYTES)) {
        throw new Irregular();
      }
      magnitude = new BigInteger(1, byteString());
    }
    return isNegative ? magnitude.not() : magnitude;
  }

  /** Steps over the next item, however deep it is. */
  public final void skip() {
    for (long due = 1; due > 0; due--) {
      int first = peek();
      switch (first & Cbor.MAJOR) {
        case Cbor.BYTES -> advance(length());
        case Cbor.TEXT -> skipText();
        case Cbor.ARRAY -> {
          hasSkippedListOrSet = true;
          due += length();
        }
        case Cbor.MAP -> due += 2L * length();
        case Cbor.TAG -> {
          long tag = argument();
          if (!Cbor.isWritten(tag, peek() & Cbor.MAJOR)) {
            throw new Irregular();
          }
          hasSkippedListOrSet |= tag == ArrayKind.SET_TAG;
          hasSkippedUnstatedArray |= tag == ArrayKind.UNSTATED_TAG;
          due += is(Cbor.ARRAY) ? length() : 1;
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
  final long argument() {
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
