package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/**
 * Random programs against an oracle that knows what each hanger stands for. An edit hangs some,
 * later edits use the references that it returned, and a colleague changes the plan once or twice.
 * The references are also used after each redo. That must give what the oracle has, or be refused
 * for a reason that the oracle knows.
 */
class RedoModelTest {
  enum Kind {
    MEMORY,
    FILE,
    ALTERNATIVE
  }

  enum Home {
    LIST,
    SET,
    INDEX,
    TABLE
  }

  enum Op {
    STRENGTHEN,
    STRENGTHEN_IF_IT_EXISTS,
    STRENGTHEN_ALL,
    REMOVE,
    COUNT_IF_AT_HOME,
    UNRELATED
  }

  record Plan(int revision, List<Integer> frames) {}

  record Hanger(int label, int strength) {}

  record Route(List<Ref<Hanger>> hangers) {}

  record Count(int n) {}

  /** A hanger that the first edit makes. Its label may say nothing of its meaning. */
  private record Made(int meaning, int label, int frame) {}

  private record Step(Op op, int meaning) {}

  private static final int PROGRAMS = Integer.getInteger("keelson.seeds", 60);

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  @TempDir Path folder;

  @CartesianTest
  void aRedoIsRightOrRefused(
      @CartesianTest.Enum Kind kind, @Values(booleans = {false, true}) boolean isKeyed) {
    int redone = 0;
    for (int seed : new SplittableRandom(kind.name().hashCode()).ints(PROGRAMS).toArray()) {
      String name = isKeyed + "-" + seed;
      try (ObjectEditingSession session =
          switch (kind) {
            case MEMORY -> ann.edit();
            case FILE -> ann.edit(folder.resolve(name));
            case ALTERNATIVE -> ann.alternative(name);
          }) {
        redone += new Program(seed, isKeyed, session).play() ? 1 : 0;
      }
    }
    assertThat(redone).isBetween(isKeyed ? PROGRAMS * 3 / 4 : 0, isKeyed ? PROGRAMS : 0);
  }

  private final class Program {
    private final int seed;
    private final boolean isKeyed;
    private final ObjectEditingSession session;
    private final SplittableRandom random;
    private final Home home;
    private final int takes;
    private final int stores;
    private final boolean meansFrame;
    private final List<Step> steps = new ArrayList<>();

    private final Ref<Plan> plan = bob.update(tx -> tx.create(new Plan(0, List.of())));
    private final Ref<Route> route = bob.update(tx -> tx.create(new Route(List.of())));
    private final Ref<Count> count = bob.update(tx -> tx.create(new Count(0)));
    private final RefSet<Hanger> set = bob.update(tx -> tx.createSet(Hanger.class));
    private final Table<Hanger> table = bob.update(tx -> tx.createTable(Hanger.class));
    private final Index<Integer, Hanger> index =
        bob.update(tx -> tx.createIndex(Integer.class, Hanger.class));

    Program(int seed, boolean isKeyed, ObjectEditingSession session) {
      this.seed = seed;
      this.isKeyed = isKeyed;
      this.session = session;
      random = new SplittableRandom(seed);
      home = pick(List.of(Home.values()));
      takes = random.nextInt(3);
      stores = random.nextInt(3);
      meansFrame = random.nextBoolean();
    }

    /** Returns whether every redo was accepted. After a refusal, the user saves what there is. */
    boolean play() {
      List<Integer> first =
          random.ints(1, 8).distinct().limit(random.nextInt(1, 5)).sorted().boxed().toList();
      setPlan(first);
      Map<Integer, Ref<Hanger>> held = session.update("hang", this::hang);
      List<Integer> frames = first;
      use(held, frames);
      boolean isRedone = true;
      for (int redos = random.nextInt(1, 3); isRedone && redos > 0; redos--) {
        List<Integer> next = changed(first);
        setPlan(next);
        isRedone = redo(frames, next);
        if (isRedone) {
          frames = next;
        } else {
          session.clashes().forEach(session::keepMine);
        }
        use(held, frames);
      }
      session.save();
      checkSaved(frames);
      return isRedone;
    }

