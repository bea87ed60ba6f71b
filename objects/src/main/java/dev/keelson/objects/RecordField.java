package dev.keelson.objects;

import com.fasterxml.jackson.databind.node.JsonNodeType;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A field of a record. {@link RecordAccess} calls the methods that read and write it by their
 * names. Bound into a method handle, all that a Java record holds is a constant to the compiler.
 *
 * @param isShufflable whether it can hold a set or map of {@link ChanceOrder}
 * @param lookalike the kind of stored value that, under an unknown name, may be this field's own
 */
record RecordField(
    RecordBinding owner,
    int index,
    String name,
    Literal key,
    Method accessor,
    Field member,
    Binding binding,
    boolean isKey,
    boolean hasPrimitiveForm,
    boolean isShufflable,
    @Nullable JsonNodeType lookalike) {
  /** What a record holds here, which its accessor may hide. */
  @Nullable Object heldBy(Object record) {
    try {
      return member.get(record);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot get " + member, e);
    }
  }

  /** Whether a record's accessor gives the very instance that it holds here. */
  @SuppressWarnings("ReferenceEquality")
  boolean isHandedOutBy(Object record) {
    try {
      return accessor.invoke(record) == heldBy(record);
    } catch (ReflectiveOperationException e) {
      return false; // A write reports it.
    }
  }

  /** Goes to this field's value in the record that is being read, and says whether it has one. */
  private boolean seek(Decoding in) {
    boolean isNext = in.entriesLeft > 0 && in.take(key);
    in.entriesLeft -= isNext ? 1 : 0;
    boolean found = isNext || owner.stored().search(this, in);
    if (hasPrimitiveForm && (!found || in.take(Cbor.NULL))) {
      in.unknowns++; // It is absent, which writing a zero or an empty value would not give back.
      return false;
    }
    return found;
  }

  /** See {@link Binding#skipIfExact}. No value is written as an absent number is stored. */
  boolean skipIfExact(Decoding in) {
    return !(hasPrimitiveForm && in.take(Cbor.NULL)) && Items.skipIfExact(binding, in);
  }

  private WrongTypeException here(WrongTypeException e) {
    return e.at("field " + name);
  }

  @Nullable Object readObject(Decoding in) {
    Object value = readValue(in);
    if (isShufflable) {
      in.arguments.add(value);
    }
    return value;
  }

  private @Nullable Object readValue(Decoding in) {
    if (!seek(in)) {
      return binding.whenMissing();
    }
    try {
      return Items.read(binding, in);
    } catch (WrongTypeException e) {
      throw here(e);
    }
  }

  double readDouble(Decoding in) {
    if (!seek(in)) {
      return 0;
    }
    try {
      return ((Scalar) binding).readDouble(in);
    } catch (WrongTypeException e) {
      throw here(e);
    }
  }

  float readFloat(Decoding in) {
    if (!seek(in)) {
      return 0;
    }
    try {
      return ((Scalar) binding).readFloat(in);
    } catch (WrongTypeException e) {
      throw here(e);
    }
  }

  long readLong(Decoding in) {
    if (!seek(in)) {
      return 0;
    }
    try {
      return ((Scalar) binding).readLong(in);
    } catch (WrongTypeException e) {
      throw here(e);
    }
  }

  int readInt(Decoding in) {
    if (!seek(in)) {
      return 0;
    }
    try {
      return ((Scalar) binding).readInt(in);
    } catch (WrongTypeException e) {
      throw here(e);
    }
  }

  void writeObject(Encoding out, @Nullable Object value) {
    out.key(this);
    writeValue(out, value);
  }

  void writeValue(Encoding out, @Nullable Object value) {
    if (hasPrimitiveForm && (value == null || Optional.empty().equals(value))) {
      out.put(Cbor.UNDEFINED);
    } else {
      Items.write(binding, out, value);
    }
  }

  void writeDouble(Encoding out, double value) {
    out.key(this);
    out.float64(value);
  }

  void writeFloat(Encoding out, float value) {
    writeDouble(out, value);
  }

  void writeLong(Encoding out, long value) {
    out.key(this);
    out.integer(value);
  }

  void writeInt(Encoding out, int value) {
    writeLong(out, value);
  }
}
