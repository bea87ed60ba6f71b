package dev.keelson.objects.internal.cbor;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.client.LimitExceededException;
import dev.keelson.objects.Document;
import dev.keelson.protocol.Limits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/**
 * Writes CBOR. Each value has one form in each format: an export tells a typed object from plain
 * bytes by writing it again.
 */
public class CborOutput {
  /** Longer text is written in pieces of this many characters. */
  private static final int CHUNK_CHARS = 3996;

  private static final int LONGEST_HEAD = 1 + Long.BYTES;

  private static final byte[] NONE = {};
  private static final int LARGEST_SPARE_BYTES = 16 << 10;

  /**
   * A buffer that this thread has finished with. Fresh memory is slower than the rest of a write.
   */
  private static final ThreadLocal<byte[][]> SPARE =
      ThreadLocal.withInitial(() -> new byte[][] {NONE});

  /** What an array without a tag is. It is unstated only in a tree that has no list or set. */
  ArrayKind bareArray = ArrayKind.LIST;

  private byte[] bytes;
  private int size;

  /** How many arrays and maps are open. */
  private int depth;

  private int referenceGrowth;

  public CborOutput(int capacity) {
    byte[][] spare = SPARE.get();
    byte[] used = spare[0];
    spare[0] = NONE;
    bytes = used.length > capacity ? used : new byte[capacity + Literal.INLINE];
  }

  public final int depth() {
    return depth;
  }

  public final int size() {
    return size;
  }

  /** Ends the writing. */
  public final byte[] toArray() {
    byte[] written = Arrays.copyOf(bytes, size);
    if (bytes.length <= LARGEST_SPARE_BYTES) {
      SPARE.get()[0] = bytes;
    }
    bytes = written;
    return written;
  }

  /** What the references would grow by if each had the longest id, as an import may give it. */
  public final int referenceGrowth() {
    return referenceGrowth;
  }

  /** Goes into an array or a map, and returns how many are open. */
  public final int descend() {
    if (++depth > Document.MAX_DEPTH) {
      throw new LimitExceededException(
          "This object nests records and collections more than %d deep"
              .formatted(Document.MAX_DEPTH - 1));
    }
    return depth;
  }

  public final void ascend() {
    depth--;
  }

  public final void put(int first) {
    reserve(1)[size++] = (byte) first;
  }

  public final void put(Literal literal) {
    if (literal.length() > Literal.INLINE) {
      put(literal.bytes(), 0, literal.length());
      return;
    }
    byte[] into = reserve(Literal.INLINE);
    Cbor.WORD.set(into, size, literal.low());
    Cbor.WORD.set(into, size + Long.BYTES, literal.high());
    size += literal.length();
  }

  public final void put(byte[] source, int from, int to) {
    System.arraycopy(source, from, reserve(to - from), size, to - from);
    size += to - from;
  }

  /** Writes a head with a number that is not negative. */
  public final void head(int major, long number) {
    byte[] into = reserve(LONGEST_HEAD);
    int at = size;
    if (number < Cbor.ONE_BYTE) {
      into[at] = (byte) (major | (int) number);
      size = at + 1;
      return;
    }
    int info =
        number < 1 << 16
            ? (number < 1 << 8 ? Cbor.ONE_BYTE : Cbor.TWO_BYTES)
            : (number < 1L << 32 ? Cbor.FOUR_BYTES : Cbor.EIGHT_BYTES);
    int width = 1 << (info - Cbor.ONE_BYTE);
    into[at] = (byte) (major | info);
    Cbor.LONG.set(into, at + 1, number << (Long.SIZE - width * Byte.SIZE));
    size = at + 1 + width;
  }

  final void bool(boolean value) {
    put(value ? Cbor.TRUE : Cbor.FALSE);
  }

  public final void integer(long value) {
    head(value < 0 ? Cbor.NEGATIVE : Cbor.UNSIGNED, value < 0 ? ~value : value);
  }

  public final void float64(double value) {
    byte[] into = reserve(LONGEST_HEAD);
    into[size] = (byte) Cbor.DOUBLE;
    Cbor.LONG.set(into, size + 1, Double.doubleToRawLongBits(value));
    size += LONGEST_HEAD;
  }

  public final void reference(long id) {
    Cbor.SHORT.set(
        reserve(2), size, (short) (((Cbor.TAG | Cbor.ONE_BYTE) << 8) | Cbor.REFERENCE_TAG));
    size += 2;
    int start = size;
    integer(id);
    referenceGrowth += LONGEST_HEAD - (size - start);
  }

  public final void byteString(byte[] value) {
    head(Cbor.BYTES, value.length);
    put(value, 0, value.length);
  }

  public final void text(String text) {
    if (text.length() > CHUNK_CHARS) {
      chunks(text);
    } else if (text.length() >= Cbor.ONE_BYTE || !shortAscii(text)) {
      byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
      if (hasQuestionMark(utf8)) {
        checkSurrogates(text);
      }
      head(Cbor.TEXT, utf8.length);
      put(utf8, 0, utf8.length);
    }
  }

