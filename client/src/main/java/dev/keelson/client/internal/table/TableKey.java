package dev.keelson.client.internal.table;

import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.SkippingStart;
import dev.keelson.client.internal.txn.PageBlocks;
import dev.keelson.protocol.Ids;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A key of a maintained index, in bytes that sort as its values do. An entry's key is the member's
 * values followed by its id, so entries never collide, and a look-up is a scan of a prefix.
 *
 * <p>The page in an id is scrambled. Pages are handed out in rising order, and all new members with
 * one value would otherwise meet in one leaf.
 */
public final class TableKey implements Comparable<TableKey>, SkippingStart {
  /** A reference, as a value of a key. */
  public record Reference(long id) {}

  public static final TableKey EMPTY = new TableKey(new byte[0]);

  /** What an id takes, with its tag. */
  public static final int ID_BYTES = 1 + Long.BYTES;

  // Each value begins with one of these.
  private static final byte MEMBER = 0;
  private static final byte NULL = 1;
  private static final byte FALSE = 2;
  private static final byte TRUE = 3;
  private static final byte MINUS_INFINITY = 4;
  private static final byte NEGATIVE = 5;
  private static final byte ZERO = 6;
  private static final byte POSITIVE = 7;
  private static final byte INFINITY = 8;
  private static final byte NAN = 9;
  private static final byte TEXT = 10;
  private static final byte REFERENCE = 11;
  static final byte CELL = 12;
  private static final byte ABOVE_ALL = -1;

  private static final int MOST_CHARS = 1024;

  /** A character from here on takes three bytes, as does 0, which ends a text. */
  private static final int FIRST_WIDE = 0xFF;

  private static final int LAST_LOW = 1;

  private static final long SCRAMBLE = 0x9E3779B97F4A7C15L;
  private static final long UNSCRAMBLE =
      BigInteger.valueOf(SCRAMBLE).modInverse(BigInteger.ONE.shiftLeft(Long.SIZE)).longValue();
  private static final long SLOT_MASK = Ids.SLOTS - 1;

  private final byte[] bytes;

  /** The bytes are not copied. */
  public TableKey(byte[] bytes) {
    this.bytes = bytes;
  }

  /** The bytes, which the caller must not change. */
  public byte[] bytes() {
    return bytes;
  }

  /** How many of its bytes are left without the end that names this member, if it has that. */
  public int lengthWithout(long member) {
    int at = bytes.length - ID_BYTES;
    return at >= 0
            && bytes[at] == MEMBER
            && ByteBuffer.wrap(bytes).getLong(at + 1) == multiplyPage(member, SCRAMBLE)
        ? at
        : bytes.length;
  }

  /** Writes that end into the last {@link #ID_BYTES} of a key's bytes. */
  public static void putMember(byte[] key, long member) {
    ByteBuffer.wrap(key)
        .position(key.length - ID_BYTES)
        .put(MEMBER)
        .putLong(multiplyPage(member, SCRAMBLE));
  }

  /** This key and one more value: null, a flag, a number, text or a {@link Reference}. */
  public TableKey and(@Nullable Object value) {
    return switch (value) {
      case null -> append(NULL);
      case Boolean flag -> append(flag ? TRUE : FALSE);
      case String text -> andText(text);
      case Reference reference -> andId(REFERENCE, reference.id);
      case BigDecimal decimal -> andNumber(decimal);
      case BigInteger whole -> andNumber(new BigDecimal(whole));
      case Double real -> andReal(real);
      case Float real -> andReal(real);
      case Number whole -> andNumber(BigDecimal.valueOf(whole.longValue()));
      default ->
          throw new IllegalArgumentException("%.80s cannot be part of a key".formatted(value));
    };
  }

  /** The key of this member's entry. */
  TableKey of(long member) {
    return andId(MEMBER, member);
  }

  /** For the key of an entry, its member. */
  public long member() {
    return multiplyPage(ByteBuffer.wrap(bytes).getLong(bytes.length - Long.BYTES), UNSCRAMBLE);
  }

  /** For the key of an entry, its values alone. */
  TableKey values() {
    return new TableKey(Arrays.copyOf(bytes, bytes.length - ID_BYTES));
  }

