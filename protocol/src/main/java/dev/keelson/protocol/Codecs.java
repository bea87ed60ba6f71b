package dev.keelson.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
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
 * nullable value starts with a presence byte.
 */
final class Codecs {
  interface Writer {
    void write(Object value, Output out);
  }

  interface Reader {
    @Nullable Object read(Input in);
  }

  record Form(String layout, Writer writer, Reader reader) {}

  /** A small record, the header of an array in it, and its place in a list. */
  private static final int ELEMENT_HEAP_BYTES = 64;

  private static final Form LONG =
      new Form("long", (v, out) -> out.writeVarLong((Long) v), Input::readVarLong);
  private static final Form INT =
      new Form(
          "int",
          (v, out) -> out.writeVarLong(Integer.toUnsignedLong((Integer) v)),
          in -> in.readBelow(1L << Integer.SIZE));

  private static final Map<Class<?>, Form> BASIC =
      Map.of(
          long.class, LONG,
          Long.class, LONG,
          int.class, INT,
          Integer.class, INT,
          boolean.class,
              new Form(
                  "boolean",
                  (v, out) -> out.writeByte((Boolean) v ? 1 : 0),
                  in -> in.readBelow(2) == 1),
          byte[].class,
              new Form("bytes", (v, out) -> writeBytes((byte[]) v, out), Input::readBytes),
          String.class,
              new Form(
                  "string",
                  (v, out) -> writeBytes(((String) v).getBytes(UTF_8), out),
                  in -> new String(in.readBytes(), UTF_8)),
          long[].class,
              new Form("longs", (v, out) -> writeLongs((long[]) v, out), Codecs::readLongs),
          ObjectSet.class,
              new Form("objects", (v, out) -> ((ObjectSet) v).write(out), ObjectSet::read));

  private Codecs() {}

  @SuppressWarnings("EnumOrdinal") // The order of constants is part of the pinned layout.
  static Form of(Class<?> type) {
    Form basic = BASIC.get(type);
    if (basic != null) {
      return basic;
    } else if (type.isEnum()) {
      Object[] constants = requireNonNull(type.getEnumConstants());
      return new Form(
          Arrays.toString(constants),
          (v, out) -> out.writeVarLong(((Enum<?>) v).ordinal()),
          in -> constants[in.readBelow(constants.length)]);
    } else if (type.isRecord()) {
      return ofRecord(type);
    } else if (type.isSealed()) {
      return ofSealed(type);
    }
    throw new IllegalArgumentException("No encoding for " + type);
  }

  private static Form of(AnnotatedType type) {
    if (type instanceof AnnotatedParameterizedType list
        && ((ParameterizedType) list.getType()).getRawType() == List.class) {
      return ofList(of(list.getAnnotatedActualTypeArguments()[0]));
    }
    Form form = of((Class<?>) type.getType());
    return type.isAnnotationPresent(Nullable.class) ? ofNullable(form) : form;
  }

  private static Form ofNullable(Form form) {
    return new Form(
        form.layout + "?",
        (v, out) -> {
          out.writeByte(v == null ? 0 : 1);
          if (v != null) {
            form.writer.write(v, out);
          }
        },
        in -> in.readBelow(2) == 0 ? null : form.reader.read(in));
  }

  private static Form ofList(Form element) {
    return new Form(
        element.layout + "*",
        (v, out) -> {
          List<?> list = (List<?>) v;
          out.writeVarLong(list.size());
          for (int i = 0; i < list.size(); i++) {
            element.writer.write(list.get(i), out);
          }
        },
        in -> {
          int count = in.readCount(ELEMENT_HEAP_BYTES);
          List<@Nullable Object> list = new ArrayList<>(count);
          for (int i = 0; i < count; i++) {
            list.add(element.reader.read(in));
          }
          return list;
        });
  }

