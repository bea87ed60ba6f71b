package dev.keelson.server.ledger;

import static dev.keelson.protocol.CommitRecord.UNDATED;

import dev.keelson.protocol.Reply;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.wire.Command;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger keeps about the time of day. A time is always looked up in the epochs as they
 * stood when that time was first asked for. Their dates outlast their commits' records. So nothing
 * that the clocks do later, and no dropping of history, changes its commit.
 */
public final class Times {
  /** The times as an immutable value. */
  public record Image(
      long lastMillis, long setBackAt, List<Dated> epochs, List<Command.TimeAsked> asked) {
    public static final Image NONE = new Image(0, 0, List.of(), List.of());
  }

  /**
   * The commits of one epoch so far, after one number and through another, and their times. Either
   * both are UNDATED, or {@code firstMillis <= lastMillis}.
   */
  public record Dated(long after, long through, long firstMillis, long lastMillis) {
    boolean isEmpty() {
      return after == through;
    }
  }

  /** Oldest first. The last is the present epoch, and no other is empty. */
  private final ArrayDeque<Dated> epochs;

  private final SequencedMap<Long, Command.TimeAsked> asked = new LinkedHashMap<>();
  private long lastMillis;
  private long setBackAt;

  Times(Image image) {
    lastMillis = image.lastMillis;
    setBackAt = image.setBackAt;
    epochs = new ArrayDeque<>(image.epochs);
    image.asked.forEach(this::onAsked);
  }

  /** The last time that a leader has put in the log, or 0. */
  public long lastMillis() {
    return lastMillis;
  }

  /** The time of the last commit that has one, or {@link Long#MIN_VALUE} if none is known. */
  public long lastDatedCommitMillis() {
    return epochs.reversed().stream()
        .mapToLong(Dated::lastMillis)
        .filter(millis -> millis != UNDATED)
        .findFirst()
        .orElse(Long.MIN_VALUE);
  }

  /** The same as {@link #lastMillis}, unless the last commits have no time. */
  public long lastMillisIfDated() {
    return epochs.reversed().stream()
        .filter(epoch -> !epoch.isEmpty())
        .findFirst()
        .map(epoch -> epoch.lastMillis == UNDATED ? UNDATED : lastMillis)
        .orElse(lastMillis);
  }

  /** The last commit when the log's times last went back, or 0. */
  public long setBackAt() {
    return setBackAt;
  }

  /** Of the epochs that began before this commit. */
  public List<Reply.Now.Dates> datesBefore(long number) {
    return epochs.stream()
        .filter(epoch -> epoch.after < number && !epoch.isEmpty())
        .map(epoch -> new Reply.Now.Dates(epoch.after, epoch.firstMillis, epoch.lastMillis))
        .toList();
  }

  public Command.@Nullable TimeAsked firstAsked(long millis) {
    return asked.get(millis);
  }

  void onEpoch(long commitNumber) {
    if (!epochs.isEmpty() && epochs.getLast().isEmpty()) {
      epochs.removeLast();
    }
    epochs.add(new Dated(commitNumber, commitNumber, 0, 0));
    if (epochs.size() > SequencerLimits.MAX_EPOCHS) {
      epochs.removeFirst();
    }
  }

  /** The commits that have no time yet, through this one, get this time. */
  void onLogged(long millis, long commitNumber) {
    if (millis < lastMillis) {
      setBackAt = commitNumber;
    }
    lastMillis = millis;
    extendEpoch(millis, commitNumber);
  }

  /** Those commits get no time. */
  void onUndated(long commitNumber) {
    extendEpoch(UNDATED, commitNumber);
  }

  private void extendEpoch(long millis, long commitNumber) {
    if (epochs.peekLast() instanceof Dated epoch && commitNumber > epoch.through) {
      epochs.removeLast();
      long firstMillis = epoch.isEmpty() ? millis : epoch.firstMillis;
      epochs.add(new Dated(epoch.after, commitNumber, firstMillis, millis));
    }
  }

  void onAsked(Command.TimeAsked first) {
    asked.put(first.askedMillis(), first);
    if (asked.size() > SequencerLimits.MAX_ASKED_TIMES) {
      asked.pollFirstEntry();
    }
  }

  Image image() {
    return new Image(lastMillis, setBackAt, List.copyOf(epochs), List.copyOf(asked.values()));
  }
}
