package dev.keelson.client.internal.cachefile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.client.internal.heap.Budget;
import dev.keelson.protocol.Ids;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that lacks the cache's header keeps its contents and its mode, whatever its name. */
class NeighbouringFilesTest extends ScriptedTest {
  private static final String WORK = "a week of work";
  private static final String MODE = "rw-r--r--";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFileItselfBesideALockFile(boolean isLockOurs) throws IOException {
    if (isLockOurs) {
      connect().close();
    } else {
      plant("hull.lock");
    }
    Path model = plant("hull");
    assertThatThrownBy(this::connect).hasMessageContaining("not a cache file");
    assertUntouched(model);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "KEELS", "KEELSON CACHE", "\0\0\0\0\0\0\0\0\0\0\0\0\0\0"})
  void whatACrashLeavesOfANewHeaderIsOurs(String left) throws IOException {
    Files.writeString(folder.resolve("hull"), left);
    Files.writeString(folder.resolve("hull.new"), left);
    try (Database db = connect()) {
      read(db, X);
    }
    try (PageLog log = new PageLog(folder.resolve("hull"), new Budget(1 << 20))) {
      log.compact();
      assertThat(log.pageIds()).isNotEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 15})
  void otherFilesOfZerosAreNot(int length) throws IOException {
    Path zeros = Files.write(folder.resolve("hull"), new byte[length]);
    assertThatThrownBy(this::connect).hasMessageContaining("not a cache file");
    assertThat(zeros).hasBinaryContent(new byte[length]);
  }

  @Test
  void aFileWithTheLocksName() throws IOException {
    Path lock = plant("hull.lock");
    connect().close();
    assertUntouched(lock);
  }

  @Test
  void aFileWithTheNameOfCompactionsDraft() throws IOException {
    Path next = plant("hull.new");
    try (PageLog log = new PageLog(folder.resolve("hull"), new Budget(1 << 20))) {
      assertThatIOException().isThrownBy(log::compact).withMessageContaining("hull.new");
    }
    assertUntouched(next);
  }

  @Test
  void anotherClientsCacheWithThatName() throws IOException {
    Path theirs = folder.resolve("hull.new");
    try (Database db = cluster.connect(ScriptedCluster.options().withCacheFile(theirs))) {
      read(db, X);
    }
    byte[] saved = Files.readAllBytes(theirs);
    try (PageLog log = new PageLog(folder.resolve("hull"), new Budget(1 << 20))) {
      assertThatIOException().isThrownBy(log::compact);
    }
    assertThat(theirs).hasBinaryContent(saved);
  }

  @Test
  void aDraftThatACrashLeftIsReplaced() throws IOException {
    new RecordFile(folder.resolve("hull.new")).close();
    try (PageLog log = new PageLog(folder.resolve("hull"), new Budget(1 << 20))) {
      log.compact();
    }
    assertThat(folder.resolve("hull.new")).doesNotExist();
  }

  @Test
  void aCopyOfTheLibraryInAnotherClassLoaderFindsTheFileInUse() throws Exception {
    connect();
    URL[] library = {codeOf(Database.class), codeOf(Ids.class), codeOf(Nullable.class)};
    try (var plugin = new URLClassLoader(library, ClassLoader.getPlatformClassLoader())) {
      Class<?> type = plugin.loadClass(ClientOptions.class.getName());
      Object plain =
          type.getMethod("of", String[].class).invoke(null, (Object) new String[] {"localhost:1"});
      Object options =
          type.getMethod("withCacheFile", Path.class).invoke(plain, folder.resolve("hull"));
      var connect = plugin.loadClass(Database.class.getName()).getMethod("connect", type);
      assertThatThrownBy(() -> connect.invoke(null, options))
          .cause()
          .hasMessageContaining("Another client");
    }
  }

  private static URL codeOf(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation();
  }

  private Database connect() {
    return cluster.connect(ScriptedCluster.options().withCacheFile(folder.resolve("hull")));
  }

  private Path plant(String name) throws IOException {
    Path file = Files.writeString(folder.resolve(name), WORK);
    return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(MODE));
  }

  private static void assertUntouched(Path file) throws IOException {
    assertThat(file).hasContent(WORK);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file))).isEqualTo(MODE);
  }
}
