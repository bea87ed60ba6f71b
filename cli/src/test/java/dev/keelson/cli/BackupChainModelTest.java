package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random days of commits, baselines and idleness, each ended by a backup, whole or in parts. */
@Timeout(600)
class BackupChainModelTest extends BackupModelFixture {
  private static final int DAYS = 5;

  /** One night's files, and what a restore up to them must show. */
  private record Night(List<Path> files, State present, Map<String, Kept> kept) {}

  private boolean hasPromoted;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyPrefixOfAChainIsRestoredAsItWas(long seed) throws Exception {
    random.setSeed(new SplittableRandom(seed).nextLong());
    change();
    List<Night> nights = new ArrayList<>();
    for (int day = 0; day < DAYS; day++) {
      boolean isIdle = random.nextBoolean();
      for (int steps = random.nextInt(4); steps > 0; steps--) {
        if (!isIdle && random.nextBoolean()) {
          change();
        } else {
          changeABaseline();
        }
      }
      nights.add(backUp(nights));
    }
    for (int length = 1; length <= DAYS; length++) {
      restoreAndCheck(nights.subList(0, length));
    }
  }

  /** Keeps, moves, drops or renames one, or gives its commit a second name. */
  private void changeABaseline() {
    String name = "baseline " + random.nextInt(6);
    if (kept.containsKey(name)) {
      drop(name);
      if (random.nextBoolean()) {
        return;
      }
    }
    if (!kept.isEmpty() && random.nextInt(3) == 0) {
      String old = pick(kept.keySet());
      keep(name, db.history().commitOf(old));
      if (random.nextBoolean()) {
        drop(old);
      }
    } else {
      keep(name, random.nextBoolean() ? db.history().newest() : pick(past.keySet()));
    }
  }

  private Night backUp(List<Night> earlier) {
    String name = "night-" + earlier.size();
    String[] since =
        earlier.isEmpty()
            ? new String[0]
            : new String[] {"--since=" + pick(earlier.getLast().files())};
    List<Path> files;
    if (random.nextInt(3) == 0) {
      files = List.of(scratch.resolve(name));
      keelson("backup", files, List.of(since), cluster.at()).succeeds();
    } else {
      long commit = db.history().newest();
      files = List.of(part(name, 1, commit, since), part(name, 2, commit, since));
    }
    return new Night(
        files,
        new State(Map.copyOf(present.objects()), Map.copyOf(present.roots())),
        new LinkedHashMap<>(kept));
  }

  private void restoreAndCheck(List<Night> chain) throws Exception {
    List<Path> files = chain.stream().flatMap(night -> night.files.stream()).toList();
    Run verify = keelson("backup", "verify", files);
    verify.succeeds();
    assertThat(verify.err()).doesNotContain("baseline");
    if (chain.getFirst().files.size() > 1 && random.nextBoolean()) {
      restoreApart(
          chain.stream().map(night -> night.files.getFirst()).toList(),
          chain.stream().map(night -> night.files.getLast()).toList());
    } else {
      replaceCluster();
      keelson("restore", files, cluster.at()).succeeds();
    }
    Night last = chain.getLast();
    replace(present.objects(), last.present.objects());
    replace(present.roots(), last.present.roots());
    replace(kept, last.kept);
    if (hasPromoted) {
      // It gives up the restores of other prefixes, which were promoted and then destroyed.
      keelson("promote", GONE, cluster.at()).failsWith("other promoted restores");
      promoteAndCheck("--abandon-later-commits");
    } else {
      promoteAndCheck();
      hasPromoted = true;
    }
  }

  private static <K, V> void replace(Map<K, V> model, Map<K, V> contents) {
    model.clear();
    model.putAll(contents);
  }

  private <T extends Comparable<T>> T pick(Collection<T> choices) {
    return choices.stream().sorted().toList().get(random.nextInt(choices.size()));
  }
}
