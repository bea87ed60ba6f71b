package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.objects.BoxIndex;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Table;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs {@code query}, {@code update} and {@code revert} against a plain map, beside a script, a
 * colleague's sessions and undos, while nodes restart. No weight or note is ever used twice, so a
 * value tells who set it.
 */
class DailyToolsModelTest {
  record Span(double from, double to) {}

  record Part(int kg, String note, Span span) {
    Part withKg(int kg) {
      return new Part(kg, note, span);
    }

    Part withNote(String note) {
      return new Part(kg, note, span);
    }
  }

  private record Weighing(Ref<Part> part, int before, int after) {}

  private record State(long commit, Map<Ref<Part>, Part> parts) {}

  private static final int SEEDS = Integer.getInteger("keelson.seeds", 3);
  private static final int STEPS = 70;
  private static final int PARTS = 200;
  private static final int NODES = 3;
  private static final Duration LONG = Duration.ofHours(1);
  private static final KeyIndex<Part, Integer> BY_KG = KeyIndex.of(Part.class, "kg", Integer.class);
  private static final BoxIndex<Part, Span> BY_SPAN = BoxIndex.of(Part.class, "span", Span.class);

  @TempDir Path folder;
  @AutoClose final TestDatabase database = TestDatabase.start(NODES);
  final Keelson ann = Keelson.of(database.connect(database.options().withName("ann")));
  final Keelson script = Keelson.of(database.connect(database.options().withName("script")));
  final String cluster = "--cluster=" + String.join(",", database.addresses());
  final Table<Part> table = ann.update(tx -> tx.createTable(Part.class, BY_KG, BY_SPAN));

  private final Random random = new Random(0);
  private final List<Ref<Part>> refs = new ArrayList<>();
  private final List<State> states = new ArrayList<>();

  /** The script's changes since {@link #revertedThrough} that nobody has undone. */
  private final List<Weighing> weighings = new ArrayList<>();

  private long revertedThrough;
  private int unused = PARTS;
  private State ofSheet = new State(0, Map.of());

