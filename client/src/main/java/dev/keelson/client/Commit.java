package dev.keelson.client;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A committed transaction, as the {@link History} remembers it.
 *
 * @param time when it was made. Null makes an undated commit
 * @param author the name in its client's certificate, or without TLS the name that the client gave
 * @param message from {@link Transaction#setMessage}, or empty
 * @param written the objects that it created or changed, in order of id
 * @param changesRoots whether it set or removed a root
 * @param edits for an editing session's save, the distinct labels of its edits, oldest first. Each
 *     is cut to 100 characters. Of more than 20, it has 19 and then a count, such as "… 5 more"
 */
public record Commit(
    long number,
    @Nullable Instant time,
    String author,
    String message,
    List<Long> written,
    List<Long> deleted,
    boolean changesRoots,
    List<String> edits) {
  /**
   * What a transaction that wrote nothing returns, since it made no commit. Commits are numbered
   * from 1. {@linkplain History#undo Undoing} this is refused.
   */
  public static final long NONE = 0;

  /**
   * When it was made, by the servers' clocks.
   *
   * @throws IllegalStateException unless it {@link #isDated}
   */
  @Override
  public Instant time() {
    if (time == null) {
      throw new IllegalStateException(
          "Commit %d has no time, since too few of the servers' clocks agreed when it was made. Check isDated() before calling time()."
              .formatted(number));
    }
    return time;
  }

  /** Whether it has a {@link #time()}, which takes most of the servers' clocks to have agreed. */
  public boolean isDated() {
    return time != null;
  }
}
