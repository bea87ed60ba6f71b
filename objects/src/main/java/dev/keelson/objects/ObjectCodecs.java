package dev.keelson.objects;

import dev.keelson.objects.internal.codec.ObjectCodec;

/** The one {@link ObjectCodec} of each type. */
final class ObjectCodecs {
  private static final ClassValue<ObjectCodec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected ObjectCodec<?> computeValue(Class<?> type) {
          return new ObjectCodec<>(type, Binder.SCHEMAS);
        }
      };

  private ObjectCodecs() {}

  @SuppressWarnings("unchecked") // Each codec is made for the class that keys it.
  static <T> ObjectCodec<T> of(Class<T> type) {
    return (ObjectCodec<T>) CODECS.get(type);
  }
}