    /** Makes some edits with references from the first run. */
    private void use(Map<Integer, Ref<Hanger>> held, List<Integer> frames) {
      for (int n = random.nextInt(3); n > 0; n--) {
        Op op = pick(List.of(Op.values()));
        int meaning = pick(held.keySet().stream().sorted().toList());
        try {
          session.write(op.name(), tx -> apply(tx, op, Objects.requireNonNull(held.get(meaning))));
          steps.add(new Step(op, meaning));
        } catch (NoSuchObjectException refused) {
          assertThat(op).as("%s: %s", this, refused).isEqualTo(Op.STRENGTHEN);
          assertThat(made(frames)).as("%s", this).noneMatch(one -> one.meaning == meaning);
        }
      }
    }

    private boolean redo(List<Integer> former, List<Integer> frames) {
      Set<Integer> meanings = meanings(frames);
      boolean mustRefuse =
          !isKeyed
              || mayMissASuccessor(former, frames)
              || steps.stream()
                  .anyMatch(step -> step.op == Op.STRENGTHEN && !meanings.contains(step.meaning));
      List<Edit> edits = session.edits();
      try {
        session.redo(session.clashes());
      } catch (NoSuchObjectException refused) {
        assertThat(mustRefuse).as("%s: %s", this, refused).isTrue();
        assertThat(session.edits()).as("%s", this).isEqualTo(edits);
        return false;
      }
      assertThat(mustRefuse).as("%s", this).isFalse();
      return true;
    }

    /**
     * Whether a step touched a hanger whose key goes, and touches none of those whose keys come.
     */
    private boolean mayMissASuccessor(List<Integer> former, List<Integer> frames) {
      Set<Integer> gained = meanings(frames);
      gained.removeAll(meanings(former));
      List<Set<Integer>> before = touched(former);
      List<Set<Integer>> after = touched(frames);
      return !gained.isEmpty()
          && IntStream.range(0, steps.size())
              .anyMatch(
                  n ->
                      !meanings(frames).containsAll(before.get(n))
                          && Collections.disjoint(after.get(n), gained));
    }

    /** For each step, the hangers that it changes or removes. */
    private List<Set<Integer>> touched(List<Integer> frames) {
      Set<Integer> atHome = meanings(frames);
      List<Set<Integer>> all = new ArrayList<>();
      for (Step step : steps) {
        all.add(
            switch (step.op) {
              case STRENGTHEN, STRENGTHEN_IF_IT_EXISTS ->
                  meanings(frames).contains(step.meaning) ? Set.of(step.meaning) : Set.of();
              case STRENGTHEN_ALL -> Set.copyOf(atHome);
              case REMOVE -> atHome.remove(step.meaning) ? Set.of(step.meaning) : Set.of();
              case COUNT_IF_AT_HOME, UNRELATED -> Set.of();
            });
      }
      return all;
    }

    private Set<Integer> meanings(List<Integer> frames) {
      return new HashSet<>(made(frames).stream().map(Made::meaning).toList());
    }

    private void checkSaved(List<Integer> frames) {
      Map<Integer, Hanger> atHome = new HashMap<>();
      made(frames).forEach(one -> atHome.put(one.meaning, new Hanger(one.label, 0)));
      int counted = 0;
      for (Step step : steps) {
        switch (step.op) {
          case STRENGTHEN, STRENGTHEN_IF_IT_EXISTS ->
              atHome.computeIfPresent(step.meaning, (_, old) -> stronger(old, 1));
          case STRENGTHEN_ALL -> atHome.replaceAll((_, old) -> stronger(old, 10));
          case REMOVE -> atHome.remove(step.meaning);
          case COUNT_IF_AT_HOME -> counted += atHome.containsKey(step.meaning) ? 1 : 0;
          case UNRELATED -> {}
        }
      }
      assertThat(bob.<List<Hanger>>read(view -> view.getAll(all(view))))
          .as("%s", this)
          .containsExactlyInAnyOrderElementsOf(atHome.values());
      assertThat(bob.read(view -> view.get(count)).n).as("%s", this).isEqualTo(counted);
    }

