package dev.keelson.client.internal.heap;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class HeapMeterTest {
  private record Point(double x, double y, double z) {}

  private record Part(String name, Thread.State state, Point at, List<Point> path, UUID id) {}

  private record Dated(Instant at, LocalDateTime local, Optional<BigDecimal> price) {}

  private record Family(Family parent, List<Family> children) {}

  @SuppressWarnings("UnusedVariable") // Only their types matter.
  private interface Web {
    record A(B b, C c, D d, E e, F f, G g, H h, I i, J j, K k, L l, M m, N n) {}

    record B(A a, C c, D d, E e, F f, G g, H h, I i, J j, K k, L l, M m, N n) {}

    record C(A a, B b, D d, E e, F f, G g, H h, I i, J j, K k, L l, M m, N n) {}

    record D(A a, B b, C c, E e, F f, G g, H h, I i, J j, K k, L l, M m, N n) {}

    record E(A a, B b, C c, D d, F f, G g, H h, I i, J j, K k, L l, M m, N n) {}

    record F(A a, B b, C c, D d, E e, G g, H h, I i, J j, K k, L l, M m, N n) {}

    record G(A a, B b, C c, D d, E e, F f, H h, I i, J j, K k, L l, M m, N n) {}

    record H(A a, B b, C c, D d, E e, F f, G g, I i, J j, K k, L l, M m, N n) {}

    record I(A a, B b, C c, D d, E e, F f, G g, H h, J j, K k, L l, M m, N n) {}

    record J(A a, B b, C c, D d, E e, F f, G g, H h, I i, K k, L l, M m, N n) {}

    record K(A a, B b, C c, D d, E e, F f, G g, H h, I i, J j, L l, M m, N n) {}

    record L(A a, B b, C c, D d, E e, F f, G g, H h, I i, J j, K k, M m, N n) {}

    record M(A a, B b, C c, D d, E e, F f, G g, H h, I i, J j, K k, L l, N n) {}

    record N(A a, B b, C c, D d, E e, F f, G g, H h, I i, J j, K k, L l, M m) {}
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void typesThatAllHoldOneAnotherAreMeasured() {
    var value =
        new Web.A(null, null, null, null, null, null, null, null, null, null, null, null, null);
    assertThat(new HeapMeter(field -> field.trySetAccessible()).measure(value)).isPositive();
  }

  static Stream<Named<IntFunction<Object>>> values() {
    return Stream.of(
        Named.of("a part", n -> part(n)),
        Named.of("wide text", n -> "管".repeat(200) + n),
        Named.of("numbers", n -> IntStream.range(0, 100).mapToObj(i -> i + 0.5).toList()),
        Named.of("a set", n -> new LinkedHashSet<>(attributes(n).values())),
        Named.of("attributes", n -> Collections.unmodifiableMap(attributes(n))),
        Named.of("a sorted map", n -> new TreeMap<>(attributes(n))),
        Named.of("arrays", n -> List.of(new double[50], new Object[] {"a" + n, new int[9]})),
        Named.of("dates and decimals", n -> dated(n)));
  }

  @ParameterizedTest
  @MethodSource("values")
  void aValueCountsAtAboutTheHeapThatItTakes(IntFunction<Object> maker) {
    HeapMeter.OF_CLIENT.measure(maker.apply(0));
    Object[] values = new Object[20_000];
    long before = usedHeap();
    long measured = 0;
    for (int i = 0; i < values.length; i++) {
      values[i] = maker.apply(i);
      measured += HeapMeter.OF_CLIENT.measure(values[i]);
    }
    long real = usedHeap() - before;
    assertThat(values).doesNotContainNull(); // Keeps them alive until here.
    assertThat((double) measured / real).isBetween(0.9, 1.5);
  }

  @Test
  void cyclesAndLongChainsCountOnce() {
    Family root = new Family(null, new ArrayList<>());
    for (int i = 0; i < 1000; i++) {
      root.children.add(new Family(root, new ArrayList<>()));
    }
    assertThat(HeapMeter.OF_CLIENT.measure(root)).isBetween(40_000L, 200_000L);
    Family last = null;
    for (int i = 0; i < 100_000; i++) {
      last = new Family(last, null);
    }
    assertThat(HeapMeter.OF_CLIENT.measure(last))
        .isEqualTo(100_000 * ObjectSizes.instance(Family.class));
  }

  private static Part part(int n) {
    List<Point> path = IntStream.range(0, 12).mapToObj(i -> new Point(i, n, 0)).toList();
    return new Part("part " + n, Thread.State.NEW, new Point(n, 0, 0), path, new UUID(n, n));
  }

  private static Dated dated(int n) {
    return new Dated(
        Instant.ofEpochSecond(n + 1),
        LocalDateTime.of(2000, 1, 1, 1, 1, 1),
        Optional.of(new BigDecimal(BigInteger.ONE.shiftLeft(4000 + n % 7), 2)));
  }

  private static Map<String, String> attributes(int n) {
    Map<String, String> map = new LinkedHashMap<>();
    for (int i = 0; i < 24; i++) {
      map.put("key " + i, "value " + (n + i));
    }
    return map;
  }

  private static long usedHeap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
