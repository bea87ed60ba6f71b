package dev.keelson.objects.internal.cbor;

import java.util.Arrays;

/**
 * Bytes that are known in advance, such as a field's name. The first {@link #INLINE} are also held
 * as two words, which are compared and copied at once.
 */
public record Literal(byte[] bytes, int length, long low, long high, long lowMask, long highMask) {
  static final int INLINE = 2 * Long.BYTES;

  /** These texts, one after another. */
  public static Literal of(String... texts) {
    CborOutput out = new CborOutput(INLINE);
    for (String text : texts) {
      out.text(text);
    }
    return of(out.toArray());
  }

  static Literal of(byte[] bytes) {
    byte[] padded = Arrays.copyOf(bytes, INLINE);
    byte[] mask = new byte[INLINE];
    Arrays.fill(mask, 0, Math.min(INLINE, bytes.length), (byte) -1);
    return new Literal(
        bytes,
        bytes.length,
        Cbor.word(padded, 0),
        Cbor.word(padded, Long.BYTES),
        Cbor.word(mask, 0),
        Cbor.word(mask, Long.BYTES));
  }

  boolean matches(long first, long second) {
    return (first & lowMask) == low && (second & highMask) == high;
  }
}
