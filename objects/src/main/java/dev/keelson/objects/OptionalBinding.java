package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Binds an {@link Optional} to its content or null, so that a field can become optional. */
record OptionalBinding(Binding content) implements Binding {
  @Override
  public Object read(Decoding in) {
    return Optional.of(content.read(in));
  }

  @Override
  public void write(Encoding out, Object value) {
    Object held = ((Optional<?>) value).orElse(null);
    if (held instanceof Optional<?> inner && inner.isEmpty()) {
      throw new IllegalArgumentException(
          "An Optional that holds an empty Optional cannot be stored: it would read as empty");
    }
    Items.write(content, out, held);
  }

  @Override
  public boolean skipIfExact(Decoding in) {
    return content.skipIfExact(in);
  }

  @Override
  public Object whenMissing() {
    return Optional.empty();
  }

  @Override
  public Object whenNull() {
    return Optional.empty();
  }

  @Override
  public @Nullable RecordBinding recordIn(JsonNode node) {
    return content.recordIn(node);
  }

  @Override
  public JsonNodeType storedKind() {
    return content.storedKind();
  }

  @Override
  public boolean hasPrimitiveForm() {
    return content.hasPrimitiveForm();
  }

  @Override
  public boolean holdsRecords() {
    return content.holdsRecords();
  }

  @Override
  public boolean holdsFallbackEnum() {
    return content.holdsFallbackEnum();
  }

  @Override
  public boolean hasUnknownConstant(JsonNode node) {
    return content.hasUnknownConstant(node);
  }
}
