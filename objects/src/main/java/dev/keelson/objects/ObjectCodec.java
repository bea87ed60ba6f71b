package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Decoder;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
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

  /**
   * A value that lacks some of what is stored, and the heap that {@link Origins} spends on it.
   *
   * @param bytes those of the source, which stay for as long as the cache pays for them
   */
  private record Remembered(Object value, Source source, byte[] bytes, long entryBytes) {}

  /** Gives the cache a value, a {@link Remembered} or an {@link Unshared}. */
  private final class ForCache implements Decoder<Object> {
    @Override
    public Object decode(byte[] bytes) {
      try {
        return forCache(bytes);
      } catch (DeepStack.Needed e) {
        return DeepStack.callDeep(() -> forCache(bytes));
      }
    }

    private Object forCache(byte[] bytes) {
      Object read = read(bytes);
      return Sharing.isImmutable(family(), valueOf(read)) ? read : new Unshared(bytes);
    }

    @Override
    public long heapBytes(Object value) {
      return ValueSize.of(value instanceof Remembered remembered ? remembered.value : value);
    }

    @Override
    public long extraBytes(Object value) {
      return value instanceof Remembered remembered
          ? remembered.bytes.length + remembered.entryBytes + Source.OWN_BYTES
          : Origins.ENTRY_BYTES;
    }
  }

  private final Class<T> type;
  private final ForCache forCache = new ForCache();
  private volatile boolean referencesChecked;
  private volatile Set<String> reachableFields = Set.of();

  /** Bound on first use, because types refer to each other in cycles. A race only repeats work. */
  private volatile @Nullable SealedBinding family;

  // Hints, which threads write without a lock.
  private boolean hasMetUnknown;
  private int usualBytes;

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
    if (cached == null) {
      return null;
    }
    return cached instanceof Unshared unshared ? decode(unshared.bytes, id) : valueOf(cached, id);
  }

  @Override
  public T decode(byte[] bytes) {
    return valueOf(readAtAnyDepth(bytes));
  }

  /** The same, for a version of this object. */
  T decode(byte[] bytes, long id) {
    return valueOf(readAtAnyDepth(bytes), id);
  }

  private Object readAtAnyDepth(byte[] bytes) {
    try {
      return read(bytes);
    } catch (DeepStack.Needed e) {
      return DeepStack.callDeep(() -> read(bytes));
    }
  }

  private T valueOf(Object read, long id) {
    if (read instanceof Remembered remembered) {
      remembered.source.isOf(id);
    }
    return valueOf(read);
  }

  @SuppressWarnings("unchecked") // It was read as one of the records of T.
  private T valueOf(Object read) {
    return (T) (read instanceof Remembered remembered ? remembered.value : read);
  }

  /** The value, or a {@link Remembered}. */
  private Object read(byte[] bytes) {
    try {
      return read(bytes, hasMetUnknown);
    } catch (CborInput.Irregular e) {
      try {
        return read(Document.decode(bytes).encode(), true);
      } catch (CborInput.Irregular | IllegalArgumentException | LimitExceededException again) {
        throw new WrongTypeException("it is not a well-formed " + type.getSimpleName(), again);
      }
    }
  }

  private Object read(byte[] bytes, boolean traced) {
    Decoding in = new Decoding(bytes, 0, traced);
    Object value = readObject(in);
    if (in.unknowns == 0) {
      Origins.rememberExact(value);
      return value;
    } else if (in.traces == null) {
      hasMetUnknown = true;
      return read(bytes, true);
    }
    Source source = new Source(bytes);
    return new Remembered(
        value, source, bytes, Origins.remember(source, in.traces) + in.orderBytes);
  }

  private Object readObject(Decoding in) {
    if (!Document.takeStart(in)) {
      throw new CborInput.Irregular();
    }
    RecordBinding record = family().readName(in);
    if (!in.is(Cbor.MAP)) {
      throw new CborInput.Irregular();
    }
    return record.read(in);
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

  /** Refuses a name that no field is stored under, in this type or in any that it leads to. */
  void checkFieldsExist(Set<String> names) {
    if (reachableFields.containsAll(names)) {
      return;
    }
    Set<String> known = Binder.reachableFields(type).orElse(names);
    reachableFields = known;
    for (String name : names) {
      if (!known.contains(name)) {
        throw new IllegalArgumentException(
            "Nothing that a %s leads to has a field with the stored name \"%s\". There are %.500s"
                .formatted(type.getSimpleName(), name, known));
      }
    }
  }

  Written write(T value) {
    return write(value, Source.Finder.NONE);
  }

  /** Takes a value for a write, and refuses one that would not read back. */
  Written write(T value, Source.Finder finder) {
    RecordBinding record = family().of(value);
    checkReachable();
    try {
      return writeChecked(record, value, finder);
    } catch (DeepStack.Needed e) {
      return DeepStack.callDeep(() -> writeChecked(record, value, finder));
    }
  }

  private Written writeChecked(RecordBinding record, Object value, Source.Finder finder) {
    Encoding out = write(record, value, (binding, part) -> Origins.of(binding, part, finder));
    Written written =
        new Written(record, value, Document.stamp(out.toPortableArray(record.name())), out);
    if (out.size() > usualBytes || out.size() < usualBytes / 2) {
      usualBytes = out.size();
    }
    checkReadsBack(written);
    return written;
  }

  private Encoding write(RecordBinding record, Object value, Encoding.Tracer tracer) {
    Encoding out = new Encoding(usualBytes, tracer);
    out.object(record, value);
    return out;
  }

  /** Only a real read will do: a constructor may depend on the classes of what a read gives it. */
  private void checkReadsBack(Written written) {
    RecordBinding record = written.record();
    byte[] bytes = written.bytes();
    RuntimeException cause = null;
    try {
      Object read = readObject(new Decoding(bytes, 0, false));
      if (write(record, read, Encoding.Tracer.NONE).equalsRange(bytes, 0, bytes.length)
          || Views.readsAs(record, written.fields(), written.fields())) {
        return;
      }
    } catch (WrongTypeException | CborInput.Irregular e) {
      cause = e;
    }
    throw new IllegalArgumentException(
        ("This %s would not read back as it is written. A record's constructor must accept the"
                + " values that its accessors give, and leave them as they are. A sorted map or set"
                + " reads back in its natural order")
            .formatted(record.name()),
        cause);
  }

  byte[] encode(T value) {
    return encode(value, Source.Finder.NONE);
  }

  /** Encodes a new object. */
  byte[] encode(T value, Source.Finder finder) {
    Written written = write(value, finder);
    return written.isWhole()
        ? written.bytes()
        : DeepStack.call(() -> finish(written, (ObjectNode) PassedOn.restore(written.fields()), 0));
  }

  /**
   * Encodes the next version of an object, keeping all that the program did not change.
   *
   * @param removed is told of each nested record that goes, and takes unknown fields with it
   * @throws WrongTypeException if the object is of another type, or the merge would be a guess
   */
  byte[] encodeOver(Written written, byte[] stored, Consumer<PartlyKnown> removed) {
    if (FieldMerge.of(written, stored) instanceof byte[] settled
        && (Arrays.equals(settled, written.bytes()) || !Origins.wasRead(written.instance()))) {
      return settled;
    }
    List<PartlyKnown> gone = new ArrayList<>();
    byte[] merged =
        DeepStack.call(
            () -> {
              gone.clear();
              return merge(written, stored, gone::add);
            });
    gone.forEach(removed);
    return merged;
  }

  /** Whether this record holds all of a stored object. */
  private static boolean isExact(RecordBinding record, byte[] stored) {
    Decoding in = new Decoding(stored, 0, false);
    try {
      return record.takeDocumentHead(in) && record.skipIfExact(in);
    } catch (WrongTypeException | CborInput.Irregular | DeepStack.Needed e) {
      return false;
    }
  }

  private byte[] merge(Written written, byte[] stored, Consumer<PartlyKnown> removed) {
    RecordBinding record = written.record();
    Document before = Document.decodeToReplace(stored);
    if (!before.type().equals(record.name())
        && !(record.isFallback() && !family().has(before.type()))) {
      throw new WrongTypeException(
          "its type is " + before.type() + ", and cannot become " + record.name());
    }
    // Over an object that is held exactly, a copy differs from an edit only by a chance order.
    ObjectNode after = isExact(record, stored) ? written.fields() : written.fieldsOverAnother();
    ObjectNode fields = Merge.object(record, record.fieldsOf(before), after, removed);
    return finish(written, fields, written.encoding().hasFallbacks ? fallbacksIn(stored) : 0);
  }

  /** The bytes of an object with these fields, unless a {@link Fallback} has got into them. */
  private byte[] finish(Written written, ObjectNode fields, int fallbacksBefore) {
    String name = written.record().name();
    if (written.record().isFallback()
        && fields.remove(SealedBinding.TYPE_FIELD) instanceof JsonNode stored) {
      name = stored.asText();
    }
    byte[] bytes = new Document(name, fields).encodePortably();
    if (written.encoding().hasFallbacks && fallbacksIn(bytes) > fallbacksBefore) {
      throw new WrongTypeException(
          ("this %s has a @Fallback in a place where this program cannot tell what it stands for."
                  + " Leave it where it was read, or pass on the record instance that holds it")
              .formatted(name));
    }
    return bytes;
  }

  private int fallbacksIn(byte[] object) {
    Decoding in = new Decoding(Document.decode(object).encode(), 0, false);
    readObject(in);
    return in.fallbacks;
  }

  /** Whether the program has ever read a record of this type that holds more than it sees. */
  boolean wasReadInPart() {
    return family().members().stream().anyMatch(RecordBinding::isRemembered);
  }

  /** The records in a stored object that have fields which this program lacks. */
  List<PartlyKnown> partlyKnownIn(byte[] stored) {
    for (RecordBinding record : family().members()) {
      if (isExact(record, stored)) {
        return List.of();
      }
    }
    Document document = Document.decode(stored);
    RecordBinding record = family().named(document.type());
    return Inventory.of(record, record.fieldsOf(document), "").partlyKnown();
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
