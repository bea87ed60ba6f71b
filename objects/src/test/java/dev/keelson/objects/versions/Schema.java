package dev.keelson.objects.versions;

import static java.util.stream.Collectors.joining;

import dev.keelson.objects.versions.Shape.Constant;
import dev.keelson.objects.versions.Shape.Keyed;
import dev.keelson.objects.versions.Shape.Many;
import dev.keelson.objects.versions.Shape.Maybe;
import dev.keelson.objects.versions.Shape.Nested;
import dev.keelson.objects.versions.Shape.Numeric;
import dev.keelson.objects.versions.Shape.Sealed;
import dev.keelson.objects.versions.Shape.Text;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * One tool's version of a random family of records. The object is an {@code R0}, which nests the
 * others. {@code K0} to {@code K2} are the kinds of a sealed interface.
 */
record Schema(
    String name, Map<String, Declaration> records, List<String> constants, boolean hasFallbacks) {
  record Field(String name, Shape shape, boolean isMarkedAbsent, boolean isUnordered) {
    boolean mayBeAbsent() {
      return isMarkedAbsent || shape instanceof Maybe;
    }
  }

  record Declaration(String name, List<Field> fields, boolean carries) {}

  static final String ROOT = "R0";
  static final String FALLBACK_KIND = "Other";
  static final String FALLBACK_CONSTANT = "UNKNOWN";

  private static final List<String> WIDTHS =
      List.of("int", "long", "float", "double", "BigDecimal");
  private static final int LEVELS = 3;

  /** The records that all the tools of a family derive from. */
  static Schema draw(Random random) {
    Map<String, Declaration> records = new LinkedHashMap<>();
    for (int level = 0; level < LEVELS; level++) {
      records.put("R" + level, declaration("R" + level, level, random));
      records.put("K" + level, declaration("K" + level, LEVELS, random));
    }
    return new Schema("Base", records, List.of("STEEL", "BRASS", "ZINC"), false);
  }

  private static Declaration declaration(String name, int level, Random random) {
    List<Field> fields = new ArrayList<>();
    for (int i = random.nextInt(level == 0 ? 2 : 0, level == 0 ? 5 : 3); i >= 0; i--) {
      fields.add(new Field("f" + i, shape(level, 2, random), false, false));
    }
    return new Declaration(name, fields, false);
  }

  private static Shape shape(int level, int wrappers, Random random) {
    if (wrappers > 0 && random.nextInt(5) < wrappers + 1) {
      Shape inner = shape(level, wrappers - 1, random);
      return random.nextInt(4) == 0
          ? new Keyed(random.nextBoolean(), inner)
          : new Many(inner, random.nextBoolean());
    }
    return switch (random.nextInt(level < LEVELS - 1 ? 9 : 4)) {
      case 0, 1 -> new Numeric(pick(WIDTHS, random));
      case 2 -> new Text();
      case 3 -> new Constant();
      case 4, 5 -> new Sealed();
      default -> new Nested("R" + (level + 1));
    };
  }

  static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** A tool that reads whatever any other stores. It has no sets, and its maps are marked. */
  Schema readingAll(String name) {
    Map<String, Declaration> all = new LinkedHashMap<>();
    for (Declaration record : records.values()) {
      var fields =
          record.fields.stream()
              .map(f -> new Field(f.name, new Maybe(widest(f.shape)), false, true));
      all.put(record.name, new Declaration(record.name, fields.toList(), false));
    }
    return new Schema(name, all, constants, false);
  }

  private static Shape widest(Shape shape) {
    return switch (shape) {
      case Numeric _ -> new Numeric("BigDecimal");
      case Many many -> new Many(widest(many.element()), false);
      case Keyed keyed -> new Keyed(keyed.hasTextKeys(), widest(keyed.value()));
      default -> shape;
    };
  }

  /** A tool in which one choice in so many differs from this one's. */
  Schema varied(String name, int oneIn, Random random) {
    BooleanSupplier differs = () -> random.nextInt(oneIn) == 0;
    int carriers = random.nextInt(3);
    Map<String, Declaration> varied = new LinkedHashMap<>();
    for (Declaration record : records.values()) {
      List<Field> fields = new ArrayList<>();
      for (Field field : record.fields) {
        Shape shape = varied(field.shape, differs, random);
        int absence = random.nextInt(5);
        fields.add(
            new Field(
                field.name,
                absence < 2 ? new Maybe(shape) : shape,
                absence == 2 || absence == 3,
                random.nextInt(3) == 0));
      }
      fields.removeIf(_ -> random.nextInt(oneIn) < 2);
      if (random.nextBoolean()) {
        Collections.shuffle(fields, random);
      }
      if (!record.name.equals("K2") || !differs.getAsBoolean()) {
        varied.put(record.name, new Declaration(record.name, fields, random.nextInt(2) < carriers));
      }
    }
    return new Schema(
        name, varied, constants.subList(0, differs.getAsBoolean() ? 2 : 3), random.nextBoolean());
  }

  private static Shape varied(Shape shape, BooleanSupplier differs, Random random) {
    return switch (shape) {
      case Numeric _ when differs.getAsBoolean() -> new Numeric(pick(WIDTHS, random));
      case Many many ->
          new Many(varied(many.element(), differs, random), many.isSet() != differs.getAsBoolean());
      case Keyed keyed -> new Keyed(keyed.hasTextKeys(), varied(keyed.value(), differs, random));
      default -> shape;
    };
  }

  List<String> kinds() {
    return records.keySet().stream().filter(record -> record.startsWith("K")).toList();
  }

  String source() {
    var source =
        new StringBuilder(
            """
            import dev.keelson.objects.*;
            import java.math.BigDecimal;
            import java.util.*;
            public interface %s {
              enum Metal { %s%s }
              sealed interface Kind {}
              %s
            """
                .formatted(
                    name,
                    String.join(", ", constants),
                    hasFallbacks ? ", @Fallback " + FALLBACK_CONSTANT : "",
                    hasFallbacks
                        ? "@Fallback record " + FALLBACK_KIND + "() implements Kind {}"
                        : ""));
    for (Declaration record : records.values()) {
      Stream<String> rest = record.carries ? Stream.of("UnknownFields rest") : Stream.empty();
      source.append(
          "  record %s(%s)%s {}%n"
              .formatted(
                  record.name,
                  Stream.concat(record.fields.stream().map(Schema::source), rest)
                      .collect(joining(", ")),
                  kinds().contains(record.name) ? " implements Kind" : ""));
    }
    return source.append("}\n").toString();
  }

  private static String source(Field field) {
    return (field.isMarkedAbsent ? "@MayBeAbsent " : "")
        + (field.isUnordered ? "@Unordered " : "")
        + field.shape.source(false)
        + " "
        + field.name;
  }
}
