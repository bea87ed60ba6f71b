package dev.keelson.client.internal.view;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The roots as an editing session's view has them: with its unsaved changes, and noting each name.
 */
public interface NamedRoots {
  /** The id that has this name, or null. */
  @Nullable Long get(String name);

  /** A new sorted map of all of them. */
  Map<String, Long> all();
}