  /** Each of its values as a key, without the member's id. Not for the key of a box. */
  List<TableKey> split() {
    List<TableKey> values = new ArrayList<>();
    for (int at = 0; at < bytes.length && bytes[at] != MEMBER; at = endOfValue(at)) {
      values.add(new TableKey(Arrays.copyOfRange(bytes, at, endOfValue(at))));
    }
    return values;
  }

  TableKey followedBy(TableKey values) {
    return append(values.bytes);
  }

  /** The nearest double, if its one value is a number. */
  @Nullable Double number() {
    return bytes[0] >= MINUS_INFINITY && bytes[0] <= NAN ? Double.valueOf(toString()) : null;
  }

  /** Its one value, if that is a finite number. */
  @Nullable BigDecimal decimal() {
    return bytes[0] >= NEGATIVE && bytes[0] <= POSITIVE ? new BigDecimal(toString()) : null;
  }

  /** The id in a key that begins with a reference, or else 0. */
  long target() {
    return bytes[0] == REFERENCE ? multiplyPage(ByteBuffer.wrap(bytes).getLong(1), UNSCRAMBLE) : 0;
  }

  /** All keys that begin with this one. */
  KeyRange extensions() {
    return KeyRange.halfOpen(this, append(ABOVE_ALL));
  }

  /**
   * Which of so many trees holds the keys that begin with this one's first value. It reads the
   * bytes as decimal digits, so consecutive tags go to the trees in turn, and do not meet by
   * chance. A key that is only a member goes by the {@link PageBlocks block} of its page.
   */
  int stripe(int stripes) {
    if (stripes == 1) {
      return 0;
    } else if (bytes[0] == MEMBER) {
      return (int) (PageBlocks.of(Ids.page(member())) % stripes);
    }
    int stripe = 0;
    for (int at = 0, end = endOfValue(0); at < end; at++) {
      stripe = (10 * stripe + (bytes[at] & 0xFF)) % stripes;
    }
    return stripe;
  }

  boolean hasNull() {
    for (int at = 0; at < bytes.length; at = endOfValue(at)) {
      if (bytes[at] == NULL) {
        return true;
      }
    }
    return false;
  }

  TableKey prefix(int length) {
    return new TableKey(Arrays.copyOf(bytes, length));
  }

  /** The length of the whole values that both keys begin with. A box does not count. */
  int sharedBytes(TableKey other) {
    int mismatch = Arrays.mismatch(bytes, other.bytes);
    int at = 0;
    while (isValueAt(at) && (mismatch < 0 || endOfValue(at) <= mismatch)) {
      at = endOfValue(at);
    }
    return at;
  }

  /** This key up to the first id at or after this offset of a value. It stops looking at a box. */
  TableKey beforeIdFrom(int start) {
    for (int at = start; isValueAt(at); at = endOfValue(at)) {
      if (bytes[at] == MEMBER || bytes[at] == REFERENCE) {
        return prefix(at);
      }
    }
    return this;
  }

  /** This key with other ids. It stops looking at a box. */
  TableKey renumbered(LongUnaryOperator newIds) {
    ByteBuffer copy = ByteBuffer.wrap(bytes.clone());
    for (int at = 0; isValueAt(at); at = endOfValue(at)) {
      if (bytes[at] == MEMBER || bytes[at] == REFERENCE) {
        long id = newIds.applyAsLong(multiplyPage(copy.getLong(at + 1), UNSCRAMBLE));
        copy.putLong(at + 1, multiplyPage(id, SCRAMBLE));
      }
    }
    return new TableKey(copy.array());
  }

  private boolean isValueAt(int at) {
    return at < bytes.length && bytes[at] != CELL;
  }

  int endOfValue(int start) {
    int at = start + 1;
    switch (bytes[start]) {
      case MEMBER, REFERENCE -> at += Long.BYTES;
      case TEXT -> {
        while (bytes[at] != 0) {
          at += isWide(bytes[at] & 0xFF) ? 3 : 1;
        }
        at++;
      }
      case NEGATIVE, POSITIVE -> {
        at += Long.BYTES;
        while (bytes[at] != 0 && bytes[at] != -1) {
          at++;
        }
        at++;
      }
      default -> {}
    }
    return at;
  }

  private static boolean isWide(int character) {
    return character <= LAST_LOW || character >= FIRST_WIDE;
  }

