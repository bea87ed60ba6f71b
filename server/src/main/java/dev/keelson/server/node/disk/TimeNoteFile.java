package dev.keelson.server.node.disk;

import dev.keelson.server.limits.ClockLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How the cluster's time stood to this machine's clocks, as one line of text. It lets a restarted
 * node tell which of the clocks that disagree is right. Nobody waits for it, and a node that cannot
 * keep it runs without.
 */
public final class TimeNoteFile {
  private static final Logger LOG = LoggerFactory.getLogger(TimeNoteFile.class);
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Pattern LINE =
      Pattern.compile("boot (\\S*) time (-?\\d{1,18}) error (-?\\d{1,18})\n");

  /**
   * @param originMillis the true time at which the monotonic clock showed 0
   * @param errorMillis how far ahead the machine's time of day was
   */
  private record Note(long originMillis, long errorMillis) {
    boolean isLike(Note other) {
      return ClockLimits.agree(originMillis, other.originMillis)
          && ClockLimits.agree(errorMillis, other.errorMillis);
    }
  }

  private final Path path;
  private final String boot;
  private final Executor writer;
  private @Nullable Note last;
  private volatile boolean isWriting;

  /** {@code boot} names this run of the machine, or is empty. */
  TimeNoteFile(Path path, String boot, Executor writer) {
    this.path = path;
    this.boot = boot;
    this.writer = writer;
  }

  public static TimeNoteFile in(Path dataFolder, Executor writer) {
    return new TimeNoteFile(dataFolder.resolve("time"), textOf(BOOT_ID).strip(), writer);
  }

  /**
   * The time by the monotonic clock, if the machine has run since. Otherwise by its time of day,
   * less the error that it had. If it had none, that says nothing new, and the answer is 0.
   */
  public long recall(long wallMillis, long monotonicMillis) {
    Matcher line = LINE.matcher(textOf(path));
    if (!line.matches()) {
      return 0;
    } else if (!boot.isEmpty() && boot.equals(line.group(1))) {
      return Long.parseLong(line.group(2)) + monotonicMillis;
    }
    long errorMillis = Long.parseLong(line.group(3));
    return errorMillis == 0 ? 0 : wallMillis - errorMillis;
  }

  /** Writes only if that would change what is recalled, which is rare. */
  public void note(long trueMillis, long wallMillis, long monotonicMillis) {
    long errorMillis = ClockLimits.agree(wallMillis, trueMillis) ? 0 : wallMillis - trueMillis;
    Note note = new Note(trueMillis - monotonicMillis, errorMillis);
    if (!isWriting && (last == null || !last.isLike(note))) {
      last = note;
      isWriting = true;
      writer.execute(() -> write(note));
    }
  }

  private void write(Note note) {
    try {
      Files.writeString(
          path, "boot %s time %s error %s\n".formatted(boot, note.originMillis, note.errorMillis));
    } catch (IOException e) {
      LOG.debug("Cannot write {}: {}", path, e.toString());
    } finally {
      isWriting = false;
    }
  }

  private static String textOf(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException missingOrDamaged) {
      return "";
    }
  }
}
