package dev.keelson.torture.fault;

import dev.keelson.server.node.WallClock;
import dev.keelson.torture.history.Clock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The nodes' times of day. They follow the clock that the history is recorded by, unless a fault
 * sets one wrong. So a step of the machine's own time of day is no fault that is off the record.
 */
record Clocks(Path folder, Clock right) {
  /** The last is longer than history is kept. */
  private static final List<Duration> ERRORS =
      List.of(Duration.ofSeconds(3), Duration.ofMinutes(5), Duration.ofDays(10));

  /** Ahead two times in three, since that is what can age the history. */
  static Duration drawError(RandomGenerator random) {
    Duration error = ERRORS.get(random.nextInt(ERRORS.size()));
    return random.nextInt(3) == 0 ? error.negated() : error;
  }

  List<String> jvmOptions() {
    return List.of(
        "-D" + WallClock.PROPERTY + "=" + folder.toAbsolutePath(),
        "-D" + WallClock.SHIFT_PROPERTY + "=" + right.shiftMicros());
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
