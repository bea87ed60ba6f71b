package dev.keelson.objects;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Decoder;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns whole objects of one type into bytes and back. One per type, since it keys the cache. */
final class ObjectCodec<T> implements Decoder<T> {
  private static final ClassValue<ObjectCodec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected ObjectCodec<?> computeValue(Class<?> type) {
          return new ObjectCodec<>(type);
        }
      };

  private final Class<T> type;

  /** Bound on first use, because types refer to each other in cycles. A race only repeats work. */
  private volatile @Nullable SealedBinding family;

  private ObjectCodec(Class<T> type) {
    this.type = type;
  }

  @SuppressWarnings("unchecked") // Each codec is made for the class that keys it.
  static <T> ObjectCodec<T> of(Class<T> type) {
    return (ObjectCodec<T>) CODECS.get(type);
  }

  Class<T> type() {
    return type;
  }

  @Override
  public T decode(byte[] bytes) {
    Document document = Document.decode(bytes);
    return type.cast(family().named(document.type()).read(document.fields()));
  }

  byte[] encode(T value) {
    RecordBinding record = family().of(value);
    return new Document(record.name(), record.write(value, 0)).encodePortably();
  }

  /**
   * Encodes the next version of an object, keeping all that the program did not change.
   *
   * @param seen gives the value that the program read, or null
   * @param removed is told of each nested record that goes, and takes unknown fields with it
   * @throws WrongTypeException if the object is of another type, or the merge would be a guess
   */
  byte[] encodeOver(
      T value, byte[] stored, Supplier<@Nullable Object> seen, Consumer<PartlyKnown> removed) {
    RecordBinding record = family().of(value);
    Document before = Document.decode(stored);
    if (!before.type().equals(record.name())) {
      throw new WrongTypeException(
          "its type is " + before.type() + ", and cannot become " + record.name());
    }
    ObjectNode fields = Merge.object(new Edit(record, seen, value), before.fields(), removed);
    return new Document(record.name(), fields).encodePortably();
  }

  /** The records in a stored object that have fields which this program lacks. */
  List<PartlyKnown> partlyKnownIn(byte[] stored) {
    Document document = Document.decode(stored);
    return Inventory.of(family().named(document.type()), document.fields(), "").partlyKnown();
  }

  private SealedBinding family() {
    SealedBinding bound = family;
    if (bound == null) {
      bound = new Binder().family(type);
      family = bound;
    }
    return bound;
  }
}
