package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.ConflictException;
import dev.keelson.objects.SessionYard.Item;
import dev.keelson.objects.SessionYard.Kind;
import dev.keelson.objects.SessionYard.Span;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs a session on recent views beside a colleague, against the list of all states. Each view and
 * edit must see one state with the edits laid over it, and no earlier one than the last did. A save
 * must pass only if its edits would read the same now.
 */
class RecentViewModelTest {
  private record Made(Map<Item, Object> reads, Map<Item, Object> writes) {}

  private static final int SEEDS = Integer.getInteger("keelson.seeds", 6);
  private static final int STEPS = 400;
  private static final Duration LONG = Duration.ofHours(1);
  private static final List<Kind> WRITABLE = List.of(Kind.ROOT, Kind.KEY, Kind.PART);

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose static final Keelson BOB = Keelson.of(DATABASE.connect());
  static final SessionYard YARD = BOB.update(SessionYard::new);

  private final Random random = new Random(0);
  private final List<Map<Item, Object>> history = new ArrayList<>(List.of(present(BOB)));
  private final List<Made> edits = new ArrayList<>();

  /** The earliest place in the history that a view may show. */
  private int floor;

  private int staleViews;

  static IntStream seeds() {
    return IntStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void viewsAndEditsKeepToTheModel(int seed, @TempDir Path folder) {
    random.setSeed(seed);
    ClientOptions options = DATABASE.options();
    try (Keelson ann =
            Keelson.connect(
                seed % 3 == 2 ? options.withCacheFile(folder.resolve("ann.cache")) : options);
        ObjectEditingSession session =
            seed % 3 == 0 ? ann.edit() : ann.edit(folder.resolve("ann.work"))) {
      for (int step = 0; step < STEPS; step++) {
        switch (random.nextInt(12)) {
          case 0, 1, 2 -> edit(session);
          case 3, 4, 5 -> {
            List<Item> items = someItems();
            check(session.readRecent(nextAge(), view -> YARD.read(view, items)), edits);
          }
          case 6 -> check(ann.readRecent(nextAge(), this::readAll), List.of());
          case 7, 8 -> change(BOB);
          case 9 -> {
            if (random.nextBoolean()) {
              floor = change(ann) ? history.size() - 1 : floor;
            } else {
              floor = history.size() - 1;
              check(session.read(this::readAll), edits);
            }
          }
          case 10 -> ann.read(this::readAll); // The cache moves past the recent snapshot.
          default -> save(session);
        }
      }
    }
    assertThat(staleViews).isPositive();
  }

  @Test
  void anAdditionCountsOnceWhileAnotherThreadSaves() {
    Sum sum = YARD.sums.getFirst();
    try (Keelson ann = Keelson.of(DATABASE.connect())) {
      ObjectEditingSession session = ann.edit();
      long start = ann.read(sum::get);
      int additions = 300;
      var editing =
          CompletableFuture.runAsync(
              () -> {
                for (int i = 0; i < additions; i++) {
                  session.writeRecent(LONG, "add", tx -> sum.add(tx, 1));
                  session.save();
                }
              });
      long last = start;
      do {
        long shown = session.readRecent(LONG, sum::get);
        assertThat(shown).isBetween(last, start + additions);
        last = shown;
      } while (!editing.isDone());
      editing.join();
      assertThat(session.readRecent(LONG, sum::get)).isEqualTo(start + additions);
    }
  }

  /** Each is a way for a client to have seen a commit, which no recent view may then lack. */
  enum Sight {
    OFFLINE,
    THROWING_READ,
    FOLLOWED_QUERY,
    LOCK,
    CLAIM,
    ALTERNATIVE
  }

  @ParameterizedTest
  @EnumSource
  void aRecentViewDoesNotGoBehindWhatTheUserHasSeen(Sight sight) {
    Ref<Span> span = BOB.update(tx -> tx.create(new Span(0, 1)));
    try (Keelson ann = Keelson.of(DATABASE.connect())) {
      ObjectEditingSession session = ann.edit();
      session.readRecent(LONG, view -> view.get(span));
      BOB.write(tx -> tx.put(span, new Span(0, 2)));
      switch (sight) {
        case OFFLINE -> {
          ann.read(view -> view.get(span));
          session.offline().get(span);
        }
        case THROWING_READ ->
            assertThatThrownBy(() -> session.read(view -> List.of().get((int) view.get(span).to())))
                .isInstanceOf(IndexOutOfBoundsException.class);
        case FOLLOWED_QUERY -> ann.follow(_ -> Stream.of(span), _ -> {}).close();
        case LOCK -> ann.lock(span).close();
        case CLAIM -> ann.claim("span", span);
        case ALTERNATIVE -> {
          try (ObjectEditingSession trial = BOB.alternative("trial")) {
            trial.write("widen", tx -> tx.overwrite(span, new Span(0, 3)));
          }
          Span shown = ann.viewAlternative("trial").readRecent(LONG, view -> view.get(span));
          assertThat(shown.to()).isEqualTo(3);
        }
      }
      assertThat(session.readRecent(LONG, view -> view.get(span)).to()).isEqualTo(2);
    }
  }

  @Test
  void aRecentViewIsRefusedInsideAnUpdateOrAnEdit() {
    assertThatThrownBy(() -> BOB.write(_ -> BOB.readRecent(LONG, this::readAll)))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("readRecent");
    assertThatThrownBy(
            () -> BOB.edit().writeRecent(LONG, "edit", _ -> BOB.readRecent(LONG, this::readAll)))
        .isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> BOB.readRecent(LONG.negated(), this::readAll))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private Map<Item, Object> readAll(ObjectView view) {
    return YARD.read(view, SessionYard.items());
  }

  private Map<Item, Object> present(Keelson who) {
    return who.read(this::readAll);
  }

  private Duration nextAge() {
    if (random.nextInt(10) > 0) {
      return LONG;
    }
    floor = history.size() - 1;
    return Duration.ZERO;
  }

  private void edit(ObjectEditingSession session) {
    Item written = writable();
    Object value = YARD.newValue(written, random);
    List<Item> items = Stream.concat(someItems().stream(), Stream.of(written)).toList();
    Map<Item, Object> reads =
        session.updateRecent(
            nextAge(),
            "edit",
            tx -> {
              Map<Item, Object> seen = YARD.read(tx, items);
              if (!value.equals(seen.get(written))) {
                YARD.write(tx, written, value);
              }
              return seen;
            });
    check(reads, edits);
    edits.add(
        new Made(reads, value.equals(reads.get(written)) ? Map.of() : Map.of(written, value)));
  }

  private boolean change(Keelson who) {
    Item item = writable();
    Object value = YARD.newValue(item, random);
    if (value.equals(history.getLast().get(item))) {
      return false;
    }
    long commit = who.write(tx -> YARD.write(tx, item, value));
    Map<Item, Object> before = history.getLast();
    history.add(over(before, List.of(new Made(Map.of(), Map.of(item, value)))));
    if (random.nextInt(5) == 0) {
      who.history().undo(commit);
      history.add(before);
    }
    return true;
  }

  private void save(ObjectEditingSession session) {
    try {
      long commit = session.save();
      for (int i = 0; i < edits.size(); i++) {
        assertThat(fits(edits.get(i).reads, over(history.getLast(), edits.subList(0, i)))).isTrue();
      }
      if (commit != 0) {
        history.add(over(history.getLast(), edits));
        floor = history.size() - 1;
      }
    } catch (ConflictException e) {
      session.edits().reversed().forEach(session::discard);
    }
    edits.clear();
    assertThat(fits(present(BOB), history.getLast())).isTrue();
  }

  private void check(Map<Item, Object> seen, List<Made> unsaved) {
    while (!fits(seen, over(history.get(floor), unsaved))) {
      assertThat(++floor).as("the place of %s", seen).isLessThan(history.size());
    }
    staleViews += fits(seen, over(history.getLast(), unsaved)) ? 0 : 1;
  }

  private static boolean fits(Map<Item, Object> seen, Map<Item, Object> state) {
    return seen.keySet().stream()
        .allMatch(item -> SessionYard.valueIn(state, item).equals(seen.get(item)));
  }

  private static Map<Item, Object> over(Map<Item, Object> state, List<Made> unsaved) {
    Map<Item, Object> model = new HashMap<>(state);
    unsaved.forEach(made -> model.putAll(made.writes));
    return model;
  }

  private Item writable() {
    return new Item(
        WRITABLE.get(random.nextInt(WRITABLE.size())), random.nextInt(SessionYard.ITEMS_A_KIND));
  }

  private List<Item> someItems() {
    return random.nextInt(6) == 0
        ? SessionYard.itemsOf(Kind.FOUND)
        : Stream.generate(this::writable).limit(random.nextInt(6)).toList();
  }
}
