package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Binds an {@link Optional} to its content or null, so that a field can become optional. */
record OptionalBinding(Binding content) implements Binding {
  @Override
  public Object read(JsonNode node, Listener listener) {
    return Optional.of(content.read(node, listener));
  }

  @Override
  public JsonNode write(Object value, int depth, Tracer tracer) {
    Optional<?> optional = (Optional<?>) value;
    JsonNode node = content.writeNullable(optional.orElse(null), depth, tracer);
    if (optional.isPresent() && node.isNull()) {
      throw new IllegalArgumentException(
          "An Optional that holds an empty Optional cannot be stored: it would read as empty");
    }
    return node;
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
  public @Nullable JsonNodeType quantityKind() {
    return content.quantityKind();
  }

  @Override
  public boolean holdsRecords() {
    return content.holdsRecords();
  }
}
