package dev.keelson.client.internal.cachefile;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the holder of a lock file, in that file. A process loses its POSIX lock when it closes any
 * descriptor of the file, as it does when it copies the folder. The note then keeps other processes
 * of the machine out, for as long as the holder lives.
 */
final class LockNote {
  private static final System.Logger LOG = System.getLogger(LockNote.class.getName());
  private static final String START = "KEELSON LOCK ";

  /**
   * The process's id, its start in epoch milliseconds, and the path, which a copy does not have.
   */
  private static final Pattern FORM =
      Pattern.compile("(?s)" + START + "(\\d{1,18}) (\\d{1,18}) (.*)");

  private static final int MOST_BYTES = 1 << 16;

  /** Two processes may work out one start a second apart. */
  private static final long START_SLACK_MILLIS = 1500;

  private final RandomAccessFile file;
  private final Path claimed;
  private final String found;

  /** The caller has the system's lock on the file. */
  LockNote(RandomAccessFile file, Path claimed) throws IOException {
    this.file = file;
    this.claimed = claimed;
    byte[] bytes = new byte[(int) Math.min(file.length(), MOST_BYTES)];
    file.readFully(bytes);
    found = new String(bytes, StandardCharsets.UTF_8);
  }

  /** A process that has died and has not been waited for has no command. */
  boolean namesAnotherLiveProcess() {
    Matcher note = FORM.matcher(found);
    return note.matches()
        && note.group(3).equals(claimed.toString())
        && ProcessHandle.of(Long.parseLong(note.group(1)))
            .filter(holder -> holder.pid() != ProcessHandle.current().pid())
            .filter(holder -> holder.info().command().isPresent())
            .filter(
                holder ->
                    Math.abs(startOf(holder) - Long.parseLong(note.group(2))) <= START_SLACK_MILLIS)
            .isPresent();
  }

  void sign() {
    ProcessHandle self = ProcessHandle.current();
    replace(START + self.pid() + " " + startOf(self) + " " + claimed);
  }

  void erase() {
    replace("");
  }

  /** Another program's file of this name stays as it is. On a full disk the lock alone must do. */
  private void replace(String text) {
    try {
      if (found.isEmpty() || found.startsWith(START)) {
        file.setLength(0);
        file.write(text.getBytes(StandardCharsets.UTF_8));
      }
    } catch (IOException e) {
      LOG.log(System.Logger.Level.DEBUG, "Cannot write the lock file of " + claimed, e);
    }
  }

  private static long startOf(ProcessHandle process) {
    return process.info().startInstant().map(Instant::toEpochMilli).orElse(0L);
  }
}
