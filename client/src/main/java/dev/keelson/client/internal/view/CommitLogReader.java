package dev.keelson.client.internal.view;

import dev.keelson.client.Commit;
import dev.keelson.client.History;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TakeOver;
import dev.keelson.protocol.Version;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Reads the servers' record of who committed what, and when. */
public record CommitLogReader(PastReads reads) {
  private static final long POLL_NANOS = 50_000_000;
  private static final Duration LONGEST_WAIT = Duration.ofDays(36_500);

  public CommitRecord record(long number) {
    List<CommitRecord> found = records(number, 1);
    if (found.isEmpty()) {
      throw new SnapshotTooOldException(
          "Commit %d is not in this database, since a take-over went on from commit %d"
              .formatted(number, number - 1));
    }
    return found.getFirst();
  }

  /** Of this commit, and of some that follow it. None if a take-over lost it first. */
  public List<CommitRecord> records(long number, int most) {
    reads.checkHappened(number);
    if (number == 0) {
      throw new IllegalArgumentException("Commits are numbered from 1");
    }
    List<Version> next = fetch(number - 1, most);
    return !next.isEmpty() && next.getFirst().number() != number
        ? List.of()
        : next.stream().map(each -> CommitRecord.CODEC.decode(each.bytes())).toList();
  }

  public Commit commit(long number) {
    return commitOf(number, record(number));
  }

  /** The first of these commits, as many as one answer holds. None if the first is not kept. */
  public List<Commit> some(long[] numbers) {
    Request request =
        new Request.Commits(Arrays.copyOf(numbers, Math.min(numbers.length, Limits.LOG_COMMITS)));
    try {
      return reads.call(numbers[0], request, Reply.Scanned.class).versions().stream()
          .map(record -> commitOf(record.number(), CommitRecord.CODEC.decode(record.bytes())))
          .toList();
    } catch (SnapshotTooOldException e) {
      return List.of();
    }
  }

  /** Like {@link #commit}, but a number that a take-over skipped has that take-over's time. */
  public Commit timed(long number) {
    return some(new long[] {number}).stream().findFirst().orElseGet(() -> commit(number));
  }

  public Stream<Commit> after(long number) {
    reads.checkHappened(number);
    Follower follower = new Follower(this, number);
    long end = reads.newest();
    return Streams.until(
        () -> follower.position < end ? follower.next(Duration.ZERO) : Optional.empty());
  }

  /** Tells of the commits after one and up to another, in order. */
  public void forEachRecord(long after, long through, BiConsumer<Long, CommitRecord> each) {
    for (long position = after; position < through; ) {
      List<Version> some = fetch(position, (int) Math.min(through - position, Limits.LOG_COMMITS));
      if (some.isEmpty()) {
        reads.newest(); // After that, even another gateway has reached them.
      }
      for (Version next : some) {
        position = next.number();
        if (position <= through) {
          each.accept(position, CommitRecord.CODEC.decode(next.bytes()));
        }
      }
    }
  }

  /** By their numbers. One that a take-over lost is left out. */
  public NavigableMap<Long, CommitRecord> recordsOf(Collection<Long> commits) {
    NavigableMap<Long, CommitRecord> found = new TreeMap<>();
    TreeSet<Long> due = new TreeSet<>(commits);
    due.removeIf(commit -> TakeOver.thatLost(commit, reads.session().takeOvers()) != null);
    while (!due.isEmpty()) {
      long[] numbers = due.stream().limit(Limits.LOG_COMMITS).mapToLong(each -> each).toArray();
      for (Version next :
          reads.call(numbers[0], new Request.Commits(numbers), Reply.Scanned.class).versions()) {
        found.put(next.number(), CommitRecord.CODEC.decode(next.bytes()));
        due.remove(next.number());
      }
      if (due.remove(numbers[0])) {
        found.put(numbers[0], record(numbers[0]));
      }
    }
    return found;
  }

  public History.Follower follow(long after) {
    reads.checkHappened(after);
    return new Follower(this, after);
  }

  public long oldest() {
    return earliest().number();
  }

  /** Where the history begins. */
  public Reply.Earliest earliest() {
    long newest = reads.newest(); // The gateway's horizon is then up to date.
    return reads.call(newest, new Request.Earliest(), Reply.Earliest.class);
  }

  /** The next records, or none if the gateway has seen no later commit. */
  private List<Version> fetch(long after, int most) {
    return reads.call(after + 1, new Request.Log(after, most), Reply.Scanned.class).versions();
  }

  private static Commit commitOf(long number, CommitRecord record) {
    List<Long> written = objectsOf(record.written());
    return new Commit(
        number,
        record.millis() == CommitRecord.UNDATED ? null : Instant.ofEpochMilli(record.millis()),
        record.author(),
        record.message(),
        written,
        objectsOf(record.deleted()),
        written.size() < record.written().length,
        record.edits());
  }

  private static List<Long> objectsOf(long[] ids) {
    return Arrays.stream(ids).filter(BaseView::isObject).boxed().toList();
  }

  private static final class Follower implements History.Follower {
    private final CommitLogReader log;
    private final ArrayDeque<Version> fetched = new ArrayDeque<>();
    private long position;

    Follower(CommitLogReader log, long position) {
      this.log = log;
      this.position = position;
    }

    @Override
    public Optional<Commit> next(Duration wait) {
      Platform platform = log.reads.session().platform;
      long endNanos =
          platform.nanoTime() + (wait.compareTo(LONGEST_WAIT) < 0 ? wait : LONGEST_WAIT).toNanos();
      while (fetched.isEmpty() && !fetched.addAll(log.fetch(position, Limits.LOG_COMMITS))) {
        long leftNanos = endNanos - platform.nanoTime();
        // Only a quorum read shows that there is none, and that the gateway is not cut off.
        if (log.reads.newest() <= position) {
          if (leftNanos <= 0) {
            return Optional.empty();
          }
          platform.newSignal().await(platform.nanoTime() + Math.min(leftNanos, POLL_NANOS));
        }
      }
      Version next = fetched.removeFirst();
      position = next.number();
      return Optional.of(commitOf(position, CommitRecord.CODEC.decode(next.bytes())));
    }

    @Override
    public long position() {
      return position;
    }
  }
}
