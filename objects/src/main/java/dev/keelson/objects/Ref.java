package dev.keelson.objects;

import dev.keelson.objects.internal.codec.ObjectCodec;
import dev.keelson.protocol.Ids;
import org.jspecify.annotations.Nullable;

/**
 * A typed reference to an object. It is a plain value that outlives transactions; read what it
 * points at with {@link ObjectView#get}. References to the same object are equal.
 *
 * <p>A reference leads to its own object or nowhere, even if its transaction aborted or a restore
 * removed its object. Each database numbers its pages from a random start, so a reference from
 * another database also leads nowhere, barring a remote chance. The target's type cannot have type
 * parameters.
 *
 * @param <T> a record, or a sealed interface of records
 */
public final class Ref<T> implements Handle {
  private final ObjectCodec<T> codec;
  private final long id;

  Ref(ObjectCodec<T> codec, long id) {
    this.codec = codec;
    this.id = id;
  }

  /** A reference to the object with this id. Its type is checked when it is read. */
  public static <T> Ref<T> of(Class<T> type, long id) {
    if (!Ids.isValid(id)) {
      throw new IllegalArgumentException(id + " is not an object id");
    }
    return new Ref<>(ObjectCodecs.of(type), id);
  }

  /** The same object as another type, such as its sealed interface or one of that one's records. */
  public <U> Ref<U> as(Class<U> type) {
    return of(type, id);
  }

  @Override
  public long id() {
    return id;
  }

  ObjectCodec<T> codec() {
    return codec;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Ref<?> ref && id == ref.id;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }

  @Override
  public String toString() {
    return codec.type().getSimpleName() + "#" + id;
  }
}
