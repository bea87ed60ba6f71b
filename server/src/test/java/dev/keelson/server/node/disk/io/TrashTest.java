package dev.keelson.server.node.disk.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.keelson.server.node.disk.InterceptedFiles;
import dev.keelson.server.node.disk.InterceptedFiles.Call;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TrashTest {
  private static final long STEP = Trash.STEP_BYTES;

  @TempDir private Path folder;
  private final Trash trash = new Trash();
  private InterceptedFiles.Interceptor listener = (_, _) -> {};
  private Path file;

  @BeforeEach
  void fill() throws IOException {
    Path plain = Files.write(folder.resolve("table-1"), new byte[3 * Trash.STEP_BYTES]);
    file = new InterceptedFiles((call, path) -> listener.before(call, path)).wrap(plain);
    trash.setHasRoom(true);
  }

  @Test
  void aLargeFileLosesItsNameDurablyAndThenShrinksInSteps() throws Exception {
    List<String> calls = new ArrayList<>();
    listener =
        (call, _) -> {
          if (call != Call.LOOK) {
            long size = Files.size(left().getFirst());
            calls.add("%s %d %d".formatted(call, size / STEP, trash.bytes() / STEP));
          }
        };
    assertThat(trash.tryToDelete(file)).isTrue();
    assertThat(folder.resolve("table-1")).doesNotExist();
    trash.deleteNext();
    assertThat(calls)
        .containsExactly("RENAME 3 0", "SYNC_FOLDER 3 3", "OPEN 3 3", "OPEN 2 2", "DELETE 1 1");
    assertEmpty();
  }

  @Test
  void aFileWithASecondNameKeepsItsBytesAndCountsAsNoRoom() throws Exception {
    Path second = Files.createLink(folder.resolve("second"), folder.resolve("table-1"));
    assertThat(trash.tryToDelete(file)).isTrue();
    assertThat(trash.bytes()).isZero();
    assertThat(left()).containsExactly(second);
    assertThat(second).hasSize(3 * STEP);
  }

  @Test
  void soDoesOneThatGetsASecondNameInTheTrash() throws Exception {
    assertThat(trash.tryToDelete(file)).isTrue();
    Path second = Files.createLink(folder.resolve("second"), left().getFirst());
    trash.deleteNext();
    assertThat(left()).containsExactly(second);
    assertThat(second).hasSize(3 * STEP);
  }

  @Test
  void aDiskThatIsShortOfRoomGetsItAtOnce() throws Exception {
    trash.setHasRoom(false);
    assertThat(trash.tryToDelete(file)).isTrue();
    assertEmpty();
  }

  @Test
  void theRestOfAFileGoesAtOnceWhenRoomRunsShort() throws Exception {
    assertThat(trash.tryToDelete(file)).isTrue();
    List<Call> calls = new ArrayList<>();
    listener =
        (call, _) -> {
          calls.add(call);
          trash.setHasRoom(!calls.contains(Call.OPEN));
        };
    trash.deleteNext();
    assertThat(calls).containsOnlyOnce(Call.OPEN);
    assertEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"RENAME", "OPEN"})
  void aFileThatCannotBeShortenedIsDeletedWhole(Call failing) throws Exception {
    fail(failing);
    assertThat(trash.tryToDelete(file)).isTrue();
    if (trash.bytes() > 0) {
      trash.deleteNext();
    }
    assertEmpty();
  }

  @Test
  void aFileWhoseNewNameIsNotDurableStaysWholeUntilTheNextStartDeletesIt() throws Exception {
    fail(Call.SYNC_FOLDER);
    assertThat(trash.tryToDelete(file)).isTrue();
    assertThatIOException().isThrownBy(trash::deleteNext);
    assertThat(left().getFirst()).hasSize(3 * STEP);

    Path other = Files.createFile(folder.resolve("table-2"));
    new Trash().deleteLeftIn(folder);
    assertThat(left()).containsExactly(other);
  }

  private void fail(Call failing) {
    listener =
        (call, path) -> {
          if (call == failing) {
            throw new FileSystemException(path.toString(), null, "Input/output error");
          }
        };
  }

  private void assertEmpty() throws IOException {
    assertThat(left()).isEmpty();
    assertThat(trash.bytes()).isZero();
  }

  private List<Path> left() throws IOException {
    return DurableFiles.list(folder);
  }
}
