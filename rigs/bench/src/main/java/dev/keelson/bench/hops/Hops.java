package dev.keelson.bench.hops;

import java.util.Map;
import java.util.TreeMap;

/**
 * Where the time of a step's transactions went.
 *
 * @param profiles by the name of a kind of transaction
 * @param calls by who made them: {@link #ENGINEERS}, {@link #HOT_WRITERS} or {@link #OTHERS}
 */
public record Hops(Map<String, Profile> profiles, Map<String, Calls> calls) {
  public static final Hops NONE = new Hops(Map.of(), Map.of());
  public static final String ENGINEERS = "engineers";
  public static final String HOT_WRITERS = "hot_writers";
  public static final String OTHERS = "others";

  public Hops plus(Hops other) {
    var sum = new Hops(new TreeMap<>(profiles), new TreeMap<>(calls));
    other.profiles.forEach((kind, profile) -> sum.profiles.merge(kind, profile, Profile::plus));
    other.calls.forEach((who, made) -> sum.calls.merge(who, made, Calls::plus));
    return sum;
  }
}
