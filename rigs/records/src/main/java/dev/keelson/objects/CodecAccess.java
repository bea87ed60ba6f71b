package dev.keelson.objects;

import dev.keelson.objects.internal.codec.ObjectCodec;

/** Lets the benchmark time the codec alone, which is not public. It needs the class path. */
public final class CodecAccess<T> {
  private final ObjectCodec<T> codec;

  public CodecAccess(Class<T> type) {
    codec = ObjectCodecs.of(type);
  }

  /** As {@link Ref#of}, without its checks and its search for the type. */
  public Ref<T> ref(long id) {
    return new Ref<>(codec, id);
  }

  public byte[] encode(T value) {
    return codec.encode(value);
  }

  public T decode(byte[] bytes) {
    return codec.decode(bytes);
  }
}
