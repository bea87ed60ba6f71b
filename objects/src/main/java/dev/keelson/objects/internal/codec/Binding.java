package dev.keelson.objects.internal.codec;

import org.jspecify.annotations.Nullable;

/** Converts between the values of one Java type and their stored bytes, with no tree between. */
public sealed interface Binding
    permits Scalar, OptionalBinding, CollectionBinding, MapBinding, RecordBinding, SealedBinding {

  /** Reads an item that is not null. */
  Object read(Decoding in);

  void write(Encoding out, Object value);

  /** The value of a field that the object's writer did not have. */
  default @Nullable Object whenMissing() {
    return null;
  }

  /** The value of a stored null. */
  default @Nullable Object whenNull() {
    return null;
  }

  /** Whether some version of a record may declare this as a primitive, which cannot be empty. */
  default boolean hasPrimitiveForm() {
    return false;
  }
}
