package dev.keelson.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the history keeps of a commit, beside its number. It is stored, and sent as it is stored.
 *
 * @param millis when it was made, since 1970, or {@link #UNDATED}
 * @param message empty if it had none
 * @param edits the names of the edits that it saved
 * @param undoes null if it has nothing to say and no message, or if its client or the cluster was
 *     older than 0.8.0
 */
@OpenEnded
public record CommitRecord(
    long millis,
    String author,
    String message,
    long[] written,
    long[] deleted,
    @Since(FormatVersion.V0_7) List<String> edits,
    @Since(FormatVersion.V0_8) @Nullable Undoes undoes) {
  /** In place of a time, when too few of the nodes' clocks agreed on one. */
  public static final long UNDATED = 0;

  /**
   * What a restricted client gets in place of the message, if the commit also changed objects that
   * it may not read. If it changed only such objects, the author is empty too.
   */
  public static final String PARTLY_HIDDEN = "(It changed objects outside your areas.)";

  public static final Codec<CommitRecord> CODEC = Codec.of(CommitRecord.class);
}