    private Map<Integer, Ref<Hanger>> hang(ObjectTransaction tx) {
      Map<Integer, Ref<Hanger>> byMeaning = new HashMap<>();
      for (Made one : made(tx.get(plan).frames)) {
        ObjectTransaction in = isKeyed ? tx.keyed(one.meaning) : tx;
        Hanger value = new Hanger(one.label, 0);
        Ref<Hanger> hanger = home == Home.TABLE ? table.create(in, value) : in.create(value);
        byMeaning.put(one.meaning, hanger);
        switch (home) {
          case LIST -> tx.modify(route, _ -> new Route(List.copyOf(byMeaning.values())));
          case SET -> set.add(tx, hanger);
          case INDEX -> index.put(tx, one.frame, hanger);
          case TABLE -> {}
        }
      }
      return byMeaning;
    }

    private void apply(ObjectTransaction tx, Op op, Ref<Hanger> held) {
      switch (op) {
        case STRENGTHEN -> tx.modify(held, old -> stronger(old, 1));
        case STRENGTHEN_IF_IT_EXISTS ->
            tx.find(held).ifPresent(_ -> tx.modify(held, old -> stronger(old, 1)));
        case STRENGTHEN_ALL -> all(tx).forEach(each -> tx.modify(each, old -> stronger(old, 10)));
        case REMOVE -> remove(tx, held);
        case COUNT_IF_AT_HOME -> {
          if (all(tx).contains(held)) {
            tx.modify(count, old -> new Count(old.n + 1));
          }
        }
        case UNRELATED -> tx.create(new Count(0));
      }
    }

    private void remove(ObjectTransaction tx, Ref<Hanger> held) {
      switch (home) {
        case LIST ->
            tx.modify(
                route,
                old -> new Route(old.hangers.stream().filter(each -> !each.equals(held)).toList()));
        case SET -> set.remove(tx, held);
        case INDEX ->
            index.entries(tx).filter(entry -> entry.getValue().equals(held)).toList().stream()
                .forEach(entry -> index.remove(tx, entry.getKey()));
        case TABLE -> {
          if (all(tx).contains(held)) {
            table.remove(tx, held);
          }
        }
      }
    }

    private List<Ref<Hanger>> all(ObjectView view) {
      return switch (home) {
        case LIST -> view.get(route).hangers;
        case SET -> set.stream(view).toList();
        case INDEX -> index.entries(view).map(Map.Entry::getValue).toList();
        case TABLE -> table.all(view).toList();
      };
    }

    private List<Made> made(List<Integer> all) {
      List<Integer> frames =
          takes == 0 ? all : List.of(takes == 1 ? all.getFirst() : all.getLast());
      return IntStream.range(0, frames.size())
          .mapToObj(
              n ->
                  new Made(
                      meansFrame ? frames.get(n) : n,
                      List.of(n, 0, frames.get(n)).get(stores),
                      frames.get(n)))
          .toList();
    }

    private List<Integer> changed(List<Integer> frames) {
      return switch (random.nextInt(4)) {
        case 0 -> frames;
        case 1 -> frames.stream().map(frame -> frame + 1).toList();
        case 2 -> frames.size() > 1 ? frames.subList(1, frames.size()) : frames;
        default ->
            Stream.concat(frames.stream(), Stream.of(random.nextInt(10)))
                .distinct()
                .sorted()
                .toList();
      };
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    private void setPlan(List<Integer> frames) {
      bob.write(tx -> tx.modify(plan, old -> new Plan(old.revision + 1, frames)));
    }

    @Override
    public String toString() {
      return "seed %d, in a %s, with %s".formatted(seed, home, steps);
    }
  }

  private static Hanger stronger(Hanger hanger, int by) {
    return new Hanger(hanger.label, hanger.strength + by);
  }
}
