package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A script and a colleague set and remove a few keys and a root, while the index splits and joins
 * around them. A revert is refused exactly if the colleague's work in force follows the script's.
 */
class RevertLinksTest {
  record Part(int number) {}

  private record Work(long commit, boolean isScripts, int key, boolean sets) {}

  /** Stands for the root. */
  private static final int ROOT = 0;

  private static final int GAP = 1000;
  private static final int KEYS = 5;

  @AutoClose final TestDatabase database = TestDatabase.start();
  final Keelson ann = Keelson.of(database.connect(database.options().withName("ann")));
  final Keelson script = Keelson.of(database.connect(database.options().withName("script")));
  final String cluster = "--cluster=" + String.join(",", database.options().addresses());
  final Ref<Part> part = ann.update(tx -> tx.create(new Part(1)));
  final Index<Integer, Part> index = ann.update(tx -> tx.createIndex(Integer.class, Part.class));
  final long start = ann.history().newest();

  private final List<Work> inForce = new ArrayList<>();
  private final Set<String> outcomes = new HashSet<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("keelson.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theLinksAreThoseOfTheWorkInForce(int seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 150; step++) {
      int key = GAP * random.nextInt(KEYS);
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> toggle(true, key);
        case 3 -> toggle(false, key);
        case 4 -> IntStream.range(0, 2).forEach(_ -> toggle(false, key));
        case 5, 6 -> fillOrEmpty(key + 1, random.nextInt(GAP), random.nextBoolean());
        default -> revert();
      }
      assertThat(saved()).as("step %d", step).isEqualTo(expected());
    }
    assertThat(outcomes).containsExactlyInAnyOrder("reverted", "refused");
  }

  private void toggle(boolean isScripts, int key) {
    boolean sets = !expected().contains(key);
    long commit = (isScripts ? script : ann).write(tx -> set(tx, key, sets));
    inForce.add(new Work(commit, isScripts, key, sets));
  }

  private void fillOrEmpty(int first, int count, boolean sets) {
    ann.write(tx -> IntStream.range(first, first + count).forEach(key -> set(tx, key, sets)));
  }

  private void set(ObjectTransaction tx, int key, boolean sets) {
    if (key != ROOT) {
      var _ = sets ? index.put(tx, key, part) : index.remove(tx, key);
    } else if (sets) {
      tx.raw().setRoot("cover", part.id());
    } else {
      tx.raw().removeRoot("cover");
    }
  }

  /** After a refusal, undoes what is in the way, and all that follows it on the same keys. */
  private void revert() {
    Map<Integer, Long> firstOfScript = new HashMap<>();
    Set<Integer> blocked = new HashSet<>();
    for (Work work : inForce) {
      if (work.isScripts) {
        firstOfScript.putIfAbsent(work.key, work.commit);
      } else if (firstOfScript.containsKey(work.key)) {
        blocked.add(work.key);
      }
    }
    List<Object> options = List.of("--author=script", "--since", start, "--apply", cluster);
    if (!blocked.isEmpty()) {
      keelson("revert", options).failsWith("Changed since");
      outcomes.add("refused");
      for (Work work : List.copyOf(inForce).reversed()) {
        if (blocked.contains(work.key) && work.commit > firstOfScript.getOrDefault(work.key, 0L)) {
          ann.history().undo(work.commit);
          inForce.remove(work);
        }
      }
    }
    if (inForce.removeIf(Work::isScripts)) {
      keelson("revert", options).succeeds();
      outcomes.add("reverted");
    }
  }

  private Set<Integer> expected() {
    Set<Integer> keys = new HashSet<>();
    for (Work work : inForce) {
      var _ = work.sets ? keys.add(work.key) : keys.remove(work.key);
    }
    return keys;
  }

  private Set<Integer> saved() {
    return ann.read(
        view -> {
          Set<Integer> keys = new HashSet<>();
          index
              .entries(view)
              .map(Map.Entry::getKey)
              .filter(key -> key % GAP == 0)
              .forEach(keys::add);
          view.raw().root("cover").ifPresent(_ -> keys.add(ROOT));
          return keys;
        });
  }
}
