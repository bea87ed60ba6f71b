package dev.keelson.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.objects.CodecAccess;
import dev.keelson.objects.Ref;
import dev.keelson.records.Model.Attributes;
import dev.keelson.records.Model.Counter;
import dev.keelson.records.Model.Event;
import dev.keelson.records.Model.Material;
import dev.keelson.records.Model.Mesh;
import dev.keelson.records.Model.Note;
import dev.keelson.records.Model.Order;
import dev.keelson.records.Model.Part;
import dev.keelson.records.Model.Quote;
import dev.keelson.records.Model.Status;
import dev.keelson.records.Model.Transform;
import dev.keelson.records.Model.Vector;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** The floors: hand-written codecs with no names, no tags and no checks, for one thread. */
@SuppressWarnings("EnumOrdinal")
final class Positional {
  private static final ByteBuffer OUT = ByteBuffer.allocate(4 << 20).order(ByteOrder.LITTLE_ENDIAN);
  static final CodecAccess<Part> PARTS = new CodecAccess<>(Part.class);
  private static final Material[] MATERIALS = Material.values();
  private static final Status[] STATUSES = Status.values();

  static final Codec<Part> PART =
      new Codec<>() {
        @Override
        public byte[] encode(Part part) {
          ByteBuffer out = OUT.clear();
          put(out, part.name());
          put(out, part.drawing());
          out.put((byte) part.material().ordinal()).put((byte) part.status().ordinal());
          out.putDouble(part.mass()).putDouble(part.thickness()).putInt(part.revision());
          put(out, part.placement().origin());
          put(out, part.placement().axis());
          out.putDouble(part.placement().angle()).putInt(part.neighbours().size());
          for (Ref<Part> neighbour : part.neighbours()) {
            out.putLong(neighbour.id());
          }
          return written();
        }

        @Override
        public Part decode(byte[] bytes) {
          ByteBuffer in = reading(bytes);
          return new Part(
              text(in),
              text(in),
              MATERIALS[in.get()],
              STATUSES[in.get()],
              in.getDouble(),
              in.getDouble(),
              in.getInt(),
              new Transform(vector(in), vector(in), in.getDouble()),
              neighbours(in));
        }
      };

  static final Codec<Attributes> ATTRIBUTES =
      new Codec<>() {
        @Override
        public byte[] encode(Attributes value) {
          ByteBuffer out = OUT.clear();
          put(out, value.owner());
          out.putInt(value.texts().size()).putInt(value.numbers().size());
          for (Map.Entry<String, String> entry : value.texts().entrySet()) {
            put(out, entry.getKey());
            put(out, entry.getValue());
          }
          for (Map.Entry<String, Double> entry : value.numbers().entrySet()) {
            put(out, entry.getKey());
            out.putDouble(entry.getValue());
          }
          return written();
        }

        @Override
        public Attributes decode(byte[] bytes) {
          ByteBuffer in = reading(bytes);
          String owner = text(in);
          int textCount = in.getInt();
          int numberCount = in.getInt();
          Map<String, String> texts = HashMap.newHashMap(textCount);
          Map<String, Double> numbers = HashMap.newHashMap(numberCount);
          for (int i = 0; i < textCount; i++) {
            texts.put(text(in), text(in));
          }
          for (int i = 0; i < numberCount; i++) {
            numbers.put(text(in), in.getDouble());
          }
          return new Attributes(owner, texts, numbers);
        }
      };

  static final Codec<Mesh> MESH =
      new Codec<>() {
        @Override
        public byte[] encode(Mesh mesh) {
          ByteBuffer out = OUT.clear();
          put(out, mesh.name());
          out.putInt(mesh.vertices().size()).putInt(mesh.triangles().size());
          for (Vector vertex : mesh.vertices()) {
            put(out, vertex);
          }
          for (int corner : mesh.triangles()) {
            out.putInt(corner);
          }
          return written();
        }

        @Override
        public Mesh decode(byte[] bytes) {
          ByteBuffer in = reading(bytes);
          String name = text(in);
          int vertexCount = in.getInt();
          int cornerCount = in.getInt();
          List<Vector> vertices = new ArrayList<>(vertexCount);
          List<Integer> triangles = new ArrayList<>(cornerCount);
          for (int i = 0; i < vertexCount; i++) {
            vertices.add(vector(in));
          }
          for (int i = 0; i < cornerCount; i++) {
            triangles.add(in.getInt());
          }
          return new Mesh(name, vertices, triangles);
        }
      };

  static final Codec<Counter> COUNTER =
      new Codec<>() {
        @Override
        public byte[] encode(Counter counter) {
          OUT.clear().putLong(counter.value());
          return written();
        }

        @Override
        public Counter decode(byte[] bytes) {
          return new Counter(reading(bytes).getLong());
        }
      };

  static final Codec<Order> ORDER =
      new Codec<>() {
        @Override
        public byte[] encode(Order order) {
          ByteBuffer out = OUT.clear();
          put(out, order.id());
          put(out, order.terms());
          out.putInt(order.events().size());
          for (Event event : order.events()) {
            switch (event) {
              case Note note -> {
                put(out.put((byte) 0), note.author());
                Instant at = note.at();
                out.putLong(at.getEpochSecond()).putInt(at.getNano());
                out.put((byte) (note.text().isPresent() ? 1 : 0));
                note.text().ifPresent(text -> put(out, text));
              }
              case Quote quote -> {
                put(out.put((byte) 1), quote.supplier());
                out.putLong(quote.price().unscaledValue().longValue());
                out.putInt(quote.price().scale());
              }
            }
          }
          return written();
        }

        @Override
        public Order decode(byte[] bytes) {
          ByteBuffer in = reading(bytes);
          UUID id = uuid(in);
          String terms = text(in);
          Event[] events = new Event[in.getInt()];
          for (int i = 0; i < events.length; i++) {
            events[i] =
                in.get() == 0
                    ? new Note(
                        text(in),
                        Instant.ofEpochSecond(in.getLong(), in.getInt()),
                        in.get() == 0 ? Optional.empty() : Optional.of(text(in)))
                    : new Quote(uuid(in), BigDecimal.valueOf(in.getLong(), in.getInt()));
          }
          return new Order(id, terms, List.of(events));
        }
      };

  private Positional() {}

  @SuppressWarnings("ByteBufferBackingArray") // The buffer is the whole of its array.
  private static byte[] written() {
    return Arrays.copyOf(OUT.array(), OUT.position());
  }

  private static ByteBuffer reading(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static void put(ByteBuffer out, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    out.putShort((short) bytes.length).put(bytes);
  }

  private static void put(ByteBuffer out, Vector vector) {
    out.putDouble(vector.x()).putDouble(vector.y()).putDouble(vector.z());
  }

  private static void put(ByteBuffer out, UUID id) {
    out.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer is the whole of its array.
  private static String text(ByteBuffer in) {
    int length = in.getShort();
    String text = new String(in.array(), in.position(), length, UTF_8);
    in.position(in.position() + length);
    return text;
  }

  private static Vector vector(ByteBuffer in) {
    return new Vector(in.getDouble(), in.getDouble(), in.getDouble());
  }

  private static UUID uuid(ByteBuffer in) {
    return new UUID(in.getLong(), in.getLong());
  }

  private static List<Ref<Part>> neighbours(ByteBuffer in) {
    int count = in.getInt();
    List<Ref<Part>> neighbours = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      neighbours.add(PARTS.ref(in.getLong()));
    }
    return neighbours;
  }
}
