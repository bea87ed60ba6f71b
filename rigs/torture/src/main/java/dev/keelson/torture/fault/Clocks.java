package dev.keelson.torture.fault;

import dev.keelson.server.node.WallClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Sets the time of day of single node processes wrong. The machine's clock is not touched. */
record Clocks(Path folder) {
  /** The last is longer than history is kept. */
  private static final List<Duration> ERRORS =
      List.of(Duration.ofSeconds(3), Duration.ofMinutes(5), Duration.ofDays(10));

  /** Ahead two times in three, since that is what can age the history. */
  static Duration drawError(RandomGenerator random) {
    Duration error = ERRORS.get(random.nextInt(ERRORS.size()));
    return random.nextInt(3) == 0 ? error.negated() : error;
  }

  String jvmOption() {
    return "-D" + WallClock.PROPERTY + "=" + folder.toAbsolutePath();
  }

  void setWrong(long pid, Duration error) throws IOException {
    Files.createDirectories(folder);
    Path draft = Files.writeString(folder.resolve(pid + ".new"), Long.toString(error.toMillis()));
    Files.move(draft, folder.resolve(Long.toString(pid)), StandardCopyOption.ATOMIC_MOVE);
  }

  void setRight(long pid) throws IOException {
    Files.delete(folder.resolve(Long.toString(pid)));
  }
}
