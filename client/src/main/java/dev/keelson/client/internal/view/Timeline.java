package dev.keelson.client.internal.view;

import static dev.keelson.protocol.CommitRecord.UNDATED;
import static java.util.Objects.requireNonNull;

import dev.keelson.client.Commit;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds the commit of a time. Commits' times rise within an epoch, but may jump either way between
 * two, where the servers' clocks were set. So each epoch is searched apart, and an answer is given
 * only if there is exactly one. The servers show the epochs as they stood when the time was first
 * asked for, and with the dates of those whose commits are gone, so the answer never changes.
 *
 * <p>Undated commits may have been made at any time between their dated neighbours, so all of those
 * times are refused.
 */
public record Timeline(PastReads reads) {
  /** A workstation's clock may be this far ahead of the servers', and still ask about its now. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  /**
   * A search goes back from the newest commit, this many times further at each step. So a recent
   * time needs no old records, which only a node that is down may have.
   */
  private static final int REACH_FACTOR = 16;

  /** Two leaders' clocks may differ by this much, and neither be outvoted. */
  private static final Duration SKEW = Duration.ofSeconds(1);

  /**
   * The commits of an epoch, after one number and through another. Their times rise.
   *
   * @param followsUndated whether the commits just before it, through {@code after}, are undated
   */
  private record Run(long after, long last, Instant from, Instant to, boolean followsUndated) {}

  public long commitAt(Instant asked) {
    Instant time = asked.truncatedTo(ChronoUnit.MILLIS);
    Reply.Earliest earliest = new CommitLogReader(reads).earliest();
    while (true) {
      try {
        return commitAt(time, earliest);
      } catch (SnapshotTooOldException e) {
        // What the search began with may have been dropped under it.
        long before = earliest.number();
        earliest = new CommitLogReader(reads).earliest();
        if (earliest.number() <= before) {
          throw e;
        }
      }
    }
  }

  private long commitAt(Instant time, Reply.Earliest earliest) {
    Reply.Now now = awaitEndOf(time, earliest.number());
    List<Run> runs = runs(earliest.number(), now);
    if (now.millis() == UNDATED && (runs.isEmpty() || time.isAfter(runs.getLast().to))) {
      throw new IllegalArgumentException(
          "%s has no sure commit: too few of the servers' clocks agree, so the time since commit %d is unknown. Give a commit's number instead."
              .formatted(time, runs.isEmpty() ? 0 : runs.getLast().last));
    }
    TreeSet<Long> found = new TreeSet<>();
    int foundIn = 0;
    for (int i = 0; i < runs.size(); i++) {
      Run run = runs.get(i);
      boolean hasBegun = !time.isBefore(run.from);
      // A leader whose clock is a little behind goes on from the last one's millisecond.
      boolean goesOn =
          i + 1 < runs.size() && time.equals(run.to) && time.equals(runs.get(i + 1).from);
      if (hasBegun && !time.isAfter(run.to) && !goesOn) {
        found.add(search(run, time, earliest, now));
        foundIn = i;
      } else if (hasBegun
          && i + 1 < runs.size()
          && time.isBefore(runs.get(i + 1).from)
          && !isSkipped(runs, i)) {
        checkDatedBefore(runs.get(i + 1), run.last, time, earliest);
        found.add(run.last);
        foundIn = i;
      }
    }
    Run oldest = runs.getFirst();
    if (found.isEmpty() && time.isBefore(oldest.from) && !beginsBefore(runs, 1, oldest.to)) {
      checkDatedBefore(oldest, 0, time, earliest);
      found.add(confirmed(oldest.after, time, earliest, now));
    }
    if (!found.isEmpty() && found.last() < earliest.number()) {

      throw new SnapshotTooOldException(
          "The history does not reach back to %s. It begins after commit %d."
              .formatted(time, earliest.number()));
    } else if (found.size() == 1 && !beginsBefore(runs, foundIn + 1, time)) {
      return found.first();
    }
    throw new IllegalArgumentException(
        "The servers' clocks were set back, so %s %s. Give a commit's number instead."
            .formatted(
                time,
                found.size() < 2 ? "has no sure commit" : "may mean any of commits " + found));
  }

