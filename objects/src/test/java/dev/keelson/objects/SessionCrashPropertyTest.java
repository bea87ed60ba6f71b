package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.LockedException;
import dev.keelson.objects.SessionFileTest.Pipe;
import dev.keelson.objects.SessionFileTest.Zone;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds a session in a file against two lists of numbers. Each edit routes a pipe with a new bore,
 * and some also add that bore to the main pipe's, which a colleague changes too.
 *
 * <p>After each call, the file is rebuilt as a crash would have left it before, in the middle of,
 * and after each record that the call wrote. Each such file must open with the right edits.
 */
class SessionCrashPropertyTest {
  private static final int HEADER_BYTES = 29;
  private static final int RECORD_HEAD_BYTES = 8;

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();

  @AutoClose final Keelson ann = Keelson.connect(DATABASE.options().withName("ann"));
  @AutoClose final Keelson bob = Keelson.connect(DATABASE.options().withName("bob"));
  final Zone zone = bob.update(Zone::create);
  final List<Integer> saved = new ArrayList<>();
  final List<Integer> unsaved = new ArrayList<>();
  @TempDir Path folder;
  Random random;
  Path file;
  ObjectEditingSession session;
  int files;
  int lastBore;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("keelson.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyEditThatReturnedIsSavedOnce(long seed) throws IOException {
    random = new Random(seed);
    file = folder.resolve("work");
    session = ann.edit(file);
    for (int step = 0; step < 40; step++) {
      switch (random.nextInt(10)) {
        case 0, 1 -> {
          int bore = ++lastBore;
          bob.write(tx -> route(tx, bore));
          saved.add(bore);
          resolve();
        }
        case 2 -> discard();
        case 3 -> failToSave();
        case 4 -> save();
        default -> {
          int bore = ++lastBore;
          crashIn(() -> session.write("" + bore, tx -> route(tx, bore)), false);
          unsaved.add(bore);
        }
      }
      assertThat(labels(session))
          .filteredOn(label -> !label.startsWith("resolve"))
          .map(Integer::valueOf)
          .isEqualTo(unsaved);
      session.read(view -> check(view, Stream.concat(saved.stream(), unsaved.stream()).toList()));
      bob.read(view -> check(view, saved));
    }
  }

  private void route(ObjectTransaction tx, int bore) {
    zone.route(tx, bore);
    if (widens(bore)) {
      tx.modify(zone.main(), main -> new Pipe(main.bore() + bore));
    }
  }

  private static boolean widens(int bore) {
    return bore % 3 == 0;
  }

  private boolean check(ObjectView view, List<Integer> bores) {
    assertThat(zone.bores(view)).containsExactlyInAnyOrderElementsOf(bores);
    assertThat(view.get(zone.main()).bore())
        .isEqualTo(bores.stream().filter(SessionCrashPropertyTest::widens).reduce(1, Integer::sum));
    return true;
  }

  private void resolve() throws IOException {
    List<Clash> clashes = session.clashes();
    if (!clashes.isEmpty()) {
      crashIn(
          () ->
              session.resolve(
                  clashes.getLast(),
                  Pipe.class,
                  (base, mine, theirs) -> new Pipe(mine.bore() + theirs.bore() - base.bore())),
          false);
      assertThat(session.clashes()).isEmpty();
    }
  }

  private void discard() throws IOException {
    if (!unsaved.isEmpty()) {
      int bore = unsaved.get(random.nextInt(unsaved.size()));
      crashIn(
          () -> session.discard(session.edits().get(labels(session).indexOf("" + bore))), false);
      unsaved.removeIf(other -> other == bore || (other > bore && widens(bore) && widens(other)));
      resolve();
    }
  }

  /** The file then says that a save was under way, as after a crash before its commit. */
  private void failToSave() throws IOException {
    if (!unsaved.isEmpty()) {
      bob.raw().claim("weight", zone.weight().id());
      crashIn(() -> assertThatThrownBy(session::save).isInstanceOf(LockedException.class), false);
      bob.releaseClaim("weight");
    }
  }

  private void save() throws IOException {
    crashIn(session::save, true);
    saved.addAll(unsaved);
    unsaved.clear();
  }

  /** Makes a call, tries each crash, and may go on from one that has the call's effect. */
  private void crashIn(Runnable call, boolean commits) throws IOException {
    List<String> earlier = labels(session);
    byte[] before = Files.readAllBytes(file);
    call.run();
    List<String> later = labels(session);
    byte[] after = Files.readAllBytes(file);
    System.arraycopy(before, 0, after, 0, HEADER_BYTES);
    List<byte[]> withEffect = new ArrayList<>();
    for (int start = before.length, end; start < after.length; start = end) {
      end = start + RECORD_HEAD_BYTES + ByteBuffer.wrap(after).getInt(start);
      int middle = random.nextInt(start + 1, end);
      byte[] garbled = Arrays.copyOf(after, end);
      garbled[middle] ^= 1;
      for (byte[] torn :
          List.of(Arrays.copyOf(after, start), Arrays.copyOf(after, middle), garbled)) {
        boolean hasEffect =
            commits && start > before.length; // The commit follows the first record.
        try (ObjectEditingSession reopened = ann.edit(write(torn))) {
          assertThat(labels(reopened)).isEqualTo(hasEffect ? later : earlier);
          if (commits && !hasEffect) {
            assertThatThrownBy(reopened::save).isInstanceOf(ConflictException.class);
          }
        }
        if (hasEffect || later.equals(earlier)) {
          withEffect.add(torn);
        }
      }
    }
    withEffect.add(after);
    if (random.nextBoolean()) {
      session.close();
      file = write(withEffect.get(random.nextInt(withEffect.size())));
      session = ann.edit(file);
      assertThat(labels(session)).isEqualTo(later);
    }
  }

  private Path write(byte[] content) throws IOException {
    return Files.write(folder.resolve("crash" + files++), content);
  }

  private static List<String> labels(ObjectEditingSession session) {
    return session.edits().stream().map(Edit::label).toList();
  }
}
