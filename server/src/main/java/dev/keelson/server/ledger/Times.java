package dev.keelson.server.ledger;

import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.wire.Command;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger keeps about the time of day. A time is always looked up in the history as it
 * stood when that time was first asked for, so nothing that the clocks do later changes its commit.
 */
public final class Times {
  /** The times as an immutable value. */
  public record Image(long lastMillis, long setBackFromMillis, List<Command.TimeAsked> asked) {
    public static final Image NONE = new Image(0, 0, List.of());
  }

  private final SequencedMap<Long, Command.TimeAsked> asked = new LinkedHashMap<>();
  private long lastMillis;
  private long setBackFromMillis;

  Times(Image image) {
    lastMillis = image.lastMillis;
    setBackFromMillis = image.setBackFromMillis;
    image.asked.forEach(this::onAsked);
  }

  /** The last time that a leader has put in the log, or 0. */
  public long lastMillis() {
    return lastMillis;
  }

  /** The latest time from which the log's times have ever gone back, or 0. */
  public long setBackFromMillis() {
    return setBackFromMillis;
  }

  public Command.@Nullable TimeAsked firstAsked(long millis) {
    return asked.get(millis);
  }

  void onLogged(long millis) {
    if (millis < lastMillis) {
      setBackFromMillis = Math.max(setBackFromMillis, lastMillis);
    }
    lastMillis = millis;
  }

  void onAsked(Command.TimeAsked first) {
    asked.put(first.askedMillis(), first);
    if (asked.size() > SequencerLimits.MAX_ASKED_TIMES) {
      asked.pollFirstEntry();
    }
  }

  Image image() {
    return new Image(lastMillis, setBackFromMillis, List.copyOf(asked.values()));
  }
}
