package dev.keelson.simulation.world;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.LogEntry;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A digest of all that has happened, some counts of it, and on request its story. */
public final class Trace {
  private static final int SHOWN_ITEMS = 24;

  private final LongSupplier clock;
  private final @Nullable Consumer<String> narrator;
  private final Map<String, Long> counts = new TreeMap<>();
  private long digest;

  Trace(LongSupplier clock, @Nullable Consumer<String> narrator) {
    this.clock = clock;
    this.narrator = narrator;
  }

  /** Equal for two runs only if they sent and stored the same bytes at the same times. */
  public long digest() {
    return digest;
  }

  public Map<String, Long> counts() {
    return counts;
  }

  public void count(String what, long times) {
    counts.merge(what, times, Long::sum);
  }

  /** Counts and tells something that happened to somebody. */
  public void note(Object who, String what, Object... details) {
    count(what, 1);
    if (narrator != null) {
      tell(who, what, details);
    }
  }

  /** Records a message or a log record. */
  void data(Object who, String verb, int other, Object value, byte[] encoded) {
    digest = (digest * 31 + clock.getAsLong()) * 1_000_003 + Arrays.hashCode(encoded) + other;
    if (narrator != null) {
      tell(who, verb + " " + other, value);
    }
  }

  private void tell(Object who, String what, Object... details) {
    String text = Stream.of(details).map(Trace::describe).collect(Collectors.joining(" "));
    Objects.requireNonNull(narrator)
        .accept("%10.6f %s %s %s".formatted(clock.getAsLong() / 1e6, who, what, text));
  }

  private static String describe(@Nullable Object value) {
    return switch (value) {
      case null -> "null";
      case byte[] bytes -> "<" + bytes.length + " bytes>";
      case long[] numbers -> Arrays.toString(numbers);
      case LogEntry.Data data -> describe(Batch.CODEC.decode(data.bytes()));
      case ObjectSet set -> {
        List<Long> ids = new ArrayList<>();
        set.forEach(ids::add);
        yield describe(ids);
      }
      case List<?> list ->
          list.stream()
              .limit(SHOWN_ITEMS)
              .map(Trace::describe)
              .collect(Collectors.joining(", ", "[", list.size() > SHOWN_ITEMS ? ", ...]" : "]"));
      case Record record ->
          Stream.of(record.getClass().getRecordComponents())
              .map(field -> field.getName() + "=" + describe(valueOf(field, record)))
              .collect(Collectors.joining(" ", record.getClass().getSimpleName() + "(", ")"));
      default -> value.toString();
    };
  }

  private static @Nullable Object valueOf(RecordComponent field, Record record) {
    try {
      return field.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }
}
