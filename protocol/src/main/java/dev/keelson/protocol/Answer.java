package dev.keelson.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's message to a client. Calls are answered in any order, but the client must apply
 * answers in the order in which they arrive, each one's changes before its reply.
 *
 * @param id the call's number, or 0 for changes that are pushed unasked
 * @param changes null only in the answer to a heartbeat, and before the session is open
 */
public record Answer(long id, @Nullable Changes changes, Reply reply) {
  /**
   * Moves a cache forward. For each tracked object that changed after the previous answer's {@code
   * through} and up to this one's, it holds the newest version. So an older copy of such an object
   * is known to be current up to the previous {@code through}, and no further. A version that came
   * before its value was at hand may come again.
   *
   * @param epoch names the history in which {@code through} lies
   * @param hot those of the objects that others changed, or that a conflict names, which are hot
   */
  public record Changes(long epoch, long through, VersionList versions, List<Hot> hot) {
    public Changes(long epoch, long through, List<Version> versions, List<Hot> hot) {
      this(epoch, through, VersionList.of(versions), hot);
    }

    public Changes(long epoch, long through, List<Version> versions) {
      this(epoch, through, versions, List.of());
    }
  }

  /** An object that keeps changing, and about how often. */
  public record Hot(long id, int changesPerSecond) {}
}
