package dev.keelson.torture.history;

import dev.keelson.protocol.Tag;
import java.util.List;

/** One entry of a history. Times are microseconds on the {@link Clock} of the recording machine. */
public sealed interface Event {
  /** The first entry of a file. Files with the same {@code clock} share one clock exactly. */
  @Tag(1)
  record Opened(int format, String client, long clock) implements Event {}

  /** One run of a transaction's body, recorded before its commit can be sent. */
  @Tag(2)
  record Ran(long run, List<Read> reads, List<Write> writes) implements Event {}

  /**
   * What the application learned about a run. A run whose process died has no such entry.
   *
   * @param called when the application's call began
   * @param from with {@code to}, the span in which the run must take its place in the order
   * @param number the commit number that it was told, or 0
   * @param detail the error, if there was one
   */
  @Tag(3)
  record Ended(long run, Result result, long called, long from, long to, long number, String detail)
      implements Event {}

  /** Another process settled a run: committed, aborted, or still in doubt if it was forgotten. */
  @Tag(4)
  record Resolved(long run, Result result, long number, long at) implements Event {}

  /** This file's client was told that it held a lock on these objects throughout the span. */
  @Tag(5)
  record Held(long[] keys, Span span) implements Event {}

  /** Asked during the span, the cluster named this client as the holder of a lock. */
  @Tag(6)
  record HolderSeen(String holder, Span span) implements Event {}

  /**
   * A watch from start to end.
   *
   * @param before the lists' lengths as read just after the watch began
   * @param after their lengths as read later, which the watch was then given time to report
   */
  @Tag(7)
  record Watched(long[] keys, long[] before, long[] after, List<Delivery> deliveries)
      implements Event {}

  /**
   * A fault, from its start until the cluster had recovered.
   *
   * @param tolerated whether callers are promised no error, as when one node is lost
   * @param client the client that it struck, to which that promise does not extend, or empty
   */
  @Tag(8)
  record Fault(String kind, String detail, Span span, boolean tolerated, String client)
      implements Event {}

  /** Nothing that this client sent during the span reached a node before its end. */
  @Tag(9)
  record Silenced(String client, Span span) implements Event {}

  /** Something seen to be wrong on the spot, such as a crash or a hang. */
  @Tag(10)
  record Incident(String description) implements Event {}

  /** Every fault of this history is on record, so an error outside them is a violation. */
  @Tag(11)
  record Supervised() implements Event {}

  /** A claim was granted, and cannot expire within the span. */
  @Tag(20)
  record Claimed(long claim, String holder, long[] keys, Span span) implements Event {}

  /** A client is about to end a claim, or was told that it has. */
  @Tag(21)
  record ClaimEnding(long claim, ClaimStep step, long at) implements Event {}

  /** Asked during the span, the cluster named this claim as standing on the object, or 0. */
  @Tag(22)
  record ClaimSeen(long key, long claim, Span span) implements Event {}

  /** A commit was acknowledged that wrote in this way, to a hot object or to ordinary ones. */
  @Tag(30)
  record Covered(String way, boolean hot) implements Event {}

  /** A transaction met this many pages whose changes were no longer pushed to its client. */
  @Tag(41)
  record Pulled(long pages) implements Event {}

  /** The run read the database as this commit left it. */
  @Tag(31)
  record ReadAsOf(long run, long commit) implements Event {}

  /** What the log of commits said of one, with the objects that it wrote or deleted, in order. */
  @Tag(32)
  record Logged(long commit, long millis, long[] keys) implements Event {
    public static final long UNDATED = -1;
  }

  /** The cluster named this commit as the last by that time. */
  @Tag(33)
  record TimeFound(long millis, long commit) implements Event {}

  /** Asked during the span, the cluster refused a time for another reason than its age. */
  @Tag(34)
  record TimeRefused(long millis, Span span, String detail) implements Event {}

  /** Most nodes' clocks were wrong during the span, and one or more were ahead by this much. */
  @Tag(35)
  record ClocksWrong(Span span, long aheadMicros) implements Event {}

  /** Some of the past was gone that should have been kept, or that {@code oldest} promised. */
  @Tag(36)
  record PastMissing(String description) implements Event {}

  /** A read that needed the history from this commit on was told that it is too old. */
  @Tag(37)
  record TooOld(long commit) implements Event {}

  /** What {@code oldest} gave on a whole cluster. The last is asked for when the work is over. */
  @Tag(38)
  record HistoryBegins(long commit, long at) implements Event {}

  /** A question about old commits ended as unavailable. */
  @Tag(39)
  record PastUnavailable(Span span, String detail) implements Event {}

  /** The span of a fault that stopped a node, or cut it off from another. */
  @Tag(40)
  record NodeAway(Span span) implements Event {}

  /** A small disk was full, in a recording of format 6. It names no shard, so excuses nothing. */
  @Tag(42)
  record DiskFull(Span span) implements Event {}

  /** A shard had a replica on a full disk, so its commits that delete nothing may be refused. */
  @Tag(43)
  record NoGrowth(Span span, int shard) implements Event {}

  /** The moments before and after the calls that end a claim. */
  enum ClaimStep {
    RELEASING,
    RELEASED,
    BREAKING,
    BROKEN
  }

  /**
   * A value that was read.
   *
   * @param writer the run that the value names as its writer, or 0 if the object was absent
   * @param number the commit number that the cluster gave for it, or 0 if it gave none, or {@link
   *     #DEFERRED}
   */
  record Read(long key, long writer, int checksum, long number) {
    /** The value is a deferred commit's, which has no number yet. */
    public static final long DEFERRED = -1;
  }

  /** A value that was to be written. */
  record Write(long key, Change change, int checksum) {}

  /** A change that a watch reported, with the list's length. */
  record Delivery(long key, long length, long number) {}

  /** A stretch of time, with both ends. */
  record Span(long from, long to) {
    public long micros() {
      return to - from;
    }

    @Override
    public String toString() {
      return Clock.format(from) + " to " + Clock.format(to);
    }

    public boolean contains(Span other) {
      return from <= other.from && other.to <= to;
    }

    public boolean overlaps(Span other) {
      return from <= other.to && other.from <= to;
    }

    public long microsIn(Span other) {
      return Math.max(0, Math.min(to, other.to) - Math.max(from, other.from));
    }

    /** What is left when each end is uncertain by this much. It may be empty. */
    public Span narrowed(long micros) {
      return new Span(from + micros, to - micros);
    }
  }

  /** How a write relates to the version before it. */
  enum Change {
    CREATE,
    /** Extends the list that the same run read. */
    APPEND,
    /** Replaces a value unseen. */
    OVERWRITE,
    /** Removes the value that the same run read. */
    DELETE
  }

  /** How a run ended. */
  enum Result {
    COMMITTED,
    /** A committed reading of every object by a new client, once the work was over. */
    AUDITED,
    /** The body threw and its exception reached the caller: no effect, but a fresh snapshot. */
    THREW,
    /** Rerun, conflicted, fenced or given up: no effect, and a consistent snapshot. */
    ABORTED,
    /** Like {@link #ABORTED}, with an error that reached the caller. */
    FAILED,
    IN_DOUBT,
    /** A read that was discarded or need not be fresh. It sees no deferred value. */
    OBSERVED
  }
}
