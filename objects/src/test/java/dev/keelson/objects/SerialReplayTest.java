package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Commit;
import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.objects.RecordedWork.Cell;
import dev.keelson.objects.RecordedWork.Zone;
import dev.keelson.testkit.TestDatabase;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Threads edit, save, redo, discard, update and undo at once. Each run of a body names itself in
 * its commit's message, so the commit log gives a serial order. Replayed in that order on a plain
 * map, each run must see what it saw, and none may come twice.
 */
class SerialReplayTest {
  private static final int ACTORS = 4;
  private static final int STEPS = Integer.getInteger("replay.steps", 80);
  private static final String UNDO = "Undo commit ";

  private record Displayed(long commit, List<RecordedWork> edits, RecordedWork shown) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  @AutoClose final ExecutorService threads = Executors.newFixedThreadPool(ACTORS);

  private final AtomicLong names = new AtomicLong();
  private final Map<String, RecordedWork> runs = new ConcurrentHashMap<>();
  private final Set<Long> acknowledged = ConcurrentHashMap.newKeySet();
  private final Queue<Displayed> displays = new ConcurrentLinkedQueue<>();

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("replay.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theCommitLogReplaysOnAPlainMap(long seed) throws Exception {
    long start = ann.history().newest();
    List<Ref<Zone>> zones =
        ann.update(tx -> IntStream.range(0, 2).mapToObj(i -> Zone.create(tx)).toList());
    NavigableMap<Cell, Long> model =
        bob.read(view -> look(view, zones, List.of())).shown.seenCells();

    List<Callable<Boolean>> actors =
        IntStream.range(0, ACTORS)
            .<Callable<Boolean>>mapToObj(
                i -> new Actor(i % 2 == 0 ? ann : bob, new Random(seed * ACTORS + i), zones, start))
            .toList();
    for (var done : threads.invokeAll(actors)) {
      done.get();
    }

    displays.add(bob.read(view -> look(view, zones, List.of())));
    replay(model, ann.history().commitsAfter(start).skip(1).toList());
  }

  private static Displayed look(ObjectView view, List<Ref<Zone>> zones, List<RecordedWork> edits) {
    RecordedWork shown = new RecordedWork(0, zones);
    return new Displayed(shown.readAll(view), edits, shown);
  }

  private void replay(NavigableMap<Cell, Long> first, List<Commit> commits) {
    NavigableMap<Long, NavigableMap<Cell, Long>> states = new TreeMap<>(Map.of(0L, first));
    Set<String> saved = new HashSet<>();
    for (Commit commit : commits) {
      NavigableMap<Cell, Long> model = new TreeMap<>(states.lastEntry().getValue());
      if (commit.message().startsWith(UNDO)) {
        long undone = Long.parseLong(commit.message().substring(UNDO.length()));
        undo(model, states.lowerEntry(undone).getValue(), states.floorEntry(undone).getValue());
      } else {
        for (String name : commit.message().lines().toList()) {
          assertThat(saved.add(name.split("/", -1)[0])).as("%s is saved once", name).isTrue();
          Objects.requireNonNull(runs.get(name)).replayOn(model, "commit " + commit.number());
        }
      }
      states.put(commit.number(), model);
    }
    assertThat(commits.stream().map(Commit::number))
        .containsExactlyInAnyOrderElementsOf(acknowledged);
    for (Displayed display : displays) {
      NavigableMap<Cell, Long> model = new TreeMap<>(states.floorEntry(display.commit).getValue());
      display.edits.forEach(edit -> edit.applyTo(model));
      display.shown.replayOn(model, "a display at " + display.commit);
    }
  }

  private static void undo(Map<Cell, Long> model, Map<Cell, Long> before, Map<Cell, Long> after) {
    Set<Cell> cells = new HashSet<>(before.keySet());
    cells.addAll(after.keySet());
    for (Cell cell : cells) {
      Long from = before.get(cell);
      Long to = after.get(cell);
      if (cell.isSum() && from != null && to != null) {
        model.computeIfPresent(cell, (_, now) -> now + from - to);
      } else if (!Objects.equals(from, to)) {
        assertThat(model.get(cell)).as("%s before its undo", cell).isEqualTo(to);
        model.compute(cell, (_, _) -> from);
      }
    }
  }

  private final class Actor implements Callable<Boolean> {
    private final Keelson db;
    private final Random random;
    private final List<Ref<Zone>> zones;
    private final long start;
    private final ObjectEditingSession session;

    // By label, the last run of each body, and the run that the session holds.
    private final Map<String, RecordedWork> lastRun = new HashMap<>();
    private final Map<String, RecordedWork> held = new HashMap<>();

    Actor(Keelson db, Random random, List<Ref<Zone>> zones, long start) {
      this.db = db;
      this.random = random;
      this.zones = zones;
      this.start = start;
      session = db.edit();
    }

    @Override
    public Boolean call() {
      for (int i = 0; i < STEPS; i++) {
        try {
          step();
        } catch (ConflictException | NoSuchObjectException | UndoRefusedException refused) {
          if (random.nextInt(4) == 0) {
            discardOne();
          }
        }
      }
      return true;
    }

    private void step() {
      String label = "w" + names.incrementAndGet();
      switch (random.nextInt(16)) {
        case 0, 1, 2, 3, 4, 5 -> hold(session.write(label, body(label)));
        case 6, 7 -> {
          List<Clash> clashes = session.clashes();
          session.redo(clashes).forEach(this::hold);
          acknowledge(session.save());
        }
        case 8 -> acknowledge(session.save(body(label)));
        case 9 -> session.redo(session.clashes()).forEach(this::hold);
        case 10 -> discardOne();
        case 11 -> acknowledge(db.write(body(label)));
        case 12 -> {
          try (var tx = db.begin()) {
            body(label).accept(tx);
            acknowledge(tx.commit());
          }
        }
        case 13 -> {
          long commit = db.history().newest() - random.nextInt(4);
          if (commit > start + 1) {
            acknowledge(db.history().undo(commit));
          }
        }
        default -> display();
      }
    }

    private Consumer<ObjectTransaction> body(String label) {
      long seed = random.nextLong();
      return tx -> {
        RecordedWork work = new RecordedWork(seed, zones);
        String name = label + "/" + names.incrementAndGet();
        runs.put(name, work);
        lastRun.put(label, work);
        tx.setMessage(name);
        work.change(tx);
      };
    }

    private void hold(Edit edit) {
      held.put(edit.label(), Objects.requireNonNull(lastRun.get(edit.label())));
    }

    private void discardOne() {
      List<Edit> edits = session.edits();
      if (!edits.isEmpty()) {
        session.discard(edits.get(random.nextInt(edits.size())));
      }
    }

    private void display() {
      List<RecordedWork> edits =
          session.edits().stream()
              .map(edit -> Objects.requireNonNull(held.get(edit.label())))
              .toList();
      displays.add(session.read(view -> look(view, zones, edits)));
    }

    private void acknowledge(long commit) {
      if (commit != 0) {
        assertThat(acknowledged.add(commit)).isTrue();
      }
    }
  }
}
