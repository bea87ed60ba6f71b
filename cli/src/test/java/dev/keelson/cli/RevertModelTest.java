package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.UndoRefusedException;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Sum;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs a script, a colleague, undos and reverts at random, against a list of commits that are each
 * in force or not. Weights are few, so later writes often end on an earlier one's value.
 */
class RevertModelTest {
  record Part(int kg, String status) {}

  /**
   * A commit that is no undo.
   *
   * @param gains by part, for one that weighs. Otherwise it sets one part's status
   */
  private record Work(
      long commit, boolean isScripts, long added, Map<Integer, Integer> gains, int approved) {}

  /** An undo or a revert, with the work that it took out of force or put back. */
  private record Reversal(long commit, Set<Work> out, Set<Work> back) {}

  private static final int PARTS = 12;

  @AutoClose final TestDatabase database = TestDatabase.start();
  final Keelson ann = Keelson.of(database.connect(database.options().withName("ann")));
  final Keelson script = Keelson.of(database.connect(database.options().withName("script")));
  final String cluster = "--cluster=" + String.join(",", database.options().addresses());
  final Sum total = ann.update(tx -> tx.createSum());
  final List<Ref<Part>> parts =
      ann.update(
          tx -> IntStream.range(0, PARTS).mapToObj(_ -> tx.create(new Part(0, "new"))).toList());
  final long start = ann.history().newest();

  private final Random random = new Random(0);
  private final List<Work> works = new ArrayList<>();
  private final Set<Work> inForce = new HashSet<>();
  private final List<Reversal> reversals = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("keelson.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theDatabaseHoldsTheCommitsInForce(int seed) {
    random.setSeed(seed);
    run(150);
    assertThat(reversals).filteredOn(each -> !each.back.isEmpty()).isNotEmpty();
  }

  @Test
  void soDoesASumWithThousandsOfAdditions() {
    for (int i = 0; i < 2500; i++) {
      add(i % 10 != 0);
    }
    for (int round = 0; round < 2; round++) {
      revert(start);
      assertThat(undo(reversals.getLast())).isTrue();
      run(15);
    }
  }

  /** Without a sum, only the objects show that a commit was taken back. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noCommitIsTakenBackTwiceThoughItsValueStayed(int seed) {
    random.setSeed(seed);
    for (int step = 0; step < 100; step++) {
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> weighWithoutSum();
        case 3, 4 -> undoSomeWork();
        case 5 -> undoSomeReversal();
        default -> revert(start);
      }
      check("after step " + step);
    }
  }

  /** Goes there and back between two weights. */
  private void weighWithoutSum() {
    int part = random.nextInt(2);
    int gain = ann.<Part>read(view -> view.get(parts.get(part))).kg > 0 ? -1 : 1;
    long commit =
        script.write(tx -> tx.modify(parts.get(part), old -> new Part(old.kg + gain, old.status)));
    note(new Work(commit, true, 0, Map.of(part, gain), -1));
  }