  /** Refuses a time between a commit and a run, if undated commits that are kept lie there. */
  private static void checkDatedBefore(Run run, long after, Instant time, Reply.Earliest earliest) {
    if (run.followsUndated && run.after >= earliest.number()) {
      throw amongUndated(time, after + 1, run.after);
    }
  }

  private static IllegalArgumentException amongUndated(Instant time, long first, long last) {
    return new IllegalArgumentException(
        "%s has no sure commit: %s undated, since too few of the servers' clocks agreed. Give a commit's number instead."
            .formatted(
                time,
                first == last
                    ? "commit " + last + " is"
                    : "commits " + first + " to " + last + " are"));
  }

  /**
   * The servers' present, once this millisecond is over, so that no commit can still get it. Or at
   * once, if they do not know the time.
   */
  private Reply.Now awaitEndOf(Instant time, long earliest) {
    Platform platform = reads.session().platform;
    long millis =
        Math.clamp(time.getEpochSecond(), -1, Long.MAX_VALUE / 1000 - 1) * 1000
            + time.getNano() / 1_000_000;
    while (true) {
      Reply.Now now = reads.call(earliest, new Request.Now(millis), Reply.Now.class);
      Instant present = Instant.ofEpochMilli(now.millis());
      if (now.millis() == UNDATED) {
        return now;
      } else if (present.plus(LONGEST_WAIT).isBefore(time)) {
        throw new IllegalArgumentException(
            "%s has not come yet. The servers' time is %s.".formatted(time, present));
      } else if (time.isAfter(Instant.ofEpochMilli(now.doubtfulFromMillis()))) {
        throw new IllegalArgumentException(
            "The servers' clocks have just been set forward to %s, so %s may not have come yet."
                .formatted(present, time));
      } else if (present.isAfter(time)) {
        return now;
      }
      long waitNanos = Duration.between(present, time).plusMillis(1).toNanos();
      platform.newSignal().await(platform.nanoTime() + waitNanos);
    }
  }

  /** In order: each past epoch that has dated commits, and the present one if it is dated. */
  private List<Run> runs(long earliest, Reply.Now now) {
    Map<Long, Reply.Now.Dates> dated = new HashMap<>();
    now.dates().forEach(dates -> dated.put(dates.epochStart(), dates));
    long[] starts =
        Stream.of(
                LongStream.of(0),
                Arrays.stream(now.epochStarts()),
                now.dates().stream().mapToLong(Reply.Now.Dates::epochStart))
            .flatMapToLong(each -> each)
            .sorted()
            .distinct()
            .toArray();
    // Other epochs are dated by their commits' records, as far as those are kept.
    Map<Long, Long> times =
        timesOf(
            IntStream.range(1, starts.length)
                .filter(i -> !dated.containsKey(starts[i - 1]) && starts[i] > earliest)
                .mapToObj(i -> LongStream.of(Math.max(starts[i - 1], earliest) + 1, starts[i]))
                .flatMapToLong(ends -> ends)
                .distinct()
                .toArray());
    List<Run> runs = new ArrayList<>();
    boolean followsUndated = false;
    for (int i = 0; i < starts.length; i++) {
      long last = i + 1 < starts.length ? starts[i + 1] : now.number();
      Reply.Now.Dates dates =
          i + 1 < starts.length
              ? dated.get(starts[i])
              : new Reply.Now.Dates(starts[i], now.epochMillis(), now.millis());
      if (dates == null && last > earliest) {
        long after = Math.max(starts[i], earliest);
        dates =
            new Reply.Now.Dates(
                after, requireNonNull(times.get(after + 1)), requireNonNull(times.get(last)));
      }
      if (dates instanceof Reply.Now.Dates(long after, long from, long to)) {
        boolean isUndated = from == UNDATED || to == UNDATED;
        if (!isUndated) {
          runs.add(
              new Run(
                  after,
                  last,
                  Instant.ofEpochMilli(from),
                  Instant.ofEpochMilli(to),
                  followsUndated));
        }
        followsUndated = isUndated;
      }
    }
    return runs;
  }

