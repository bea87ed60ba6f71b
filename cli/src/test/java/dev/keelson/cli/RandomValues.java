package dev.keelson.cli;

import dev.keelson.objects.Blob;
import dev.keelson.objects.Ref;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Values of every kind that a field can have, with a liking for the awkward ones. */
final class RandomValues {
  record Target(String name) {}

  sealed interface Value {}

  record Text(String text, char letter, Map<String, String> byName) implements Value {}

  record Numbers(long whole, float single, double real, BigDecimal exact, BigInteger big)
      implements Value {}

  record Times(Instant when, Duration span, LocalDate day, LocalDateTime local, OffsetDateTime at)
      implements Value {}

  record Others(UUID uuid, Blob blob, Thread.State state, Ref<Target> target) implements Value {}

  record Nested(
      List<Value> list,
      Set<String> set,
      Map<BigDecimal, Value> map,
      Optional<Optional<Value>> maybe)
      implements Value {}

  private static final List<String> PIECES =
      List.of(
          "",
          "a",
          "$",
          "$ref",
          "@type",
          "\0",
          "\n",
          "\"",
          "\\",
          "ø",
          "\u0800",
          "\u2028",
          "\uFEFF",
          "\uFFFD",
          "\uFFFF",
          "\uD83D\uDEA2",
          "\uDBFF\uDFFF",
          "007",
          "1e3",
          " ");

  private final Random random;
  private final Ref<Target> target;

  RandomValues(long seed, Ref<Target> target) {
    this.random = new Random(seed);
    this.target = target;
  }

  Value next(int depth) {
    return switch (random.nextInt(depth == 0 ? 4 : 6)) {
      case 0 -> new Text(text(), letter(), map(this::text, this::text));
      case 1 -> new Numbers(whole(), (float) real(), real(), decimal(), big());
      case 2 -> times();
      case 3 -> others();
      default ->
          new Nested(
              several(() -> random.nextInt(9) == 0 ? null : next(depth - 1)),
              new LinkedHashSet<>(several(this::text)),
              map(this::decimal, () -> next(depth - 1)),
              random.nextBoolean()
                  ? Optional.empty()
                  : Optional.of(Optional.ofNullable(random.nextInt(30) == 0 ? null : next(0))));
    };
  }

  private String text() {
    if (random.nextInt(500) == 0) {
      return pick("\uD800", "x\uDC00", "\uDC00\uD800", "y".repeat(9000) + "\uD83D");
    }
    String text = String.join("", several(() -> PIECES.get(random.nextInt(PIECES.size()))));
    return random.nextInt(40) == 0 ? text.repeat(random.nextInt(20_000)) : text;
  }

  private char letter() {
    return (char) random.nextInt(1 << 16);
  }

  private long whole() {
    return pick(Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong() >> random.nextInt(64));
  }

  private double real() {
    return pick(
        Double.longBitsToDouble(random.nextLong()),
        random.nextInt(1000) / 10.0,
        pick(-0.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.MIN_VALUE, 1e23, 2e-3));
  }

  private BigInteger big() {
    BigInteger big = new BigInteger(pick(4, 32, 63, 64, 65, random.nextInt(9000)), random);
    return random.nextBoolean() ? big : big.not();
  }

  private BigDecimal decimal() {
    return new BigDecimal(
        big(), pick(0, 1, random.nextInt(-400, 400), pick(Integer.MIN_VALUE, Integer.MAX_VALUE)));
  }

  private Times times() {
    LocalDate day = pick(LocalDate.MIN, LocalDate.MAX, LocalDate.ofEpochDay(random.nextInt()));
    var local = day.atTime(pick(LocalTime.MIN, LocalTime.MAX, LocalTime.NOON.plusNanos(whole())));
    return new Times(
        pick(Instant.MIN, Instant.MAX, Instant.ofEpochMilli(whole())),
        pick(Duration.ofNanos(whole()), Duration.ofSeconds(whole(), pick(0, 1, 999_999_999))),
        day,
        local,
        local.atOffset(ZoneOffset.ofTotalSeconds(random.nextInt(-64_800, 64_801))));
  }

  private Others others() {
    byte[] bytes = new byte[pick(0, 1, 23, 24, random.nextInt(20_000))];
    random.nextBytes(bytes);
    return new Others(
        new UUID(whole(), whole()), Blob.of(bytes), pick(Thread.State.values()), target);
  }

  private <K, V> Map<K, V> map(Supplier<K> keys, Supplier<V> values) {
    Map<K, V> map = new LinkedHashMap<>();
    several(keys).forEach(key -> map.put(key, values.get()));
    return map;
  }

  private <T> List<T> several(Supplier<T> items) {
    return Stream.generate(items).limit(random.nextInt(4)).toList();
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
