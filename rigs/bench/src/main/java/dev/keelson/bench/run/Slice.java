package dev.keelson.bench.run;

import dev.keelson.bench.store.Parallel;
import java.util.stream.IntStream;

/** One of several machines' shares of the work, numbered from 0. */
public record Slice(int index, int count) {
  public static final Slice WHOLE = new Slice(0, 1);

  public Slice {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("a slice is I/N, with I from 0 to N-1");
    }
  }

  public static Slice parse(String text) {
    String[] parts = text.split("/", -1);
    if (!text.matches("\\d{1,6}/\\d{1,6}")) {
      throw new IllegalArgumentException("a slice is I/N, such as 0/10");
    }
    return new Slice(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
  }

  /** Where its share of so many things begins. */
  public int from(int total) {
    return Parallel.share(total, index, count);
  }

  public int to(int total) {
    return Parallel.share(total, index + 1, count);
  }

  /** Its share of the numbers from {@code first} up to {@code end}. */
  public IntStream of(int first, int end) {
    return IntStream.range(first + from(end - first), first + to(end - first));
  }
}
