package dev.keelson.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.deploy.PrivateFiles;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
  private static final Meter SILENT = (_, _) -> {};
  private static final Section.Header HEADER = new Section.Header(7, 42, 0, List.of(100L, 100L));

  private static final List<String> REVOKED = List.of("ann", "node-2");

  @TempDir Path folder;

  @Test
  void givesBackWhatWasWritten() throws IOException {
    Random random = new Random(1);
    Map<Long, byte[]> objects = new TreeMap<>();
    for (int size : new int[] {0, 1, 700_000, 700_000, Limits.OBJECT_BYTES, 0, 400}) {
      byte[] value = new byte[size];
      random.nextBytes(value);
      objects.put(id(objects.size() % 2, objects.size()), value);
    }
    Path file = write(objects, Map.of("船 \"1\"\n", id(0, 0)));

    List<Section.Item> read = new ArrayList<>();
    try (BackupReader reader = BackupReader.open(file, SILENT)) {
      reader.batches().iterator().forEachRemaining(batch -> read.addAll(batch.items()));
    }
    assertThat(read).map(Section.Item::id).containsExactlyElementsOf(objects.keySet());
    assertThat(read).allMatch(item -> Arrays.equals(item.value(), objects.get(item.id())));
    Contents contents = BackupReader.verify(file, SILENT);
    assertThat(contents.header()).isEqualTo(HEADER);
    assertThat(contents.revoked()).isEqualTo(REVOKED);
    assertThat(contents.end().roots()).containsExactly(new Section.Root("船 \"1\"\n", id(0, 0)));
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void noticesEveryFlippedBitAndEveryWrongLength() throws IOException {
    byte[] whole =
        Files.readAllBytes(write(Map.of(id(1, 3), new byte[] {1, 2, 3}), Map.of("a", id(1, 3))));
    for (int at = 0; at < whole.length; at++) {
      assertRefused(Arrays.copyOf(whole, at));
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] damaged = whole.clone();
        damaged[at] ^= (byte) (1 << bit);
        assertRefused(damaged);
      }
    }
    assertRefused(Arrays.copyOf(whole, whole.length + 1));
  }

  @Test
  void holdsMoreRootsThanAMessageCould() throws IOException {
    Map<String, Long> roots = new TreeMap<>();
    while (roots.size() <= Limits.FRAME_BYTES >> 20) {
      roots.put(roots.size() + "r".repeat(1 << 20), id(0, 0));
    }
    assertThat(BackupReader.verify(write(Map.of(), roots), SILENT).end().roots().size())
        .isEqualTo(roots.size());
  }

  @Test
  void takesOverAPartialFileWhoseFirstWriteAPowerCutLost() throws IOException {
    Path partial = folder.resolve("backup.partial");
    PrivateFiles.newFile(partial).close();
    Files.write(partial, new byte[Section.MAGIC.length() + 1]);
    assertThatThrownBy(() -> write(Map.of(), Map.of())).hasMessageContaining("in the way");
    Files.write(partial, new byte[Section.MAGIC.length()]);
    BackupReader.verify(write(Map.of(), Map.of()), SILENT);
  }

  @Test
  void noticesAMissingSection() throws IOException {
    byte[] whole = Files.readAllBytes(write(Map.of(id(0, 0), new byte[9]), Map.of()));
    int start = Section.MAGIC.length() + Integer.BYTES;
    for (int end; start < whole.length; start = end) {
      end = after(whole, start);
      assertRefused(
          ByteBuffer.allocate(whole.length - (end - start))
              .put(whole, 0, start)
              .put(whole, end, whole.length - end)
              .array());
    }
  }

  @Test
  void leavesNothingUnlessFinished() throws IOException {
    try (BackupWriter writer =
        new BackupWriter(folder.resolve("backup"), HEADER, REVOKED, SILENT)) {
      writer.add(id(0, 0), new byte[2 << 20]);
      assertThat(folder.resolve("backup")).doesNotExist();
    }
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void neverReplacesAFile() throws IOException {
    Path file = folder.resolve("backup");
    try (BackupWriter writer = new BackupWriter(file, HEADER, REVOKED, SILENT)) {
      Files.writeString(file, "precious");
      assertThatThrownBy(() -> writer.finish(Map.of())).isInstanceOf(IOException.class);
    }
    assertThatThrownBy(() -> new BackupWriter(file, HEADER, REVOKED, SILENT))
        .isInstanceOf(IOException.class);
    assertThat(file).hasContent("precious");
  }

  @Test
  void theLayoutChangesOnlyWithTheFormat() {
    assertThat(Section.FORMAT + " " + Section.CODEC.layout())
        .isEqualTo(
            "6 {1=(long long long long*), 2=((long bytes)*), 3=(long long (string long)*), 4=(string*), 5=(long long), 6=((long bytes)* longs), 7=(int* string* string string), 8=(int int), 9=((long long)* (long string long string long long boolean)*), 10=(int long (string long)*), 11=(((string (int long)* (string [NONE, READ, WRITE])*)*)), 12=(long*)}");
  }

  private static int after(byte[] file, int section) {
    return section + 2 * Integer.BYTES + ByteBuffer.wrap(file).getInt(section);
  }

  private void assertRefused(byte[] bytes) throws IOException {
    Path file = Files.write(folder.resolve("damaged"), bytes);
    assertThatThrownBy(() -> BackupReader.verify(file, SILENT))
        .isInstanceOf(IOException.class)
        .hasMessageStartingWith(file.toString());
  }

  private Path write(Map<Long, byte[]> objects, Map<String, Long> roots) throws IOException {
    Path file = folder.resolve("backup");
    try (BackupWriter writer = new BackupWriter(file, HEADER, REVOKED, SILENT)) {
      objects.forEach(writer::add);
      writer.finish(roots);
    }
    return file;
  }

  private static long id(int shard, int slot) {
    return Ids.of(Ids.pageOf(shard, Ids.FIRST_FREE_PAGE), slot);
  }
}