  static IntStream seeds() {
    return IntStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theToolsKeepToTheModel(int seed) throws IOException {
    random.setSeed(seed);
    load();
    writeSheet();
    for (int step = 0; step < STEPS; step++) {
      int node = 1 + random.nextInt(NODES);
      var fault =
          random.nextInt(8) == 0
              ? CompletableFuture.runAsync(() -> restart(node))
              : CompletableFuture.completedFuture(0);
      switch (random.nextInt(8)) {
        case 0, 1 -> runScript();
        case 2, 3 -> editAsColleague();
        case 4, 5 -> query();
        case 6 -> update();
        default -> revert();
      }
      fault.join();
      assertThat(stored()).as("after step " + step).isEqualTo(now());
    }
    keelson("check", cluster).succeeds();
  }

  private void load() {
    List<Part> parts =
        IntStream.range(0, PARTS).mapToObj(n -> new Part(n, "n" + n, someSpan())).toList();
    refs.addAll(ann.update(tx -> parts.stream().map(part -> table.create(tx, part)).toList()));
    revertedThrough = ann.history().newest();
    states.add(
        new State(
            revertedThrough,
            IntStream.range(0, PARTS).boxed().collect(Collectors.toMap(refs::get, parts::get))));
  }

  private void restart(int node) {
    database.stopNode(node);
    database.startNode(node);
  }

  private void runScript() {
    Map<Ref<Part>, Part> before = now();
    Map<Ref<Part>, Part> changed = new HashMap<>();
    someParts().forEach(part -> changed.put(part, before.get(part).withKg(unused++)));
    if (commit(script, changed)) {
      changed.forEach(
          (part, next) -> weighings.add(new Weighing(part, before.get(part).kg, next.kg)));
    }
  }

  private void editAsColleague() {
    Map<Ref<Part>, Part> changed = new HashMap<>();
    for (Ref<Part> part : someParts()) {
      Part old = now().get(part);
      changed.put(
          part,
          random.nextInt(4) == 0
              ? old.withKg(unused++)
              : new Part(old.kg, "n" + unused++, someSpan()));
    }
    commit(ann, changed);
  }

  /** By an update or a session. Tells whether it still stands. */
  private boolean commit(Keelson who, Map<Ref<Part>, Part> changed) {
    Consumer<ObjectTransaction> body =
        tx -> changed.forEach((part, next) -> tx.modify(part, _ -> next));
    if (random.nextBoolean()) {
      who.write(body);
    } else {
      try (ObjectEditingSession session = who.edit()) {
        session.read(view -> view.getAll(refs));
        session.writeRecent(LONG, "edit", body);
        session.save();
      }
    }
    return onCommit(changed);
  }

  /** Notes the newest commit, and now and then has the colleague undo it. */
  private boolean onCommit(Map<Ref<Part>, Part> changed) {
    Map<Ref<Part>, Part> before = now();
    Map<Ref<Part>, Part> after = new HashMap<>(before);
    after.putAll(changed);
    long commit = ann.history().newest();
    states.add(new State(commit, after));
    boolean isUndone = random.nextInt(5) == 0;
    if (isUndone) {
      states.add(new State(ann.history().undo(commit), before));
    }
    return !isUndone;
  }

  private void query() {
    State at = random.nextBoolean() ? states.getLast() : states.get(random.nextInt(states.size()));
    int kg = at.parts.get(refs.get(random.nextInt(PARTS))).kg;
    Span span = someSpan();
    expect(at, part -> part.kg == kg, "--key", "kg=" + kg);
    expect(
        at, part -> part.kg >= kg && part.kg < kg + 50, "--from=kg=" + kg, "--to=kg=" + (kg + 50));
    expect(
        at,
        part -> part.span.from <= span.to && span.from <= part.span.to,
        "--box=" + span.from + "," + span.to);
  }

  private void expect(State at, Predicate<Part> isFound, Object... search) {
    Stream<String> wanted =
        refs.stream()
            .filter(ref -> isFound.test(at.parts.get(ref)))
            .map(
                ref ->
                    "{\"id\":%d,\"value\":{\"kg\":%d,\"note\":\"%s\"}}"
                        .formatted(ref.id(), at.parts.get(ref).kg, at.parts.get(ref).note));
    String[] options =
        at.equals(states.getLast())
            ? new String[] {"--json"}
            : new String[] {"--json", "--at=" + at.commit};
    assertThat(runQuery(List.of(search), options).lines())
        .containsExactlyInAnyOrderElementsOf(wanted.toList());
  }

  private String runQuery(List<?> search, String... options) {
    return keelson("query", table.id(), "--select=kg,note", search, List.of(options), cluster)
        .succeeds();
  }

  private void writeSheet() throws IOException {
    Files.deleteIfExists(folder.resolve("parts.csv"));
    runQuery(List.of(), "--csv=" + folder.resolve("parts.csv"));
    ofSheet = states.getLast();
  }

  private void update() throws IOException {
    Path file = folder.resolve("parts.csv");
    String text = Files.readString(file);
    Map<Ref<Part>, Part> changed = new HashMap<>();
    for (Ref<Part> part : someParts().stream().limit(2).toList()) {
      Part old = ofSheet.parts.get(part);
      Part next = random.nextBoolean() ? old.withKg(unused++) : old.withNote("n" + unused++);
      changed.put(part, next);
      text = text.replace(cellsOf(old), cellsOf(next));
    }
    Run run = keelson("update", Files.writeString(file, text), "--apply", cluster);
    if (changed.keySet().stream().allMatch(ref -> now().get(ref).equals(ofSheet.parts.get(ref)))) {
      run.succeeds();
      onCommit(changed);
    } else {
      run.failsWith("Nothing was stored");
    }
    writeSheet();
  }

  private static String cellsOf(Part part) {
    return ",%d,\"%s\"".formatted(part.kg, part.note);
  }

  private void revert() {
    Map<Ref<Part>, Part> changed = new HashMap<>();
    boolean hasConflict = false;
    for (Weighing each : weighings.reversed()) {
      Part part = changed.getOrDefault(each.part, now().get(each.part));
      if (part.kg == each.after) {
        changed.put(each.part, part.withKg(each.before));
      } else {
        hasConflict = true;
      }
    }
    List<Object> options = List.of("--author=script", "--since", revertedThrough, cluster);
    Run run = keelson("revert", options, "--apply");
    if (weighings.isEmpty()) {
      run.failsWith("no commit to revert");
      return;
    } else if (hasConflict) {
      run.failsWith("--keep-conflicts");
      assertThat(stored()).isEqualTo(now());
      run = keelson("revert", options, "--apply", "--keep-conflicts");
    }
    run.succeeds();
    if (changed.isEmpty() || onCommit(changed)) {
      weighings.clear();
      revertedThrough = ann.history().newest();
    }
  }

  /** Mostly from a few, so that changes meet. */
  private List<Ref<Part>> someParts() {
    int among = random.nextBoolean() ? 12 : PARTS;
    return random.ints(1 + random.nextInt(8), 0, among).distinct().mapToObj(refs::get).toList();
  }

  private Span someSpan() {
    double from = random.nextInt(1000) / 4.0;
    return new Span(from, from + random.nextInt(60) / 4.0);
  }

  private Map<Ref<Part>, Part> now() {
    return states.getLast().parts;
  }

  private Map<Ref<Part>, Part> stored() {
    return ann.read(view -> refs.stream().collect(Collectors.toMap(ref -> ref, view::get)));
  }
}
