package dev.keelson.objects.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.objects.internal.cbor.Cbor;
import dev.keelson.objects.internal.cbor.CborInput;
import dev.keelson.objects.internal.cbor.CborOutput;
import dev.keelson.objects.internal.cbor.Loss;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the stored form of numbers that a {@code float} or {@code double} reads whole, but would
 * write with other digits. A stored 0.1 is the shortest decimal of {@code 0.1f}, whose exact value
 * a wider type would read as 0.10000000149. So a value is written as it was stored in the record
 * that is passed on, or else in the object that is replaced.
 *
 * <p>Either form is the same number to the program, so this never refuses. If the source has a
 * value in several forms, each {@link Path} keeps its own.
 */
public final class Spellings {
  /** A {@code float} or {@code double}, and the range of bytes that it was read from. */
  record Real(Number value, int from, int to) {}

  /** A record in some bytes. */
  record Source(RecordBinding record, byte[] bytes, int at) {
    private List<Real> reals() {
      List<Real> reals = new ArrayList<>();
      Decoding in = new Decoding(bytes, null);
      in.at = at;
      in.reals = reals;
      record.read(in);
      return reals;
    }

    private JsonNode form(Real real) {
      return new CborInput(bytes, real.from).node();
    }

    /** Of two forms of a value the first, unless it is only what the value is written as. */
    private Real preferred(Real first, Real second) {
      return isWrittenAs(first.value, form(first)) ? second : first;
    }

    private boolean areAlike(Real one, Real other) {
      return Arrays.equals(bytes, one.from, one.to, bytes, other.from, other.to);
    }

    /** Those of its numbers that have one of these values, by path and value. */
    private Map<Group, List<Real>> groups(List<Real> reals, Set<Number> values) {
      Map<Integer, Real> byOffset = new HashMap<>();
      reals.stream()
          .filter(real -> values.contains(real.value))
          .forEach(real -> byOffset.put(real.from, real));
      Map<Group, List<Real>> groups = new HashMap<>();
      walk(new CborInput(bytes, at), null, byOffset, groups);
      return groups;
    }
  }

  /** The field names and map keys that lead to an item. The elements of an array share one. */
  private record Path(@Nullable Path parent, String key) {}

  private record Group(@Nullable Path path, Number value) {}

  /** A number of the write, and the stored bytes that take its place. */
  private record Edit(Real write, byte[] source, Real form) {}

  private final byte[] written;

  /** The offsets of the numbers whose form has been decided. */
  private final BitSet decided = new BitSet();

  private final List<Edit> edits = new ArrayList<>();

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
  public static boolean hasFewDigits(double stored) {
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

  /** Spells the record at an offset of the write as the source does, where no earlier call has. */
  void follow(Source source, int at) {
    List<Real> reads = source.reals();
    Map<Number, Real> forms = new HashMap<>();
    Set<Number> mixed = new HashSet<>();
    for (Real read : reads) {
      if (forms.putIfAbsent(read.value, read) instanceof Real known
          && !source.areAlike(known, read)) {
        mixed.add(read.value);
        forms.put(read.value, source.preferred(known, read));
      }
    }
    Source target = new Source(source.record, written, at);
    List<Real> writes = target.reals();
    if (!mixed.isEmpty()) {
      Map<Group, List<Real>> before = source.groups(reads, mixed);
      target
          .groups(writes, mixed)
          .forEach((group, after) -> follow(source, before.getOrDefault(group, List.of()), after));
    }
    for (Real write : writes) {
      spell(write, source, forms.get(write.value));
    }
  }

  /**
   * Gives one value's numbers in one path their forms in turn. If their count has changed, there is
   * no telling which stayed, and none of them gets the added digits of a float.
   */
  private void follow(Source source, List<Real> before, List<Real> after) {
    Real preferred = before.stream().reduce(source::preferred).orElse(null);
    for (int i = 0; i < after.size(); i++) {
      spell(after.get(i), source, before.size() == after.size() ? before.get(i) : preferred);
    }
  }

  private void spell(Real write, Source source, @Nullable Real form) {
    if (form != null && !decided.get(write.from)) {
      decided.set(write.from);
      if (!isWrittenAs(write.value, source.form(form))) {
        edits.add(new Edit(write, source.bytes, form));
      }
    }
  }

  private static void walk(
      CborInput in, @Nullable Path path, Map<Integer, Real> wanted, Map<Group, List<Real>> found) {
    in.takeArrayKind();
    boolean isMap = in.is(Cbor.MAP);
    if (isMap || in.is(Cbor.ARRAY)) {
      for (int left = in.length(); left > 0; left--) {
        walk(in, isMap ? new Path(path, in.text()) : path, wanted, found);
      }
      return;
    }
    if (wanted.get(in.at) instanceof Real real) {
      found.computeIfAbsent(new Group(path, real.value), key -> new ArrayList<>(1)).add(real);
    }
    in.skip();
  }

  /** The bytes of the write, with the forms that were found. */
  byte[] result() {
    if (edits.isEmpty()) {
      return written;
    }
    edits.sort(Comparator.comparingInt(edit -> edit.write.from));
    CborOutput out = new CborOutput(written.length);
    int done = 0;
    for (Edit edit : edits) {
      out.put(written, done, edit.write.from);
      out.node(new CborInput(edit.source, edit.form.from).node());
      done = edit.write.to;
    }
    out.put(written, done, written.length);
    return out.toArray();
  }
}
