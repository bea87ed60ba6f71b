package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Commit;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Reverts of commits whose changes cancel out, and what takes those reverts back. */
class CancellingCommitsTest {
  record Part(int kg) {}

  /** Each is on or off. */
  enum Switch {
    KEY,
    ROOT,
    OBJECT,
    OTHER_OBJECT
  }

  private record Work(long commit, boolean isScripts, Map<Switch, Boolean> values) {}

  /** An undo or a revert, with the work that it took out of force or put back. */
  private record Reversal(long commit, Set<Work> out, Set<Work> back) {}

  private static final Root<Ref<Part>> COVER = Root.of("cover", Part.class);

  @AutoClose final TestDatabase database = TestDatabase.start();
  final Keelson ann = Keelson.of(database.connect(database.options().withName("ann")));
  final Keelson script = Keelson.of(database.connect(database.options().withName("script")));
  final String cluster = "--cluster=" + String.join(",", database.options().addresses());
  final Ref<Part> part = ann.update(tx -> tx.create(new Part(0)));
  final Ref<Part> otherPart = ann.update(tx -> tx.create(new Part(0)));
  final Index<Integer, Part> index = ann.update(tx -> tx.createIndex(Integer.class, Part.class));

  private final Random random = new Random(0);
  private final List<Work> works = new ArrayList<>();
  private final Set<Work> inForce = new HashSet<>();
  private final List<Reversal> reversals = new ArrayList<>();

  /** Each of the usual ones has found a fault. */
  static IntStream seeds() {
    Integer count = Integer.getInteger("keelson.seeds");
    return count == null ? IntStream.of(3, 13, 14, 111) : IntStream.range(0, count);
  }

  @ParameterizedTest
  @EnumSource(names = {"KEY", "ROOT", "OBJECT"})
  void theyReturnOnlyOnTopOfWhatTheyFollowed(Switch which) {
    long first = flip(true, which);
    long revert = revertOffAndOn(which);
    long undo = ann.history().undo(first);

    assertThatThrownBy(() -> ann.history().undo(revert))
        .isInstanceOf(UndoRefusedException.class)
        .hasMessageContaining("commit " + undo);
    revertOnly(revert).failsWith("commit " + undo);

    ann.history().undo(undo);
    ann.history().undo(revert);
    assertThat(saved()).containsEntry(which, true).containsEntry(Switch.OTHER_OBJECT, true);
  }

  @ParameterizedTest
  @EnumSource(names = {"KEY", "ROOT", "OBJECT"})
  void oneRevertTakesBackBothTheirRevertAndWhatIsInItsWay(Switch which) {
    long first = flip(true, which);
    long revert = revertOffAndOn(which);
    revertOnly(first).succeeds();

    revert(ann.history().commit(revert).author(), revert, ann.history().newest()).succeeds();
    assertThat(saved()).containsEntry(which, true).containsEntry(Switch.OTHER_OBJECT, true);
  }

