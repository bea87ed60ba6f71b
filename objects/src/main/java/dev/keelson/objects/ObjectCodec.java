package dev.keelson.objects;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Decoder;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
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

  /** Whether a stored object is of this type, whatever its fields. */
  boolean isTypeOf(byte[] bytes) {
    return Document.isDocument(bytes) && family().has(Document.decode(bytes).type());
  }

  @Override
  public T decode(byte[] bytes) {
    Document document = Document.decode(bytes);
    return type.cast(Origins.read(family().named(document.type()), document.fields(), bytes));
  }

  @Override
  public long extraBytes(T value) {
    return Origins.bytesFor(Objects.requireNonNull(value));
  }

  /**
   * What the program gives of a value. Later changes to the value's collections do not reach it.
   */
  Document write(T value) {
    RecordBinding record = family().of(value);
    return new Document(record.name(), record.write(value, 0, Origins::of));
  }

  /** Encodes a new object. */
  byte[] encode(T value) {
    Document written = write(value);
    return new Document(written.type(), (ObjectNode) PassedOn.restore(written.fields()))
        .encodePortably();
  }

  /**
   * Encodes the next version of an object, keeping all that the program did not change.
   *
   * @param written from {@link #write}
   * @param removed is told of each nested record that goes, and takes unknown fields with it
   * @throws WrongTypeException if the object is of another type, or the merge would be a guess
   */
  byte[] encodeOver(Document written, byte[] stored, Consumer<PartlyKnown> removed) {
    Document before = Document.decode(stored);
    if (!before.type().equals(written.type())) {
      throw new WrongTypeException(
          "its type is " + before.type() + ", and cannot become " + written.type());
    }
    RecordBinding record = family().named(written.type());
    ObjectNode fields = Merge.object(record, before.fields(), written.fields(), removed);
    return new Document(written.type(), fields).encodePortably();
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
