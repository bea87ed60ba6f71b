package dev.keelson.records;

import dev.keelson.objects.Ref;
import dev.keelson.protocol.Ids;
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
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A kind of value, with its floor and a small edit of it. */
record Specimen<T>(
    String name,
    Class<T> type,
    Function<SplittableRandom, T> maker,
    Codec<T> floor,
    UnaryOperator<T> edit) {
  static final Specimen<Part> PART =
      new Specimen<>("part", Part.class, Specimen::part, Positional.PART, Specimen::revise);

  static final List<Specimen<?>> ALL =
      List.of(
          PART,
          new Specimen<>(
              "attributes",
              Attributes.class,
              Specimen::attributes,
              Positional.ATTRIBUTES,
              a -> new Attributes("piping", a.texts(), a.numbers())),
          meshes("mesh", 200),
          meshes("large-mesh", 20_000),
          new Specimen<>(
              "counter",
              Counter.class,
              random -> new Counter(random.nextInt(100_000)),
              Positional.COUNTER,
              counter -> new Counter(counter.value() + 1)),
          new Specimen<>(
              "order",
              Order.class,
              Specimen::order,
              Positional.ORDER,
              order -> new Order(order.id(), "Free on board", order.events())));

  /** Values that come to about this many bytes. */
  List<T> values(int bytes) {
    SplittableRandom random = new SplittableRandom(1);
    int each = Math.max(200, floor.encode(maker.apply(random)).length);
    return Stream.generate(() -> maker.apply(random)).limit(Math.max(2, bytes / each)).toList();
  }

  private static Part part(SplittableRandom random) {
    List<Ref<Part>> neighbours = new ArrayList<>();
    for (int i = random.nextInt(8, 15); i > 0; i--) {
      // As wide as real ids, and far from any that are in use.
      long page = Ids.FIRST_FREE_PAGE + (1L << 32) + random.nextInt(1 << 20);
      neighbours.add(Ref.of(Part.class, Ids.of(page, random.nextInt(Ids.SLOTS))));
    }
    return new Part(
        "Bracket, frame " + random.nextInt(300) + ", item " + random.nextInt(100_000),
        "DWG-" + random.nextInt(1_000_000),
        List.of(Material.values()).get(random.nextInt(4)),
        List.of(Status.values()).get(random.nextInt(3)),
        random.nextDouble(500),
        random.nextInt(6, 40),
        random.nextInt(20),
        new Transform(vector(random), vector(random), random.nextDouble(360)),
        neighbours);
  }

  private static Part revise(Part p) {
    return new Part(
        p.name(),
        p.drawing(),
        p.material(),
        p.status(),
        p.mass(),
        p.thickness(),
        p.revision() + 1,
        p.placement(),
        p.neighbours());
  }

  private static Vector vector(SplittableRandom random) {
    return new Vector(random.nextDouble(300), random.nextDouble(40), random.nextDouble(30));
  }

  private static Attributes attributes(SplittableRandom random) {
    Map<String, String> texts = new LinkedHashMap<>();
    Map<String, Double> numbers = new LinkedHashMap<>();
    for (int i = 0; i < 12; i++) {
      texts.put("label" + i, "value " + random.nextInt(10_000));
      numbers.put("size" + i, random.nextDouble());
    }
    return new Attributes("hull", texts, numbers);
  }

  private static Specimen<Mesh> meshes(String name, int vertices) {
    return new Specimen<>(
        name,
        Mesh.class,
        random ->
            new Mesh(
                "shell",
                Stream.generate(() -> vector(random)).limit(vertices).toList(),
                random.ints(6L * vertices, 0, vertices).boxed().toList()),
        Positional.MESH,
        mesh -> new Mesh("deck", mesh.vertices(), mesh.triangles()));
  }

  private static Order order(SplittableRandom random) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      Instant at = Instant.ofEpochMilli(1_700_000_000_000L + random.nextInt());
      events.add(new Note("Åse", at, Optional.of("Checked").filter(text -> random.nextBoolean())));
      events.add(new Quote(uuid(random), BigDecimal.valueOf(random.nextInt(1_000_000), 2)));
    }
    return new Order(uuid(random), "Delivered at the yard. ".repeat(20), events);
  }

  private static UUID uuid(SplittableRandom random) {
    return new UUID(random.nextLong(), random.nextLong());
  }
}
