package dev.keelson.objects.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.objects.Document;
import dev.keelson.objects.Handle;
import dev.keelson.objects.Ref;
import dev.keelson.objects.internal.cbor.Cbor;
import dev.keelson.objects.internal.cbor.DocumentFormat;
import dev.keelson.objects.internal.cbor.Loss;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The built-in types without parts. A number is read into any type that holds its value, so a field
 * can be widened; nothing is truncated, and text never becomes a number.
 */
public final class Scalars {
  private static final Map<Class<?>, Scalar> BUILT_IN =
      Stream.of(
              both(boolean.class, Boolean.class, Flag::new),
              both(int.class, Integer.class, Int::new),
              both(long.class, Long.class, Whole::new),
              both(float.class, Float.class, Single::new),
              both(double.class, Double.class, Real::new),
              both(byte.class, Byte.class, type -> small(type, BigDecimal::byteValueExact)),
              both(short.class, Short.class, type -> small(type, BigDecimal::shortValueExact)),
              both(char.class, Character.class, Letter::new),
              List.of(
                  new Text(),
                  new Bytes(byte[].class, bytes -> bytes, bytes -> (byte[]) bytes),
                  new Decimal(),
                  new Scalar(
                      BigInteger.class,
                      number(Scalars::exactBigInteger),
                      value -> nodeOf((BigInteger) value)),
                  new Spelled(
                      Instant.class,
                      IsoTimes::instant,
                      value -> IsoTimes.format((Instant) value),
                      (text, value) -> IsoTimes.isWholeInstant(text)),
                  new Spelled(
                      UUID.class,
                      UUID::fromString,
                      Object::toString,
                      (text, value) -> text.equalsIgnoreCase(value.toString())),
                  parsed(Duration.class, Duration::parse),
                  parsed(LocalDate.class, IsoTimes::date),
                  parsed(LocalTime.class, LocalTime::parse),
                  parsed(LocalDateTime.class, IsoTimes::dateTime),
                  parsed(OffsetDateTime.class, OffsetDateTime::parse)))
          .flatMap(List::stream)
          .collect(Collectors.toUnmodifiableMap(Scalar::type, scalar -> scalar));

  /** A short decimal can stand for a whole number that would take minutes to work out. */
  private static final long MOST_ZEROS = 10_000;

  private Scalars() {}

  public static Optional<Scalar> builtIn(Class<?> type) {
    return Optional.ofNullable(BUILT_IN.get(type));
  }

  public static Set<Class<?>> builtInTypes() {
    return BUILT_IN.keySet();
  }

  /** The binding of a type that wraps a byte string. */
  public static Scalar ofBytes(
      Class<?> type, Function<byte[], Object> wrap, Function<Object, byte[]> unwrap) {
    return new Bytes(type, wrap, unwrap);
  }

  public static Scalar ofHandle(LongFunction<Handle> handles) {
    return new Reference(handles);
  }

  private static List<Scalar> both(
      Class<?> primitive, Class<?> box, Function<Class<?>, Scalar> scalar) {
    return List.of(scalar.apply(primitive), scalar.apply(box));
  }

  private static Scalar small(Class<?> type, Function<BigDecimal, Object> narrow) {
    return new Scalar(type, number(node -> narrow.apply(node.decimalValue())), Scalars::wholeNode);
  }

  private static Scalar parsed(Class<?> type, Function<String, @Nullable Object> parser) {
    return new Spelled(type, parser, Object::toString, (text, value) -> true);
  }

  private static Function<JsonNode, @Nullable Object> number(Function<JsonNode, Object> reader) {
    return node -> node.isNumber() ? reader.apply(node) : null;
  }

  private static JsonNode wholeNode(Object value) {
    return new LongNode(((Number) value).longValue());
  }

  private static JsonNode realNode(Object value) {
    return new DoubleNode(((Number) value).doubleValue());
  }

  private static JsonNode nodeOf(BigInteger value) {
    return value.bitLength() < Long.SIZE ? wholeNode(value) : new BigIntegerNode(value);
  }

  /** Past 2^53 a double's shortest decimal may be another integer than it is, and than its key. */
  private static BigDecimal decimalOf(JsonNode number) {
    return number.isDouble() && Math.abs(number.doubleValue()) >= 0x1p53
        ? new BigDecimal(number.doubleValue())
        : number.decimalValue();
  }

  private static long exactLong(JsonNode number) {
    return number.isLong() ? number.longValue() : decimalOf(number).longValueExact();
  }

  private static BigInteger exactBigInteger(JsonNode number) {
    if (number.isIntegralNumber()) {
      return number.bigIntegerValue();
    }
    BigDecimal value = decimalOf(number);
    if (Math.abs((long) value.scale()) > value.precision() + MOST_ZEROS) {
      throw new ArithmeticException("too many digits to write out");
    }
    return value.toBigIntegerExact();
  }

  private static Number inRange(JsonNode stored, Number rounded) {
    boolean storedInfinite = stored.isDouble() && Double.isInfinite(stored.doubleValue());
    if (Double.isInfinite(rounded.doubleValue()) && !storedInfinite) {
      throw new ArithmeticException("overflow");
    }
    return rounded;
  }

  private static final class Flag extends Scalar {
    Flag(Class<?> type) {
      super(
          type,
          node -> node.isBoolean() ? node.booleanValue() : null,
          value -> BooleanNode.valueOf((Boolean) value));
    }