  private TableKey andText(String text) {
    checkLength(text.length());
    ByteBuffer out = ByteBuffer.allocate(2 + 3 * text.length()).put(TEXT);
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      out.put((byte) Math.clamp(character, LAST_LOW, FIRST_WIDE));
      if (isWide(character)) {
        out.putChar(character);
      }
    }
    return append(Arrays.copyOf(out.array(), out.position() + 1));
  }

  private TableKey andReal(double real) {
    if (!Double.isFinite(real)) {
      return append(Double.isNaN(real) ? NAN : real < 0 ? MINUS_INFINITY : INFINITY);
    }
    return andNumber(real == Math.rint(real) ? new BigDecimal(real) : BigDecimal.valueOf(real));
  }

  /** The exponent and then the digits, all inverted if it is negative. So its type is no matter. */
  private TableKey andNumber(BigDecimal number) {
    if (number.signum() == 0) {
      return append(ZERO);
    }
    checkLength(number.precision());
    BigDecimal plain = number.abs().stripTrailingZeros();
    int inversion = number.signum() < 0 ? -1 : 0;
    ByteBuffer out = ByteBuffer.allocate(2 + Long.BYTES + plain.precision());
    out.put(inversion == 0 ? POSITIVE : NEGATIVE);
    out.putLong(((long) plain.precision() - plain.scale()) ^ Long.MIN_VALUE ^ inversion);
    plain.unscaledValue().toString().chars().forEach(digit -> out.put((byte) (digit ^ inversion)));
    return append(out.put((byte) inversion).array());
  }

  private static void checkLength(int characters) {
    if (characters > MOST_CHARS) {
      throw new IllegalArgumentException(
          "a value has %d characters, and the limit is %d".formatted(characters, MOST_CHARS));
    }
  }

  private TableKey andId(byte tag, long id) {
    return append(
        ByteBuffer.allocate(ID_BYTES).put(tag).putLong(multiplyPage(id, SCRAMBLE)).array());
  }

  private static long multiplyPage(long id, long factor) {
    return ((id & ~SLOT_MASK) * factor) | (id & SLOT_MASK);
  }

  private TableKey append(byte... more) {
    byte[] longer = Arrays.copyOf(bytes, bytes.length + more.length);
    System.arraycopy(more, 0, longer, bytes.length, more.length);
    return new TableKey(longer);
  }

  @Override
  public boolean skips() {
    return Grid.isSearch(this);
  }

  @Override
  public TableKey nextWanted(Object key) {
    return Grid.nextWanted(this, (TableKey) key);
  }

  @Override
  public int compareTo(TableKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TableKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  /** The values, for a message. */
  @Override
  public String toString() {
    if (bytes.length > 0 && bytes[0] == CELL) {
      return Grid.describe(this);
    }
    List<String> values = new ArrayList<>();
    for (int at = 0; at < bytes.length && bytes[at] != ABOVE_ALL; at = endOfValue(at)) {
      if (bytes[at] != MEMBER || at == 0) {
        values.add(describe(bytes[at], ByteBuffer.wrap(bytes, at + 1, endOfValue(at) - at - 1)));
      }
    }
    return String.join(", ", values);
  }

  private static String describe(byte tag, ByteBuffer in) {
    StringBuilder text = new StringBuilder();
    return switch (tag) {
      case MEMBER, REFERENCE -> "#" + multiplyPage(in.getLong(), UNSCRAMBLE);
      case TEXT -> {
        while (in.remaining() > 1) {
          int first = in.get() & 0xFF;
          text.append(isWide(first) ? in.getChar() : (char) first);
        }
        yield text.toString();
      }
      case NEGATIVE, POSITIVE -> {
        int inversion = tag == NEGATIVE ? -1 : 0;
        long exponent = in.getLong() ^ Long.MIN_VALUE ^ inversion;
        while (in.remaining() > 1) {
          text.append((char) (in.get() ^ inversion));
        }
        var number =
            new BigDecimal(new BigInteger(text.toString()), (int) (text.length() - exponent));
        yield (tag == NEGATIVE ? "-" : "")
            + (Math.abs(exponent) < Long.SIZE ? number.toPlainString() : number.toString());
      }
      case FALSE -> "false";
      case TRUE -> "true";
      case MINUS_INFINITY -> "-Infinity";
      case ZERO -> "0";
      case INFINITY -> "Infinity";
      case NAN -> "NaN";
      default -> "null";
    };
  }
}
