package dev.keelson.objects;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the answer to a {@linkplain Keelson#follow followed query} has changed. If the query has
 * failed, the watch has ended, and both methods throw what the query threw.
 */
public final class Matches<T> {
  private final List<Change<T>> present;
  private final List<Ref<T>> gone;
  private final @Nullable RuntimeException failure;

  Matches(List<Change<T>> present, List<Ref<T>> gone, @Nullable RuntimeException failure) {
    this.present = present;
    this.gone = gone;
    this.failure = failure;
  }

  /** The objects that have come into the answer, or have changed and are still in it. */
  public List<Change<T>> present() {
    checkSucceeded();
    return present;
  }

  /** The objects that are no longer in the answer, deleted or not. */
  public List<Ref<T>> gone() {
    checkSucceeded();
    return gone;
  }

  private void checkSucceeded() {
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public String toString() {
    return failure == null ? present + ", and gone: " + gone : failure.toString();
  }
}
