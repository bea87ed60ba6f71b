package dev.keelson.objects.internal.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Calls a record's constructor and accessors, with its fields read from or written to bytes.
 *
 * <p>It begins with reflection. A record that is used often gets one method handle for each
 * direction, which the JVM compiles as it would a hand-written method. Making those takes some
 * milliseconds, so a program with many types does not pay for all of them at its start.
 */
public final class RecordAccess {
  /** How often a record is read, or written, before it gets a handle for that. */
  public static final int USES_BY_REFLECTION = 1000;

  /** A method handle takes at most 254 words of arguments, and a double is two. */
  private static final int MOST_FIELDS = 120;

  /** The types that {@link RecordField} does not box, and the names of its methods for them. */
  private static final Map<Class<?>, String> UNBOXED =
      Map.of(double.class, "Double", float.class, "Float", long.class, "Long", int.class, "Int");

  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  private final Constructor<?> constructor;
  private final RecordBinding binding;
  private final List<RecordField> fields;

  // Races on these only repeat or delay work.
  private int reads;
  private int writes;
  private @Nullable MethodHandle reader;
  private @Nullable MethodHandle writer;

  RecordAccess(Class<?> type, RecordBinding binding) {
    this.binding = binding;
    fields = binding.fields();
    try {
      constructor =
          type.getDeclaredConstructor(
              Stream.of(type.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new LinkageError("A record without its canonical constructor", e);
    }
    constructor.setAccessible(true);
  }

  /** Reads the fields and constructs the record. It throws whatever the constructor does. */
  Object read(Decoding in) throws Throwable {
    MethodHandle handle = reader;
    return handle != null && in.arguments == null
        ? (Object) handle.invokeExact(in)
        : readByReflection(in);
  }

  void write(Encoding out, Object record) throws Throwable {
    MethodHandle handle = writer;
    if (out.arguments != null) {
      @Nullable Object[] given = Objects.requireNonNull(out.arguments.get(record));
      fields.forEach(field -> field.writeObject(out, given[field.index()]));
    } else if (handle != null) {
      handle.invokeExact(out, record);
    } else {
      writeByReflection(out, record);
    }
  }

  private Object readByReflection(Decoding in) throws Throwable {
    if (reader == null && fields.size() <= MOST_FIELDS && ++reads > USES_BY_REFLECTION) {
      reader = makeReader();
    }
    @Nullable Object[] values = new Object[constructor.getParameterCount()];
    for (int i = 0; i < fields.size(); i++) {
      values[i] = fields.get(i).readObject(in);
    }
    if (binding.carries()) {
      values[fields.size()] = binding.readUnknownFields(in);
    }
    try {
      if (in.arguments == null) {
        return constructor.newInstance(values);
      }
      @Nullable Object[] given = AlteredMember.snapshot(values);
      Object record = constructor.newInstance(values);
      in.arguments.put(record, given);
      return record;
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  private void writeByReflection(Encoding out, Object record) throws Throwable {
    if (fields.size() <= MOST_FIELDS && ++writes > USES_BY_REFLECTION) {
      writer = makeWriter();
    }
    try {
      for (RecordField field : fields) {
        field.writeObject(out, field.accessor().invoke(record));
      }
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  /** {@code in -> new R(field0.read(in), field1.read(in), ...)} */
  private MethodHandle makeReader() throws ReflectiveOperationException {
    List<MethodHandle> readers = new ArrayList<>();
    for (RecordField field : fields) {
      readers.add(method(field, "read", carrier(field), Decoding.class));
    }
    if (binding.carries()) {
      readers.add(
          LOOKUP.bind(binding, "readUnknownFields", methodType(Object.class, Decoding.class)));
    }
    List<Class<?>> types =
        readers.stream().<Class<?>>map(read -> read.type().returnType()).toList();
    MethodHandle construct =
        LOOKUP.unreflectConstructor(constructor).asType(methodType(Object.class, types));
    return MethodHandles.permuteArguments(
        MethodHandles.filterArguments(construct, 0, readers.toArray(MethodHandle[]::new)),
        methodType(Object.class, Decoding.class),
        new int[readers.size()]);
  }

  /** {@code (out, r) -> { field0.write(out, r.a()); field1.write(out, r.b()); ... }} */
  private MethodHandle makeWriter() throws ReflectiveOperationException {
    List<MethodHandle> writers = new ArrayList<>();
    for (RecordField field : fields) {
      Class<?> type = carrier(field);
      MethodHandle getter =
          LOOKUP.unreflect(field.accessor()).asType(methodType(type, Object.class));
      MethodHandle write = method(field, "write", void.class, Encoding.class, type);
      writers.add(MethodHandles.filterArguments(write, 1, getter));
    }
    return inTurn(writers);
  }

  /** Joins steps by halves, since the compiler inlines only so deep. */
  private static MethodHandle inTurn(List<MethodHandle> steps) {
    if (steps.isEmpty()) {
      return MethodHandles.empty(methodType(void.class, Encoding.class, Object.class));
    }
    int half = steps.size() / 2;
    return half == 0
        ? steps.getFirst()
        : MethodHandles.foldArguments(
            inTurn(steps.subList(half, steps.size())), inTurn(steps.subList(0, half)));
  }

  private static Class<?> carrier(RecordField field) {
    Class<?> type = field.member().getType();
    return UNBOXED.containsKey(type) ? type : Object.class;
  }

  private static MethodHandle method(
      RecordField field, String verb, Class<?> result, Class<?>... parameters)
      throws ReflectiveOperationException {
    String name = verb + UNBOXED.getOrDefault(carrier(field), "Object");
    return LOOKUP.bind(field, name, methodType(result, parameters));
  }
}
