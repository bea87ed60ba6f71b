package dev.keelson.objects;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import javax.tools.ToolProvider;

/**
 * Writes and compiles random families of records.
 *
 * <p>A family is a record {@code R0} with others nested in it, in an older and a newer version. The
 * newer adds fields, whose names begin with {@code added}. Each version comes plain, and busy: with
 * constructors that default, convert, sort and copy. Every record has an {@code id}.
 */
final class GeneratedRecords {
  record Version(Class<?> plain, Class<?> busy) {}

  record Family(int seed, String source, Version older, Version newer) {}

  /** A field, with the statement that a busy constructor has for it. */
  private record Field(String type, String name, String statement) {
    boolean isAdded() {
      return name.startsWith("added");
    }
  }

  private record Shape(String name, boolean carries, List<Field> fields) {}

  private static final int LEVELS = 3;

  /** Types, each with things that a constructor may do to a field {@code $} of it. */
  private static final String[][] FLAT = {
    {"int", "$ = Math.min($, 2);", "$ = $ == 0 ? 7 : $;"},
    {"long", "$ = Math.abs($);"},
    {"boolean", "$ = true;"},
    {"double", "$ = Math.rint($);"},
    {"float", "$ = Math.max($, 1);"},
    {"Integer", "$ = $ == null ? 5 : $;"},
    {"String", "$ = $ == null ? \"none\" : $;", "$ = $ == null ? null : $.toUpperCase();"},
    {"Colour", "$ = $ == null ? Colour.RED : $;"},
    {"java.math.BigDecimal", "$ = $ == null ? null : $.stripTrailingZeros();"},
    {"Optional<Double>", "$ = $.or(() -> Optional.of(1.5));"},
    {"Optional<List<Long>>", "$ = $.map(ArrayList::new);"},
    {"List<Double>", "$ = $.stream().sorted().toList();", "$ = new ArrayList<>($);"},
    {"List<String>", "$ = List.copyOf($);", "$ = $.stream().distinct().toList();"},
    {"List<List<Integer>>", "$ = $.stream().<List<Integer>>map(ArrayList::new).toList();"},
    {"Set<String>", "$ = new TreeSet<>($);", "$ = Set.copyOf($);"},
    {"Map<String, Double>", "$ = new TreeMap<>($);", "$ = Map.copyOf($);"},
    {"Map<Long, String>", "$ = new HashMap<>($);"}
  };

  /** The same for fields that hold a record {@code #}. */
  private static final String[][] NESTING = {
    {"#", ""},
    {"Optional<#>", ""},
    {"List<#>", "$ = new ArrayList<>($);", "$ = List.copyOf($);"},
    {"List<#>", "$ = $.stream().sorted(Comparator.comparing(#::id).reversed()).toList();"},
    {"List<Any#>", "$ = new LinkedList<>($);"},
    {"Set<#>", "$ = new LinkedHashSet<>($);"},
    {"Map<String, #>", "$ = new TreeMap<>($);"},
    {"Map<Integer, List<#>>", "$ = Collections.unmodifiableMap(new TreeMap<>($));"}
  };

  private GeneratedRecords() {}

  /** Adds that many families to a list, and returns the loader of their classes. */
  static URLClassLoader compile(int count, Path folder, List<Family> families) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", System.getProperty("java.class.path")));
    for (int seed = 0; seed < count; seed++) {
      Path file = folder.resolve("F" + seed + ".java");
      arguments.add(Files.writeString(file, source(seed)).toString());
    }
    var compiler = ToolProvider.getSystemJavaCompiler();
    assertThat(compiler.run(null, null, null, arguments.toArray(String[]::new))).isZero();
    var loader = new URLClassLoader(new URL[] {folder.toUri().toURL()});
    for (int seed = 0; seed < count; seed++) {
      String name = "F" + seed + "$";
      families.add(
          new Family(
              seed, source(seed), version(loader, name + "Old"), version(loader, name + "New")));
    }
    return loader;
  }

  private static Version version(ClassLoader loader, String name) {
    try {
      return new Version(loader.loadClass(name + "$R0"), loader.loadClass(name + "Busy$R0"));
    } catch (ClassNotFoundException e) {
      throw new AssertionError(e);
    }
  }

  private static String source(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<Shape> shapes = new ArrayList<>();
    for (int level = 0; level < LEVELS; level++) {
      shapes.add(new Shape("R" + level, random.nextInt(5) > 0, fields(level, random)));
    }
    var source = new StringBuilder("import java.util.*;\nimport dev.keelson.objects.*;\n");
    source.append("class F").append(seed).append(" {\n  enum Colour { RED, GREEN }\n");
    for (String version : List.of("Old", "OldBusy", "New", "NewBusy")) {
      source.append("  interface ").append(version).append(" {\n");
      for (Shape shape : shapes) {
        source.append(declaration(shape, version.startsWith("New"), version.endsWith("Busy")));
      }
      source.append("  }\n");
    }
    return source.append("}\n").toString();
  }

  private static List<Field> fields(int level, Random random) {
    List<Field> fields = new ArrayList<>();
    for (int i = random.nextInt(4); i >= 0; i--) {
      fields.add(field(FLAT, (random.nextInt(3) == 0 ? "added" : "f") + i, "", random));
    }
    for (int i = level + 1 < LEVELS ? random.nextInt(2) : -1; i >= 0; i--) {
      fields.add(field(NESTING, "n" + i, "R" + (level + 1), random));
    }
    if (random.nextBoolean()) {
      String unit = random.nextBoolean() ? "addedUnit" : "unit";
      fields.add(new Field("double", "bore", ""));
      fields.add(
          new Field(
              "String",
              unit,
              "if (!\"mm\".equals($)) { bore *= 25.4; $ = \"mm\"; }".replace("$", unit)));
    }
    Collections.shuffle(fields, random);
    return fields;
  }

  private static Field field(String[][] kinds, String name, String nested, Random random) {
    String[] kind = kinds[random.nextInt(kinds.length)];
    String statement = random.nextInt(4) == 0 ? "" : kind[random.nextInt(1, kind.length)];
    return new Field(
        kind[0].replace("#", nested), name, statement.replace("#", nested).replace("$", name));
  }

  private static String declaration(Shape shape, boolean newer, boolean busy) {
    List<Field> fields = shape.fields.stream().filter(f -> newer || !f.isAdded()).toList();
    return """
        sealed interface Any%1$s {}
        record %1$s(int id%3$s%2$s) implements Any%1$s { public %1$s { %4$s } }
    """
        .formatted(
            shape.name,
            shape.carries ? ", UnknownFields rest" : "",
            fields.stream()
                .map(f -> (f.isAdded() ? ", @MayBeAbsent " : ", ") + f.type + " " + f.name)
                .collect(joining()),
            busy ? fields.stream().map(Field::statement).collect(joining(" ")) : "");
  }
}
