package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Commit;
import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.KeelsonException;
import dev.keelson.objects.SessionYard.Item;
import dev.keelson.objects.SessionYard.Kind;
import dev.keelson.objects.SessionYard.Part;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a session beside a colleague, against a plain map. Every display must show the map with the
 * edits laid over it. A save must change just what the edits wrote, and pass only if they rest on
 * nothing stale or unseen that the user has not resolved. {@link RedoModelTest} has the edits that
 * create objects, and {@link MergeModelTest} those with a plain put.
 */
class SessionModelTest {
  enum Home {
    MEMORY,
    FILE,
    ALTERNATIVE
  }

  /** What the last run of an edit's body read and wrote. */
  private static final class Made {
    final Map<Item, Object> reads = new HashMap<>();
    final Map<Item, Object> writes = new HashMap<>();
    final Map<Item, Long> added = new HashMap<>();

    /** The items whose committed values it replaced, although the display had shown others. */
    final Set<Item> unseen = new HashSet<>();

    /** The place in {@link SessionModelTest#history} at which it ran. */
    int ranAt;

    /** The same, or the earlier one at which the display had last shown what it wrote. */
    int restsOn;

    @Nullable Item resolves;
    boolean hasBody;
  }

  private static final int SEEDS = Integer.getInteger("keelson.seeds", 4);
  private static final int STEPS = 300;
  private static final List<Kind> WRITABLE = List.of(Kind.ROOT, Kind.KEY, Kind.PART);

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose static final Keelson BOB = Keelson.of(DATABASE.connect());
  static final SessionYard YARD = BOB.update(SessionYard::new);

  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  private final Random random = new Random(0);
  private final Map<Item, Object> committed =
      BOB.read(view -> YARD.read(view, SessionYard.items()));
  private final Map<Item, Object> shown = new HashMap<>();

  /** Each state of the database so far. */
  private final List<Map<Item, Object>> history = new ArrayList<>(List.of(Map.copyOf(committed)));

  /** The place in the history at which each item was last shown, if only beneath an edit. */
  private final Map<Item, Integer> shownAt = new HashMap<>();

  /** The items that others have changed since the session was last up to date with them. */
  private final Set<Item> contested = new HashSet<>();

  private final List<Made> edits = new ArrayList<>();
  private ObjectEditingSession session = ann.edit();
  private boolean hasForgotten;
  private boolean usesSums;

  // The last commit that changed an item, and the values before it.
  private long lastCommit;
  private Map<Item, Object> beforeLastCommit = Map.of();

  static Stream<Arguments> runs() {
    return Stream.of(Home.values())
        .flatMap(home -> IntStream.range(0, SEEDS).mapToObj(seed -> Arguments.of(home, seed)));
  }

  @BeforeAll
  static void spreadHalfOfTheSums() {
    try (Keelson other = Keelson.of(DATABASE.connect())) {
      YARD.sums.subList(0, 2).forEach(sum -> ShipModel.spread(sum, BOB, other));
    }
  }

  @ParameterizedTest
  @MethodSource("runs")
  void aSessionWithSumsKeepsToTheModel(Home home, int seed, @TempDir Path folder) {
    usesSums = true;
    aSessionKeepsToTheModel(home, -1 - seed, folder);
  }

