package dev.keelson.client.internal.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.ModelDatabase;
import dev.keelson.client.internal.cachefile.ErasureMark;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the cache file holds when a commit returns, also if its disk is late. */
class CrashAfterCommitTest extends LaptopTest {
  private static final class HiddenCommit extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @Test
  void theFileAloneHasTheCommitAndAllTheRest() {
    Database laptop = returningLaptop();
    for (int i = 0; i < 3; i++) {
      set(i, Y);
      increment(laptop, X);
      assertThat(afterCrash(file(), view -> showsThePresent(view, X, Y))).isTrue();
    }
  }

  @Test
  void aCommitWritesOnlyWhatHasChanged() {
    long[] ids = onePerPage(1000);
    Database laptop = returningLaptop();
    laptop.read(view -> view.getMany(ids));
    increment(laptop, X);
    int before = file().length;
    increment(laptop, X);

    assertThat(file().length - before).isLessThan(ids.length);
    assertThat(afterCrash(file(), view -> value(view, X) == 2 && showsThePresent(view, ids)))
        .isTrue();
  }

  @Test
  void theFirstCommitInAnotherDatabaseTakesThePlaceOfTheOld() {
    returningLaptop().close();
    replaceDatabase();
    increment(cluster.connect(options()), X);

    assertThat(afterCrash(file(), view -> showsThePresent(view, X))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateSaveHidesNoCommit(boolean isAnotherDatabase) throws IOException {
    returningLaptop().close();
    if (isAnotherDatabase) {
      replaceDatabase();
    }
    Database laptop = cluster.connect(options());
    long before = read(laptop, X);
    byte[] unsaved = file();
    cluster.threadsToHang.set(1);
    increment(laptop, X);

    byte[] note = Files.readAllBytes(folder.resolve("ship.commit"));
    assertThat(afterCrash(unsaved, note, view -> value(view, X) != before + 1)).isFalse();
  }

  @Test
  void aCrashWhileSyncsHangHidesNoCommit() throws IOException {
    Database laptop = returningLaptop();
    byte[] unsaved = file();
    cluster.threadsToHang.set(2); // The save, and the note that is synced.
    increment(laptop, X);
    increment(laptop, Y);

    byte[] note = Files.readAllBytes(folder.resolve("ship.commit"));
    assertThat(afterCrash(unsaved, note, view -> value(view, X) == 0)).isFalse();
    assertThat(afterCrash(unsaved, note, view -> value(view, Y) == 0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aReadInAnotherHistoryLeavesNothingOfTheOldToBeShown(int lateWrites) throws IOException {
    Database laptop = returningLaptop();
    replaceDatabase();
    cluster.threadsToHang.set(lateWrites);
    cluster.cutAll();
    assertThat(read(laptop, X)).isEqualTo(5);

    byte[] note = Files.readAllBytes(folder.resolve("ship.commit"));
    assertThat(afterCrash(file(), note, view -> value(view, X) == 0)).isFalse();
  }

  @Test
  void aLateSaveWithoutANoteHidesNoCommit() throws IOException {
    Files.createDirectory(folder.resolve("ship.commit"));
    Database laptop = returningLaptop();
    cluster.threadsToHang.set(1);
    increment(laptop, X);

    assertThat(afterCrash(file(), view -> value(view, X) == 0)).isFalse();
    passTimeUntil(() -> afterCrash(file(), view -> showsThePresent(view, X, Y)));
  }

  @Test
  void commitsStopWaitingForADiskThatHangs() {
    Database laptop = returningLaptop();
    cluster.threadsToHang.set(Integer.MAX_VALUE);
    long start = cluster.nanoTime();
    for (int i = 0; i < 50; i++) {
      increment(laptop, X);
    }

    assertThat(Duration.ofNanos(cluster.nanoTime() - start)).isLessThan(Duration.ofSeconds(10));
    assertThat(value(laptop.offline(), X)).isEqualTo(50);
  }

  @Test
  void editsInMemoryCanBeSavedThoughTheDiskTakesNoWrite() {
    EditingSession session = returningLaptop().edit();
    session.write("edit", tx -> tx.modify(X, _ -> bytes(7)));
    cluster.threadsToHang.set(Integer.MAX_VALUE);

    long commit = session.save();

    assertThat(cluster.model.at(X, commit).bytes()).isEqualTo(bytes(7));
  }

  @Test
  void aCrashWhileOnlyTheCachesDiskTakesNoWriteHidesNoCommit() throws IOException {
    Database laptop = returningLaptop();
    byte[] unsaved = file();
    cluster.threadsToHang.set(4); // Its save, the periodic one, and both writes of the note.
    increment(laptop, X);

    Path mark = ErasureMark.pathFor(folder.toRealPath().resolve("ship"));
    Path ofCopy = ErasureMark.pathFor(folder.toRealPath().resolve("crashed0"));
    Files.move(mark, ofCopy);
    assertThat(afterCrash(unsaved, view -> value(view, X) == 0)).isFalse();
    assertThat(ofCopy).doesNotExist();
  }

  @Test
  void aNoteThatCannotBeReadHidesNoCommit() throws IOException {
    returningLaptop().close();
    Path copy = Files.write(folder.resolve("copy"), file());
    // Every look at a link that leads to itself fails, as at a file on a failing disk.
    Files.createSymbolicLink(folder.resolve("copy.commit"), Path.of("copy.commit"));
    refuseSessions(cluster);

    assertThatThrownBy(
            () ->
                value(
                    cluster
                        .connect(options().withCacheFile(copy).withTimeout(Duration.ofMillis(1)))
                        .offline(),
                    X))
        .isInstanceOf(UnavailableException.class);
  }

  /** No disk takes a write here, so the same bytes are left by a crash just before the commit. */
  @Test
  @ExpectedToFail(withExceptions = HiddenCommit.class)
  void aCrashWhileTheDiskTakesNoWriteHidesNoCommit() throws IOException {
    Database laptop = returningLaptop();
    cluster.threadsToHang.set(Integer.MAX_VALUE);
    increment(laptop, X);

    byte[] note = Files.readAllBytes(folder.resolve("ship.commit"));
    if (afterCrash(file(), note, view -> value(view, X) == 0)) {
      throw new HiddenCommit();
    }
  }

  @Test
  void aCrashWhileTheDiskTakesNoWriteLeavesTheWholeStateFromBeforeTheCommit() throws IOException {
    Database laptop = returningLaptop();
    byte[] before = file();
    cluster.threadsToHang.set(Integer.MAX_VALUE);
    laptop.write(tx -> List.of(X, Y).forEach(id -> tx.put(id, bytes(7))));

    byte[] note = Files.readAllBytes(folder.resolve("ship.commit"));
    assertThat(file()).isEqualTo(before);
    assertThat(afterCrash(file(), note, view -> value(view, X) == 0 && value(view, Y) == 0))
        .isTrue();
  }

  @Test
  void aCrashBeforeALateSaveLeavesTheRestReadable() throws IOException {
    Database laptop = returningLaptop();
    byte[] unsaved = file();
    cluster.threadsToHang.set(1);
    increment(laptop, X);

    byte[] note = Files.readAllBytes(folder.resolve("ship.commit"));
    assertThat(afterCrash(unsaved, note, view -> showsThePresent(view, Y))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1001, 5000})
  void aCrashBeforeALateSaveOfVeryManyPagesLeavesTheRestReadable(int pages) throws IOException {
    long[] ids = onePerPage(pages);
    Database laptop = returningLaptop();
    byte[] unsaved = file();
    cluster.threadsToHang.set(1);
    laptop.write(tx -> Arrays.stream(ids).forEach(id -> tx.overwrite(id, bytes(1))));

    byte[] note = Files.readAllBytes(folder.resolve("ship.commit"));
    assertThat(afterCrash(unsaved, note, view -> showsThePresent(view, Y))).isTrue();
  }

  @Test
  void aLongNoteHidesNoCommitEvenIfItIsCutShort() throws IOException {
    long[] ids = onePerPage(1500);
    Database laptop = returningLaptop();
    laptop.read(view -> view.getMany(ids));
    increment(laptop, X);
    byte[] unsaved = file();
    cluster.threadsToHang.set(1);
    laptop.write(tx -> Arrays.stream(ids).forEach(id -> tx.put(id, bytes(1))));
    increment(laptop, X);

    byte[] note = Files.readAllBytes(folder.resolve("ship.commit"));
    assertThat(afterCrash(unsaved, note, view -> showsThePresent(view, Y))).isTrue();
    for (byte[] left : List.of(note, Arrays.copyOf(note, 20_000))) {
      assertThat(afterCrash(unsaved, left, view -> value(view, ids[1499]) == 0)).isFalse();
      assertThat(afterCrash(unsaved, left, view -> value(view, X) == 1)).isFalse();
    }
  }

  @Test
  void aLateSaveHidesNoDeletionThatWasInDoubt() throws IOException {
    Database laptop = returningLaptop();
    byte[] unsaved = file();
    String id = inDoubt(() -> laptop.write(tx -> tx.delete(X)));
    cluster.threadsToHang.set(1);
    laptop.resolve(id);

    byte[] note = Files.readAllBytes(folder.resolve("ship.commit"));
    assertThat(afterCrash(unsaved, note, view -> value(view, X) == 0)).isFalse();
    assertThat(afterCrash(unsaved, note, view -> showsThePresent(view, Y))).isTrue();
  }

  @Test
  void aLateSaveOfASessionsSaveThatWasInDoubtLeavesTheRestReadable() throws IOException {
    EditingSession session = returningLaptop().edit();
    session.write("edit", tx -> tx.modify(X, _ -> bytes(7)));
    byte[] unsaved = file();
    inDoubt(session::save);
    cluster.threadsToHang.set(1);
    session.resolve();

    byte[] note = Files.readAllBytes(folder.resolve("ship.commit"));
    assertThat(afterCrash(unsaved, note, view -> value(view, X) == 0)).isFalse();
    assertThat(afterCrash(unsaved, note, view -> showsThePresent(view, Y))).isTrue();
  }

  @Test
  void aLateSaveHidesNoCommitThatAnEarlierRunLeftInDoubt() throws IOException {
    assertThat(afterResolvingAnEarlierRunsCommit(view -> value(view, X) == 0)).isFalse();
  }

  @Test
  void aLateSaveHidesNoSuchCommitIfTheHistoryLacksIt() throws IOException {
    cluster.once(Request.Commits.class, commits -> commits.refuse(Reply.Reason.TOO_OLD));
    assertThat(afterResolvingAnEarlierRunsCommit(view -> value(view, X) == 0)).isFalse();
  }

  @Test
  void aLateSaveOfACommitThatAnEarlierRunLeftInDoubtLeavesTheRestReadable() throws IOException {
    assertThat(afterResolvingAnEarlierRunsCommit(view -> showsThePresent(view, Y))).isTrue();
  }

  private boolean afterResolvingAnEarlierRunsCommit(Predicate<View> check) throws IOException {
    Database earlier = returningLaptop();
    byte[] unsaved = file();
    String id = inDoubt(() -> increment(earlier, X));
    earlier.close();
    Files.write(folder.resolve("ship"), unsaved);
    Database laptop = cluster.connect(options());
    cluster.threadsToHang.set(1);
    laptop.resolve(id);
    return afterCrash(unsaved, Files.readAllBytes(folder.resolve("ship.commit")), check);
  }

  @Test
  void resolvingAnOlderDoubtBetweenTwoCrashesHidesNoCommit() throws IOException {
    Database first = returningLaptop();
    String id = inDoubt(() -> increment(first, Y));
    first.close();
    cluster.connect(options()).close();
    byte[] unsaved = file();
    Path note = folder.resolve("ship.commit");
    byte[] firstNote;
    try (Database second = cluster.connect(options())) {
      cluster.threadsToHang.set(1);
      second.write(tx -> tx.put(X, new byte[LARGE]));
      firstNote = Files.readAllBytes(note);
    }
    Files.write(folder.resolve("ship"), unsaved);
    Files.write(note, firstNote);

    // The third run never gets the lost commit's value.
    cluster.always(Request.Fetch.class, _ -> true);
    Database third = cluster.connect(options());
    cluster.threadsToHang.set(1);
    third.resolve(id);

    byte[] secondNote = Files.readAllBytes(note);
    assertThat(secondNote).isNotEqualTo(firstNote);
    assertThat(afterCrash(unsaved, secondNote, view -> view.get(X).length != LARGE)).isFalse();
  }

  @Test
  void aViewRefusesJustWhatTheUnsavedCommitsWrote() throws IOException {
    long[] ids = onePerPage(3);
    Database laptop = returningLaptop();
    laptop.read(view -> view.getMany(ids));
    increment(laptop, ids[0]);
    byte[] unsaved = file();
    cluster.threadsToHang.set(1);
    laptop.write(
        tx -> {
          tx.delete(ids[1]);
          tx.put(X, bytes(1));
        });

    byte[] note = Files.readAllBytes(folder.resolve("ship.commit"));
    assertThat(afterCrash(unsaved, note, view -> showsThePresent(view, ids[0], ids[2], Y)))
        .isTrue();
    assertThat(afterCrash(unsaved, note, view -> view.get(ids[1]) != null)).isFalse();
    assertThat(afterCrash(unsaved, note, view -> value(view, X) == 0)).isFalse();
    Arrays.fill(note, 40, note.length, (byte) 0);
    assertThat(afterCrash(unsaved, note, view -> value(view, X) == 0)).isFalse();
  }

  @Test
  void aNoteHidesNoCommitWhoseSaveWasLostLater() throws IOException {
    Database laptop = returningLaptop();
    byte[] older = file();
    increment(laptop, Y);
    cluster.threadsToHang.set(1);
    increment(laptop, X);

    byte[] note = Files.readAllBytes(folder.resolve("ship.commit"));
    assertThat(afterCrash(older, note, view -> value(view, Y) == 0)).isFalse();
  }

  /** While one commit waits for a colleague's value, the colleague and another thread commit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherThreadsCommitLeavesNoGapInASave(boolean creates) throws InterruptedException {
    long mesh = Ids.of(50, 0);
    change(LARGE, mesh);
    Database laptop = returningLaptop();
    laptop.read(view -> view.get(mesh));
    laptop.write(tx -> tx.createApart(bytes(1)));
    Thread other =
        new Thread(
            () -> laptop.write(tx -> tx.put(Y, bytes(creates ? tx.createApart(bytes(1)) : 1))));
    AtomicReference<Runnable> firstFetch = new AtomicReference<>();
    cluster.always(
        Request.Fetch.class,
        fetch -> {
          if (firstFetch.compareAndSet(null, fetch::serve)) {
            change(LARGE, mesh);
            other.start();
          }
          return true;
        });
    cluster.always(
        Request.Commit.class,
        commit -> {
          if (firstFetch.get() != null) {
            cluster.schedule(Duration.ofMillis(100).toNanos(), firstFetch.get());
          }
          return false;
        });
    change(LARGE, mesh);
    long commit = increment(laptop, X);
    byte[] saved = file();
    other.join();

    assertThat(
            afterCrash(
                saved,
                view -> view.commitNumber() >= commit && showsCommitFrom(commit, view, X, Y, mesh)))
        .isTrue();
    assertThat(afterCrash(file(), view -> showsThePresent(view, X, Y))).isTrue();
  }

  /** The cache overflows and the link breaks, so pages stop being tracked between two saves. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noSaveMixesCommitsEvenIfTheFileIsDamaged(int seed) {
    Random random = new Random(seed);
    long[] ids = onePerPage(60);
    change(30_000, ids);
    Database laptop = cluster.connect(options().withCacheBytes(1 << 20));
    for (int step = 0; step < 80; step++) {
      cluster.model.pushesValues = random.nextBoolean();
      for (int i = 0; i < 2; i++) {
        change(30_000, ids[random.nextInt(ids.length)]);
        long id = ids[random.nextInt(ids.length)];
        laptop.read(view -> view.get(id));
      }
      if (random.nextInt(20) == 0) {
        cluster.cutAll();
      }
      int earlierEnd = file().length;
      long commit = increment(laptop, X);
      assertThat(afterCrash(file(), view -> showsThePresent(view, X) && isAt(commit, view, ids)))
          .isTrue();
      if (step > 0) {
        byte[] damaged = file();
        damaged[earlierEnd - 1] ^= 1;
        afterCrash(damaged, view -> isAt(commit, view, ids) && isAt(commit, view, X));
      }
    }
  }

  /** Fails unless each object is refused, or is as that commit left it. */
  private boolean isAt(long commit, View view, long... ids) {
    for (long id : ids) {
      try {
        assertThat(Arrays.equals(view.get(id), cluster.model.at(id, commit).bytes()))
            .as("object %d at commit %d", id, commit)
            .isTrue();
      } catch (UnavailableException evicted) {
        // A refusal is no wrong answer.
      }
    }
    return true;
  }

  private long[] onePerPage(int pages) {
    long[] ids = LongStream.range(100, 100 + pages).map(page -> Ids.of(page, 0)).toArray();
    set(0, ids);
    return ids;
  }

  private Database returningLaptop() {
    try (Database first = cluster.connect(options())) {
      first.read(view -> view.getMany(new long[] {X, Y}));
    }
    return cluster.connect(options());
  }

  private void replaceDatabase() {
    cluster.model = new ModelDatabase(8);
    set(5, X, Y);
  }
}
