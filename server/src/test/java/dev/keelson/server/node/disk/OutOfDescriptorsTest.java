package dev.keelson.server.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.node.disk.io.FullDisk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@EnabledOnOs(OS.LINUX)
class OutOfDescriptorsTest {
  /** Opens a data folder, and then meets its process's first error with no descriptor left. */
  static final class Child {
    private Child() {}

    public static void main(String[] args) throws Exception {
      Path folder = Path.of(args[0]);
      var settings = new Disk.Settings(folder, 1, 7, 16 << 20, HistoryLimits.DEFAULT);
      Disk.open(settings, _ -> {}, _ -> {}).close();
      Class.forName(FullDisk.class.getName()); // A test's classes are in no open jar.
      List<FileChannel> open = new ArrayList<>();
      try {
        while (true) {
          open.add(FileChannel.open(folder));
        }
      } catch (IOException e) {
        System.out.println("Is the disk full? " + FullDisk.isCauseOf(e));
      } finally {
        open.getFirst().close();
      }
    }
  }

  @Test
  void aNodeCanStillTellErrorsApart(@TempDir Path folder) throws Exception {
    Process child =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 512 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(child.getInputStream().readAllBytes(), UTF_8))
        .contains("Is the disk full? false");
  }
}
