package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.EditingSession;
import dev.keelson.client.UnavailableException;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a laptop reads offline from the cache file that its last run has left. */
final class NextRunOfflineTest {
  private final Scene scene = new Scene();
  private final Machine gateway = scene.leader();
  private final User colleague = scene.connect(gateway);
  private final long counter = colleague.create(1)[0];
  @TempDir Path folder;
  @TempDir Path afterCrash;

  @Test
  void aCrashNeverHidesAnOwnCommit() throws IOException {
    User laptop = start(folder);
    laptop.read(counter);
    scene.world.run(5 * SECONDS);
    laptop.increment(counter);
    crash(laptop);
    goOffline();

    for (int run = 0; run < 2; run++) {
      User next = start(afterCrash);
      assertThat(readOffline(next, counter)).containsExactly(1);
      close(next);
    }
  }

  @Test
  void oneRunOnlineMendsTheFileAfterSuchACrash() throws IOException {
    User laptop = start(folder);
    laptop.read(counter);
    scene.world.run(5 * SECONDS);
    laptop.increment(counter);
    crash(laptop);
    close(start(afterCrash));
    goOffline();

    assertThat(readOffline(start(afterCrash), counter)).containsExactly(1);
  }

  @Test
  void aCrashCostsNothingOnceTheFileHasTheCommit() throws IOException {
    User laptop = start(folder);
    laptop.increment(counter);
    scene.world.run(5 * SECONDS);
    crash(laptop);
    goOffline();

    assertThat(readOffline(start(afterCrash), counter)).containsExactly(1);
  }

  @Test
  void aShortRunLeavesALargeFileReadable() {
    long[] meshes = fillLargeFile();
    User brief = start(folder);
    brief.increment(counter);
    close(brief);
    goOffline();

    assertThat(readOffline(start(folder), meshes[0])).hasSize(1 << 20);
  }

  @Test
  void aShortRunThatCrashesLeavesALargeFileReadable() throws IOException {
    long[] meshes = fillLargeFile();
    User brief = start(folder);
    brief.increment(counter);
    crash(brief);
    goOffline();

    assertThat(readOffline(start(afterCrash), meshes[0])).hasSize(1 << 20);
  }

  @Test
  void aReopenedSessionReadsWhatItsLastEditRead() throws IOException {
    User laptop = start(folder);
    laptop.read(colleague.create(1)[0]);
    EditingSession edits = laptop.call(db -> db.edit(folder.resolve("edits"), (_, _) -> {}));
    scene.world.run(5 * SECONDS);
    laptop.call(_ -> edits.write("copy", tx -> tx.create(tx.get(counter))));
    crash(laptop);
    goOffline();

    User next = start(afterCrash);
    EditingSession reopened = next.call(db -> db.edit(afterCrash.resolve("edits"), (_, _) -> {}));
    assertThat(next.<byte[]>call(_ -> reopened.offline().get(counter))).containsExactly(0);
  }

  /** The cache file from before the edit stands for one whose save was late. */
  @Test
  @ExpectedToFail(
      value = "The edit rests on a commit at which the cache file knows no object",
      withExceptions = SessionWasUnreadable.class)
  void aReopenedSessionIsReadableThoughTheCacheFileLacksWhatItsEditRead() throws IOException {
    long other = colleague.create(1)[0];
    User laptop = start(folder);
    laptop.read(other);
    EditingSession edits = laptop.call(db -> db.edit(folder.resolve("edits"), (_, _) -> {}));
    scene.world.run(5 * SECONDS);
    byte[] unsaved = Files.readAllBytes(folder.resolve("cache"));
    colleague.increment(counter);
    laptop.call(_ -> edits.write("copy", tx -> tx.create(tx.get(counter))));
    crash(laptop);
    Files.write(afterCrash.resolve("cache"), unsaved);
    goOffline();

    User next = start(afterCrash);
    assertThat(readOffline(next, other)).containsExactly(0);
    EditingSession reopened = next.call(db -> db.edit(afterCrash.resolve("edits"), (_, _) -> {}));
    try {
      assertThat(next.<byte[]>call(_ -> reopened.offline().get(other))).containsExactly(0);
    } catch (UnavailableException e) {
      throw new SessionWasUnreadable();
    }
  }

  static final class SessionWasUnreadable extends RuntimeException {}

  private long[] fillLargeFile() {
    long[] meshes =
        LongStream.range(0, 36)
            .map(_ -> colleague.call(db -> db.update(tx -> tx.createApart(new byte[1 << 20]))))
            .toArray();
    User first = start(folder);
    first.call(db -> db.read(view -> view.getMany(meshes)));
    close(first);
    return meshes;
  }

  private User start(Path home) {
    return scene.connect(
        gateway, options -> options.withCacheBytes(128 << 20).withCacheFile(home.resolve("cache")));
  }

  /** The files move, since the crashed client's claim on them lasts as long as this process. */
  private void crash(User laptop) throws IOException {
    laptop.workstation.crash();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Files.copy(file, afterCrash.resolve(file.getFileName()));
      }
    }
  }

  private void goOffline() {
    scene.cluster.machines().forEach(Machine::crash);
  }

  private static void close(User laptop) {
    laptop.call(
        db -> {
          db.close();
          return true;
        });
  }

  private static byte[] readOffline(User laptop, long id) {
    return laptop.call(db -> db.offline().get(id));
  }
}
