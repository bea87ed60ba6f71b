package dev.keelson.objects.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.objects.Fallback;
import dev.keelson.objects.internal.cbor.Cbor;
import dev.keelson.objects.internal.cbor.Literal;
import dev.keelson.objects.internal.cbor.Loss;
import java.lang.reflect.Field;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds an enum's constants to their names. */
@SuppressWarnings({"EnumOrdinal", "ReferenceEquality"})
public // An ordinal only indexes a table here.
final class EnumBinding extends Scalar {
  private final Names<Object> names;
  private final Literal[] literals;
  private final @Nullable Object fallback;

  private EnumBinding(Class<?> type, Map<String, Object> constants, @Nullable Object fallback) {
    super(
        type,
        node -> node.isTextual() ? constants.getOrDefault(node.textValue(), fallback) : null,
        value -> TextNode.valueOf(((Enum<?>) value).name()));
    this.fallback = fallback;
    names = new Names<>(constants);
    literals = constants.keySet().stream().map(Literal::of).toArray(Literal[]::new);
  }

  public static EnumBinding of(Class<?> type) {
    Map<String, Object> constants = new LinkedHashMap<>();
    for (Object constant : type.getEnumConstants()) {
      constants.put(((Enum<?>) constant).name(), constant);
    }
    List<String> marked =
        Stream.of(type.getDeclaredFields())
            .filter(field -> field.isEnumConstant() && field.isAnnotationPresent(Fallback.class))
            .map(Field::getName)
            .toList();
    if (marked.size() > 1) {
      throw new IllegalArgumentException("only one of " + marked + " can be the @Fallback");
    }
    return new EnumBinding(
        type, constants, marked.isEmpty() ? null : constants.get(marked.getFirst()));
  }

  /** Whether this constant stands for the stored ones that the enum lacks. */
  public boolean isFallback(Object constant) {
    return constant == fallback;
  }

  @Override
  String description() {
    return "a constant of " + type().getSimpleName();
  }

  @Override
  public Object read(Decoding in) {
    int start = in.at;
    if (in.is(Cbor.TEXT) && names.read(in) instanceof Object constant) {
      return constant;
    }
    in.at = start;
    JsonNode stored = in.node();
    Object standIn = read(stored);
    in.lose(Loss.Kind.CONSTANT, stored);
    return standIn;
  }

  @Override
  public void write(Encoding out, Object value) {
    if (value == fallback) {
      out.fallback = type().getSimpleName() + "." + ((Enum<?>) value).name();
    }
    out.put(literals[((Enum<?>) type().cast(value)).ordinal()]);
  }
}
