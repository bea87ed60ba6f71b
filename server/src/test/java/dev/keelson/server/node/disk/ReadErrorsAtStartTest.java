package dev.keelson.server.node.disk;

import static dev.keelson.server.node.disk.FailingDevice.LASTING_MICROS;
import static dev.keelson.server.node.disk.FailingDevice.PASSING_MICROS;
import static dev.keelson.server.node.disk.FailingDevice.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.disk.io.BadSectors;
import dev.keelson.server.wire.WalRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Fails each read that a start makes, in turn. */
@Timeout(120)
class ReadErrorsAtStartTest {
  @TempDir Path folder;
  private Disk.Settings settings;
  private List<BadSectors> reads;

  @BeforeEach
  void fill() throws Exception {
    settings = new Disk.Settings(folder.toRealPath(), 1, 7, 16 << 20, HistoryLimits.DEFAULT);
    try (Disk disk = Disk.open(settings, _ -> {}, _ -> {})) {
      CompletableFuture<StoredObjects> stored = new CompletableFuture<>();
      disk.append(new WalRecord.Term(1));
      disk.checkpoint(
          new Checkpoint(() -> new byte[] {9}, List.of(), to -> to.visit(64, 5, new byte[3], 0, 3)),
          stored::complete);
      disk.append(new WalRecord.Term(2));
      disk.endStep();
      stored.get();
    }
    Files.writeString(folder.resolve("capacity"), "1");
    FailingDevice device = new FailingDevice();
    start(device);
    reads = device.takeReads();
  }

  @Test
  void aStartWaitsForAnErrorToPass() throws IOException {
    assertThat(reads.stream().map(ReadErrorsAtStartTest::kindOf))
        .contains("keelson-node", "checkpoint", "manifest", "image", "table", "mark", "log");
    for (BadSectors read : reads) {
      for (int spared = 0; spared < 3; spared++) { // The log is read more than once.
        FailingDevice device = new FailingDevice();
        device.spoilAfter(spared, read, PASSING_MICROS);
        start(device);
        assertThat(spared > 0 || device.reads.errors() > 0).as("%s failed", read).isTrue();
      }
    }
  }

  @Test
  void aLastingErrorIsDoneWithoutOrNamedToAnOperator() throws IOException {
    Set<String> doneWithout = new TreeSet<>();
    for (BadSectors read : reads) {
      FailingDevice device = new FailingDevice();
      device.spoil(read, LASTING_MICROS);
      if (catchThrowable(() -> start(device)) instanceof Throwable refusal) {
        assertThat(refusal).hasMessageContaining(read.path() + " is damaged");
        assertThat(Node.needsOperator(refusal)).as("it is not started again").isTrue();
        assertThat(device.nowMicros()).isGreaterThanOrEqualTo(60 * SECOND);
      } else {
        doneWithout.add(kindOf(read));
      }
      start(new FailingDevice());
    }
    assertThat(doneWithout).containsExactly("capacity", "mark", "table");
  }

  private void start(FailingDevice device) throws IOException {
    try (Disk disk = Disk.open(device.reads, settings, _ -> {}, _ -> {})) {
      Recovered recovered = disk.recovered();
      List<WalRecord> logged = new ArrayList<>();
      recovered.log().forEach(logged::add);
      assertThat(logged).containsExactly(new WalRecord.Term(2));
      assertThat(recovered.state()).containsExactly(9);
    }
  }

  private static String kindOf(BadSectors read) {
    return read.path().getFileName().toString().replaceAll("-\\d+|^\\p{XDigit}+\\.", "");
  }
}
