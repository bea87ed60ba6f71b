package dev.keelson.server.node.disk.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.DurableFiles;
import dev.keelson.server.node.disk.io.FullDisk;
import dev.keelson.server.node.disk.wal.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestLogTest {
  @TempDir Path folder;
  private ManifestLog log;
  private final List<ManifestEntry> live = new ArrayList<>();
  private long lastId;

  @BeforeEach
  void commitThreeEdits() throws Exception {
    ManifestLog.create(folder);
    recover();
    checkpoint("first");
    replaceAll(2);
    checkpoint("second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "manifest-1", "image-2"})
  void anyFaultInWhatIsCommittedIsDamage(String name) throws Exception {
    Path file = folder.resolve(name);
    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= (byte) (1 << at % 8);
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at))) {
        Files.write(file, damaged);
        assertThatThrownBy(this::recover).hasMessageContainingAll(name, "is damaged");
      }
    }
    Files.delete(file);
    assertThatThrownBy(this::recover).hasMessageContainingAll(name, "it is missing");
  }

  @Test
  void aTailOfAnyLengthIsIgnoredAndOverwritten() throws Exception {
    Path manifest = folder.resolve("manifest-1");
    byte[] record = Files.readAllBytes(folder.resolve("checkpoint"));
    List<ManifestEntry> committed = List.copyOf(live);
    long committedBytes = Files.size(manifest);
    replaceAll(3);
    byte[] whole = Files.readAllBytes(manifest);
    Files.write(folder.resolve("checkpoint"), record);
    for (int length = (int) committedBytes; length <= whole.length; length++) {
      Files.write(manifest, Arrays.copyOf(whole, length));
      assertThat(recover()).isEqualTo(committed);
    }
    Files.write(manifest, new byte[100], APPEND);
    live.clear();
    live.addAll(committed);
    replaceAll(1);
    assertThat(recover()).isEqualTo(live);
  }

  @Test
  void aRolloverKeepsTheLiveEntriesAndTheImage() throws Exception {
    while (!log.isDueForRollover(live.size())) {
      replaceAll(200);
      replaceAll(5);
    }
    recover();
    assertThat(log.isDueForRollover(live.size())).isTrue();
    Files.write(folder.resolve("manifest-2"), new byte[10_000]); // An earlier try's.
    log.rollOver(live.stream());
    assertThat(log.record().manifestBytes()).isLessThan(5L * ManifestLog.ENTRY_BYTES);
    assertThat(log.isDueForRollover(live.size())).isFalse();
    assertThat(recover()).isEqualTo(live);
    assertThat(log.state()).asString(UTF_8).isEqualTo("second");
    assertThat(names()).containsExactly("checkpoint", "image-2", "manifest-2");
  }

  @Test
  void whatACrashLeftGoesAtTheStart() throws Exception {
    Files.createFile(folder.resolve("manifest-2"));
    Files.createFile(folder.resolve("image-1"));
    Files.createFile(folder.resolve("image-3"));
    recover();
    log.deleteUnknown();
    assertThat(names()).containsExactly("checkpoint", "image-2", "manifest-1");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aCommitOrRolloverThatFindsNoRoomChangesNothing() throws Exception {
    Path draft = Files.createSymbolicLink(folder.resolve("checkpoint.new"), Path.of("/dev/full"));
    assertThat(FullDisk.tryOnce(() -> replaceAll(50))).isFalse();
    assertThat(FullDisk.tryOnce(() -> log.rollOver(live.stream()))).isFalse();
    assertThat(names()).doesNotContain("manifest-2");
    Files.deleteIfExists(draft);
    Files.createSymbolicLink(folder.resolve("manifest-2"), Path.of("/dev/full"));
    assertThat(FullDisk.tryOnce(() -> log.rollOver(live.stream()))).isFalse();

    checkpoint("third");
    assertThat(recover()).isEqualTo(live);
    assertThat(names()).containsExactly("checkpoint", "image-3", "manifest-1");
  }

  private void checkpoint(String state) throws Exception {
    List<ManifestEntry> added = entries(2);
    log.writeImage(log.record().sequence() + 1, state.getBytes(UTF_8));
    log.commitCheckpoint(
        new ManifestEdit(added, new long[0]),
        LogPosition.START,
        state.getBytes(UTF_8),
        List.of(),
        live::stream);
    live.addAll(added);
  }

  private void replaceAll(int count) throws IOException, InterruptedException {
    List<ManifestEntry> added = entries(count);
    long[] removed = live.stream().mapToLong(ManifestEntry::id).toArray();
    log.commit(new ManifestEdit(added, removed), List.of(), live::stream);
    live.clear();
    live.addAll(added);
  }

  private List<ManifestEntry> entries(int count) {
    return LongStream.generate(() -> ++lastId)
        .limit(count)
        .mapToObj(
            id ->
                new ManifestEntry(
                    id,
                    1,
                    ManifestEntry.PRESENT,
                    new Place(Place.Kind.VALUES, id, 1, 0, 9, 9, 1, 1)))
        .toList();
  }

  private List<ManifestEntry> recover() throws IOException {
    log = new ManifestLog(folder, new DiskReads());
    return log.recover(new Tables(folder, 1, new DiskReads()));
  }

  private List<String> names() throws IOException {
    return DurableFiles.list(folder).stream()
        .map(file -> String.valueOf(file.getFileName()))
        .sorted()
        .toList();
  }
}
