package dev.keelson.protocol;

import java.util.BitSet;
import java.util.List;

/**
 * What one node can bring to a take-over.
 *
 * @param site the nodes of its own site, which the take-over needs a majority of
 * @param shards by shard, which of those nodes count as its copies
 * @param era that of the last take-over in its log, or 0
 * @param nextTerm the lowest that it could promise to a take-over
 * @param voters the sequencer's
 * @param mainSiteAnswers whether it has just heard a leader, or most of the voters
 * @param quietMillis for how long it has heard neither, or since it started
 * @param appliedIndex it cannot go back before this entry of the log
 * @param held how far it has both the log and the values on disk
 * @param seenCommit the last commit that it has heard of, with or without its values
 * @param hasCaughtUp whether it has been up to date since it started. If not, its disk may be an
 *     old one (I9)
 */
public record MirrorState(
    int node,
    long database,
    Role role,
    List<Request.Admin.Address> site,
    List<Copies> shards,
    long era,
    long nextTerm,
    List<Request.Admin.Address> voters,
    boolean mainSiteAnswers,
    long quietMillis,
    long appliedIndex,
    Held held,
    long seenCommit,
    boolean hasCaughtUp) {
  /** A take-over is refused until the main site has been silent for this long. */
  public static final long QUIET_MILLIS = 1500;

  public enum Role {
    /** It has joined no database yet. */
    EMPTY,
    MAIN,
    MIRROR,
    /** A switch-over has made it a main node, and the other site still has votes. */
    SWITCHING,
    /** Its log has a take-over, which the site has yet to commit. */
    TAKING_OVER
  }

  /** The nodes that count for one shard. */
  public record Copies(List<Integer> nodes) {}

  /**
   * A place in the log, up to which a node has the entries on disk, and all values of the shards
   * that are whole there.
   *
   * @param logMillis the entry's time on the log's clock
   * @param datedMillis the last time of day that was logged by then, or 0
   * @param shards how many there were by then
   * @param whole the words of a {@link BitSet}
   */
  public record Held(
      long index,
      long term,
      long commit,
      long logMillis,
      long datedMillis,
      int shards,
      long[] whole) {
    public static final Held NOTHING = new Held(0, 0, 0, 0, 0, 0, new long[0]);

    /** Whether the node lacks nothing of a shard up to here. A later shard had nothing yet. */
    public boolean has(int shard) {
      int word = shard / Long.SIZE;
      return shard >= shards || (word < whole.length && (whole[word] & 1L << shard) != 0);
    }
  }
}
