package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.KeelsonException;
import dev.keelson.objects.SessionModelTest.Home;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Random programs count in a session beside a colleague, from displays of any age. The oracle only
 * adds up: a save must store the colleague's counts plus the session's additions. The one exception
 * is a field about which the user was asked, which must have the value that was chosen.
 */
class MergeModelTest {
  record Stock(int valves, int flanges, int bolts) {
    static final Stock NONE = new Stock(0, 0, 0);

    static Stock of(ToIntFunction<String> counts) {
      return new Stock(
          counts.applyAsInt("valves"), counts.applyAsInt("flanges"), counts.applyAsInt("bolts"));
    }

    int get(String field) {
      return List.of(valves, flanges, bolts).get(FIELDS.indexOf(field));
    }

    Stock plus(Stock other) {
      return of(field -> get(field) + other.get(field));
    }

    Stock minus(Stock other) {
      return of(field -> get(field) - other.get(field));
    }
  }

  private static final List<String> FIELDS = List.of("valves", "flanges", "bolts");
  private static final int PROGRAMS = Integer.getInteger("keelson.seeds", 40);
  private static final int STEPS = 30;

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  private final Map<String, Integer> events = new TreeMap<>();

  @ParameterizedTest
  @EnumSource
  void noAdditionIsLostWithoutAQuestion(Home home, @TempDir Path folder) {
    for (int seed = 0; seed < PROGRAMS; seed++) {
      String name = home + " " + seed;
      Supplier<ObjectEditingSession> open =
          () ->
              switch (home) {
                case MEMORY -> ann.edit();
                case FILE -> ann.edit(folder.resolve(name));
                case ALTERNATIVE -> ann.alternative(name);
              };
      new Program(name, home, open, seed % 4 != 0).run();
    }
    assertThat(events)
        .containsKeys("plain put", "question", "stale", "redo", "refused redo", "resolve", "save");
  }

  private final class Program {
    private final String name;
    private final Home home;
    private final Supplier<ObjectEditingSession> open;
    private final boolean putsPlainly;
    private final Random random;
    private final Ref<Stock> ref = bob.update(tx -> tx.create(Stock.NONE));
    private ObjectEditingSession session;
    private Stock committed = Stock.NONE;

    /** What each unsaved edit is meant to add. */
    private final List<Stock> additions = new ArrayList<>();

    private final List<Stock> shown = new ArrayList<>();

    /** Those that have all of the program's own changes, which a plain put may undo. */
    private final List<Stock> shownSinceOwnChange = new ArrayList<>();

    // The fields that each side has changed since the session was last empty.
    private final Set<String> changedByMe = new HashSet<>();
    private final Set<String> changedByThem = new HashSet<>();

    /** The fields that the colleague has changed since a display last showed the stored value. */
    private final Set<String> undisplayed = new HashSet<>();

    /** Those that were undisplayed at a modify, which may have set them. */
    private final Set<String> modifiedUnseen = new HashSet<>();

    Program(String name, Home home, Supplier<ObjectEditingSession> open, boolean putsPlainly) {
      this.name = name;
      this.home = home;
      this.open = open;
      this.putsPlainly = putsPlainly;
      random = new Random(name.hashCode() * 0x9E3779B97F4A7C15L);
      session = open.get();
    }

    void run() {
      for (int step = 0; step < STEPS; step++) {
        switch (random.nextInt(20)) {
          case 0, 1, 2, 3, 4 -> display();
          case 5, 6, 7, 8 -> colleagueCounts();
          case 9, 10, 11, 12, 13, 14 -> edit();
          case 15, 16 -> settle();
          case 17 -> discardLast();
          case 18 -> reopen();
          default -> save();
        }
      }
      save();
      session.close();
    }

    private void display() {
      boolean draws = random.nextInt(4) > 0;
      shown.add(draws ? session.read(view -> view.get(ref)) : lookInAnEdit());
      shownSinceOwnChange.add(shown.getLast());
      if (draws && additions.isEmpty()) {
        undisplayed.clear();
      }
    }

    private Stock lookInAnEdit() {
      Stock seen = session.update("look", tx -> tx.get(ref));
      session.discard(session.edits().getLast());
      return seen;
    }

    private void colleagueCounts() {
      String field = pick(FIELDS);
      Stock addition = addition(field);
      committed = bob.update(tx -> tx.modify(ref, addition::plus));
      changedByThem.add(field);
      undisplayed.add(field);
    }

