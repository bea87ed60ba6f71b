package dev.keelson.objects.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.objects.internal.cbor.Cbor;
import dev.keelson.objects.internal.cbor.CborInput;
import dev.keelson.objects.internal.cbor.CborOutput;
import dev.keelson.objects.internal.cbor.Loss;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the stored form of numbers that a {@code float} or {@code double} reads whole, but would
 * write with other digits. A stored 0.1 is the shortest decimal of {@code 0.1f}, whose exact value
 * a wider type would read as 0.10000000149. So a value is written as it was stored in the record
 * that is passed on, or else in the object that is replaced.
 *
 * <p>A number that would only change its notation, as 100 does to 100.0 or -0.0 to 0, keeps that in
 * its own {@link Path} and gives it to no other.
 *
 * <p>If the source has a value in several forms, each path keeps its own. If one collection has
 * several and is edited, there may be no telling which became which. Equal numbers are then written
 * as the program gave them, and any others are refused.
 */
public final class Spellings {
  /** A number, and the range of bytes that it was read from. */
  record Real(Number value, int from, int to) {}

  /** A record in some bytes. */
  record Source(RecordBinding record, byte[] bytes, int at) {
    private List<Real> reals() {
      List<Real> reals = new ArrayList<>();
      Decoding in = Decoding.from(bytes, at);
      in.reals = reals;
      record.read(in);
      return reals;
    }

    /** The record as the program writes it if it changes nothing. */
    private Source rewritten() {
      Encoding out = new Encoding(0);
      record.write(out, record.read(Decoding.from(bytes, at)));
      return new Source(record, out.toArray(), 0);
    }

    private JsonNode form(Real real) {
      return new CborInput(bytes, real.from).node();
    }

    /** Whether it has the form that its value is written in. */
    private boolean isPlain(Real real) {
      return isWrittenAs(real.value, form(real));
    }

    private boolean hasOtherDigits(Real real) {
      return !isSameNumber(real.value, form(real));
    }

    /** Of two forms of a value the first, unless it has the digits that the value is written in. */
    private Real preferred(Real first, Real second) {
      return hasOtherDigits(first) ? first : second;
    }

    private boolean areAlike(Real one, Real other) {
      return Arrays.equals(bytes, one.from, one.to, bytes, other.from, other.to);
    }

    /** Where those of its numbers are that have one of these values. */
    private Places places(List<Real> reals, Set<Number> values) {
      Places places = new Places();
      reals.stream()
          .filter(real -> values.contains(real.value))
          .forEach(real -> places.wanted.put(real.from, real));
      places.walk(new CborInput(bytes, at), new Path(null, record.name()), false);
      return places;
    }
  }

  private static final class Places {
    /** By offset. */
    private final Map<Integer, Real> wanted = new HashMap<>();

    private final Map<Group, List<Real>> groups = new HashMap<>();

    /** The bytes of each array that is in no other. */
    private final Map<Path, ByteBuffer> arrays = new HashMap<>();

    private void walk(CborInput in, Path path, boolean isInArray) {
      int start = in.at;
      in.takeArrayKind();
      boolean isMap = in.is(Cbor.MAP);
      if (isMap || in.is(Cbor.ARRAY)) {
        for (int left = in.length(); left > 0; left--) {
          walk(in, isMap ? new Path(path, in.text()) : path, isInArray || !isMap);
        }
        if (!isMap && !isInArray) {
          arrays.put(path, ByteBuffer.wrap(in.bytes, start, in.at - start));
        }
        return;
      }
      if (wanted.get(in.at) instanceof Real real) {
        groups.computeIfAbsent(new Group(path, real.value), key -> new ArrayList<>(1)).add(real);
      }
      in.skip();
    }
  }

  /** The field names and map keys that lead to an item. The elements of an array share one. */
  private record Path(@Nullable Path parent, String key) {
    private boolean isWithin(Set<Path> paths) {
      return paths.contains(this) || (parent != null && parent.isWithin(paths));
    }

    @Override
    public String toString() {
      return parent == null ? key : parent + "." + key;
    }
  }

  private record Group(Path path, Number value) {}

  /** A number of the write, and the stored bytes that take its place. */
  private record Edit(Real write, byte[] source, Real form) {}

  private final byte[] written;

  /** The offsets of the numbers whose form has been decided. */
  private final BitSet decided = new BitSet();

  /** Those of them that are in {@link #edits}. */
  private final BitSet respelled = new BitSet();

