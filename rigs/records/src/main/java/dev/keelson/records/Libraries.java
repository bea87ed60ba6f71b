package dev.keelson.records;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import dev.keelson.objects.CodecAccess;
import dev.keelson.objects.Ref;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.fory.Fory;
import org.apache.fory.context.ReadContext;
import org.apache.fory.context.WriteContext;
import org.apache.fory.logging.LoggerFactory;

/** Keelson's codec and others, each set up for its best speed on one thread. */
final class Libraries {
  private static final List<Class<?>> MODEL =
      Stream.of(Model.class.getClasses()).filter(type -> !type.isInterface()).toList();

  private Libraries() {}

  static <T> Codec<T> keelson(Class<T> type) {
    CodecAccess<T> codec = new CodecAccess<>(type);
    return new Codec<>() {
      @Override
      public byte[] encode(T value) {
        return codec.encode(value);
      }

      @Override
      public T decode(byte[] bytes) {
        return codec.decode(bytes);
      }
    };
  }

  /** Only in its compatible mode can Fory read other versions of a record, as Keelson must. */
  @SuppressWarnings("rawtypes") // A class literal has no type arguments.
  static <T> Codec<T> fory(Class<T> type, boolean compatible) {
    LoggerFactory.disableLogging();
    Fory fory =
        Fory.builder().withXlang(false).withRefTracking(false).withCompatible(compatible).build();
    MODEL.forEach(fory::register);
    fory.registerSerializerAndType(
        Ref.class,
        new org.apache.fory.serializer.Serializer<Ref>(fory.getConfig(), Ref.class) {
          @Override
          public void write(WriteContext out, Ref ref) {
            out.writeInt64(ref.id());
          }

          @Override
          public Ref read(ReadContext in) {
            return Positional.PARTS.ref(in.readInt64());
          }
        });
    return new Codec<>() {
      @Override
      public byte[] encode(T value) {
        return fory.serialize(value);
      }

      @Override
      public T decode(byte[] bytes) {
        return type.cast(fory.deserialize(bytes));
      }
    };
  }

  static <T> Codec<T> kryo(Class<T> type) {
    Kryo kryo = new Kryo();
    kryo.setRegistrationRequired(false);
    MODEL.forEach(kryo::register);
    Stream.of(ArrayList.class, LinkedHashMap.class, Stream.of().toList().getClass())
        .forEach(kryo::register);
    kryo.register(
        UUID.class, new com.esotericsoftware.kryo.serializers.DefaultSerializers.UUIDSerializer());
    kryo.register(
        Ref.class,
        new com.esotericsoftware.kryo.Serializer<Ref<?>>() {
          @Override
          public void write(Kryo unused, Output out, Ref<?> ref) {
            out.writeLong(ref.id());
          }

          @Override
          public Ref<?> read(Kryo unused, Input in, Class<? extends Ref<?>> kind) {
            return Positional.PARTS.ref(in.readLong());
          }
        });
    Output out = new Output(4 << 20);
    return new Codec<>() {
      @Override
      public byte[] encode(T value) {
        out.reset();
        kryo.writeObject(out, value);
        return out.toBytes();
      }

      @Override
      public T decode(byte[] bytes) {
        return kryo.readObject(new Input(bytes), type);
      }
    };
  }
}
