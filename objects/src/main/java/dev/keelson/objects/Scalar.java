package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The binding of a type without parts. A number is read into any type that holds its value, so a
 * field can be widened; nothing is truncated, and text never becomes a number.
 *
 * @param reader gives null, or throws, for a node that is not such a value
 * @param zero what a primitive is when nothing is stored
 */
record Scalar(
    String description,
    Function<JsonNode, @Nullable Object> reader,
    Function<Object, JsonNode> writer,
    @Nullable Object zero)
    implements Binding {
  private static final Map<Class<?>, Scalar> BUILT_IN = new HashMap<>();

  static {
    add(Boolean.class, node -> node.isBoolean() ? node.booleanValue() : null, BooleanNode::valueOf);
    addNumber(Byte.class, node -> node.decimalValue().byteValueExact(), n -> new LongNode(n));
    addNumber(Short.class, node -> node.decimalValue().shortValueExact(), n -> new LongNode(n));
    addNumber(Integer.class, node -> Math.toIntExact(exactLong(node)), n -> new LongNode(n));
    addNumber(Long.class, Scalar::exactLong, LongNode::valueOf);
    addNumber(Float.class, node -> inRange(node, node.floatValue()), n -> new DoubleNode(n));
    addNumber(Double.class, node -> inRange(node, node.doubleValue()), DoubleNode::valueOf);
    addNumber(BigDecimal.class, JsonNode::decimalValue, DecimalNode::valueOf);
    add(
        BigInteger.class,
        node -> node.isIntegralNumber() ? node.bigIntegerValue() : null,
        n -> n.bitLength() < Long.SIZE ? new LongNode(n.longValue()) : new BigIntegerNode(n));
    add(
        Blob.class,
        node -> node instanceof BinaryNode binary ? Blob.of(binary.binaryValue()) : null,
        blob -> BinaryNode.valueOf(blob.toArray()));
    addText(String.class, text -> text);
    addText(Character.class, text -> text.length() == 1 ? text.charAt(0) : null);
    addText(UUID.class, UUID::fromString);
    addText(Instant.class, Instant::parse);
    addText(Duration.class, Duration::parse);
    addText(LocalDate.class, LocalDate::parse);
    addText(LocalTime.class, LocalTime::parse);
    addText(LocalDateTime.class, LocalDateTime::parse);
    addText(OffsetDateTime.class, OffsetDateTime::parse);
    addPrimitive(boolean.class, false);
    addPrimitive(char.class, '\0');
    addPrimitive(byte.class, (byte) 0);
    addPrimitive(short.class, (short) 0);
    addPrimitive(int.class, 0);
    addPrimitive(long.class, 0L);
    addPrimitive(float.class, 0f);
    addPrimitive(double.class, 0d);
  }

  static Optional<Scalar> builtIn(Class<?> type) {
    return Optional.ofNullable(BUILT_IN.get(type));
  }

  static Scalar ofEnum(Class<?> type) {
    Map<String, Object> constants = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      constants.put(((Enum<?>) constant).name(), constant);
    }
    return new Scalar(
        "a constant of " + type.getSimpleName(),
        node -> constants.get(node.textValue()),
        value -> TextNode.valueOf(((Enum<?>) value).name()),
        null);
  }

  static Scalar ofHandle(LongFunction<Handle> handles) {
    return new Scalar(
        "a reference",
        node -> Document.isReference(node) ? handles.apply(Document.target(node)) : null,
        value -> Document.reference(((Handle) value).id()),
        null);
  }

  @Override
  public Object read(JsonNode node, Listener listener) {
    return read(node);
  }

  Object read(JsonNode node) {
    Object value;
    try {
      value = reader.apply(node);
    } catch (ArithmeticException | IllegalArgumentException | DateTimeException e) {
      value = null;
    }
    if (value == null) {
      throw WrongTypeException.expected(description, node);
    }
    return value;
  }

  @Override
  public JsonNode write(Object value, int depth, Tracer tracer) {
    return write(value);
  }

  JsonNode write(Object value) {
    return writer.apply(value);
  }

  @Override
  public @Nullable Object whenMissing() {
    return zero;
  }

  @Override
  public @Nullable Object whenNull() {
    return zero;
  }

  @Override
  public @Nullable JsonNodeType quantityKind() {
    if (reader.apply(BooleanNode.TRUE) != null) {
      return JsonNodeType.BOOLEAN;
    }
    return reader.apply(LongNode.valueOf(0)) != null ? JsonNodeType.NUMBER : null;
  }

  private static long exactLong(JsonNode number) {
    return number.isLong() ? number.longValue() : number.decimalValue().longValueExact();
  }

  private static <T extends Number> T inRange(JsonNode stored, T rounded) {
    boolean storedInfinite = stored.isDouble() && Double.isInfinite(stored.doubleValue());
    if (Double.isInfinite(rounded.doubleValue()) && !storedInfinite) {
      throw new ArithmeticException("overflow");
    }
    return rounded;
  }

  private static <T> void add(
      Class<T> type, Function<JsonNode, @Nullable Object> reader, Function<T, JsonNode> writer) {
    BUILT_IN.put(
        type, new Scalar(type.getSimpleName(), reader, v -> writer.apply(type.cast(v)), null));
  }

  private static <T> void addNumber(
      Class<T> type, Function<JsonNode, T> reader, Function<T, JsonNode> writer) {
    add(type, node -> node.isNumber() ? reader.apply(node) : null, writer);
  }

  private static void addText(Class<?> type, Function<String, @Nullable Object> parser) {
    add(
        type,
        node -> node.isTextual() ? parser.apply(node.textValue()) : null,
        value -> TextNode.valueOf(value.toString()));
  }

  private static void addPrimitive(Class<?> type, Object zero) {
    Scalar boxed = builtIn(zero.getClass()).orElseThrow();
    BUILT_IN.put(type, new Scalar(type.getName(), boxed.reader, boxed.writer, zero));
  }
}