  private void run(int steps) {
    for (int step = 0; step < steps; step++) {
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> weigh(true);
        case 3 -> weigh(false);
        case 4 -> approve();
        case 5 -> add(random.nextBoolean());
        case 6, 7 -> undoSomeWork();
        case 8, 9 -> undoSomeReversal();
        default -> revert(works.isEmpty() || random.nextBoolean() ? start : some(works).commit);
      }
      check("after step " + step);
    }
  }

  private void weigh(boolean isScripts) {
    Map<Integer, Integer> gains = new HashMap<>();
    int direction = random.nextBoolean() ? 1 : -1;
    random.ints(1 + random.nextInt(2), 0, PARTS).forEach(part -> gains.put(part, direction));
    long added = (long) direction * gains.size();
    long commit =
        (isScripts ? script : ann)
            .write(
                tx -> {
                  total.add(tx, added);
                  gains.forEach(
                      (part, gain) ->
                          tx.modify(parts.get(part), old -> new Part(old.kg + gain, old.status)));
                });
    note(new Work(commit, isScripts, added, gains, -1));
  }

  private void approve() {
    int part = random.nextInt(PARTS);
    String status = "approval " + works.size();
    long commit = ann.write(tx -> tx.modify(parts.get(part), old -> new Part(old.kg, status)));
    note(new Work(commit, false, 0, Map.of(), part));
  }

  private void add(boolean isScripts) {
    long amount = random.nextInt(1, 1_000_000);
    long commit = (isScripts ? script : ann).write(tx -> total.add(tx, amount));
    note(new Work(commit, isScripts, amount, Map.of(), -1));
  }

  private void note(Work work) {
    works.add(work);
    inForce.add(work);
  }

  private void undoSomeWork() {
    if (!works.isEmpty()) {
      Work work = some(works);
      boolean isSure = inForce.contains(work) && work.gains.isEmpty() && work.approved < 0;
      assertThat(undo(new Reversal(work.commit, Set.of(), Set.of(work))) || !isSure).isTrue();
    }
  }

  private void undoSomeReversal() {
    if (!reversals.isEmpty()) {
      Reversal reversal = some(reversals);
      boolean isSure = reversal.commit == ann.history().newest();
      assertThat(undo(reversal) || !isSure).isTrue();
    }
  }

  /** Tells whether it was made. Later work on the same parts may refuse it. */
  private boolean undo(Reversal undone) {
    long commit;
    try {
      commit = ann.history().undo(undone.commit);
    } catch (UndoRefusedException refused) {
      return false;
    }
    assertThat(inForce.containsAll(undone.back) && Collections.disjoint(inForce, undone.out))
        .as("Commit %d was in force", undone.commit)
        .isTrue();
    apply(new Reversal(commit, undone.back, undone.out));
    return true;
  }

  private void revert(long since) {
    Set<Work> taken = new HashSet<>();
    Set<Integer> weighedLater = new HashSet<>();
    boolean hasConflict = false;
    for (Work work : works.reversed()) {
      boolean isWanted = work.isScripts && work.commit > since;
      if (!inForce.contains(work)) {
        continue;
      }
      if (isWanted && Collections.disjoint(work.gains.keySet(), weighedLater)) {
        taken.add(work);
      } else {
        hasConflict |= isWanted;
        weighedLater.addAll(work.gains.keySet());
      }
    }
    List<Object> options = List.of("--author=script", "--since", since, "--apply", cluster);
    Run run = keelson("revert", options);
    if (hasConflict) {
      run.failsWith("--keep-conflicts");
      check("after a refusal");
      keelson("revert", options, "--keep-conflicts").succeeds();
    } else if (taken.isEmpty()) {
      run.failsWith("no commit to revert");
    } else {
      run.succeeds();
    }
    if (!taken.isEmpty()) {
      apply(new Reversal(ann.history().newest(), taken, Set.of()));
    }
  }

  private void apply(Reversal reversal) {
    inForce.removeAll(reversal.out);
    inForce.addAll(reversal.back);
    reversals.add(reversal);
  }

  private void check(String when) {
    List<Part> expected = new ArrayList<>(Collections.nCopies(PARTS, new Part(0, "new")));
    for (int i = 0; i < works.size(); i++) {
      Work work = works.get(i);
      if (inForce.contains(work)) {
        work.gains.forEach(
            (n, gain) ->
                expected.set(n, new Part(expected.get(n).kg + gain, expected.get(n).status)));
        if (work.approved >= 0) {
          expected.set(work.approved, new Part(expected.get(work.approved).kg, "approval " + i));
        }
      }
    }
    assertThat(ann.<List<Part>>read(view -> view.getAll(parts))).as(when).isEqualTo(expected);
    assertThat(ann.<Long>read(total::get))
        .as(when)
        .isEqualTo(inForce.stream().mapToLong(Work::added).sum());
  }

  /** Mostly one of the newest. */
  private <T> T some(List<T> all) {
    int among = random.nextInt(4) == 0 ? all.size() : Math.min(4, all.size());
    return all.reversed().get(random.nextInt(among));
  }
}
