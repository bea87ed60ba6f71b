package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the stored form of numbers that a {@code float} or {@code double} reads whole, but would
 * write with other digits. A stored 0.1 is the shortest decimal of {@code 0.1f}, whose exact value
 * a wider type would read as 0.10000000149. So a value is written as it was stored in the record
 * that is passed on, or else in the object that is replaced.
 *
 * <p>Either form is the same number to the program, so this never refuses.
 */
final class Spellings {
  /** A {@code float} or {@code double}, and the range of bytes that it was read from. */
  record Real(Number value, int from, int to) {}

  /** A record in some bytes. */
  record Source(RecordBinding record, byte[] bytes, int at) {
    List<Real> reals() {
      List<Real> reals = new ArrayList<>();
      Decoding in = new Decoding(bytes, null);
      in.at = at;
      in.reals = reals;
      record.read(in);
      return reals;
    }
  }

  private final byte[] written;

  /** The stored forms for the numbers of a write, in the order of their bytes. */
  private final Map<Real, JsonNode> forms = new TreeMap<>(Comparator.comparingInt(Real::from));

  Spellings(byte[] written) {
    this.written = written;
  }

  /** Notes in a reading whether this value is the stored number, rounds it or respells it. */
  static void note(Decoding in, Number value, JsonNode stored) {
    if (in.loss != null || isWrittenAs(value, stored)) {
      return;
    }
    BigDecimal number = stored.decimalValue();
    if (number.compareTo(new BigDecimal(value.toString())) == 0
        || number.compareTo(new BigDecimal(value.doubleValue())) == 0) {
      in.respelled++;
    } else {
      in.lose(Loss.Kind.ROUNDED, stored);
    }
  }

  /**
   * A quick test for most of the doubles that a float respells. A decimal of up to six digits is
   * the shortest decimal of its float.
   */
  static boolean hasFewDigits(double stored) {
    double size = Math.abs(stored);
    double scale = 1;
    // Powers of ten are exact up to 1e22, so the division gives the double nearest to the decimal.
    while (size * scale < 1e5 && scale < 1e22) {
      scale *= 10;
    }
    return size < 1e6 && Math.rint(size * scale) / scale == size;
  }

  private static boolean isWrittenAs(Number value, JsonNode stored) {
    double written = value.doubleValue();
    if (stored.isDouble()) {
      return Double.compare(written, stored.doubleValue()) == 0;
    }
    return (stored.isLong() && Math.abs(written) < 0x1p53)
        ? (long) written == stored.longValue()
        : stored.decimalValue().compareTo(BigDecimal.valueOf(written)) == 0;
  }

  /**
   * Spells the record at an offset of the write as the source does, where no earlier call has. A
   * value with several forms gets them in turn.
   */
  void follow(Source source, int at) {
    Map<Number, ArrayDeque<Real>> stored = new HashMap<>();
    for (Real read : source.reals()) {
      stored.computeIfAbsent(read.value, key -> new ArrayDeque<>(1)).add(read);
    }
    for (Real write : new Source(source.record, written, at).reals()) {
      if (stored.get(write.value) instanceof ArrayDeque<Real> reads) {
        Real read = reads.size() > 1 ? reads.removeFirst() : reads.getFirst();
        forms.computeIfAbsent(write, key -> new CborInput(source.bytes, read.from).node());
      }
    }
  }

  /** The bytes of the write, with the forms that were found. */
  byte[] result() {
    if (forms.isEmpty()) {
      return written;
    }
    CborOutput out = new CborOutput(written.length);
    int done = 0;
    for (Map.Entry<Real, JsonNode> form : forms.entrySet()) {
      Real write = form.getKey();
      if (!isWrittenAs(write.value, form.getValue())) {
        out.put(written, done, write.from);
        out.node(form.getValue());
        done = write.to;
      }
    }
    out.put(written, done, written.length);
    return out.toArray();
  }
}
