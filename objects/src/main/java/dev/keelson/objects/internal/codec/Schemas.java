package dev.keelson.objects.internal.codec;

import java.util.Optional;
import java.util.Set;

/**
 * What the codec asks about an application's types. The API answers, since it knows the handles.
 */
public interface Schemas {
  /** The binding of an object's type. */
  SealedBinding bindingOf(Class<?> type);

  /** Refuses a type unless it can be read, and so can all that its references lead to. */
  void checkReachable(Class<?> type);

  /**
   * The stored names of the fields in all that a type leads to, unless some of it is unreadable.
   */
  Optional<Set<String>> reachableFields(Class<?> type);
}
