package dev.keelson.server.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.VoterNote;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.disk.InterceptedFiles.Call;
import dev.keelson.server.wire.WalRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Fails a node's calls to the file system in turn, each once. */
@Timeout(120)
class FailedCallsTest {
  private static final String EIO = "Input/output error";
  private static final long HISTORY_FILE = 3;

  @TempDir Path folder;
  private volatile InterceptedFiles.Interceptor fault = (_, _) -> {};
  private final InterceptedFiles files =
      new InterceptedFiles((call, path) -> fault.before(call, path));
  private final CompletableFuture<Void> halted = new CompletableFuture<>();
  private Disk.Settings settings;
  private int calls;

  @BeforeEach
  void fill() throws Exception {
    settings =
        new Disk.Settings(files.wrap(folder.toRealPath()), 1, 7, 16 << 20, HistoryLimits.DEFAULT);
    try (Disk disk = open()) {
      store(disk);
      disk.history().write(HISTORY_FILE, sink -> sink.write(new byte[9], 0, 9));
    }
  }

  @Test
  void noFailedCallOfAStartLosesAnythingOrIsTakenForDamage() throws IOException {
    for (int nth = 1; nth == 1 || calls >= nth - 1; nth++) {
      failOwnCall(nth);
      if (catchThrowable(this::startAndCheck) instanceof Throwable failure) {
        assertThat(failure).isInstanceOfAny(IOException.class, UncheckedIOException.class);
        assertThat(Node.needsOperator(failure)).as("call %d: %s", nth, failure).isFalse();
        calls = nth;
      }
    }
    startAndCheck();
  }

  @Test
  void noFailedCallOpensARetiredFolder() throws IOException {
    try (Disk disk = open()) {
      disk.prepareToRetire(8);
      var _ = disk.retire();
    }
    assertNeverOpens();
  }

  @Test
  void noFailedCallOpensAQuarantinedFolder() throws IOException {
    try (Disk disk = open()) {
      failOwnCall(1);
      disk.quarantine("It differs from the others");
    }
    assertNeverOpens();
  }

  @Test
  void aLackOfDescriptorsEndsNoRunningNode() throws Exception {
    try (Disk disk = open()) {
      Set<Call> opening = EnumSet.of(Call.OPEN, Call.LIST, Call.SYNC_FOLDER);
      Set<String> struck = ConcurrentHashMap.newKeySet();
      fault =
          (call, path) -> {
            boolean isRead =
                StackWalker.getInstance()
                    .walk(all -> all.anyMatch(frame -> frame.getClassName().endsWith("DiskReads")));
            if (opening.contains(call) && !isRead && struck.add(call + " " + path)) {
              throw new FileSystemException(path.toString(), null, "Too many open files");
            }
          };
      store(disk);
      assertThat(disk.history().write(4, sink -> sink.write(new byte[9], 0, 9))).isTrue();
      assertThat(struck).hasSizeGreaterThan(5);
      assertThat(halted).isNotDone();
    }
  }

  @Test
  void aFailedMeasurementEndsNoRunningNode() throws Exception {
    try (Disk disk = open()) {
      Set<String> struck = ConcurrentHashMap.newKeySet();
      fault =
          (call, path) -> {
            if (call == Call.LOOK && path.endsWith("lock") && struck.add(path.toString())) {
              throw new FileSystemException(path.toString(), null, EIO);
            }
          };
      store(disk);
      assertThat(struck).isNotEmpty();
      assertThat(halted).isNotDone();
    }
  }

  @Test
  void aNoteOfVotersOutlastsAFailedWriteAndAFailedRead() throws InterruptedException {
    VoterNoteFile note = VoterNoteFile.beside(files.wrap(folder.resolve("keelson.toml")), 1);
    failOnce();
    note.write(new VoterNote(7, 2));
    while (!Files.exists(folder.resolve("node-1.voters"))) {
      Thread.sleep(10);
    }
    failOwnCall(1);
    assertThat(note.read()).isEqualTo(new VoterNote(7, 2));
  }

  private void assertNeverOpens() {
    for (int nth = 1; nth == 1 || calls >= nth - 1; nth++) {
      failOwnCall(nth);
      assertThatIOException().as("call %d", nth).isThrownBy(() -> open().close());
    }
  }

  private void failOnce() {
    fault =
        (_, path) -> {
          fault = (_, _) -> {};
          throw new FileSystemException(path.toString(), null, EIO);
        };
  }

  /** Fails that one of this thread's calls. */
  private void failOwnCall(int nth) {
    Thread own = Thread.currentThread();
    calls = 0;
    fault =
        (_, path) -> {
          if (own.equals(Thread.currentThread()) && ++calls == nth) {
            throw new FileSystemException(path.toString(), null, EIO);
          }
        };
  }

  private Disk open() throws IOException {
    return Disk.open(settings, _ -> {}, halted::completeExceptionally);
  }

  private void store(Disk disk) throws Exception {
    CompletableFuture<Void> stored = halted.copy();
    disk.checkpoint(
        new Checkpoint(() -> new byte[] {9}, List.of(), to -> to.visit(64, 5, new byte[3], 0, 3)),
        _ -> stored.complete(null));
    disk.append(new WalRecord.Term(2));
    disk.endStep();
    stored.get();
  }

  private void startAndCheck() throws IOException {
    try (Disk disk = open()) {
      assertThat(disk.recovered().log()).containsExactly(new WalRecord.Term(2));
      assertThat(disk.recovered().state()).containsExactly(9);
      assertThat(disk.history().recover().files()).containsExactly(HISTORY_FILE);
    }
  }
}
