package dev.keelson.bench.load;

import dev.keelson.bench.ship.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Gathers {@link Evidence} from many threads. */
final class Findings {
  private final LongAdder writes = new LongAdder();
  private final LongAdder weight = new LongAdder();
  private final LongAdder writesInDoubt = new LongAdder();
  private final List<String> examples = new ArrayList<>();
  private long violations;
  private double seconds;

  void written(long object, int times) {
    writes.add(times);
    weight.add(times * Part.weight(object));
  }

  void inDoubt(int objects) {
    writesInDoubt.add(objects);
  }

  synchronized void lasted(double loadSeconds) {
    seconds = Math.max(seconds, loadSeconds);
  }

  synchronized void violation(String what) {
    if (violations++ < Evidence.EXAMPLES) {
      examples.add(what);
    }
  }

  synchronized Evidence evidence() {
    return new Evidence(
        writes.sum(),
        weight.sum(),
        writesInDoubt.sum(),
        seconds,
        violations,
        List.copyOf(examples));
  }
}
