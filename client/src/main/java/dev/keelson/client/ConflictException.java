package dev.keelson.client;

import dev.keelson.client.internal.editing.log.EditRevision;
import dev.keelson.client.internal.view.Roots;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Another commit replaced something that the transaction read. */
public final class ConflictException extends KeelsonException {
  private final long id;
  private final long versionRead;
  private final long currentVersion;
  private final String advice;
  private final String type;
  private final transient @Nullable Object key;
  private final transient @Nullable IndexOfTable index;
  private final @Nullable String author;

  public ConflictException(long id, long versionRead, long currentVersion) {
    this(id, versionRead, currentVersion, "Run the transaction again, or lock the object first.");
  }

  public ConflictException(long id, long versionRead, long currentVersion, String advice) {
    this(
        id,
        versionRead,
        currentVersion,
        advice,
        "",
        Optional.empty(),
        Optional.empty(),
        Optional.empty());
  }

  private ConflictException(
      long id,
      long versionRead,
      long currentVersion,
      String advice,
      String type,
      Optional<IndexOfTable> index,
      Optional<Object> key,
      Optional<String> author) {
    super(
        "%s %s. %s"
            .formatted(
                capitalized(subject(id, type, index, key)),
                versionRead == EditRevision.LOST
                    ? "was read at a version that a take-over or a restore has lost"
                    : "was read at version %d, but %s has replaced it"
                        .formatted(versionRead, commit(currentVersion, author)),
                advice));
    this.id = id;
    this.versionRead = versionRead;
    this.currentVersion = currentVersion;
    this.advice = advice;
    this.type = type;
    this.index = index.orElse(null);
    this.key = key.orElse(null);
    this.author = author.orElse(null);
  }

  /** The same conflict, with what has been found out about it. */
  public ConflictException naming(
      String type, Optional<IndexOfTable> index, Optional<Object> key, Optional<String> author) {
    var named =
        new ConflictException(id, versionRead, currentVersion, advice, type, index, key, author);
    named.setStackTrace(getStackTrace());
    if (getCause() != null) {
      named.initCause(getCause());
    }
    return named;
  }

  public long id() {
    return id;
  }

  public long versionRead() {
    return versionRead;
  }

  public long currentVersion() {
    return currentVersion;
  }

  /**
   * The object's stored type, or empty. The typed layer and editing sessions look it up, like the
   * key and the author.
   */
  public String type() {
    return type;
  }

  /** The table and its index, if the object is a node of one. */
  public Optional<IndexOfTable> index() {
    return Optional.ofNullable(index);
  }

  /** In an index or a set, a key that the other commit changed. */
  public Optional<Object> key() {
    return Optional.ofNullable(key);
  }

  /** Who made the other commit. */
  public Optional<String> author() {
    return Optional.ofNullable(author);
  }

  static String subject(long id, String type, Optional<IndexOfTable> index, Optional<Object> key) {
    if (type.equals(Roots.TYPE) && key.isPresent()) {
      return "the root \"" + key.get() + '"';
    }
    String object =
        index.map(IndexOfTable::toString).orElse((type.isEmpty() ? "object" : type) + " " + id);
    return key.map(
            known ->
                "key "
                    + (known instanceof String || index.isPresent() ? "\"" + known + '"' : known)
                    + " of "
                    + object)
        .orElse(object);
  }

  static String commit(long number, Optional<String> author) {
    return "commit " + number + author.map(name -> " by \"" + name + '"').orElse("");
  }

  private static String capitalized(String text) {
    return Character.toUpperCase(text.charAt(0)) + text.substring(1);
  }
}
