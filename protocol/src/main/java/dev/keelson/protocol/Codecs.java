package dev.keelson.protocol;

import static java.lang.invoke.MethodType.methodType;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds encoders and decoders from types. A record is its components in order; a sealed type is a
 * {@link Tag} byte and its case; numbers and enum ordinals are varints; lists, strings and arrays
 * start with their length; {@code long[]} holds zigzag differences, which makes sorted ids short; a
 * nullable value starts with a presence byte. What came {@link Since} a later version than the one
 * asked for takes no bytes, nor does what lasted only {@link Until} that one.
 */
final class Codecs {
  /**
   * How one type is encoded. A record's handles are composed of its components', so the compiler
   * makes straight-line code of it, with nothing boxed.
   *
   * @param writer takes a value and an {@link Output}
   * @param reader takes an {@link Input}
   */
  record Form(String layout, MethodHandle writer, MethodHandle reader) {
    Form as(Class<?> type) {
      return new Form(
          layout,
          writer.asType(methodType(void.class, type, Output.class)),
          reader.asType(methodType(type, Input.class)));
    }

    /** Needs a form {@link #as} {@code Object}, as {@link #read} does. */
    void write(@Nullable Object value, Output out) {
      try {
        writer.invokeExact(value, out);
      } catch (Throwable e) {
        throw unchecked(e);
      }
    }

    @Nullable Object read(Input in) {
      try {
        return (Object) reader.invokeExact(in);
      } catch (Throwable e) {
        throw unchecked(e);
      }
    }
  }

  /** The cases of a sealed type that a version has. */
  record Cases(String name, Map<Class<?>, Integer> tags, @Nullable Form[] byTag) {}

  /**
   * A component that a version lacks, with its newest form, and its default in that form.
   *
   * @param needs the version that another value needs, or null if any value may be left out
   */
  record Absent(String name, @Nullable FormatVersion needs, Form form, byte[] fallback) {}

  /** A component that an {@link OpenEnded} record has gained. */
  record Gained(Form present, Form absent) {}

  /** More than any default takes. */
  private static final int DEFAULT_BYTES = 1024;

  /** A small record, the header of an array in it, and its place in a list. */
  private static final int ELEMENT_HEAP_BYTES = 64;

  private static final long[] NO_LONGS = {};

  private static final Form LONG = of("long", "Long", long.class);
  private static final Form INT = of("int", "Int", int.class);
  private static final Map<Class<?>, Form> BASIC =
      Map.of(
          long.class,
          LONG,
          Long.class,
          LONG,
          int.class,
          INT,
          Integer.class,
          INT,
          boolean.class,
          of("boolean", "Boolean", boolean.class),
          byte[].class,
          of("bytes", "Bytes", byte[].class),
          String.class,
          of("string", "String", String.class),
          long[].class,
          of("longs", "Longs", long[].class),
          ObjectSet.class,
          of("objects", "Objects", ObjectSet.class),
          VersionList.class,
          of("versions", "Versions", VersionList.class));

  private final FormatVersion version;
  private FormatVersion changedIn = FormatVersion.V0_1;

  Codecs(FormatVersion version) {
    this.version = version;
  }

  /** The last version that brought a part of the forms built so far. */
  FormatVersion changedIn() {
    return changedIn;
  }

  /** The form of a value that is no part of another. */
  Form ofWhole(Class<?> type) {
    if (!type.isAnnotationPresent(OpenEnded.class)) {
      return of(type);
    }
    checkGrowsAtItsEnd(type);
    Form known = ofRecord(type).as(Object.class);
    return of(known.layout, "OpenEnded", Object.class, Form.class, known);
  }

  private static void checkGrowsAtItsEnd(Class<?> type) {
    FormatVersion last = FormatVersion.V0_1;
    for (RecordComponent component : type.getRecordComponents()) {
      Since since = component.getAnnotation(Since.class);
      FormatVersion added = since == null ? FormatVersion.V0_1 : since.value();
      if (!added.includes(last) || component.isAnnotationPresent(Until.class)) {
        throw new IllegalArgumentException(type + " can only gain components, at its end");
      }
      last = added;
    }
  }