  /**
   * Whether the time between a run and the next may only have been skipped by a wrong clock, while
   * commits were made under other times: the next run was ahead, or this one was behind.
   */
  private static boolean isSkipped(List<Run> runs, int index) {
    Run next = runs.get(index + 1);
    return mayCatchUp(runs.subList(0, index), runs.get(index), runs.get(index).from, next)
        || beginsBefore(runs, index + 2, next.to);
  }

  /** Whether a run from this one on began before a time, other than by a clock that was behind. */
  private static boolean beginsBefore(List<Run> runs, int first, Instant time) {
    return IntStream.range(first, runs.size())
        .anyMatch(index -> runs.get(index).from.isBefore(time) && !wasBehind(runs, index));
  }

  /** Whether the clocks later jumped over a time that they had reached before this run. */
  private static boolean wasBehind(List<Run> runs, int index) {
    for (int i = index;
        i + 1 < runs.size() && !runs.get(i + 1).from.isBefore(runs.get(i).to);
        i++) {
      if (mayCatchUp(runs.subList(0, index), runs.get(i), runs.get(i).to, runs.get(i + 1))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether the gap between a run and the next may be the jump of a slow clock that was put right.
   * Then it passes the end of an earlier run, and is as long as the clock was behind that.
   *
   * @param after only earlier runs that ended after this time count
   */
  private static boolean mayCatchUp(List<Run> earlier, Run run, Instant after, Run next) {
    Instant reach = run.from.plus(Duration.between(run.to, next.from)).plus(SKEW);
    return earlier.stream()
        .map(Run::to)
        .anyMatch(end -> end.isAfter(after) && !end.isAfter(next.from) && !end.isAfter(reach));
  }

  /** The last commit by a time within a run, or any number below the earliest if that is gone. */
  private long search(Run run, Instant time, Reply.Earliest earliest, Reply.Now now) {
    if (time.equals(run.to)) {
      return run.last;
    } else if (run.last < earliest.number()) {
      return run.after;
    }
    long low = Math.max(run.after, earliest.number());
    long high = run.last;
    for (long reach = 1; low < high; reach = Math.min(reach * REACH_FACTOR, run.last)) {
      long middle = Math.max((low + high + 1) >>> 1, run.last + 1 - reach);
      Commit commit = new CommitLogReader(reads).timed(middle);
      if (!commit.isDated()) {
        throw amongUndated(time, middle, middle); // Its epoch has been forgotten.
      } else if (commit.time().isAfter(time)) {
        high = middle - 1;
      } else {
        low = middle;
      }
    }
    return low == run.after ? low : confirmed(low, time, earliest, now);
  }

  /**
   * The earliest commit may have no record. Unless it is known to have been made by this time, the
   * one before it is given in its place.
   */
  private static long confirmed(long number, Instant time, Reply.Earliest earliest, Reply.Now now) {
    boolean goesByAge =
        earliest.millis() == Long.MAX_VALUE && (number == 0 || now.setBackAt() < number);
    if (goesByAge && number == earliest.number() && now.presentMillis() == UNDATED) {
      throw new IllegalArgumentException(
          "%s has no sure commit while too few of the servers' clocks agree, since it is before the first commit in the log."
              .formatted(time));
    }
    long madeByMillis = goesByAge ? now.presentMillis() - earliest.ageMillis() : earliest.millis();
    boolean mayBeLater = time.isBefore(Instant.ofEpochMilli(madeByMillis));
    return number == earliest.number() && mayBeLater ? number - 1 : number;
  }

  private Map<Long, Long> timesOf(long[] numbers) {
    CommitLogReader log = new CommitLogReader(reads);
    Map<Long, Long> times = new HashMap<>();
    while (times.size() < numbers.length) {
      long[] rest = Arrays.copyOfRange(numbers, times.size(), numbers.length);
      List<Commit> some = log.some(rest);
      for (Commit commit : some.isEmpty() ? List.of(log.commit(rest[0])) : some) {
        times.put(commit.number(), commit.isDated() ? commit.time().toEpochMilli() : UNDATED);
      }
    }
    return times;
  }
}
