package dev.keelson.audit.check;

import dev.keelson.audit.record.Rule;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How often each rule was applied and broken, and what the run reached. */
public final class Verdict {
  private static final int EXAMPLES = 4;
  private static final int EXAMPLE_LENGTH = 900;

  private final Map<Rule, Long> applied = new EnumMap<>(Rule.class);
  private final Map<Rule, List<String>> breaches = new EnumMap<>(Rule.class);
  final Map<String, Long> counters = new TreeMap<>();

  boolean require(boolean holds, Rule rule, @Nullable Object... evidence) {
    applied.merge(rule, 1L, Long::sum);
    if (!holds) {
      String text = Arrays.toString(evidence);
      breaches
          .computeIfAbsent(rule, _ -> new ArrayList<>())
          .add(text.substring(0, Math.min(EXAMPLE_LENGTH, text.length())));
    }
    return holds;
  }

  void count(String name, long value) {
    counters.merge(name, value, Long::sum);
  }

  int breachesOf(Rule rule) {
    return breaches.getOrDefault(rule, List.of()).size();
  }

  public boolean isClean() {
    return breaches.isEmpty();
  }

  public void print(PrintStream out) {
    out.println(
        "Reached: "
            + counters.entrySet().stream().filter(counter -> counter.getValue() > 0).toList());
    for (Rule.Group group : Rule.Group.values()) {
      List<Rule> rules = Stream.of(Rule.values()).filter(rule -> rule.group == group).toList();
      out.printf(
          "%-16s %,10d checks %,6d broken%n",
          group,
          rules.stream().mapToLong(rule -> applied.getOrDefault(rule, 0L)).sum(),
          rules.stream().mapToInt(this::breachesOf).sum());
    }
    breaches.forEach(
        (rule, all) -> {
          out.println("BROKEN " + rule + ", " + all.size() + " times");
          all.stream().limit(EXAMPLES).forEach(example -> out.println("    " + example));
        });
  }
}
