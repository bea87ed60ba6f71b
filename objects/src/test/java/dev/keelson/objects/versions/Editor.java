package dev.keelson.objects.versions;

import static dev.keelson.objects.versions.Schema.pick;

import dev.keelson.objects.UnknownFields;
import dev.keelson.objects.versions.Schema.Declaration;
import dev.keelson.objects.versions.Shape.Constant;
import dev.keelson.objects.versions.Shape.Keyed;
import dev.keelson.objects.versions.Shape.Many;
import dev.keelson.objects.versions.Shape.Maybe;
import dev.keelson.objects.versions.Shape.Nested;
import dev.keelson.objects.versions.Shape.Numeric;
import dev.keelson.objects.versions.Shape.Sealed;
import dev.keelson.objects.versions.Shape.Text;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/** Makes and edits one tool's values, as its code might: it rebuilds what it changes. */
final class Editor {
  private static final List<String> WORDS = List.of("", "a", "b", "Rør");

  private static final Map<String, List<Object>> NUMBERS =
      Map.of(
          "int", List.of(0, 1, 2, -3, (1 << 24) + 1),
          "long", List.of(0L, 1L, 2L, 1L << 40, (1L << 53) + 1),
          "float", List.of(0f, 1f, 2f, 0.5f),
          "double", List.of(0d, 1d, 2d, 0.1, 123456.789),
          "BigDecimal",
              Stream.of("0", "1", "2.0", "0.10", "0.10000000000000000001")
                  .<Object>map(BigDecimal::new)
                  .toList());

  private final Schema schema;
  private final ClassLoader loader;
  private final Random random;

  /** Nested records that the tool has read from any object, by name. */
  private final Map<String, List<Object>> clipboard = new HashMap<>();

  /** For each set that an edit made, the one that it began with. */
  private final IdentityHashMap<Object, Object> earlierSets = new IdentityHashMap<>();

  Editor(Schema schema, ClassLoader loader, Random random) {
    this.schema = schema;
    this.loader = loader;
    this.random = random;
  }

  Class<?> type(String name) {
    try {
      return loader.loadClass(schema.name() + "$" + name);
    } catch (ClassNotFoundException e) {
      throw new AssertionError(e);
    }
  }

  void keep(Object record) {
    clipboard
        .computeIfAbsent(record.getClass().getSimpleName(), _ -> new ArrayList<>())
        .add(record);
  }

  Object setBeforeEdit(Object set) {
    return earlierSets.getOrDefault(set, set);
  }

  Object fresh(Shape shape) {
    return switch (shape) {
      case Numeric(String width) -> pick(NUMBERS.get(width), random);
      case Text() -> pick(WORDS, random);
      case Constant() ->
          type("Metal").getEnumConstants()[random.nextInt(schema.constants().size())];
      case Sealed() -> fresh(new Nested(pick(schema.kinds(), random)));
      case Maybe(Shape content) ->
          random.nextInt(8) == 0 ? Optional.empty() : Optional.of(fresh(content));
      case Nested(String name) -> {
        Declaration record = schema.records().get(name);
        var parts = record.fields().stream().map(field -> fresh(field.shape()));
        yield build(
            name,
            Stream.concat(parts, Stream.of(UnknownFields.NONE).limit(record.carries() ? 1 : 0))
                .toList());
      }
      case Many(Shape element, boolean isSet) -> {
        List<Object> items =
            Stream.generate(() -> fresh(element)).limit(random.nextInt(4)).toList();
        yield isSet ? new LinkedHashSet<>(items) : items;
      }
      case Keyed keyed -> {
        Map<Object, Object> map = new LinkedHashMap<>();
        for (int i = random.nextInt(3); i > 0; i--) {
          map.put(key(keyed), fresh(keyed.value()));
        }
        yield map;
      }
    };
  }

  private Object key(Keyed keyed) {
    return keyed.hasTextKeys() ? pick(WORDS, random) : (Object) random.nextInt(4);
  }

  /** A new value, or a record that was read somewhere. */
  private Object freshOrPasted(Shape shape) {
    String name =
        shape instanceof Nested nested
            ? nested.name()
            : shape instanceof Sealed ? pick(schema.kinds(), random) : "";
    return clipboard.containsKey(name) && random.nextBoolean()
        ? pick(clipboard.get(name), random)
        : fresh(shape);
  }

  /** A record with a change to one field, or now and then without its unknown fields. */
  Object edit(Object record) {
    Declaration declared = schema.records().get(record.getClass().getSimpleName());
    List<Object> parts = new ArrayList<>(partsOf(record));
    if (declared.carries() && random.nextInt(20) == 0) {
      parts.set(parts.size() - 1, UnknownFields.NONE);
    } else if (!declared.fields().isEmpty()) {
      int at = random.nextInt(declared.fields().size());
      parts.set(at, edit(declared.fields().get(at).shape(), parts.get(at)));
    }
    return build(declared.name(), parts);
  }

  private Object edit(Shape shape, Object value) {
    if (value == null
        || random.nextInt(8) == 0
        || value.getClass().getSimpleName().equals(Schema.FALLBACK_KIND)) {
      return freshOrPasted(shape);
    }
    return switch (shape) {
      case Nested _, Sealed _ -> edit(value);
      case Maybe(Shape content) -> Optional.of(edit(content, ((Optional<?>) value).orElse(null)));
      case Many many -> editItems(many, (Collection<?>) value);
      case Keyed keyed -> {
        LinkedHashMap<Object, Object> map = new LinkedHashMap<>((Map<?, ?>) value);
        map.compute(
            key(keyed), (_, old) -> random.nextInt(4) == 0 ? null : edit(keyed.value(), old));
        Map<Object, Object> edited =
            random.nextInt(4) == 0 ? new LinkedHashMap<>(map.reversed()) : map;
        earlierSets.put(edited, value);
        yield edited;
      }
      default -> fresh(shape);
    };
  }

  private Object editItems(Many many, Collection<?> before) {
    List<Object> items = new ArrayList<>(before);
    int at = random.nextInt(Math.max(1, items.size()));
    switch (items.isEmpty() ? 0 : random.nextInt(5)) {
      case 0 -> items.add(at, freshOrPasted(many.element()));
      case 1 -> items.remove(at);
      case 2 -> Collections.shuffle(items, random);
      default -> items.set(at, edit(many.element(), items.get(at)));
    }
    if (!many.isSet()) {
      return items;
    }
    Set<Object> set = new LinkedHashSet<>(items);
    earlierSets.put(set, before);
    return set;
  }

  private Object build(String name, List<Object> parts) {
    try {
      return type(name).getConstructors()[0].newInstance(parts.toArray());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }

  static List<Object> partsOf(Object record) {
    List<Object> parts = new ArrayList<>();
    for (var component : record.getClass().getRecordComponents()) {
      try {
        parts.add(component.getAccessor().invoke(record));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError(component.toString(), e);
      }
    }
    return parts;
  }
}