    @Override
    public Object read(Decoding in) {
      return in.take(Cbor.TRUE) ? true : in.take(Cbor.FALSE) ? false : super.read(in);
    }
  }

  /** A character is text. Half of a pair cannot be, so in an array each half is its number. */
  private static final class Letter extends Scalar {
    Letter(Class<?> type) {
      super(
          type,
          Letter::characterIn,
          value ->
              Character.isSurrogate((Character) value)
                  ? LongNode.valueOf((Character) value)
                  : TextNode.valueOf(value.toString()));
    }

    private static @Nullable Object characterIn(JsonNode node) {
      long code = node.isLong() ? node.longValue() : 0;
      if (code >= Character.MIN_SURROGATE && code <= Character.MAX_SURROGATE) {
        return (char) code;
      }
      return node.isTextual() && node.textValue().length() == 1 ? node.textValue().charAt(0) : null;
    }

    @Override
    public void write(Encoding out, Object value) {
      out.text(value.toString());
    }
  }

  static final class Int extends Scalar {
    Int(Class<?> type) {
      super(type, number(node -> Math.toIntExact(exactLong(node))), Scalars::wholeNode);
    }

    @Override
    public Object read(Decoding in) {
      return readInt(in);
    }

    @Override
    public void write(Encoding out, Object value) {
      out.integer((Integer) value);
    }
  }

  private static final class Whole extends Scalar {
    Whole(Class<?> type) {
      super(type, number(Scalars::exactLong), Scalars::wholeNode);
    }

    @Override
    public Object read(Decoding in) {
      return readLong(in);
    }

    @Override
    public void write(Encoding out, Object value) {
      out.integer((Long) value);
    }
  }

  private static final class Single extends Scalar {
    Single(Class<?> type) {
      super(type, number(node -> inRange(node, node.floatValue())), Scalars::realNode);
    }

    @Override
    public Object read(Decoding in) {
      return readFloat(in);
    }

    @Override
    public void write(Encoding out, Object value) {
      out.float64((Float) value);
    }
  }

  static final class Real extends Scalar {
    Real(Class<?> type) {
      super(type, number(node -> inRange(node, node.doubleValue())), Scalars::realNode);
    }

    @Override
    public Object read(Decoding in) {
      return readDouble(in);
    }

    @Override
    public void write(Encoding out, Object value) {
      out.float64((Double) value);
    }
  }

  private static final class Text extends Scalar {
    Text() {
      super(String.class, JsonNode::textValue, value -> TextNode.valueOf((String) value));
    }

    @Override
    public Object read(Decoding in) {
      return in.is(Cbor.TEXT) ? in.text() : super.read(in);
    }

    @Override
    public void write(Encoding out, Object value) {
      out.text((String) value);
    }
  }

  private static final class Decimal extends Scalar {
    Decimal() {
      super(
          BigDecimal.class,
          number(Scalars::decimalOf),
          value -> DecimalNode.valueOf((BigDecimal) value));
    }
  }

  /** A value that is stored as text. */
  private static final class Spelled extends Scalar {
    private final Function<Object, String> format;

    /** Whether a value holds all that the text says, from which it was parsed. */
    private final BiPredicate<String, Object> isWhole;

    Spelled(
        Class<?> type,
        Function<String, @Nullable Object> parser,
        Function<Object, String> format,
        BiPredicate<String, Object> isWhole) {
      super(
          type,
          node -> node.isTextual() ? parser.apply(node.textValue()) : null,
          value -> TextNode.valueOf(format.apply(value)));
      this.format = format;
      this.isWhole = isWhole;
    }

    @Override
    public void write(Encoding out, Object value) {
      out.text(format.apply(value));
    }

    @Override
    void noteLoss(Decoding in, Object value, JsonNode stored) {
      if (!isWhole.test(stored.textValue(), value)) {
        in.lose(Loss.Kind.ROUNDED, stored);
      }
    }
  }

  /** Neither function copies. */
  private static final class Bytes extends Scalar {
    private final Function<byte[], Object> wrap;

    Bytes(Class<?> type, Function<byte[], Object> wrap, Function<Object, byte[]> unwrap) {
      super(
          type,
          node -> node.isBinary() ? wrap.apply(DocumentFormat.bytesOf(node)) : null,
          value -> new BinaryNode(unwrap.apply(value)));
      this.wrap = wrap;
    }

    @Override
    public Object read(Decoding in) {
      return in.is(Cbor.BYTES) ? wrap.apply(in.byteString()) : super.read(in);
    }
  }

  static final class Reference extends Scalar {
    private final LongFunction<Handle> handles;

    Reference(LongFunction<Handle> handles) {
      super(
          Handle.class,
          node -> Document.isReference(node) ? handles.apply(Document.target(node)) : null,
          value -> Document.reference(((Handle) value).id()));
      this.handles = handles;
    }

    @Override
    String description() {
      return "a reference";
    }

    @Override
    public Object read(Decoding in) {
      return in.takeReferenceTag() ? handles.apply(in.integer()) : super.read(in);
    }

    @Override
    public void write(Encoding out, Object value) {
      out.reference(value instanceof Ref<?> ref ? ref.id() : ((Handle) value).id());
    }
  }
}
