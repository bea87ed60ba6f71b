package dev.keelson.objects;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Makes, edits and takes apart values of {@link GeneratedRecords}, by reflection. */
final class Values {
  private static final String[] WORDS = {"mm", "in", "", "Rør", "a", "A"};
  private static final double[] NUMBERS = {0, -0.0, 2, 50.8, 0.1, -3, 1e300, Double.NaN};

  private final Random random;

  Values(Random random) {
    this.random = random;
  }

  /** A random value. Each record in it has an id of its own. */
  Object of(Type type) {
    if (type instanceof ParameterizedType generic) {
      return ofGeneric(generic);
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isRecord()) {
      return construct(
          plain,
          Stream.of(plain.getRecordComponents())
              .map(c -> c.getName().equals("id") ? random.nextInt() : ofField(c))
              .toArray());
    }
    if (plain == UnknownFields.class) {
      return UnknownFields.NONE;
    }
    if (plain.isEnum()) {
      return plain.getEnumConstants()[random.nextInt(2)];
    }
    if (plain.isSealed()) {
      return of(plain.getPermittedSubclasses()[0]);
    }
    return switch (plain.getSimpleName()) {
      case "int", "Integer" -> (Object) random.nextInt(-1, 5);
      case "long", "Long" -> (Object) (random.nextLong() >> random.nextInt(64));
      case "boolean" -> (Object) random.nextBoolean();
      case "double", "Double" -> (Object) NUMBERS[random.nextInt(NUMBERS.length)];
      case "float" -> (Object) (float) NUMBERS[random.nextInt(NUMBERS.length)];
      case "BigDecimal" -> BigDecimal.valueOf(random.nextInt(3) * 50L, random.nextInt(3));
      default -> WORDS[random.nextInt(WORDS.length)];
    };
  }

  private Object ofField(RecordComponent field) {
    boolean nullable =
        field.getGenericType() instanceof Class<?> type
            && !type.isPrimitive()
            && type != UnknownFields.class;
    return nullable && random.nextInt(5) == 0 ? null : of(field.getGenericType());
  }

  private Object ofGeneric(ParameterizedType type) {
    Type[] parts = type.getActualTypeArguments();
    Type raw = type.getRawType();
    int size = random.nextInt(4);
    if (raw.equals(Optional.class)) {
      return size == 0 ? Optional.empty() : Optional.of(of(parts[0]));
    }
    if (raw.equals(Map.class)) {
      Map<Object, Object> map = new LinkedHashMap<>();
      for (int i = 0; i < size; i++) {
        map.put(of(parts[0]), of(parts[1]));
      }
      return map;
    }
    List<Object> items = Stream.generate(() -> of(parts[0])).limit(size).toList();
    return raw.equals(Set.class) ? new LinkedHashSet<>(items) : items;
  }

  /** A record as it is, or with one change somewhere inside it. */
  Object edit(Object record) {
    if (random.nextInt(5) == 0) {
      return record;
    }
    RecordComponent[] fields = record.getClass().getRecordComponents();
    Object[] parts = partsOf(record).toArray();
    int at = random.nextInt(fields.length);
    if (at > 0 && !(parts[at] instanceof UnknownFields)) {
      parts[at] = edit(fields[at].getGenericType(), parts[at]);
    }
    return construct(record.getClass(), parts);
  }

  private Object edit(Type type, Object value) {
    if (random.nextInt(6) == 0) {
      return of(type);
    }
    if (value instanceof Record) {
      return edit(value);
    }
    if (!(type instanceof ParameterizedType generic)) {
      return of(type);
    }
    Type[] parts = generic.getActualTypeArguments();
    if (value instanceof Optional<?> optional) {
      return optional.map(content -> edit(parts[0], content));
    }
    if (value instanceof Map<?, ?> map) {
      Map<Object, Object> edited = new LinkedHashMap<>(map);
      edited.compute(of(parts[0]), (key, old) -> old == null ? of(parts[1]) : edit(parts[1], old));
      return edited;
    }
    List<Object> items = new ArrayList<>((Collection<?>) value);
    int at = random.nextInt(Math.max(1, items.size()));
    switch (items.isEmpty() ? 0 : random.nextInt(4)) {
      case 0 -> items.add(at, of(parts[0]));
      case 1 -> items.remove(at);
      case 2 -> items.set(at, edit(parts[0], items.get(at)));
      default -> Collections.shuffle(items, random);
    }
    return value instanceof Set ? new LinkedHashSet<>(items) : items;
  }

  /** A copy of a value in which each record is the list of its fields. */
  static Object plain(Object value) {
    return switch (value) {
      case Record record -> plain(partsOf(record));
      case Optional<?> optional -> optional.map(Values::plain);
      case List<?> list -> list.stream().map(Values::plain).toList();
      case Set<?> set -> new HashSet<>(set.stream().map(Values::plain).toList());
      case Map<?, ?> map -> {
        Map<Object, Object> copy = new HashMap<>();
        map.forEach((key, item) -> copy.put(key, plain(item)));
        yield copy;
      }
      case null, default -> value;
    };
  }

  /** Does what a careless program might to the collections in a value. */
  static void emptyWhatCanBeChanged(Object value) {
    visit(
        value,
        part -> {
          try {
            if (part instanceof Collection<?> collection) {
              collection.clear();
            } else if (part instanceof Map<?, ?> map) {
              map.clear();
            }
          } catch (UnsupportedOperationException e) {
            // It is immutable, so it is safe to share.
          }
        });
  }

  /** Visits all that is in a value, and then the value. */
  private static void visit(Object value, Consumer<Object> action) {
    Collection<?> parts =
        switch (value) {
          case Record record -> partsOf(record);
          case Optional<?> optional -> optional.stream().toList();
          case Collection<?> collection -> collection;
          case Map<?, ?> map -> map.values();
          case null, default -> List.of();
        };
    parts.forEach(part -> visit(part, action));
    action.accept(value);
  }

  private static List<Object> partsOf(Object record) {
    return Stream.of(record.getClass().getRecordComponents()).map(f -> get(record, f)).toList();
  }

  private static Object get(Object record, RecordComponent field) {
    try {
      Method accessor = field.getAccessor();
      accessor.setAccessible(true);
      return accessor.invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(field.toString(), e);
    }
  }

  private static Object construct(Class<?> type, Object[] fields) {
    try {
      Constructor<?> constructor = type.getDeclaredConstructors()[0];
      constructor.setAccessible(true);
      return constructor.newInstance(fields);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(type.toString(), e);
    }
  }
}
