package dev.keelson.client;

import java.time.Instant;
import java.util.List;

/**
 * A committed transaction, as the {@link History} remembers it.
 *
 * @param author the name in its client's certificate, or without TLS the name that the client gave
 * @param message from {@link Transaction#setMessage}, or empty
 * @param written the objects that it created or changed, in order of id
 * @param changesRoots whether it set or removed a root
 */
public record Commit(
    long number,
    Instant time,
    String author,
    String message,
    List<Long> written,
    List<Long> deleted,
    boolean changesRoots) {
  /**
   * What a transaction that wrote nothing returns, since it made no commit. Commits are numbered
   * from 1. {@linkplain History#undo Undoing} this is refused.
   */
  public static final long NONE = 0;
}