  private Form of(Class<?> type) {
    Form basic = BASIC.get(type);
    if (basic != null) {
      return basic;
    } else if (type.isEnum()) {
      Object[] constants =
          Arrays.stream(requireNonNull(type.getEnumConstants()))
              .takeWhile(constant -> has(declarationOf((Enum<?>) constant)))
              .toArray();
      return of(Arrays.toString(constants), "Enum", Object.class, Object[].class, constants);
    } else if (type.isAnnotationPresent(OpenEnded.class)) {
      throw new IllegalArgumentException(type + " is open-ended, so nothing can follow it");
    } else if (type.isRecord()) {
      return ofRecord(type);
    } else if (type.isSealed()) {
      return ofSealed(type);
    }
    throw new IllegalArgumentException("No encoding for " + type);
  }

  private boolean has(AnnotatedElement declaration) {
    Since since = declaration.getAnnotation(Since.class);
    if (since == null) {
      return true;
    } else if (!version.includes(since.value())) {
      return false;
    }
    changedIn = changedIn.orLater(since.value());
    return true;
  }

  private static Field declarationOf(Enum<?> constant) {
    try {
      return constant.getDeclaringClass().getField(constant.name());
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException(e);
    }
  }

  private static NotInVersionException lacking(String name, AnnotatedElement declaration) {
    Since since = declaration.getAnnotation(Since.class);
    return new NotInVersionException(name, since == null ? FormatVersion.NEWEST : since.value());
  }

  private Form ofComponent(RecordComponent component) {
    Since since = component.getAnnotation(Since.class);
    if (component.getAnnotation(Until.class) instanceof Until until
        && version.includes(until.value())) {
      changedIn = changedIn.orLater(until.value());
      return ofAbsent(component, null);
    } else if (since != null && !has(component)) {
      return ofAbsent(component, since.droppable() ? null : since.value());
    }
    Form form = of(component.getAnnotatedType());
    if (since == null || !component.getDeclaringRecord().isAnnotationPresent(OpenEnded.class)) {
      return form;
    }
    var gained = new Gained(form.as(Object.class), ofAbsent(component, null).as(Object.class));
    return of(form.layout, "Gained", Object.class, Gained.class, gained);
  }

  private static Form ofAbsent(RecordComponent component, @Nullable FormatVersion needs) {
    String name = component.getDeclaringRecord().getSimpleName() + "." + component.getName();
    long orElse = component.getAnnotation(Since.class) instanceof Since since ? since.orElse() : 0;
    Form form = new Codecs(FormatVersion.NEWEST).of(component.getAnnotatedType()).as(Object.class);
    Output fallback = new Output();
    if (component.getType() == long.class) {
      writeLong(orElse, fallback);
    } else if (component.getType() == int.class) {
      writeInt(Math.toIntExact(orElse), fallback);
    } else if (orElse != 0) {
      throw new IllegalArgumentException(name + " is not a number, so it takes no orElse");
    } else {
      try {
        form.write(form.read(new Input(new byte[DEFAULT_BYTES], 0, DEFAULT_BYTES)), fallback);
      } catch (RuntimeException e) {
        throw new IllegalArgumentException(name + " has no default. Make it nullable", e);
      }
    }
    Absent absent = new Absent(name, needs, form, fallback.toArray());
    return of("", "Absent", Object.class, Absent.class, absent);
  }

  private Form of(AnnotatedType type) {
    if (type instanceof AnnotatedParameterizedType list
        && ((ParameterizedType) list.getType()).getRawType() == List.class) {
      Form element = of(list.getAnnotatedActualTypeArguments()[0]).as(Object.class);
      return of(element.layout + "*", "List", List.class, Form.class, element);
    }
    Form form = of((Class<?>) type.getType());
    return type.isAnnotationPresent(Nullable.class)
        ? of(form.layout + "?", "Nullable", Object.class, Form.class, form.as(Object.class))
        : form;
  }