  @ParameterizedTest
  @EnumSource(names = {"KEY", "ROOT", "OBJECT"})
  void laterWorkOnWhatCancelledOutStays(Switch which) {
    flip(true, which);
    long revert = revertOffAndOn(which);
    ann.history().undo(flip(false, which));
    flip(false, which);

    ann.history().undo(revert);
    assertThat(saved()).containsEntry(which, false).containsEntry(Switch.OTHER_OBJECT, true);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theDatabaseHoldsTheWorkInForce(int seed) {
    random.setSeed(seed);
    Switch busy = Switch.values()[seed % 3];
    for (int step = 0; step < 120; step++) {
      switch (inForce.size() < 3 ? 0 : random.nextInt(10)) {
        case 0, 1 -> flip(random.nextInt(8) > 0, busy, someSwitch());
        case 2, 3, 4 -> revertSomeWork();
        case 5 -> undoSomeWork();
        default -> takeBackSomeReversal();
      }
      assertThat(saved()).as(this::story).isEqualTo(expected());
    }
    assertThat(reversals).filteredOn(each -> !each.back.isEmpty()).isNotEmpty();
  }

  /** The commits also change another object, so the revert has something to write. */
  private long revertOffAndOn(Switch which) {
    revert("script", flip(true, which), flip(true, which, Switch.OTHER_OBJECT)).succeeds();
    return ann.history().newest();
  }

  private Switch someSwitch() {
    return Switch.values()[random.nextInt(Switch.values().length)];
  }

  private long flip(boolean isScripts, Switch... switches) {
    Map<Switch, Boolean> values = saved();
    values.keySet().retainAll(List.of(switches));
    values.replaceAll((_, isOn) -> !isOn);
    long commit =
        (isScripts ? script : ann).write(tx -> values.forEach((one, isOn) -> set(tx, one, isOn)));
    works.add(new Work(commit, isScripts, values));
    inForce.add(works.getLast());
    return commit;
  }

  private void revertSomeWork() {
    long first = someWorkInForce().commit;
    Set<Work> taken =
        inForce.stream()
            .filter(work -> work.isScripts && work.commit >= first)
            .collect(Collectors.toSet());
    if (revert("script", first, ann.history().newest()).exitCode() == 0) {
      note(taken, Set.of());
    }
  }

  private void undoSomeWork() {
    Work work = someWorkInForce();
    if (undo(work.commit)) {
      note(Set.of(work), Set.of());
    }
  }

  private Work someWorkInForce() {
    return some(works.stream().filter(inForce::contains).toList());
  }

  private void takeBackSomeReversal() {
    if (!reversals.isEmpty()) {
      Reversal reversal = some(reversals);
      long newest = ann.history().newest();
      if (random.nextInt(4) == 0) {
        revertOnly(reversal.commit);
      } else {
        undo(reversal.commit);
      }
      if (ann.history().newest() > newest) {
        note(/* out= */ reversal.back, /* back= */ reversal.out);
      }
    }
  }

  private boolean undo(long commit) {
    try {
      return ann.history().undo(commit) != Commit.NONE;
    } catch (UndoRefusedException refused) {
      assertThat(commit).as("%s", refused).isLessThan(ann.history().newest());
      return false;
    }
  }

  private Run revertOnly(long commit) {
    return revert(ann.history().commit(commit).author(), commit, commit);
  }

  private Run revert(String author, long first, long last) {
    return keelson(
        "revert", "--author", author, "--since", first - 1, "--until", last, "--apply", cluster);
  }

  private void note(Set<Work> out, Set<Work> back) {
    assertThat(inForce.containsAll(out) && Collections.disjoint(inForce, back))
        .as(this::story)
        .isTrue();
    inForce.removeAll(out);
    inForce.addAll(back);
    reversals.add(new Reversal(ann.history().newest(), out, back));
  }

  private String story() {
    return ann.history()
        .commitsAfter(0)
        .map(commit -> commit.number() + " " + commit.message() + valuesOf(commit.number()))
        .collect(Collectors.joining("\n"));
  }

  private String valuesOf(long commit) {
    return works.stream()
        .filter(work -> work.commit == commit)
        .map(work -> work.values.toString())
        .collect(Collectors.joining());
  }

  private Map<Switch, Boolean> expected() {
    Map<Switch, Boolean> values = new EnumMap<>(Switch.class);
    List.of(Switch.values()).forEach(each -> values.put(each, false));
    works.stream().filter(inForce::contains).forEach(work -> values.putAll(work.values));
    return values;
  }

  private Map<Switch, Boolean> saved() {
    Map<Switch, Boolean> values = new EnumMap<>(Switch.class);
    List.of(Switch.values()).forEach(each -> values.put(each, ann.read(view -> isOn(view, each))));
    return values;
  }

  private boolean isOn(ObjectView view, Switch which) {
    return switch (which) {
      case KEY -> index.get(view, 1).isPresent();
      case ROOT -> view.findRoot(COVER).isPresent();
      case OBJECT -> view.get(part).kg > 0;
      case OTHER_OBJECT -> view.get(otherPart).kg > 0;
    };
  }

  private void set(ObjectTransaction tx, Switch which, boolean isOn) {
    switch (which) {
      case KEY -> {
        var _ = isOn ? index.put(tx, 1, part) : index.remove(tx, 1);
      }
      case ROOT -> {
        if (isOn) {
          tx.setRoot(COVER, part);
        } else {
          tx.raw().removeRoot("cover");
        }
      }
      case OBJECT -> tx.modify(part, _ -> new Part(isOn ? 1 : 0));
      case OTHER_OBJECT -> tx.modify(otherPart, _ -> new Part(isOn ? 1 : 0));
    }
  }

  /** One of the newest. */
  private <T> T some(List<T> all) {
    return all.reversed().get(random.nextInt(Math.min(3, all.size())));
  }
}
