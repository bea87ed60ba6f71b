package dev.keelson.objects.internal.codec;

import java.util.Optional;

/** Binds an {@link Optional} to its content or null, so that a field can become optional. */
public record OptionalBinding(Binding content) implements Binding {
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
  public Object whenMissing() {
    return Optional.empty();
  }

  @Override
  public Object whenNull() {
    return Optional.empty();
  }

  @Override
  public boolean hasPrimitiveForm() {
    return content.hasPrimitiveForm();
  }
}