    private void edit() {
      String field = pick(FIELDS);
      Stock addition = addition(field);
      if (additions.isEmpty()) {
        changedByMe.clear();
        changedByThem.clear();
        modifiedUnseen.clear();
      }
      Consumer<ObjectTransaction> body = tx -> tx.modify(ref, addition::plus);
      int style = random.nextInt(4);
      if (style < 2 && putsPlainly && !shownSinceOwnChange.isEmpty()) {
        Stock value = pick(shownSinceOwnChange).plus(addition);
        body =
            tx -> {
              if (style == 0) {
                tx.get(ref);
                tx.put(ref, value);
              } else {
                tx.overwrite(ref, value);
              }
            };
        count("plain put");
      } else if (style < 3 && !shown.isEmpty()) {
        Stock from = pick(shown);
        body = tx -> tx.put(ref, from, from.plus(addition));
        if (from.get(field) != mine().get(field)) {
          Consumer<ObjectTransaction> stale = body;
          assertThatThrownBy(() -> session.write("stale", stale), name)
              .isInstanceOfSatisfying(
                  StaleValueException.class, e -> assertThat(e.fields()).containsExactly(field));
          count("stale");
          return;
        }
      } else if (!shown.isEmpty()) {
        modifiedUnseen.addAll(undisplayed);
      }
      session.write("count", body);
      additions.add(addition);
      changedByMe.add(field);
      shownSinceOwnChange.clear();
    }

    private void discardLast() {
      if (!additions.isEmpty()) {
        session.discard(session.edits().getLast());
        additions.removeLast();
        shownSinceOwnChange.clear();
      }
    }

    private void reopen() {
      if (home != Home.MEMORY) {
        session.close();
        session = open.get();
      }
      if (home == Home.ALTERNATIVE) {
        shownSinceOwnChange.clear(); // It is another session.
      }
    }

    /** Tries a redo or a merge by a function, and otherwise lets the library merge. */
    private void settle() {
      List<Clash> clashes = session.clashes();
      if (!clashes.isEmpty()) {
        int way = random.nextInt(3);
        if (!((way == 0 && redo(clashes)) || (way == 1 && resolve(pick(clashes))))) {
          merge(pick(clashes));
        }
        assertThat(session.clashes()).as(name).isEmpty();
        assertThat(mine()).as(name).isEqualTo(expected());
      }
    }

    private boolean redo(List<Clash> clashes) {
      try {
        session.redo(clashes);
        count("redo");
        return true;
      } catch (StaleValueException e) {
        assertThat(changedByThem).as(name).containsAll(e.fields());
      } catch (KeelsonException e) {
        assertThat(e)
            .as(name)
            .hasMessageMatching(putsPlainly ? ".*(no body|plain put).*" : ".*no body.*");
      }
      count("refused redo");
      return false;
    }

    private boolean resolve(Clash clash) {
      try {
        session.resolve(clash, Stock.class, (base, mine, theirs) -> mine.minus(base).plus(theirs));
        additions.add(Stock.NONE);
        count("resolve");
        return true;
      } catch (KeelsonException e) {
        assertThat(e).as(name).hasMessageContaining("no certain base");
        assertThat(putsPlainly || !modifiedUnseen.isEmpty()).as(name).isTrue();
        return false;
      }
    }

    private void merge(Clash clash) {
      Map<String, Integer> chosen = new TreeMap<>();
      Stock mine = mine();
      session.merge(
          clash,
          Stock.class,
          field -> {
            boolean keepsMine = random.nextBoolean();
            chosen.put(field, (keepsMine ? mine : committed).get(field));
            count("question");
            return keepsMine;
          });
      if (!putsPlainly) {
        assertThat(chosen.keySet())
            .as(name)
            .filteredOn(field -> !modifiedUnseen.contains(field))
            .isSubsetOf(changedByMe)
            .isSubsetOf(changedByThem);
      }
      Stock sum = expected();
      additions.add(Stock.of(field -> chosen.getOrDefault(field, sum.get(field))).minus(sum));
      if (!additions.getLast().equals(Stock.NONE)) {
        shownSinceOwnChange.clear();
      }
    }

    private void save() {
      settle();
      committed = expected();
      session.save();
      additions.clear();
      assertThat(bob.<Stock>read(view -> view.get(ref))).as(name).isEqualTo(committed);
      count("save");
      if (home == Home.ALTERNATIVE) {
        reopen();
      }
    }

    private Stock expected() {
      return additions.stream().reduce(committed, Stock::plus);
    }

    /** What the session would show, without showing it. */
    private Stock mine() {
      Stream<Edit> newestFirst = session.edits().reversed().stream();
      return newestFirst
          .map(edit -> Optional.ofNullable(edit.value(ref.id())).map(ref.codec()::decode))
          .flatMap(Optional::stream)
          .findFirst()
          .orElse(committed);
    }

    private Stock addition(String field) {
      int amount = random.nextInt(4) == 0 ? -1 : 1;
      return Stock.of(each -> each.equals(field) ? amount : 0);
    }

    private <T> T pick(List<T> all) {
      return all.get(random.nextInt(all.size()));
    }

    private void count(String event) {
      events.merge(event, 1, Integer::sum);
    }
  }
}
