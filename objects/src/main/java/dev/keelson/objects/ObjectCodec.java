package dev.keelson.objects;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Decoder;
import dev.keelson.client.View;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns whole objects of one type into bytes and back. One per type, since it keys the cache. Every
 * {@link Ref} points at one, and as a {@link Decoder} it does not count towards the value's size.
 */
final class ObjectCodec<T> implements Decoder<T> {
  private static final ClassValue<ObjectCodec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected ObjectCodec<?> computeValue(Class<?> type) {
          return new ObjectCodec<>(type);
        }
      };

  /** What the cache keeps in place of a value that could be changed. Each read decodes its own. */
  private record Unshared(byte[] bytes) {}

  /** Gives the cache a value, or {@link Unshared}. */
  private final class ForCache implements Decoder<Object> {
    @Override
    public Object decode(byte[] bytes) {
      Object value = type.cast(ObjectCodec.this.decode(bytes));
      return Sharing.isImmutable(family(), value) ? value : new Unshared(bytes);
    }

    @Override
    public long heapBytes(Object value) {
      return ValueSize.of(value);
    }

    @Override
    public long extraBytes(Object value) {
      return Origins.bytesFor(value);
    }
  }

  private final Class<T> type;
  private final ForCache forCache = new ForCache();
  private volatile boolean referencesChecked;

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

  /** An object's value, or null if it does not exist. */
  @Nullable T get(View view, long id) {
    Object cached = view.get(id, forCache);
    return cached instanceof Unshared unshared ? decode(unshared.bytes) : type.cast(cached);
  }

  @Override
  public T decode(byte[] bytes) {
    Document document = Document.decode(bytes);
    return type.cast(Origins.read(family().named(document.type()), document.fields(), bytes));
  }

  /**
   * Refuses a type with a reference that could not be followed. Only writes call this, so that an
   * object which already holds such a reference can be read.
   */
  void checkReachable() {
    if (!referencesChecked) {
      Binder.checkReachable(type);
      referencesChecked = true;
    }
  }

  /**
   * What the program gives of a value. Later changes to the value's collections do not reach it.
   */
  Document write(T value) {
    RecordBinding record = family().of(value);
    checkReachable();
    ObjectNode fields = record.write(value, 0, Origins::of);
    if (!Views.readsAs(record, fields, fields)) {
      throw new IllegalArgumentException(
          ("This %s would not read back as it is written. A record's constructor must accept the"
                  + " values that its accessors give, and leave them as they are")
              .formatted(record.name()));
    }
    return new Document(record.name(), fields);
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
      bound = Binder.of(type);
      family = bound;
    }
    return bound;
  }
}
