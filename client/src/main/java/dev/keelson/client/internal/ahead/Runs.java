package dev.keelson.client.internal.ahead;

import dev.keelson.client.internal.ahead.Guess.State;
import dev.keelson.client.internal.ahead.Guesses.Batch;
import java.util.List;
import java.util.stream.Stream;

/** Guesses the neighbours of a page, since what is created together is mostly read together. */
final class Runs {
  private static final int FIRST_REACH = 2;
  private static final int MAX_REACH = 256;

  /** A run counts as under way if this many pages behind its start are cached. */
  private static final int PAGES_BEHIND = 3;

  /** Runs that may be none are judged apart from those that are under way. */
  private record Direction(int step, Source starting, Source underWay) {}

  /** Pages that are read one after another. */
  static final class Run {
    private final Direction direction;
    private int reach = FIRST_REACH;

    private Run(Direction direction) {
      this.direction = direction;
    }
  }

  private final Distance distance;
  private final List<Direction> directions;

  Runs(Distance distance) {
    this.distance = distance;
    directions =
        Stream.of(1, -1)
            .map(step -> new Direction(step, new Source(distance), new Source(distance)))
            .toList();
  }

  /** Starts a run in each direction from a page that a reader had to wait for. */
  void start(Batch batch, long page) {
    for (Direction direction : directions) {
      boolean underWay = true;
      for (long i = 1; i <= PAGES_BEHIND; i++) {
        underWay &= batch.cache.page(page - i * direction.step) != null;
      }
      extend(batch, new Run(direction), underWay ? direction.underWay : direction.starting, page);
    }
  }

  /**
   * Continues the run of a guess that has come true.
   *
   * @param late whether the reader has all but caught up, so that the run must reach further
   */
  void advance(Batch batch, Run run, long page, boolean late) {
    if (late) {
      run.reach = Math.min(MAX_REACH, run.reach + distance.worthOfAWait() / Distance.MIN_WORTH);
    }
    extend(batch, run, run.direction.underWay, page);
  }

  private static void extend(Batch batch, Run run, Source source, long from) {
    for (int i = 1; i <= run.reach; i++) {
      Guess guess = batch.add(source, from + (long) i * run.direction.step);
      if (guess != null) {
        guess.run = run;
        if (guess.state == State.NOTED && i >= FIRST_REACH) {
          return;
        }
      }
    }
  }
}