  private boolean shortAscii(String text) {
    int length = text.length();
    byte[] into = reserve(1 + length);
    int start = size + 1;
    int bits = 0;
    for (int i = 0; i < length; i++) {
      char c = text.charAt(i);
      bits |= c;
      into[start + i] = (byte) c;
    }
    if (bits >= 0x80) {
      return false;
    }
    into[size] = (byte) (Cbor.TEXT | length);
    size = start + length;
    return true;
  }

  private void chunks(String text) {
    put(Cbor.TEXT | Cbor.INDEFINITE);
    for (int from = 0; from < text.length(); ) {
      int to = Math.min(text.length(), from + CHUNK_CHARS);
      if (to < text.length() && Character.isHighSurrogate(text.charAt(to - 1))) {
        to--;
      }
      text(text.substring(from, to));
      from = to;
    }
    put(Cbor.BREAK);
  }

  /** Looks at eight bytes at a time. */
  private static boolean hasQuestionMark(byte[] utf8) {
    long ones = 0x0101010101010101L;
    long found = 0;
    int at = 0;
    for (; at + Long.BYTES <= utf8.length; at += Long.BYTES) {
      long word = Cbor.word(utf8, at) ^ ('?' * ones);
      found |= (word - ones) & ~word & (ones << 7);
    }
    for (; at < utf8.length; at++) {
      found |= utf8[at] == '?' ? 1 : 0;
    }
    return found != 0;
  }

  /** The JDK's encoder puts a question mark for a surrogate that has no partner. */
  private static void checkSurrogates(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
        throw new IllegalArgumentException(
            "Cannot store text with half of a surrogate pair: %.80s".formatted(text));
      }
    }
  }

  public final void node(JsonNode node) {
    node(node, LongUnaryOperator.identity());
  }

  public static byte[] bytesOf(JsonNode node) {
    CborOutput out = new CborOutput(Literal.INLINE);
    out.node(node);
    return out.toArray();
  }

  /** Writes a tree, with the id in each reference replaced. */
  final void node(JsonNode node, LongUnaryOperator ids) {
    switch (node.getNodeType()) {
      case OBJECT -> {
        descend();
        head(Cbor.MAP, node.size());
        for (Map.Entry<String, JsonNode> field : node.properties()) {
          text(field.getKey());
          node(field.getValue(), ids);
        }
        ascend();
      }
      case ARRAY -> {
        ArrayKind kind = ArrayKind.of(node);
        if (kind != bareArray) {
          put(kind == ArrayKind.SET ? ArrayKind.SET_HEAD : ArrayKind.UNSTATED_HEAD);
        }
        descend();
        head(Cbor.ARRAY, node.size());
        for (int i = 0; i < node.size(); i++) {
          node(node.get(i), ids);
        }
        ascend();
      }
      case POJO -> reference(ids.applyAsLong(Document.target(node)));
      case NUMBER -> number(node);
      case STRING -> text(node.textValue());
      case BINARY -> byteString(DocumentFormat.bytesOf(node));
      case BOOLEAN -> bool(node.booleanValue());
      case NULL, MISSING -> put(node instanceof EmptyNumber ? Cbor.UNDEFINED : Cbor.NULL);
    }
  }

  private void number(JsonNode node) {
    if (node.isBigDecimal()) {
      BigDecimal decimal = node.decimalValue();
      head(Cbor.TAG, Cbor.DECIMAL_TAG);
      head(Cbor.ARRAY, 2);
      integer(-(long) decimal.scale());
      BigInteger digits = decimal.unscaledValue();
      if (digits.bitLength() < Long.SIZE) {
        decimalDigits(digits.longValue());
      } else {
        integer(digits);
      }
    } else if (node.isFloatingPointNumber()) {
      float64(node.doubleValue());
    } else if (node.canConvertToLong()) {
      integer(node.longValue());
    } else {
      integer(node.bigIntegerValue());
    }
  }

  /** They take eight bytes as soon as they do not fit an int. */
  private void decimalDigits(long value) {
    if (value == (int) value) {
      integer(value);
    } else {
      put((value < 0 ? Cbor.NEGATIVE : Cbor.UNSIGNED) | Cbor.EIGHT_BYTES);
      Cbor.LONG.set(reserve(Long.BYTES), size, value < 0 ? ~value : value);
      size += Long.BYTES;
    }
  }

  private void integer(BigInteger value) {
    if (value.bitLength() < Long.SIZE) {
      integer(value.longValue());
    } else {
      head(Cbor.TAG, value.signum() < 0 ? Cbor.NEGATIVE_BIG_TAG : Cbor.POSITIVE_BIG_TAG);
      byteString((value.signum() < 0 ? value.not() : value).toByteArray());
    }
  }

  private byte[] reserve(int more) {
    if (more > bytes.length - size) {
      grow(more);
    }
    return bytes;
  }

  private void grow(int more) {
    // A value may repeat its parts without end, so this must stop before the heap does.
    if ((long) size + more > Limits.TRANSACTION_BYTES) {
      throw new LimitExceededException(
          "An object holds at most %d bytes, and this one has over %d. Split it into several."
              .formatted(Limits.OBJECT_BYTES, Limits.TRANSACTION_BYTES));
    }
    bytes = Arrays.copyOf(bytes, Math.max(2 * size, size + more + Literal.INLINE));
  }
}