  @ParameterizedTest
  @MethodSource("runs")
  void aSessionKeepsToTheModel(Home home, int seed, @TempDir Path folder) {
    random.setSeed((home + " " + seed).hashCode());
    WRITABLE.forEach(kind -> SessionYard.itemsOf(kind).forEach(this::colleagueChanges));
    contested.clear();
    Supplier<ObjectEditingSession> open =
        () ->
            switch (home) {
              case MEMORY -> session;
              case FILE -> ann.edit(folder.resolve("ann.work"));
              case ALTERNATIVE -> ann.alternative("trial " + seed);
            };
    reopen(home, open);
    for (int step = 0; step < STEPS; step++) {
      if (usesSums && random.nextInt(4) == 0) {
        useSum();
        continue;
      }
      switch (random.nextInt(20)) {
        case 0, 1, 2, 3, 4 -> edit();
        case 5, 6, 7 -> display();
        case 8, 9, 10, 11 -> colleagueChanges(writable());
        case 12, 13 -> resolveOne();
        case 14 -> redo();
        case 15 -> discard();
        case 16 -> undo();
        case 17 -> {
          if (step > STEPS / 2 && random.nextInt(4) == 0) {
            session.read(YARD::flood);
            hasForgotten = true;
          } else {
            reopen(home, open);
          }
        }
        default -> {
          if (save() && home == Home.ALTERNATIVE) {
            lastCommit = 0; // The model does not know what undoing a merge does to the alternative.
            reopen(home, open);
          }
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachDisplayShowsOneStateWhileOtherThreadsEditAndSave(boolean hasFile, @TempDir Path folder) {
    session = hasFile ? ann.edit(folder.resolve("ann.work")) : session;
    // Each edit gives a root, a key and a sum one value, and moves a part.
    BiConsumer<Integer, Random> edit =
        (n, own) -> {
          Object target = YARD.newValue(new Item(Kind.ROOT, n), own);
          Item part = new Item(Kind.PART, n);
          Map<Item, Object> writes =
              Map.of(
                  new Item(Kind.ROOT, n),
                  target,
                  new Item(Kind.KEY, n),
                  target,
                  part,
                  YARD.newValue(part, own));
          Sum sum = YARD.sums.get(n);
          session.write(
              "move",
              tx -> {
                writes.forEach((item, value) -> YARD.write(tx, item, value));
                sum.add(tx, (long) target - sum.get(tx));
              });
          synchronized (committed) {
            committed.putAll(writes);
            committed.put(new Item(Kind.SUM, n), target);
          }
        };
    IntStream.range(0, SessionYard.ITEMS_A_KIND).forEach(n -> edit.accept(n, random));
    var editing =
        CompletableFuture.allOf(
            IntStream.range(0, SessionYard.ITEMS_A_KIND)
                .mapToObj(
                    n ->
                        CompletableFuture.runAsync(
                            () -> {
                              Random own = new Random(n);
                              for (int step = 0; step < 150; step++) {
                                edit.accept(n, own);
                                if (own.nextInt(3) == 0) {
                                  session.save();
                                }
                              }
                            },
                            task -> Thread.ofPlatform().start(task)))
                .toArray(CompletableFuture<?>[]::new));
    do {
      Map<Item, Object> seen = session.read(view -> YARD.read(view, SessionYard.items()));
      assertAgrees(seen, seen);
      SessionYard.itemsOf(Kind.ROOT)
          .forEach(
              root ->
                  assertThat(seen.get(root))
                      .isEqualTo(seen.get(new Item(Kind.KEY, root.n())))
                      .isEqualTo(seen.get(new Item(Kind.SUM, root.n()))));
    } while (!editing.isDone());
    editing.join();
    session.save();
    assertDatabaseIsAsModelled();
  }

  private void reopen(Home home, Supplier<ObjectEditingSession> open) {
    session.close();
    session = open.get();
    assertThat(session.edits()).hasSameSizeAs(edits);
    if (home != Home.MEMORY) {
      edits.forEach(made -> made.hasBody = false);
    }
    if (home == Home.ALTERNATIVE) {
      shown.clear();
      shownAt.clear();
    }
  }

  private void edit() {
    Made made = new Made();
    made.hasBody = true;
    Item written = writable();
    Object value = YARD.newValue(written, random);
    List<Item> items = new ArrayList<>(someItems());
    items.add(written);
    session.write(
        "edit",
        tx -> {
          made.reads.putAll(YARD.read(tx, items));
          made.unseen.clear(); // A redo accepts what it replaces.
          made.ranAt = now();
          made.restsOn = now();
          made.writes.clear();
          if (!value.equals(made.reads.get(written))) {
            made.writes.put(written, value);
            YARD.write(tx, written, value);
          }
        });
    assertAgrees(made.reads, after(edits.size()));
    if (!made.writes.isEmpty() && !isWritten(written)) {
      made.restsOn = shownAt.getOrDefault(written, now());
    }
    if (!made.writes.isEmpty()
        && !isWritten(written)
        && lastShown(written) instanceof Object last
        && !last.equals(committed.get(written))) {
      made.unseen.add(written);
    }
    edits.add(made);
  }

  private @Nullable Object lastShown(Item item) {
    return item.kind() == Kind.PART && shownAt.get(item) instanceof Integer then
        ? history.get(then).get(item)
        : shown.get(item);
  }

  private int now() {
    return history.size() - 1;
  }

  private void useSum() {
    Item item = new Item(Kind.SUM, random.nextInt(SessionYard.ITEMS_A_KIND));
    Sum sum = YARD.sums.get(item.n());
    long amount = random.nextInt(1, 1000);
    Made made = new Made();
    made.hasBody = true;
    switch (random.nextInt(3)) {
      case 0 -> {
        long total = (long) SessionYard.valueIn(committed, item) + amount;
        onCommit(BOB.write(tx -> sum.add(tx, amount)), Map.of(item, total));
        contest(item);
      }
      case 1 -> {
        session.write("add", tx -> sum.add(tx, amount));
        made.added.put(item, amount);
        edits.add(made);
      }
      default -> {
        session.write("read", tx -> made.reads.put(item, sum.get(tx)));
        assertAgrees(made.reads, after(edits.size()));
        edits.add(made);
      }
    }
    if (random.nextBoolean()) {
      assertAgrees(Map.of(item, session.read(sum::get)), after(edits.size()));
    }
  }

  private static void add(Map<Item, Object> model, Item sum, long amount) {
    model.put(sum, (long) SessionYard.valueIn(model, sum) + amount);
  }

  private void display() {
    List<Item> items = someItems();
    Map<Item, Object> seen = session.read(view -> YARD.read(view, items));
    assertAgrees(seen, after(edits.size()));
    for (Item item : seen.keySet()) {
      shownAt.merge(
          item, firstWriter(item) instanceof Made first ? first.restsOn : now(), Math::max);
    }
    seen.keySet().removeIf(this::isWritten);
    shown.putAll(seen);
    if (edits.isEmpty()) {
      contested.removeAll(seen.keySet());
    }
  }

  private void colleagueChanges(Item item) {
    Object value = YARD.newValue(item, random);
    if (!value.equals(committed.get(item))) {
      onCommit(BOB.write(tx -> YARD.write(tx, item, value)), Map.of(item, value));
      contest(item);
    }
  }

  private void undo() {
    if (lastCommit != 0) {
      BOB.history().undo(lastCommit);
      SessionYard.items().stream()
          .filter(item -> !Objects.equals(committed.get(item), beforeLastCommit.get(item)))
          .forEach(this::contest);
      onCommit(0, beforeLastCommit);
      assertDatabaseIsAsModelled();
    }
  }

  private void discard() {
    if (!edits.isEmpty()) {
      List<Edit> before = session.edits();
      List<Edit> dropped = session.discard(before.get(random.nextInt(before.size())));
      dropped.reversed().forEach(edit -> edits.remove(before.indexOf(edit)));
    }
  }

  private void redo() {
    if (edits.stream().allMatch(made -> made.hasBody)) {
      session.redo(clashes());
      assertThat(unresolved()).isEmpty();
    }
  }

  /** Returns whether there was a clash. */
  private boolean resolveOne() {
    List<Clash> clashes = clashes();
    if (clashes.isEmpty()) {
      return false;
    }
    Clash clash = clashes.get(random.nextInt(clashes.size()));
    Item item = YARD.itemOf(clash);
    Object mine = SessionYard.valueIn(after(edits.size()), item);
    Object theirs = SessionYard.valueIn(committed, item);
    Object merged =
        !WRITABLE.contains(item.kind())
            ? theirs
            : List.of(mine, theirs, YARD.newValue(item, random)).get(random.nextInt(3));
    if (merged instanceof Part part) {
      try {
        session.resolve(
            clash,
            Part.class,
            (base, own, other) -> {
              assertThat(Arrays.<@Nullable Object>asList(own, other)).containsExactly(mine, theirs);
              checkBase(item, base);
              shownAt.put(item, now());
              return part;
            });
      } catch (KeelsonException refused) {
        assertThat(refused).hasMessageContaining("same change");
        assertThat(part.span()).isEqualTo(((Part) mine).span()).isEqualTo(((Part) theirs).span());
        assertThat(sources(item, false))
            .isNotEmpty()
            .noneMatch(base -> base.span().equals(part.span()));
        return true;
      }
    } else if (!WRITABLE.contains(item.kind()) || merged.equals(mine)) {
      session.keepMine(clash);
    } else {
      session
          .raw()
          .resolveEntry(
              clash,
              (_, own, other) -> {
                assertThat(
                        Stream.of(own, other)
                            .<Object>map(id -> id == null ? SessionYard.ABSENT : id))
                    .containsExactly(mine, theirs);
                return merged.equals(SessionYard.ABSENT) ? null : (Long) merged;
              });
    }
    Made made = new Made();
    made.resolves = item;
    made.ranAt = now();
    made.restsOn = now();
    made.reads.put(item, theirs);
    if (isWritten(item) || !merged.equals(theirs)) {
      made.writes.put(item, merged);
    }
    edits.add(made);
    assertThat(clashes()).map(YARD::itemOf).doesNotContain(item);
    return true;
  }

  /** Returns whether it has saved. */
  private boolean save() {
    if (!clashes().isEmpty()) {
      assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
      if (random.nextInt(3) == 0) {
        return false;
      }
      while (resolveOne()) {}
    }
    long number = session.save();
    onCommit(number, after(edits.size()));
    if (number != Commit.NONE) {
      for (Item item : SessionYard.items().stream().filter(this::isWritten).toList()) {
        shown.replace(item, committed.get(item));
        shownAt.replace(item, now());
        contested.remove(item);
      }
    }
    edits.clear();
    assertDatabaseIsAsModelled();
    return true;
  }

  /** The session's clashes, which must be all that the model has, and none without a cause. */
  private List<Clash> clashes() {
    List<Clash> clashes = session.clashes();
    Set<Item> items =
        clashes.stream().map(YARD::itemOf).collect(Collectors.toCollection(HashSet::new));
    assertThat(unresolved()).isSubsetOf(items);
    items.removeIf(item -> hasForgotten && (item.kind() == Kind.ROOT || item.kind() == Kind.KEY));
    assertThat(items).isSubsetOf(contested);
    return clashes;
  }

  /** The items that an edit read with another value than it would now, or replaced unseen. */
  private Set<Item> unresolved() {
    Set<Item> items = new HashSet<>();
    for (int i = 0; i < edits.size(); i++) {
      Made made = edits.get(i);
      items.remove(made.resolves);
      items.addAll(made.unseen);
      Map<Item, Object> model = made.resolves == null ? after(i) : committed;
      made.reads.forEach(
          (item, value) -> {
            if (!value.equals(SessionYard.valueIn(model, item))) {
              items.add(item);
            }
          });
    }
    return items;
  }

  /** The base is null only if mine may come from two values, and is otherwise the one value. */
  private void checkBase(Item item, @Nullable Part base) {
    if (isWritten(item) && base == null) {
      assertThat(sources(item, true)).hasSizeGreaterThan(1);
    } else if (isWritten(item)) {
      assertThat(sources(item, false)).containsExactly(base);
    }
  }

  /**
   * The values that a part has had from when the display or an edit read it until its first write.
   *
   * @param countsQueries whether an edit's query has read it, as it may have
   */
  private Set<Part> sources(Item item, boolean countsQueries) {
    Made first = Objects.requireNonNull(firstWriter(item));
    int oldest = first.restsOn;
    for (Made made : edits.subList(0, edits.indexOf(first) + 1).reversed()) {
      if (made.reads.containsKey(item)
          || (countsQueries && made.reads.containsKey(new Item(Kind.FOUND, item.n())))) {
        oldest = Math.min(oldest, made.ranAt);
      }
      if (item.equals(made.resolves)) {
        break;
      }
    }
    return history.subList(oldest, first.ranAt + 1).stream()
        .map(state -> (Part) SessionYard.valueIn(state, item))
        .collect(Collectors.toSet());
  }

  /** The last edit that merged an item, or else the first that wrote it. */
  private @Nullable Made firstWriter(Item item) {
    return edits.stream()
        .filter(made -> made.writes.containsKey(item))
        .reduce((earlier, later) -> later.resolves == null ? earlier : later)
        .orElse(null);
  }

  /** The database with the first so many edits laid over it. */
  private Map<Item, Object> after(int count) {
    Map<Item, Object> model = new HashMap<>(committed);
    for (Made made : edits.subList(0, count)) {
      model.putAll(made.writes);
      made.added.forEach((sum, amount) -> add(model, sum, amount));
    }
    return model;
  }

  private void onCommit(long number, Map<Item, Object> values) {
    beforeLastCommit = Map.copyOf(committed);
    committed.putAll(values);
    history.add(Map.copyOf(committed));
    lastCommit = committed.equals(beforeLastCommit) ? 0 : number;
  }

  private void contest(Item item) {
    contested.add(item);
    if (item.kind() == Kind.PART) {
      contested.add(new Item(Kind.FOUND, item.n()));
    }
  }

  private boolean isWritten(Item item) {
    return edits.stream().anyMatch(made -> made.writes.containsKey(item));
  }

  private Item writable() {
    return new Item(
        WRITABLE.get(random.nextInt(WRITABLE.size())), random.nextInt(SessionYard.ITEMS_A_KIND));
  }

  private List<Item> someItems() {
    return random.nextInt(6) == 0
        ? SessionYard.itemsOf(Kind.FOUND)
        : Stream.generate(this::writable).limit(random.nextInt(4)).toList();
  }

  private void assertDatabaseIsAsModelled() {
    assertAgrees(BOB.read(view -> YARD.read(view, SessionYard.items())), committed);
  }

  private static void assertAgrees(Map<Item, Object> seen, Map<Item, Object> model) {
    seen.forEach(
        (item, value) ->
            assertThat(value).as("%s", item).isEqualTo(SessionYard.valueIn(model, item)));
  }
}