  /** The form of this class's methods {@code writeName} and {@code readName}. */
  private static Form of(String layout, String name, Class<?> type, Class<?>... leading) {
    try {
      MethodHandles.Lookup lookup = MethodHandles.lookup();
      return new Form(
          layout,
          lookup.findStatic(
              Codecs.class,
              "write" + name,
              methodType(void.class, type, Output.class).insertParameterTypes(0, leading)),
          lookup.findStatic(
              Codecs.class,
              "read" + name,
              methodType(type, Input.class).insertParameterTypes(0, leading)));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The same for methods that are first given a part. */
  private static <P> Form of(String layout, String name, Class<?> type, Class<P> partType, P part) {
    Form open = of(layout, name, type, partType);
    return new Form(layout, open.writer.bindTo(part), open.reader.bindTo(part));
  }

  private Form ofSealed(Class<?> type) {
    TreeMap<Integer, String> layouts = new TreeMap<>();
    Cases cases = new Cases(type.getSimpleName(), new IdentityHashMap<>(), new Form[256]);
    for (Class<?> leaf : leaves(type).distinct().filter(this::has).toList()) {
      int tag = requireNonNull(leaf.getAnnotation(Tag.class), leaf + " has no tag").value();
      Form form = of(leaf);
      if (layouts.put(tag, form.layout) != null) {
        throw new IllegalArgumentException("Tag " + tag + " is used twice in " + type);
      }
      cases.byTag[tag] = form.as(Object.class);
      cases.tags.put(leaf, tag);
    }
    return of(layouts.toString(), "Case", Object.class, Cases.class, cases);
  }

  private static Stream<Class<?>> leaves(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Codecs::leaves)
        : Stream.of(type);
  }

  private Form ofRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Form[] forms =
        Arrays.stream(components).map(c -> ofComponent(c).as(c.getType())).toArray(Form[]::new);
    String layout =
        Arrays.stream(forms)
            .map(Form::layout)
            .filter(part -> !part.isEmpty())
            .collect(Collectors.joining(" ", "(", ")"));
    // The record's module may export it to this one alone.
    Codecs.class.getModule().addReads(type.getModule());
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    try {
      MethodHandle write = MethodHandles.empty(methodType(void.class, type, Output.class));
      for (int i = forms.length - 1; i >= 0; i--) {
        MethodHandle getter = lookup.unreflect(components[i].getAccessor());
        write =
            MethodHandles.foldArguments(
                write, MethodHandles.filterArguments(forms[i].writer, 0, getter));
      }
      MethodHandle make =
          lookup.findConstructor(
              type,
              methodType(
                  void.class,
                  Arrays.stream(components)
                      .map(RecordComponent::getType)
                      .toArray(Class<?>[]::new)));
      MethodHandle read =
          MethodHandles.permuteArguments(
              MethodHandles.filterArguments(
                  make, 0, Arrays.stream(forms).map(Form::reader).toArray(MethodHandle[]::new)),
              methodType(type, Input.class),
              new int[forms.length]);
      return new Form(layout, write, read);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type + " must be public", e);
    }
  }

  private static RuntimeException unchecked(Throwable thrown) {
    if (thrown instanceof Error error) {
      throw error;
    }
    return thrown instanceof RuntimeException runtime ? runtime : new IllegalStateException(thrown);
  }

  // The forms find the rest by name.

  static void writeLong(long value, Output out) {
    out.writeVarLong(value);
  }

  static long readLong(Input in) {
    return in.readVarLong();
  }

  static void writeInt(int value, Output out) {
    out.writeVarLong(Integer.toUnsignedLong(value));
  }

  static int readInt(Input in) {
    return in.readBelow(1L << Integer.SIZE);
  }

  static void writeBoolean(boolean value, Output out) {
    out.writeByte(value ? 1 : 0);
  }

  static boolean readBoolean(Input in) {
    return in.readBelow(2) == 1;
  }

  static void writeBytes(byte[] bytes, Output out) {
    out.writeBytes(bytes, 0, bytes.length);
  }

  static byte[] readBytes(Input in) {
    return in.readBytes();
  }

  static void writeString(String text, Output out) {
    if (text.isEmpty()) {
      out.writeVarLong(0);
    } else {
      writeBytes(text.getBytes(UTF_8), out);
    }
  }

  static String readString(Input in) {
    byte[] bytes = in.readBytes();
    return bytes.length == 0 ? "" : new String(bytes, UTF_8);
  }

  static void writeObjects(ObjectSet objects, Output out) {
    objects.write(out);
  }

  static ObjectSet readObjects(Input in) {
    return ObjectSet.read(in);
  }

  static void writeVersions(VersionList versions, Output out) {
    versions.write(out);
  }

  static VersionList readVersions(Input in) {
    return VersionList.read(in);
  }

  @SuppressWarnings("EnumOrdinal") // The order of constants is part of the pinned layout.
  static void writeEnum(Object[] constants, Object value, Output out) {
    Enum<?> constant = (Enum<?>) value;
    if (constant.ordinal() >= constants.length) {
      throw lacking(constant.name(), declarationOf(constant));
    }
    out.writeVarLong(constant.ordinal());
  }

  static Object readEnum(Object[] constants, Input in) {
    return constants[in.readBelow(constants.length)];
  }

  static void writeNullable(Form form, @Nullable Object value, Output out) {
    writeBoolean(value != null, out);
    if (value != null) {
      form.write(value, out);
    }
  }

  static @Nullable Object readNullable(Form form, Input in) {
    return readBoolean(in) ? form.read(in) : null;
  }

  static void writeAbsent(Absent absent, @Nullable Object value, Output out) {
    if (absent.needs == null) {
      return;
    }
    int start = out.size();
    absent.form.write(value, out);
    boolean isDefault =
        Arrays.equals(out.array(), start, out.size(), absent.fallback, 0, absent.fallback.length);
    out.truncate(start);
    if (!isDefault) {
      throw new NotInVersionException(absent.name, absent.needs);
    }
  }

  static @Nullable Object readAbsent(Absent absent, Input in) {
    return absent.form.read(new Input(absent.fallback, 0, absent.fallback.length));
  }

  static void writeOpenEnded(Form known, Object value, Output out) {
    known.write(value, out);
  }

  static @Nullable Object readOpenEnded(Form known, Input in) {
    Object value = known.read(in);
    while (in.remaining() > 0) {
      in.readByte();
    }
    return value;
  }

  static void writeGained(Gained gained, @Nullable Object value, Output out) {
    gained.present.write(value, out);
  }

  static @Nullable Object readGained(Gained gained, Input in) {
    return (in.remaining() == 0 ? gained.absent : gained.present).read(in);
  }

  static void writeList(Form element, List<?> list, Output out) {
    int size = list.size();
    out.writeVarLong(size);
    for (int i = 0; i < size; i++) {
      element.write(list.get(i), out);
    }
  }

  static List<?> readList(Form element, Input in) {
    int count = in.readCount(ELEMENT_HEAP_BYTES);
    List<@Nullable Object> list = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      list.add(element.read(in));
    }
    return list;
  }

  static void writeCase(Cases cases, Object value, Output out) {
    Integer known = cases.tags.get(value.getClass());
    if (known == null) {
      throw lacking(value.getClass().getSimpleName(), value.getClass());
    }
    int tag = known;
    out.writeByte(tag);
    requireNonNull(cases.byTag[tag]).write(value, out);
  }

  static @Nullable Object readCase(Cases cases, Input in) {
    Form form = cases.byTag[in.readByte()];
    if (form == null) {
      throw new MalformedException("unknown kind of " + cases.name);
    }
    return form.read(in);
  }

  static void writeLongs(long[] values, Output out) {
    out.writeVarLong(values.length);
    long previous = 0;
    for (long value : values) {
      long step = value - previous;
      out.writeVarLong(step << 1 ^ step >> 63);
      previous = value;
    }
  }

  static long[] readLongs(Input in) {
    int count = in.readCount(Long.BYTES);
    long[] values = count == 0 ? NO_LONGS : new long[count];
    long previous = 0;
    for (int i = 0; i < values.length; i++) {
      long zigzag = in.readVarLong();
      previous += zigzag >>> 1 ^ -(zigzag & 1);
      values[i] = previous;
    }
    return values;
  }
}
