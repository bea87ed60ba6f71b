package dev.keelson.records;

import dev.keelson.objects.Ref;
import dev.keelson.objects.StoredAs;
import dev.keelson.objects.UnknownFields;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** The records that are measured. They are public for the other codecs' generated code. */
public final class Model {
  private Model() {}

  public enum Material {
    MILD_STEEL,
    HIGH_TENSILE,
    STAINLESS,
    ALUMINIUM
  }

  public enum Status {
    DRAFT,
    CHECKED,
    APPROVED
  }

  public record Vector(double x, double y, double z) {}

  public record Transform(Vector origin, Vector axis, double angle) {}

  public sealed interface Item {}

  /** Lets a part be read through a third type of reference. */
  public sealed interface Solid extends Item {}

  public record Part(
      String name,
      String drawing,
      Material material,
      Status status,
      double mass,
      double thickness,
      int revision,
      Transform placement,
      List<Ref<Part>> neighbours)
      implements Solid {}

  public record Attributes(String owner, Map<String, String> texts, Map<String, Double> numbers) {}

  public record Mesh(String name, List<Vector> vertices, List<Integer> triangles) {}

  public record Counter(long value) {}

  public sealed interface Event {}

  public record Note(String author, Instant at, Optional<String> text) implements Event {}

  public record Quote(UUID supplier, BigDecimal price) implements Event {}

  public record Order(UUID id, String terms, List<Event> events) {
    public Order {
      events = List.copyOf(events);
    }
  }

  /** A part as a tool sees it that lacks one of its own fields. */
  @StoredAs("Part")
  record OlderPart(
      String name,
      String drawing,
      Material material,
      Status status,
      double mass,
      int revision,
      Transform placement,
      List<Ref<OlderPart>> neighbours,
      UnknownFields rest) {}

  @StoredAs("Vector")
  record Flat(double x, double y, UnknownFields rest) {}

  @StoredAs("Transform")
  record FlatTransform(Flat origin, Flat axis, double angle) {}

  /** A part as a tool sees it that lacks a field of the records nested in it. */
  @StoredAs("Part")
  record FlatPart(
      String name,
      String drawing,
      Material material,
      Status status,
      double mass,
      double thickness,
      int revision,
      FlatTransform placement,
      List<Ref<FlatPart>> neighbours) {}
}
