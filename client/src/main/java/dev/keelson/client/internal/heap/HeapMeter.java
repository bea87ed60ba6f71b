package dev.keelson.client.internal.heap;

import dev.keelson.client.Database;
import dev.keelson.client.Decoder;
import dev.keelson.client.View;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Measures the heap that a decoded value holds, by following its fields.
 *
 * <p>It runs after every decode, so what the types settle is worked out once for each class: a
 * field whose type has one size is never loaded, and a list of such a type is never walked. A value
 * is first walked as a tree, which counts a part as often as it is reached. Only one that proves
 * very deep or very large, as one with a cycle does, is walked again with a record of what was
 * seen.
 *
 * <p>The JDK's classes hide their fields, so their contents are reached through their methods.
 */
public final class HeapMeter {
  /** Sees the classes that are on the class path, or open to the client's module. */
  public static final HeapMeter OF_CLIENT = new HeapMeter(field -> field.trySetAccessible());

  private static final int TREE_DEPTH = 64;

  /** A walk ends after this many objects, and what lies beyond is not counted. */
  private static final int MOST_OBJECTS = 1 << 22;

  private static final long VARIES = -1;

  /** Whoever points at one of these does not keep it alive. */
  private static final List<Class<?>> SHARED =
      List.of(Enum.class, Class.class, ZoneId.class, Decoder.class, View.class, Database.class);

  /**
   * A field that must be loaded.
   *
   * @param elementBytes the size of each element, if it is a collection and they have just one
   */
  private record Link(Field field, long elementBytes) {}

  /**
   * What all instances of a class have in common.
   *
   * @param hidden whether it has contents in fields that cannot be read
   */
  private record Shape(long bytes, Link[] links, boolean hidden) {}

  private final Predicate<Field> opener;