  /** How far the edits have moved the write's bytes, from each offset on. */
  private final TreeMap<Integer, Integer> shifts = new TreeMap<>();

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
    if (isSameNumber(value, stored)
        || number.compareTo(new BigDecimal(value.toString())) == 0
        || number.compareTo(new BigDecimal(value.doubleValue())) == 0
        || (value instanceof Double real && isPrintedFrom(real, number))) {
      in.respelled++;
    } else {
      in.lose(Loss.Kind.ROUNDED, stored);
    }
  }

  /** Whether printing a double with so many digits gives this decimal, as "%.17g" does. */
  private static boolean isPrintedFrom(double value, BigDecimal decimal) {
    return Stream.of(RoundingMode.HALF_EVEN, RoundingMode.HALF_UP)
        .map(mode -> new BigDecimal(value, new MathContext(decimal.precision(), mode)))
        .anyMatch(printed -> printed.compareTo(decimal) == 0);
  }

  static boolean isNegativeZero(JsonNode stored) {
    return stored.isDouble() && Double.compare(stored.doubleValue(), -0.0) == 0;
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

  /** Whether a value that was read from this item is written as just that. */
  static boolean isWrittenAs(Number value, JsonNode stored) {
    if (isBinary(value)) {
      return stored.isDouble() && isSameNumber(value, stored);
    }
    return value instanceof BigDecimal ? stored.isBigDecimal() : stored.isIntegralNumber();
  }

  static boolean isBinary(Number value) {
    return value instanceof Float || value instanceof Double;
  }

  /** Whether it is written as an equal number, in any notation. */
  private static boolean isSameNumber(Number value, JsonNode stored) {
    if (!isBinary(value)) {
      return true;
    }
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
      if (!source.isPlain(read) && !source.hasOtherDigits(read)) {
        mixed.add(read.value);
      }
      if (forms.putIfAbsent(read.value, read) instanceof Real known
          && !source.areAlike(known, read)) {
        mixed.add(read.value);
        forms.put(read.value, source.preferred(known, read));
      }
    }
    Source target = new Source(source.record, written, at);
    List<Real> writes = target.reals();
    if (!mixed.isEmpty()) {
      Places before = source.places(reads, mixed);
      Places after = target.places(writes, mixed);
      Map<Path, ByteBuffer> edited = new HashMap<>(after.arrays);
      source.rewritten().places(List.of(), mixed).arrays.forEach(edited::remove);
      after.groups.forEach(
          (group, now) -> {
            List<Real> was = before.groups.getOrDefault(group, List.of());
            boolean keepsOrder =
                !group.path.isWithin(edited.keySet()) || areInterchangeable(source, was);
            if (keepsOrder && areInPlace(source, was, now)) {
              for (int i = 0; i < now.size(); i++) {
                spell(now.get(i), source, was.get(i));
              }
            } else {
              followEdited(source, group, was, now);
            }
          });
    }
    for (Real write : writes) {
      if (forms.get(write.value) instanceof Real form && source.hasOtherDigits(form)) {
        spell(write, source, form);
      } else if (forms.containsKey(write.value)) {
        decided.set(write.from);
      }
    }
  }

  /** Whether every reader would see the same numbers if these took each other's forms. */
  private static boolean areInterchangeable(Source source, List<Real> reads) {
    return reads.stream()
        .noneMatch(read -> source.hasOtherDigits(read) || isNegativeZero(source.form(read)));
  }

  /** False if a record that was passed on shows that numbers which look alike have moved. */
  private boolean areInPlace(Source source, List<Real> before, List<Real> after) {
    return before.size() == after.size()
        && IntStream.range(0, after.size())
            .filter(i -> respelled.get(after.get(i).from))
            .noneMatch(i -> source.isPlain(before.get(i)));
  }

  /** Spells one value's numbers in one path of an edited collection. */
  private void followEdited(Source source, Group group, List<Real> before, List<Real> after) {
    List<Real> open = after.stream().filter(write -> !decided.get(write.from)).toList();
    // Records that were passed on have taken their own forms along.
    long takenRespelled = after.stream().filter(write -> respelled.get(write.from)).count();
    long takenPlain = after.size() - open.size() - takenRespelled;
    Map<Boolean, List<Real>> byPlainness =
        before.stream().collect(Collectors.partitioningBy(source::isPlain));
    List<Real> left = new ArrayList<>();
    byPlainness.forEach(
        (isPlain, reads) -> {
          if (reads.size() > (isPlain ? takenPlain : takenRespelled)) {
            left.addAll(reads);
          }
        });
    if (open.isEmpty() || left.isEmpty() || !Double.isFinite(group.value.doubleValue())) {
      return;
    }
    Stream<JsonNode> forms = left.stream().map(source::form);
    BigDecimal first = source.form(left.getFirst()).decimalValue();
    if (left.stream().noneMatch(source::hasOtherDigits)) {
      if (left.stream().allMatch(read -> source.areAlike(read, left.getFirst()))
          && (open.size() <= left.size() || areInterchangeable(source, left))) {
        open.stream().limit(left.size()).forEach(write -> spell(write, source, left.getFirst()));
      }
      return;
    } else if (forms.anyMatch(form -> form.decimalValue().compareTo(first) != 0)) {
      throw new WrongTypeException(
          ("%.200s holds different numbers that all read as %s, and this edit does not show which"
                  + " of them stay where. Declare a wider type. To store what you see, use forcePut")
              .formatted(group.path, group.value));
    }
    open.forEach(write -> spell(write, source, left.getFirst()));
  }

  private void spell(Real write, Source source, Real form) {
    if (!decided.get(write.from)) {
      decided.set(write.from);
      if (!isWrittenAs(write.value, source.form(form))) {
        respelled.set(write.from);
        edits.add(new Edit(write, source.bytes, form));
      }
    }
  }

  /** Puts the forms that were found into a copy of the write, which may have other tags. */
  byte[] applyTo(byte[] next) {
    if (edits.isEmpty()) {
      return next;
    }
    edits.sort(Comparator.comparingInt(edit -> edit.write.from));
    CborOutput out = new CborOutput(next.length);
    int done = 0;
    for (Edit edit : edits) {
      out.put(next, done, edit.write.from);
      out.node(new CborInput(edit.source, edit.form.from).node());
      done = edit.write.to;
      shifts.put(done, out.size() - done);
    }
    out.put(next, done, next.length);
    return out.toArray();
  }

  /** Where an offset in the write is after {@link #applyTo}. */
  int shifted(int offset) {
    var shift = shifts.floorEntry(offset);
    return shift == null ? offset : offset + shift.getValue();
  }
}
