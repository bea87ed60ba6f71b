package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.History;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Snapshot;
import dev.keelson.client.Watch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All that a client keeps stays within its bound, with default options on a heap of 64 MiB. */
class SmallHeapTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "attributeMapsCountAtTheirRealSize",
        "listsOfNumbersCountAtTheirRealSize",
        "aProgramsOwnDecodersCountAtTheirRealSize",
        "oneLongReadKeepsNothingThatWasEvicted",
        "anIdleTransactionKeepsNothingThatWasEvicted",
        "objectsThatTakeWholeRegionsCountSo",
        "viewsOfThePastShareOneBound",
        "anUndoTakesNoMoreRoomThanItsCommit",
        "anUndoKeepsFewVersionsOfItsLeaves",
        "aDeletionOfThreeHeapsIsUndone",
        "aCommitsChangesKeepOnlyWhatIsAskedFor",
        "changesThatExceedTheHeapAreAllGiven",
        "aBusyListenerGetsItsBacklogInParts",
        "manyBusyListenersShareOneBound",
        "theCacheFilesIndexIsBounded",
        "anEditPastTheBoundIsRefusedAndTheOthersAreSaved",
        "whatTheBodiesOfEditsHoldCountsToo",
        "abandonedSessionsGiveTheirRoomBack",
        "aTransactionKeepsNoLargeValueThatItShrinks",
        "aTransactionKeepsNoUnknownFieldThatItDeletes",
        "smallValuesOfLargeObjectsPinNoneOfThem",
      })
  void memoryStaysBounded(String scenario) throws Exception {
    run(scenario, "-XX:+UseG1GC", "-XX:+ExitOnOutOfMemoryError");
  }

  @ParameterizedTest
  @CsvSource({
    "objectsThatTakeWholeRegionsCountSo, Z",
    "objectsOfAQuarterMegabyteCountAtWhatTheyTake, Z",
    "objectsOfAQuarterMegabyteCountAtWhatTheyTake, Shenandoah",
    "objectsOfAQuarterMegabyteCountAtWhatTheyTake, Parallel",
    "whatTheBodiesOfEditsHoldCountsToo, Serial",
    "whatTheBodiesOfEditsHoldCountsToo, Shenandoah",
  })
  void memoryStaysBoundedUnderOtherCollectors(String scenario, String collector) throws Exception {
    run(scenario, "-XX:+Use" + collector + "GC", "-XX:+ExitOnOutOfMemoryError");
  }

  @ParameterizedTest
  @ValueSource(strings = {"G1", "Serial"})
  void garbageRefusesNoEdit(String collector) throws Exception {
    run("editsBesideGarbage", "-XX:+Use" + collector + "GC", "-XX:+DisableExplicitGC");
  }

  private void run(String scenario, String collector, String option) throws Exception {
    String program = Workstation.class.getName();
    Programs.run(
        System.getProperty("java.home"), program, scenario, folder, "-Xmx64m", collector, option);
  }

  record Attributed(Map<String, String> attributes) {}

  record Curve(List<Integer> points) {}

  record Part(String name, Blob mesh) {}

  @StoredAs("Part")
  record OlderPart(String name) {}

  @StoredAs("Part")
  record CarryingPart(String name, UnknownFields rest) {}

  /** Each public method is a scenario. */
  public static final class Workstation {
    private static final int LARGE = 400_000;

    private final ClientOptions options;
    private final Path folder;

    private Workstation(String address, Path folder) {
      this.options = ClientOptions.of(address);
      this.folder = folder;
    }

    public static void main(String[] args) throws ReflectiveOperationException {
      Workstation.class.getMethod(args[0]).invoke(new Workstation(args[1], Path.of(args[2])));
    }

    public void anUndoKeepsFewVersionsOfItsLeaves() {
      int leaves = 40;
      int keysALeaf = 48;
      IntFunction<String> key = n -> "%05d".formatted(n) + "-".repeat(100);
      try (Keelson db = Keelson.connect(options)) {
        List<Ref<OlderPart>> parts =
            db.update(tx -> List.of(tx.create(new OlderPart("a")), tx.create(new OlderPart("b"))));
        var index = db.update(tx -> tx.createIndex(String.class, OlderPart.class));
        Map<String, Ref<OlderPart>> all = new LinkedHashMap<>();
        IntStream.range(0, leaves * keysALeaf).forEach(n -> all.put(key.apply(n), parts.get(0)));
        db.write(tx -> index.putAll(tx, all));
        List<Long> commits = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
          int place = i == 0 ? 10 : 20;
          Ref<OlderPart> part = parts.get((i + 1) % 2);
          commits.add(
              db.write(
                  tx ->
                      IntStream.range(0, leaves)
                          .forEach(n -> index.put(tx, key.apply(n * keysALeaf + place), part))));
        }

        db.history().undo(commits.getFirst());

        assertThat(db.<Optional<?>>read(view -> index.get(view, key.apply(10))))
            .isEqualTo(Optional.of(parts.get(0)));
      }
    }

    public void smallValuesOfLargeObjectsPinNoneOfThem() {
      Keelson db = Keelson.connect(options.withCacheBytes(4 << 20));
      IntFunction<Part> part = n -> new Part("part", Blob.of(new byte[LARGE + n]));
      List<Ref<OlderPart>> refs =
          IntStream.range(0, 300)
              .mapToObj(n -> db.update(tx -> tx.create(part.apply(n))).as(OlderPart.class))
              .toList();
      List<OlderPart> listed = db.read(view -> view.getAll(refs));

      assertWithinBound(db.raw());
      assertThatThrownBy(() -> db.update(tx -> tx.create(listed.getFirst())))
          .hasMessageContaining("has the field mesh");
    }

    public void attributeMapsCountAtTheirRealSize() {
      readOnce(30_000, Workstation::attributed);
    }

    public void listsOfNumbersCountAtTheirRealSize() {
      readOnce(10_000, n -> new Curve(IntStream.range(200, 600).boxed().toList()));
    }

    public void aProgramsOwnDecodersCountAtTheirRealSize() {
      long[] ids = create(1_000, 10);
      Database db = Database.connect(options);
      for (long id : ids) {
        db.read(view -> view.get(id, bytes -> List.of(new double[20_000])));
      }
      assertWithinBound(db);
    }

    public void oneLongReadKeepsNothingThatWasEvicted() {
      long[] ids = create(1_000, 100_000);
      Database db = Database.connect(options);
      db.read(
          view -> {
            Arrays.stream(ids).forEach(id -> assertThat(view.get(id)).hasSize(100_000));
            assertWithinBound(db);
            return true;
          });
    }

    public void anIdleTransactionKeepsNothingThatWasEvicted() {
      long[] ids = create(1_000, 100_000);
      Database db = Database.connect(options);
      try (OpenTransaction idle = db.begin()) {
        Arrays.stream(ids).forEach(idle::version); // It waits for each page while that is light.
        Arrays.stream(ids).forEach(id -> db.read(view -> view.get(id)));
        assertWithinBound(db);
      }
    }

    public void objectsThatTakeWholeRegionsCountSo() {
      long[] ids = create(80, 1 << 20);
      Database db = Database.connect(options);
      Arrays.stream(ids).forEach(id -> db.read(view -> view.get(id)));
      assertWithinBound(db);
    }

    public void objectsOfAQuarterMegabyteCountAtWhatTheyTake() {
      long[] ids = create(300, 270_000);
      Database db = Database.connect(options);
      Arrays.stream(ids).forEach(id -> db.read(view -> view.get(id)));
      assertWithinBound(db);
    }

    public void editsBesideGarbage() {
      long[] ids = create(2_000, 20_000);
      Database db = Database.connect(options);
      var session = db.edit();
      for (int i = 0; i < 40; i++) {
        session.write("mesh", tx -> tx.create(new byte[100_000]));
      }
      Arrays.stream(ids).forEach(id -> db.read(view -> view.get(id)));
      byte[][] frames = new byte[100][];
      for (int i = 0; i < 500; i++) {
        Arrays.setAll(frames, _ -> new byte[20_000]);
        session.write("tag", tx -> tx.create(new byte[20]));
      }
      assertThat(session.save()).isPositive();
    }

    public void aCommitsChangesKeepOnlyWhatIsAskedFor() {
      long[] ids = create(250, LARGE);
      Keelson db = Keelson.connect(options);
      Ref<Curve> curve = db.update(tx -> tx.create(new Curve(List.of(1))));
      long commit =
          db.write(
              tx -> {
                tx.delete(curve);
                Arrays.stream(ids).forEach(tx.raw()::delete);
              });

      assertThat(db.history().changes(commit, Curve.class)).hasSize(1);
    }

    public void changesThatExceedTheHeapAreAllGiven() {
      Keelson db = Keelson.connect(options);
      List<Ref<Part>> parts = new ArrayList<>();
      for (int i = 0; i < 250; i++) {
        Part part = new Part("part " + i, Blob.of(new byte[LARGE]));
        parts.add(db.update(tx -> tx.create(part)));
      }
      Part small = new Part("small", Blob.of(new byte[1]));
      long commit =
          db.write(
              tx -> {
                parts.stream().skip(1).map(Ref::id).forEach(tx.raw()::delete);
                tx.put(parts.getFirst(), small);
              });

      assertThat(db.raw().history().changes(commit).stream().map(History.Change::id).toList())
          .isEqualTo(parts.stream().map(Ref::id).sorted().toList());
      var changes = db.history().changes(commit, Part.class);
      assertThat(changes.size()).isEqualTo(parts.size());
      for (var change : changes.reversed()) {
        int number = parts.indexOf(change.ref());
        assertThat(change.before().map(Part::name)).contains("part " + number);
        assertThat(change.after().orElse(null)).isEqualTo(number == 0 ? small : null);
      }
    }

    public void anUndoTakesNoMoreRoomThanItsCommit() {
      long[] ids = create(80, 200_000);
      Database db = Database.connect(options);
      byte[] value = new byte[200_000];
      new Random(1).nextBytes(value);
      long commit = db.write(tx -> Arrays.stream(ids).forEach(id -> tx.put(id, value)));

      db.history().undo(commit);

      assertThat(db.<byte[]>read(view -> view.get(ids[0]))).containsOnly(0);
    }

    public void aDeletionOfThreeHeapsIsUndone() {
      long[] ids = create(500, LARGE);
      Database db = Database.connect(options);

      db.history().undo(db.write(tx -> Arrays.stream(ids).forEach(tx::delete)));

      for (long id : ids) {
        assertThat(db.<byte[]>read(view -> view.get(id))).hasSize(LARGE);
      }
    }

    public void viewsOfThePastShareOneBound() {
      long[] ids = create(2_000, 4_000);
      Database db = Database.connect(options);
      long now = db.read(view -> view.commitNumber());
      List<Snapshot> open = new ArrayList<>();
      for (int i = 0; i < 12; i++) {
        open.add(db.history().asOf(now));
        Arrays.stream(ids).forEach(id -> assertThat(open.getLast().get(id)).hasSize(4_000));
      }
      assertWithinBound(db);
      open.forEach(Snapshot::close);
    }

    public void aBusyListenerGetsItsBacklogInParts() {
      changeBehindBusyListeners(200);
    }

    public void manyBusyListenersShareOneBound() {
      changeBehindBusyListeners(1);
    }

    public void theCacheFilesIndexIsBounded() {
      for (int run = 0; run < 2; run++) {
        try (Database db = Database.connect(options.withCacheFile(folder.resolve("cache")))) {
          for (int batch = 0; batch < 60; batch++) {
            long[] ids =
                db.update(
                    tx ->
                        LongStream.range(0, 2_000).map(i -> tx.createApart(new byte[1])).toArray());
            db.write(tx -> Arrays.stream(ids).forEach(tx::delete));
          }
          assertWithinBound(db);
        }
      }
    }

    public void anEditPastTheBoundIsRefusedAndTheOthersAreSaved() {
      editUntilRefused(0);
    }

    public void whatTheBodiesOfEditsHoldCountsToo() {
      editUntilRefused(3 * LARGE);
    }

    public void abandonedSessionsGiveTheirRoomBack() {
      long id = create(1, 1)[0];
      Database db = Database.connect(options);
      for (int i = 0; i < 200; i++) {
        db.edit().write("abandoned", tx -> tx.modify(id, _ -> new byte[LARGE]));
      }
    }

    public void aTransactionKeepsNoLargeValueThatItShrinks() {
      changeLargeParts((tx, part) -> tx.put(part, new Part("empty", Blob.of(new byte[0]))));
    }

    public void aTransactionKeepsNoUnknownFieldThatItDeletes() {
      changeLargeParts(
          (tx, part) -> {
            tx.get(part.as(CarryingPart.class));
            tx.delete(part.as(CarryingPart.class));
          });
    }

    private void changeLargeParts(BiConsumer<ObjectTransaction, Ref<Part>> change) {
      Keelson db = Keelson.connect(options.withCacheBytes(8 << 20));
      Part large = new Part("hull", Blob.of(new byte[LARGE]));
      List<Ref<Part>> parts =
          Stream.generate(() -> db.update(tx -> tx.createApart(large))).limit(250).toList();
      db.write(tx -> parts.forEach(part -> change.accept(tx, part)));
      assertThat(db.<Optional<Part>>read(view -> view.find(parts.getLast())))
          .isNotEqualTo(Optional.of(large));
    }

    private void editUntilRefused(int capturedBytes) {
      long[] ids = create(400, 100_000);
      Database db = Database.connect(options);
      Arrays.stream(ids).forEach(id -> db.read(view -> view.get(id)));
      EditingSession session = db.edit();
      Runnable edit =
          () -> {
            byte[] captured = new byte[capturedBytes + 1];
            captured[0] = (byte) session.edits().size();
            session.write("grow", tx -> tx.modify(ids[0], _ -> Arrays.copyOf(captured, LARGE)));
          };
      assertThatThrownBy(() -> IntStream.range(0, 752).forEach(i -> edit.run()))
          .isInstanceOf(LimitExceededException.class);
      int made = session.edits().size();
      assertThat(made).isGreaterThan(5);
      session.save();
      assertThat(db.<byte[]>read(view -> view.get(ids[0]))).startsWith((byte) (made - 1));
      edit.run();
    }

    private void changeBehindBusyListeners(int objectsAWatch) {
      long[] ids = create(200, 1);
      Database db = Database.connect(options);
      CountDownLatch free = new CountDownLatch(1);
      Semaphore told = new Semaphore(0);
      Map<Long, Long> versions = new ConcurrentHashMap<>();
      for (int from = 0; from < ids.length; from += objectsAWatch) {
        AtomicLong last = new AtomicLong();
        Consumer<List<Watch.Change>> listener =
            changes -> {
              await(free);
              for (Watch.Change change : changes) {
                boolean inOrder = last.getAndSet(change.version()) <= change.version();
                boolean right = inOrder && change.value().length == LARGE;
                versions.merge(change.id(), right ? change.version() : -1, (one, twice) -> -1L);
                told.release();
              }
            };
        db.watch(Arrays.copyOfRange(ids, from, from + objectsAWatch), listener);
      }
      Map<Long, Long> written = new LinkedHashMap<>();
      try (Database colleague = Database.connect(options.withCacheBytes(0))) {
        for (int end = ids.length; end > 0; end -= 5) {
          long[] some = Arrays.copyOfRange(ids, end - 5, end);
          long commit =
              colleague.write(tx -> Arrays.stream(some).forEach(id -> tx.put(id, new byte[LARGE])));
          Arrays.stream(some).forEach(id -> written.put(id, commit));
        }
      }
      free.countDown();
      told.acquireUninterruptibly(ids.length);
      assertThat(versions).isEqualTo(written);
    }

    private <T> void readOnce(int count, IntFunction<T> values) {
      List<Ref<T>> refs = new ArrayList<>();
      try (Keelson writer = Keelson.connect(options.withCacheBytes(0))) {
        while (refs.size() < count) {
          IntStream numbers = IntStream.range(refs.size(), refs.size() + 500);
          List<T> batch = numbers.mapToObj(values).toList();
          refs.addAll(writer.update(tx -> batch.stream().map(one -> tx.create(one)).toList()));
        }
      }
      Keelson db = Keelson.connect(options);
      for (int from = 0; from < count; from += 500) {
        List<Ref<T>> some = refs.subList(from, from + 500);
        assertThat(db.<List<T>>read(view -> view.getAll(some)).getFirst())
            .isEqualTo(values.apply(from));
      }
      assertWithinBound(db.raw());
    }

    private long[] create(int count, int bytes) {
      LongStream.Builder ids = LongStream.builder();
      int batch = Math.clamp(2_000_000 / bytes, 1, count);
      try (Database writer = Database.connect(options.withCacheBytes(0))) {
        for (int made = 0; made < count; made += batch) {
          writer
              .update(
                  tx ->
                      LongStream.range(0, batch)
                          .map(i -> tx.create(new byte[bytes]))
                          .boxed()
                          .toList())
              .forEach(ids::add);
        }
      }
      return ids.build().toArray();
    }

    /** A quarter of the heap is allowed for the JVM, the libraries and the scenario. */
    private void assertWithinBound(Database db) {
      System.gc();
      Runtime runtime = Runtime.getRuntime();
      assertThat(runtime.totalMemory() - runtime.freeMemory())
          .isLessThan(options.cacheBytes() + runtime.maxMemory() / 4);
      assertThat(db.stats().cachedBytes()).isLessThanOrEqualTo(options.cacheBytes());
    }

    private static Attributed attributed(int n) {
      Map<String, String> attributes = new LinkedHashMap<>();
      for (int i = 0; i < 24; i++) {
        attributes.put("key" + i, "v" + (n + i));
      }
      return new Attributed(attributes);
    }

    private static void await(CountDownLatch latch) {
      try {
        latch.await();
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
