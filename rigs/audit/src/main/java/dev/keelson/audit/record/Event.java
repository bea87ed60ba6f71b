package dev.keelson.audit.record;

import java.util.List;
import java.util.Map;

/**
 * One line of a record. Times are of the monotonic clock, which the processes of a machine share.
 */
public sealed interface Event {
  enum Kind {
    READ,
    UPDATE,
    BEGIN,
    UNDO,
    OPEN_SNAPSHOT,
    SNAPSHOT,
    AS_OF,
    BASELINE,
    OFFLINE,
    EDIT,
    DISPLAY,
    SAVE
  }

  /**
   * One run of a body, written before its commit is sent. Its id is that commit's message.
   *
   * @param call begins with the workstation's name and a hyphen
   * @param time from the start of the call to the end of this run
   * @param at the commit that it must show, or for an undo the one to undo, or else -1
   * @param edits the ids of the unsaved edits that lie under it
   */
  record Attempt(
      String call, int run, Kind kind, Span time, long at, List<String> edits, List<Step> steps)
      implements Event {
    public String id() {
      return call + "." + run;
    }

    public Attempt with(List<Step> others) {
      return new Attempt(call, run, kind, time, at, edits, others);
    }
  }

  /**
   * A call has returned or thrown.
   *
   * @param outcome {@link #OK}, or the exception's name without its suffix
   * @param allowedNanos its timeouts and the time in its bodies
   * @param detail the exception's message, or the id of a commit in doubt
   */
  record Ended(
      String call,
      int runs,
      Kind kind,
      String outcome,
      long number,
      Span time,
      long allowedNanos,
      List<Span> bodies,
      String detail)
      implements Event {
    public static final String OK = "Ok";
    public static final String IN_DOUBT = "InDoubt";
    public static final String DELIBERATE = "Deliberate";

    public boolean ok() {
      return outcome.equals(OK);
    }

    public String lastAttempt() {
      return call + "." + runs;
    }
  }

  /** What an admin's {@code resolve} gave: a commit, -1 for aborted, or -2 for unknown. */
  record Resolved(String call, long number) implements Event {}

  /** A commit as {@code follow} gave it. Its time is on both clocks, and -1 if it is undated. */
  record Logged(
      long number,
      String message,
      String author,
      long millis,
      long nanos,
      List<Long> written,
      List<Long> deleted)
      implements Event {}

  /** The same commit, read again after all nodes were killed. */
  record LoggedAgain(Logged commit) implements Event {}

  record Newest(long number, long asked) implements Event {}

  record Oldest(long number, Span time) implements Event {}

  /** A commit was refused as too old, and {@code oldest()} then gave this. */
  record TooOld(long commit, long oldest) implements Event {}

  /**
   * An object's value from a commit on. {@code described} is the commit that came with it, or -1.
   */
  record Revision(long number, String value, boolean first, long described) {}

  /** An object's versions, all of them if {@code whole}, and then {@code oldest()}. */
  record Versions(String key, long asked, boolean whole, long oldest, List<Revision> revisions)
      implements Event {}

  record Difference(long id, String before, String after) {}

  /** The answer of {@code changes} or {@code between}. */
  record Compared(long from, long to, List<Difference> differences) implements Event {}

  /** The commit of a time, or -1 and the exception's name. */
  record TimeAsked(long millis, long nanos, long commit, String refusal, long oldest)
      implements Event {}

  /** A baseline was asked for at {@code time.from}, and acknowledged at {@code time.to}. */
  record BaselineKept(String name, long commit, Span time) implements Event {}

  /** Written before {@code drop} is called, and again once it is {@code done}. */
  record BaselineDropped(String name, boolean done, long time) implements Event {}

  record BaselinesListed(Map<String, Long> commits, Span time) implements Event {}

  /** All calls with this prefix had a lock or a claim on the object, for at least this time. */
  record Held(String holder, String key, Span time) implements Event {}

  record LockLapsed(String holder, long time) implements Event {}

  /** Who held a workstation's lock once it had been silent for 10 s, or empty. */
  record LockAfterLease(String holder) implements Event {}

  record Watched(String watch, String key, long version, String value) implements Event {}

  /** A watch was open from this time until well after the last commit. */
  record WatchEnded(String watch, long opened, List<String> keys) implements Event {}

  /** What a followed query's listener had been told, well after the last commit. */
  record Followed(String group, Map<String, String> values) implements Event {}

  /** The labels in a session's file, on opening it or after a change. */
  record FileListed(String desk, boolean reopened, List<String> labels) implements Event {}

  /**
   * These edits are about to be discarded, or may be with the first. Or else, if {@code done}, they
   * were.
   */
  record Discard(String desk, boolean done, List<String> labels) implements Event {}

  /**
   * A fault with its recovery. If it is {@code masked}, the docs promise that callers get no error.
   */
  record Faulted(String name, boolean masked, Span time) implements Event {}

  /** Calls with this prefix could reach no majority. */
  record CutOff(String prefix, Span time) implements Event {}

  record Frozen(String prefix, Span time) implements Event {}

  /**
   * A thread of this process was due to run and did not, while the process used so much CPU time.
   */
  record Stalled(String process, Span time, long cpuNanos) implements Event {}

  /** A body's read of one object went on for this time after the timeout of a fetch. */
  record FetchOverdue(String call, Span time) implements Event {}

  /**
   * A call for which the library makes one commit with this message. It is noted as {@code ASKED}
   * beforehand, and once more if its outcome is certain.
   */
  record LibraryCommit(String message, Stage stage) implements Event {
    public enum Stage {
      ASKED,
      DONE,
      REFUSED
    }
  }

  /** The admin dropped and built an index, after the first of these commits and up to the last. */
  record Reindexed(Span commits) implements Event {}

  /** From this time on, the history may lack room. */
  record RoomShort(long time) implements Event {}

  /** Adds to a counter of what the run has reached. */
  record Count(String name, long value) implements Event {}

  /** A breach that a process saw for itself. */
  record Breach(Rule rule, String detail) implements Event {}

  /** A rule that a process found kept. */
  record Upheld(Rule rule) implements Event {}

  /** The run came to its end, and must have reached these counters. */
  record Finished(long newest, List<String> mustReach) implements Event {}
}
