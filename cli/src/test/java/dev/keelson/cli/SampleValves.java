package dev.keelson.cli;

import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What the samples hold from 0.4.0 on, beside the {@link SampleShip}: typed objects of format 2,
 * with collections inside one another. A release ran this code, so its values must not change.
 */
final class SampleValves {
  static final int VALVES = 100;
  static final Root<Index<Integer, Valve>> BY_FRAME =
      Root.ofIndex("valves", Integer.class, Valve.class);

  enum Medium {
    WATER,
    FUEL,
    AIR
  }

  sealed interface Drive {}

  record Hand() implements Drive {}

  record Motor(Optional<Double> kilowatts, Set<String> feeders) implements Drive {}

  record Seat(String metal, List<Integer> ports) {}

  /** An empty number, flag or character is what makes an object one of format 2. */
  record Valve(
      String tag,
      Optional<Integer> rating,
      Optional<Boolean> tested,
      Character mark,
      String remark,
      float stroke,
      BigDecimal price,
      Medium medium,
      Drive drive,
      List<Drive> spares,
      List<Double> readings,
      List<List<String>> routes,
      Set<String> tags,
      Set<Seat> seats,
      SortedSet<Integer> frames,
      EnumSet<Medium> approved,
      Map<String, Set<Integer>> decks,
      Map<Integer, List<String>> notes,
      SortedMap<Medium, Long> flows) {}

  private SampleValves() {}

  /** A commit that the checkpoint holds. */
  static void build(Keelson db) {
    db.write(
        tx -> {
          Index<Integer, Valve> byFrame =
              tx.root(BY_FRAME, () -> tx.createIndex(Integer.class, Valve.class));
          for (int frame = 0; frame < VALVES; frame++) {
            byFrame.put(tx, frame, tx.create(valve(frame == 0 ? -1 : frame)));
          }
          tx.setMessage("Fit the valves");
        });
  }

  /** A commit that only the log holds. */
  static void refit(Keelson db) {
    db.write(
        tx -> {
          Ref<Valve> first = tx.root(BY_FRAME).get(tx, 0).orElseThrow();
          tx.put(first, valve(0));
          tx.setMessage("Correct the first valve");
        });
  }

  static Valve valve(int frame) {
    boolean bare = frame % 2 == 0;
    Motor motor = new Motor(bare ? Optional.empty() : Optional.of(0.75), ordered("P2", "P1"));
    return new Valve(
        "V-" + frame,
        bare ? Optional.empty() : Optional.of(0),
        bare ? Optional.empty() : Optional.of(false),
        bare ? null : 'x',
        bare ? null : "",
        0.1f * frame,
        new BigDecimal("2.50"),
        Medium.values()[Math.floorMod(frame, 3)],
        frame % 4 == 1 ? new Hand() : motor,
        List.of(motor, new Hand(), motor),
        Arrays.asList(2.5, null, -0.0, 2.5),
        List.of(List.of("b", "a", "b"), List.of()),
        bare ? ordered() : ordered("wet", "aft", "hot"),
        ordered(new Seat("steel", List.of(2, 1)), new Seat("bronze", List.of())),
        new TreeSet<>(List.of(frame + 1, frame)),
        EnumSet.of(Medium.AIR, Medium.WATER),
        Map.of("$main", ordered(3, 1, 2)),
        Map.of(frame, List.of("z", "y")),
        new TreeMap<>(Map.of(Medium.FUEL, Long.MIN_VALUE, Medium.WATER, 0L)));
  }

  @SafeVarargs
  @SuppressWarnings("varargs") // The array is only copied.
  private static <T> Set<T> ordered(T... elements) {
    return new LinkedHashSet<>(Arrays.asList(elements));
  }
}
