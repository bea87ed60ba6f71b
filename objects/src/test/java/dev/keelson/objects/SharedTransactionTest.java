package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.testkit.TestDatabase;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Threads that share a typed view get right results, or a refusal. */
@Timeout(120)
class SharedTransactionTest {
  private static final int THREADS = 4;
  private static final int PARTS = 2000;

  record Part(int number) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(DATABASE.connect());

  private final List<Ref<Part>> refs =
      db.update(tx -> IntStream.range(0, PARTS).mapToObj(i -> tx.create(new Part(i))).toList());

  @Test
  void aParallelStreamReadsEachObjectsOwnValue() {
    List<Part> parts = IntStream.range(0, PARTS).mapToObj(Part::new).toList();
    assertThat(db.<List<Part>>read(tx -> refs.parallelStream().map(tx::get).toList()))
        .isEqualTo(parts);
    assertThat(db.<List<Part>>read(tx -> tx.getAll(refs))).isEqualTo(parts);
  }

  @Test
  void anIndexFilledByManyThreadsHasEveryEntry() {
    Index<Integer, Part> index = db.update(tx -> tx.createIndex(Integer.class, Part.class));
    db.write(
        tx ->
            inParallel(
                i -> {
                  index.put(tx, i, refs.get(i));
                  assertThat(index.get(tx, i)).contains(refs.get(i));
                }));
    assertThat(db.<List<Ref<Part>>>read(tx -> index.entries(tx).map(Map.Entry::getValue).toList()))
        .isEqualTo(refs);
  }

  @Test
  void everyOverwriteAndModificationByManyThreadsIsCommitted() {
    try (var tx = db.begin()) {
      inParallel(
          i -> {
            tx.overwrite(refs.get(i), new Part(-i));
            if (i % 2 == 0) {
              tx.modify(refs.get(i), part -> new Part(2 * part.number()));
            }
          });
      tx.commit();
    }
    assertThat(db.<List<Part>>read(tx -> tx.getAll(refs)))
        .isEqualTo(IntStream.range(0, PARTS).mapToObj(i -> new Part(-i * (2 - i % 2))).toList());
  }

  @Test
  void aMessageThatIsSetWhileOverwritesCommitIsRefusedAndNotDropped() {
    CompletableFuture<Runnable> afterWrite = new CompletableFuture<>();
    InvocationHandler pausing =
        (proxy, method, args) -> {
          Object result = method.invoke(db.raw(), args);
          if (method.getName().equals("write")) {
            afterWrite.join().run();
          }
          return result;
        };
    var database =
        (Database)
            Proxy.newProxyInstance(
                Database.class.getClassLoader(), new Class<?>[] {Database.class}, pausing);
    try (var tx = Keelson.of(database).begin()) {
      var setting = new FutureTask<>(() -> tx.setMessage("late"), true);
      afterWrite.complete(
          () -> {
            Thread other = Thread.ofPlatform().start(setting);
            while (other.isAlive() && other.getState() != Thread.State.WAITING) {
              Thread.onSpinWait();
            }
          });
      tx.overwrite(refs.getFirst(), new Part(-1));
      tx.commit();
      assertThatThrownBy(setting::get).hasCauseInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void twoThreadsCannotModifyOneObjectAtOnce() {
    Ref<Part> ref = refs.getFirst();
    try (var tx = db.begin()) {
      Runnable other = () -> tx.modify(ref, part -> new Part(part.number() + 1));
      assertThatThrownBy(
              () ->
                  tx.modify(
                      ref,
                      part -> {
                        CompletableFuture.runAsync(other).join();
                        return new Part(part.number() + 1);
                      }))
          .hasRootCauseInstanceOf(IllegalStateException.class)
          .hasMessageContaining(ref.toString());
    }
  }

  @Test
  void aModifyDoesNotReplaceWhatItsTransactionWroteMeanwhile() {
    Ref<Part> ref = refs.getFirst();
    try (var tx = db.begin()) {
      List<Runnable> writes =
          List.of(
              () -> tx.overwrite(ref, new Part(1)),
              () -> CompletableFuture.runAsync(() -> tx.put(ref, new Part(2))).join(),
              () -> tx.put(ref, new Part(2), new Part(3)),
              () ->
                  tx.raw().put(ref.id(), Objects.requireNonNull(tx.raw().get(refs.getLast().id()))),
              () -> tx.put(ref, new Part(3)),
              () -> tx.modify(ref, part -> new Part(part.number() + 1)));
      for (Runnable meanwhile : writes) {
        assertThatThrownBy(
                () ->
                    tx.modify(
                        ref,
                        part -> {
                          meanwhile.run();
                          return part;
                        }))
            .isInstanceOf(IllegalStateException.class)
            .hasMessageContaining("while a modify");
      }
      assertThat(tx.modify(ref, same -> same)).isEqualTo(new Part(4));
    }
  }

  @Test
  void aWriteInsideABodyIsRefusedAndCommitsNothing() {
    Ref<Part> ref = refs.getFirst();
    assertThatThrownBy(
            () ->
                db.write(
                    outer -> {
                      Part part = outer.get(ref);
                      db.write(inner -> inner.put(ref, new Part(part.number() + 1)));
                    }))
        .isInstanceOf(IllegalStateException.class);
    assertThat(db.<Part>read(tx -> tx.get(ref))).isEqualTo(new Part(0));
  }

  private static void inParallel(IntConsumer action) {
    IntStream.range(0, THREADS)
        .mapToObj(
            first ->
                CompletableFuture.runAsync(
                    () ->
                        IntStream.iterate(first, i -> i < PARTS, i -> i + THREADS).forEach(action),
                    task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
