package dev.keelson.bridge;

import dev.keelson.objects.Blob;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.RefSet;
import dev.keelson.objects.Root;
import dev.keelson.objects.StoredAs;
import dev.keelson.objects.Sum;
import dev.keelson.objects.Table;
import dev.keelson.testkit.TestDatabase;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A cluster and a Java program on it, which the Python tests steer a line at a time. */
public final class JavaTool {
  enum Metal {
    STEEL,
    COPPER
  }

  sealed interface Fitting {}

  record Valve(String tag, Optional<Integer> turns) implements Fitting {}

  @StoredAs("Elbow")
  record Bend(double degrees) implements Fitting {}

  record Point(double x, float y, double z) {}

  record Part(String name) {}

  record Survey(LocalDateTime at, LocalTime shift, UUID uuid, float depth) {}

  record Everything(
      String name,
      long count,
      boolean flag,
      @Nullable Character grade,
      Optional<Double> pressure,
      Optional<String> note,
      List<Double> odd,
      BigDecimal price,
      BigInteger huge,
      UUID uuid,
      Instant made,
      Duration cure,
      LocalDate day,
      LocalTime shift,
      LocalDateTime local,
      OffsetDateTime offset,
      Blob mesh,
      Metal metal,
      List<Fitting> fittings,
      List<Point> route,
      Set<String> tags,
      Map<String, Long> attributes,
      Map<Integer, Point> frames,
      Ref<Part> part,
      Index<String, Part> byName,
      Index<Integer, Part> byFrame,
      RefSet<Part> members,
      Sum weight) {}

  private static final Root<Ref<Everything>> SAMPLE = Root.of("sample", Everything.class);

  private JavaTool() {}

  public static void main(String[] arguments) throws IOException {
    try (TestDatabase cluster = TestDatabase.start(3)) {
      Keelson db = Keelson.of(cluster.connect());
      System.out.println(String.join(" ", cluster.addresses()));
      var commands = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
      for (String line = commands.readLine(); line != null; line = commands.readLine()) {
        System.out.println(perform(line, cluster, db));
      }
    }
  }

  private static Object perform(String command, TestDatabase cluster, Keelson db) {
    return switch (command) {
      case "store" -> db.write(tx -> tx.setRoot(SAMPLE, tx.create(sample(tx))));
      case "bytes" -> db.read(view -> Arrays.toString(view.raw().get(view.root(SAMPLE).id())));
      case "rewrite" -> db.update(tx -> describe(tx, tx.modify(tx.root(SAMPLE), same -> same)));
      case "store survey" -> db.write(JavaTool::storeSurvey);
      case "keep baseline" -> db.history().keep("godkjent på dekk").commit();
      case "lose quorum" -> {
        List.of(2, 3).forEach(cluster::stopNode);
        yield "done";
      }
      case "regain quorum" -> {
        List.of(2, 3).forEach(cluster::startNode);
        yield db.read(view -> "done");
      }
      default -> throw new IllegalArgumentException(command);
    };
  }

  private static void storeSurvey(ObjectTransaction tx) {
    Table<Survey> surveys =
        tx.createTable(
            Survey.class,
            KeyIndex.of(Survey.class, "at", LocalDateTime.class).unique(),
            KeyIndex.of(Survey.class, "shift", LocalTime.class).unique(),
            KeyIndex.of(Survey.class, "uuid", UUID.class).unique(),
            KeyIndex.of(Survey.class, "depth", Float.class).unique());
    LocalDateTime at = LocalDateTime.of(2027, 1, 8, 6, 0);
    surveys.create(tx, new Survey(at, at.toLocalTime(), new UUID(0, 0xAB), 0.1f));
    tx.setRoot(Root.ofTable("surveys", Survey.class), surveys);
  }

  private static List<Object> describe(ObjectView view, Everything all) {
    return List.of(
        all.price,
        all.made,
        all.cure,
        all.shift,
        all.local,
        all.offset,
        all.fittings,
        all.pressure,
        all.byName.entries(view).map(Map.Entry::getKey).toList(),
        all.members.stream(view).count(),
        all.weight.get(view));
  }

  private static Everything sample(ObjectTransaction tx) {
    Ref<Part> part = tx.create(new Part("flange"));
    Index<String, Part> byName = tx.createIndex(String.class, Part.class);
    byName.put(tx, "flange", part);
    Point point = new Point(1, 0.1f, 1e21);
    return new Everything(
        "Rør \"7\"\n🚢\0",
        Long.MIN_VALUE,
        true,
        null,
        Optional.empty(),
        Optional.empty(),
        List.of(-0.0, 2.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.MIN_VALUE),
        new BigDecimal("1.50"),
        BigInteger.TEN.pow(5000).negate(),
        new UUID(1, -2),
        Instant.ofEpochSecond(1_800_000_000, 123_456_789),
        Duration.ofSeconds(-90_061, 1),
        LocalDate.of(2027, 1, 8),
        LocalTime.of(6, 0),
        LocalDateTime.of(2027, 1, 8, 6, 0),
        OffsetDateTime.parse("2027-01-08T06:00+05:30"),
        Blob.of(new byte[] {0, -1, 2}),
        Metal.COPPER,
        List.of(new Valve("V1", Optional.empty()), new Bend(90)),
        List.of(point, point),
        Set.of("fuel"),
        new TreeMap<>(Map.of("$ref", 7L)),
        Map.of(12, point),
        part,
        byName,
        tx.createIndex(Integer.class, Part.class),
        tx.createSet(Part.class),
        tx.createSum());
  }
}