  private static Form ofSealed(Class<?> type) {
    TreeMap<Integer, String> layouts = new TreeMap<>();
    @Nullable Form[] byTag = new Form[256];
    Map<Class<?>, Integer> tags = new HashMap<>();
    for (Class<?> leaf : leaves(type).distinct().toList()) {
      int tag = requireNonNull(leaf.getAnnotation(Tag.class), leaf + " has no tag").value();
      Form form = of(leaf);
      if (layouts.put(tag, form.layout) != null) {
        throw new IllegalArgumentException("Tag " + tag + " is used twice in " + type);
      }
      byTag[tag] = form;
      tags.put(leaf, tag);
    }
    return new Form(
        layouts.toString(),
        (v, out) -> {
          int tag = requireNonNull(tags.get(v.getClass()));
          out.writeByte(tag);
          requireNonNull(byTag[tag]).writer.write(v, out);
        },
        in -> {
          Form form = byTag[in.readByte()];
          if (form == null) {
            throw new MalformedException("unknown kind of " + type.getSimpleName());
          }
          return form.reader.read(in);
        });
  }

  private static Stream<Class<?>> leaves(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Codecs::leaves)
        : Stream.of(type);
  }

  private static Form ofRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Form[] forms =
        Arrays.stream(components).map(c -> of(c.getAnnotatedType())).toArray(Form[]::new);
    String layout =
        Arrays.stream(forms).map(Form::layout).collect(Collectors.joining(" ", "(", ")"));
    // The record's module may export it to this one alone.
    Codecs.class.getModule().addReads(type.getModule());
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    try {
      // One method handle for each direction, which the JIT compiles into straight-line code.
      MethodHandle write =
          MethodHandles.empty(MethodType.methodType(void.class, type, Output.class));
      MethodHandle read =
          lookup.findConstructor(
              type,
              MethodType.methodType(
                  void.class,
                  Arrays.stream(components)
                      .map(RecordComponent::getType)
                      .toArray(Class<?>[]::new)));
      MethodHandle[] readers = new MethodHandle[forms.length];
      for (int i = forms.length - 1; i >= 0; i--) {
        Class<?> field = components[i].getType();
        MethodHandle getter = lookup.unreflect(components[i].getAccessor());
        write =
            MethodHandles.foldArguments(
                write, MethodHandles.filterArguments(writerOf(forms[i], field), 0, getter));
        readers[i] = readerOf(forms[i], field);
      }
      read =
          MethodHandles.permuteArguments(
              MethodHandles.filterArguments(read, 0, readers),
              MethodType.methodType(type, Input.class),
              new int[forms.length]);
      return ofHandles(
          layout,
          write.asType(MethodType.methodType(void.class, Object.class, Output.class)),
          read.asType(MethodType.methodType(Object.class, Input.class)));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type + " must be public", e);
    }
  }

  private static MethodHandle writerOf(Form form, Class<?> field)
      throws ReflectiveOperationException {
    return MethodHandles.lookup()
        .findVirtual(
            Writer.class, "write", MethodType.methodType(void.class, Object.class, Output.class))
        .bindTo(form.writer)
        .asType(MethodType.methodType(void.class, field, Output.class));
  }

  private static MethodHandle readerOf(Form form, Class<?> field)
      throws ReflectiveOperationException {
    return MethodHandles.lookup()
        .findVirtual(Reader.class, "read", MethodType.methodType(Object.class, Input.class))
        .bindTo(form.reader)
        .asType(MethodType.methodType(field, Input.class));
  }

  private static Form ofHandles(String layout, MethodHandle write, MethodHandle read) {
    return new Form(
        layout,
        (v, out) -> {
          try {
            write.invokeExact(v, out);
          } catch (Throwable e) {
            throw unchecked(e);
          }
        },
        in -> {
          try {
            return (Object) read.invokeExact(in);
          } catch (Throwable e) {
            throw unchecked(e);
          }
        });
  }

  private static RuntimeException unchecked(Throwable thrown) {
    if (thrown instanceof Error error) {
      throw error;
    }
    return thrown instanceof RuntimeException runtime ? runtime : new IllegalStateException(thrown);
  }

  private static void writeBytes(byte[] bytes, Output out) {
    out.writeBytes(bytes, 0, bytes.length);
  }

  private static void writeLongs(long[] values, Output out) {
    out.writeVarLong(values.length);
    long previous = 0;
    for (long value : values) {
      long step = value - previous;
      out.writeVarLong(step << 1 ^ step >> 63);
      previous = value;
    }
  }

  private static long[] readLongs(Input in) {
    long[] values = new long[in.readCount(Long.BYTES)];
    long previous = 0;
    for (int i = 0; i < values.length; i++) {
      long zigzag = in.readVarLong();
      previous += zigzag >>> 1 ^ -(zigzag & 1);
      values[i] = previous;
    }
    return values;
  }
}