  private final ClassValue<Shape> shapes =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          return shapeOf(type, new HashMap<>());
        }
      };

  /** The opener makes a field accessible if it can. Its module decides which classes are seen. */
  public HeapMeter(Predicate<Field> opener) {
    this.opener = opener;
  }

  public long measure(Object value) {
    Walk tree = new Walk();
    tree.reach(value, 0);
    return tree.cutShort ? new GraphWalk().measure(value) : tree.bytes;
  }

  private Shape shapeOf(Class<?> type, Map<Class<?>, Long> known) {
    if (isShared(type)) {
      return new Shape(0, new Link[0], false);
    } else if (type == FixedList.class) {
      return new Shape(ObjectSizes.instance(type), new Link[0], true); // As the JDK's lists.
    }
    long bytes = ObjectSizes.instance(type);
    List<Link> links = new ArrayList<>();
    boolean hidden = false;
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      for (Field field : owner.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers()) || field.isSynthetic()) {
          continue;
        }
        long fixed = fixedBytes(field.getGenericType(), known);
        if (fixed != VARIES) {
          bytes += fixed;
        } else if (opener.test(field)) {
          links.add(new Link(field, elementBytes(field, known)));
        } else {
          hidden = true;
        }
      }
    }
    return new Shape(bytes, links.toArray(Link[]::new), hidden);
  }

  /** The size that every value of a declared type has, or {@link #VARIES}. */
  private long fixedBytes(Type declared, Map<Class<?>, Long> known) {
    Type raw = declared instanceof ParameterizedType generic ? generic.getRawType() : declared;
    if (!(raw instanceof Class<?> type) || type.isArray()) {
      return VARIES;
    } else if (type.isPrimitive() || isShared(type)) {
      return 0;
    } else if (!Modifier.isFinal(type.getModifiers())) {
      return VARIES;
    }
    // One that is met again while it is worked out holds itself, so its size varies.
    if (known.putIfAbsent(type, VARIES) instanceof Long bytes) {
      return bytes;
    }
    Shape shape = shapeOf(type, known);
    long bytes = shape.hidden || shape.links.length > 0 ? VARIES : shape.bytes;
    known.put(type, bytes);
    return bytes;
  }

  private long elementBytes(Field field, Map<Class<?>, Long> known) {
    return (field.getType() == List.class || field.getType() == Set.class)
            && field.getGenericType() instanceof ParameterizedType generic
        ? fixedBytes(generic.getActualTypeArguments()[0], known)
        : VARIES;
  }

  private static boolean isShared(Class<?> type) {
    return SHARED.stream().anyMatch(kind -> kind.isAssignableFrom(type));
  }

  private class Walk {
    long bytes;
    int objects;
    boolean cutShort;

    void reach(@Nullable Object value, int depth) {
      if (value instanceof String text) {
        bytes += ObjectSizes.string(text);
      } else if (value != null && !cutShort) {
        cutShort = depth > TREE_DEPTH || ++objects > MOST_OBJECTS;
        add(value, VARIES, depth + 1);
      }
    }

    final void add(Object value, long elementBytes, int depth) {
      Class<?> type = value.getClass();
      if (type.isArray()) {
        bytes += ObjectSizes.array(type.getComponentType(), Array.getLength(value));
        for (int i = 0; value instanceof Object[] all && i < all.length; i++) {
          reach(all[i], depth);
        }
        return;
      }
      Shape shape = shapes.get(type);
      bytes += shape.bytes;
      for (Link link : shape.links) {
        Object part = load(link.field, value);
        if (part != null && link.elementBytes != VARIES && shapes.get(part.getClass()).hidden) {
          add(part, link.elementBytes, depth);
        } else {
          reach(part, depth);
        }
      }
      if (shape.hidden) {
        addHidden(value, elementBytes, depth);
      }
    }

    @SuppressWarnings("IfChainToSwitch") // A switch on interfaces is several times slower.
    private void addHidden(Object value, long elementBytes, int depth) {
      if (value instanceof Collection<?> values) {
        bytes += ObjectSizes.collection(values);
        if (elementBytes != VARIES) {
          bytes += values.size() * elementBytes;
        } else {
          values.forEach(element -> reach(element, depth));
        }
      } else if (value instanceof Map<?, ?> entries) {
        bytes += ObjectSizes.map(entries);
        entries.forEach(
            (key, element) -> {
              reach(key, depth);
              reach(element, depth);
            });
      } else if (value instanceof Optional<?> optional) {
        reach(optional.orElse(null), depth);
      } else if (value instanceof BigDecimal number) {
        reach(number.unscaledValue(), depth);
      } else {
        bytes += hiddenArrayBytes(value);
      }
    }
  }

  /** Counts each object once, and needs no stack. */
  private final class GraphWalk extends Walk {
    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    private final ArrayDeque<Object> due = new ArrayDeque<>();

    long measure(Object value) {
      reach(value, 0);
      while (due.poll() instanceof Object next) {
        add(next, VARIES, 0);
      }
      return bytes;
    }

    @Override
    void reach(@Nullable Object value, int depth) {
      if (value instanceof String text) {
        bytes += ObjectSizes.string(text);
      } else if (value != null && seen.size() < MOST_OBJECTS && seen.add(value)) {
        due.add(value);
      }
    }
  }

  private static long hiddenArrayBytes(Object value) {
    return switch (value) {
      case BigInteger number -> ObjectSizes.bytes(number.bitLength() / Byte.SIZE + Integer.BYTES);
      case BitSet bits -> ObjectSizes.bytes(bits.size() / Byte.SIZE);
      case ByteBuffer buffer -> ObjectSizes.bytes(buffer.capacity());
      case Buffer buffer -> ObjectSizes.bytes((long) buffer.capacity() * Long.BYTES);
      case CharSequence text -> ObjectSizes.bytes(2L * text.length());
      default -> 0;
    };
  }

  private static @Nullable Object load(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError("A field that was opened cannot be read: " + field, e);
    }
  }
}
