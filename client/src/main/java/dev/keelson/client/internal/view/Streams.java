package dev.keelson.client.internal.view;

import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Streams whose elements are fetched as they are consumed. */
public final class Streams {
  private Streams() {}

  /** What the source gives before it is first empty. The order holds even in a parallel stream. */
  public static <T> Stream<T> until(Supplier<Optional<T>> source) {
    return StreamSupport.stream(
        new Spliterators.AbstractSpliterator<T>(Long.MAX_VALUE, Spliterator.ORDERED) {
          @Override
          public boolean tryAdvance(Consumer<? super T> action) {
            Optional<T> next = source.get();
            next.ifPresent(action);
            return next.isPresent();
          }
        },
        false);
  }
}
