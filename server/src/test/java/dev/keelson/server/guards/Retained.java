package dev.keelson.server.guards;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Measures the values that a gateway keeps alive, whatever it counts itself. */
final class Retained {
  private Retained() {}

  static long byGatewayOf(Cluster cluster, int node) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    ArrayDeque<Object> next = new ArrayDeque<>(cluster.node(node).logic().gateways());
    long bytes = 0;
    while (next.poll() instanceof Object object) {
      if (object instanceof byte[] array) {
        bytes += array.length;
      } else {
        partsOf(object).filter(Objects::nonNull).filter(seen::add).forEach(next::add);
      }
    }
    return bytes;
  }

  private static Stream<?> partsOf(Object object) {
    return switch (object) {
      case Object[] array -> Arrays.stream(array);
      case Collection<?> collection -> collection.stream();
      case Map<?, ?> map -> map.values().stream();
      default ->
          object.getClass().getName().matches("dev\\.keelson\\.(server\\.gateway|protocol)\\..*")
              ? Stream.of(object.getClass().getDeclaredFields())
                  .filter(field -> !Modifier.isStatic(field.getModifiers()))
                  .map(field -> valueOf(field, object))
              : Stream.empty();
    };
  }

  private static Object valueOf(Field field, Object object) {
    try {
      field.setAccessible(true);
      return field.get(object);
    } catch (IllegalAccessException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }
}
