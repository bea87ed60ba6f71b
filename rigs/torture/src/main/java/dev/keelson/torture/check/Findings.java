package dev.keelson.torture.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Counts every violation and keeps the first few of each kind. */
final class Findings {
  private static final int EXAMPLES_PER_KIND = 5;

  final Map<Anomaly, Long> counts = new EnumMap<>(Anomaly.class);
  final List<String> examples = new ArrayList<>();

  void add(Anomaly anomaly, Supplier<String> description) {
    if (counts.merge(anomaly, 1L, Long::sum) <= EXAMPLES_PER_KIND) {
      examples.add(anomaly + ": " + description.get());
    }
  }
}
