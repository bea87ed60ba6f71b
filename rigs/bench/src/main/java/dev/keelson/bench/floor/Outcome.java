package dev.keelson.bench.floor;

import java.util.Locale;
import java.util.Map;

/**
 * The figures of a run of the floor.
 *
 * @param carried whether every transaction was answered within a second of the end
 */
public record Outcome(boolean carried, Map<String, Double> figures) {
  /** One line for people. */
  public String summary() {
    StringBuilder line = new StringBuilder(carried ? "carried" : "NOT carried");
    figures.forEach(
        (name, value) -> line.append(String.format(Locale.ROOT, ", %s %.1f", name, value)));
    return line.toString();
  }
}
