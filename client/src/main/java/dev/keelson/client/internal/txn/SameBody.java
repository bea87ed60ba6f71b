package dev.keelson.client.internal.txn;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tells a repeat of a body from another body. A loop makes a new lambda each time round. */
public final class SameBody {
  private static final int DEPTH = 8;

  private SameBody() {}

  /**
   * Whether they are equal, or come of one lambda, anonymous class or record, and hold the same
   * values. False if that cannot be seen.
   */
  static boolean holds(Object first, Object second) {
    return holds(first, second, field -> false);
  }

  /**
   * The same for another module, to which an application may have opened its packages.
   *
   * @param opener tries to make a field accessible, with that module's rights
   */
  public static boolean holds(Object first, Object second, Predicate<Field> opener) {
    return holds(first, second, opener, DEPTH);
  }

  private static boolean holds(
      @Nullable Object first, @Nullable Object second, Predicate<Field> opener, int depth) {
    if (Objects.equals(first, second)) {
      return true;
    } else if (first == null || second == null || depth == 0) {
      return false;
    }
    Class<?> type = first.getClass();
    boolean onlyCaptures =
        type.isRecord()
            || ((type.isHidden() || type.isAnonymousClass())
                && type.getSuperclass() == Object.class);
    if (type != second.getClass() || !onlyCaptures) {
      return false;
    }
    try {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())
            && !((field.trySetAccessible() || opener.test(field))
                && holds(field.get(first), field.get(second), opener, depth - 1))) {
          return false;
        }
      }
      return true;
    } catch (IllegalAccessException e) {
      return false;
    }
  }
}
