package dev.keelson.objects.internal.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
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
  private int notingReads;
  private int writes;
  private @Nullable MethodHandle reader;
  private @Nullable MethodHandle notingReader;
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
    MethodHandle handle = in.arguments == null ? reader : notingReader;
    return handle != null ? (Object) handle.invokeExact(in) : readByReflection(in);
  }

  void write(Encoding out, Object record) throws Throwable {
    MethodHandle handle = writer;
    @Nullable Object[] given = out.arguments == null ? null : out.arguments.of(record);
    if (given != null) {
      fields.forEach(field -> field.writeObject(out, given[field.index()]));
    } else if (handle != null) {
      handle.invokeExact(out, record);
    } else {
      writeByReflection(out, record);
    }
  }

  private Object readByReflection(Decoding in) throws Throwable {
    if (fields.size() <= MOST_FIELDS) {
      if (in.arguments == null && ++reads > USES_BY_REFLECTION) {
        reader = makeReader(makeConstructor());
      } else if (in.arguments != null
          && fields.stream().noneMatch(field -> Arguments.isMutable(field.binding()))
          && ++notingReads > USES_BY_REFLECTION) {
        notingReader = makeReader(noting(makeConstructor()));
      }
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
      @Nullable Object[] given = Arguments.snapshot(values);
      Object record = constructor.newInstance(values);
      note(record, in, given);
      return record;
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  private void note(Object record, Decoding in, @Nullable Object[] given) {
    Objects.requireNonNull(in.arguments).add(record, fields, given);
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

  /** {@code (in, a, b, ...) -> new R(a, b, ...)} */
  private MethodHandle makeConstructor() throws ReflectiveOperationException {
    List<Class<?>> types = new ArrayList<>();
    fields.forEach(field -> types.add(carrier(field)));
    if (binding.carries()) {
      types.add(Object.class);
    }
    return MethodHandles.dropArguments(
        LOOKUP.unreflectConstructor(constructor).asType(methodType(Object.class, types)),
        0,
        Decoding.class);
  }

  /** {@code in -> construct(in, field0.read(in), field1.read(in), ...)} */
  private MethodHandle makeReader(MethodHandle construct) throws ReflectiveOperationException {
    List<MethodHandle> readers = new ArrayList<>();
    for (RecordField field : fields) {
      readers.add(method(field, "read", carrier(field), Decoding.class));
    }
    if (binding.carries()) {
      readers.add(
          LOOKUP.bind(binding, "readUnknownFields", methodType(Object.class, Decoding.class)));
    }
    return MethodHandles.permuteArguments(
        MethodHandles.filterArguments(construct, 1, readers.toArray(MethodHandle[]::new)),
        methodType(Object.class, Decoding.class),
        new int[1 + readers.size()]);
  }

  /** Adds {@code if (r.a() != a || r.b() != b ...) note(r, in, a, b, ...)} to a constructor. */
  private MethodHandle noting(MethodHandle construct) throws ReflectiveOperationException {
    MethodType check = construct.type().insertParameterTypes(0, Object.class);
    MethodHandle keepsAll =
        MethodHandles.catchException(
            keeps(fields, check.changeReturnType(boolean.class)),
            Throwable.class,
            MethodHandles.empty(methodType(boolean.class, Throwable.class)));
    MethodType step = check.changeReturnType(void.class);
    MethodHandle note =
        LOOKUP
            .bind(
                this, "note", methodType(void.class, Object.class, Decoding.class, Object[].class))
            .asCollector(Object[].class, constructor.getParameterCount())
            .asType(step);
    MethodHandle record =
        MethodHandles.dropArguments(
            MethodHandles.identity(Object.class), 1, construct.type().parameterList());
    return MethodHandles.foldArguments(
        MethodHandles.foldArguments(
            record, MethodHandles.guardWithTest(keepsAll, MethodHandles.empty(step), note)),
        construct);
  }

  /** {@code (r, in, a, b, ...) -> r.a() == a && r.b() == b ...}, joined by halves. */
  private static MethodHandle keeps(List<RecordField> fields, MethodType type)
      throws ReflectiveOperationException {
    int half = fields.size() / 2;
    if (fields.isEmpty()) {
      return MethodHandles.permuteArguments(MethodHandles.constant(boolean.class, true), type);
    } else if (half > 0) {
      return MethodHandles.guardWithTest(
          keeps(fields.subList(0, half), type),
          keeps(fields.subList(half, fields.size()), type),
          MethodHandles.empty(type));
    }
    RecordField field = fields.getFirst();
    Class<?> carrier = carrier(field);
    Class<?> wide =
        carrier == int.class ? long.class : carrier == float.class ? double.class : carrier;
    MethodHandle isSame =
        LOOKUP
            .bind(field, "isSame", methodType(boolean.class, wide, wide))
            .asType(methodType(boolean.class, carrier, carrier));
    return MethodHandles.permuteArguments(
        MethodHandles.filterArguments(isSame, 0, getter(field)), type, 0, 2 + field.index());
  }

  private static MethodHandle getter(RecordField field) throws IllegalAccessException {
    return LOOKUP.unreflect(field.accessor()).asType(methodType(carrier(field), Object.class));
  }

  /** {@code (out, r) -> { field0.write(out, r.a()); field1.write(out, r.b()); ... }} */
  private MethodHandle makeWriter() throws ReflectiveOperationException {
    List<MethodHandle> writers = new ArrayList<>();
    for (RecordField field : fields) {
      MethodHandle write = method(field, "write", void.class, Encoding.class, carrier(field));
      writers.add(MethodHandles.filterArguments(write, 1, getter(field)));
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
