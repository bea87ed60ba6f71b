package dev.keelson.client.internal.ahead;

import dev.keelson.client.internal.ahead.Guess.State;
import dev.keelson.client.internal.ahead.Guesses.Batch;
import dev.keelson.client.internal.ahead.Source.Horizon;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Guesses the neighbours of a page, since what is created together is mostly read together. Each of
 * a run's first pages is judged apart, so that short runs do not draw the guesses of long ones.
 */
final class Runs {

  private static final int FIRST_REACH = 3;
  private static final int MAX_REACH = 256;

  /** Guesses that are only noted reach this far. */
  private static final int NOTED_REACH = 2;

  /** From this page on a run is long, and all further pages are judged together. */
  private static final int LONG_RUN = 6;

  /** A run's reach grows by a page at a time, and by one more for so many steps of distance. */
  private static final int STEPS_A_PAGE = 3;

  /** A run may be part of a long one if half of so many pages behind its start are cached. */
  private static final int PAGES_BEHIND = 4;

  /**
   * One way along the pages.
   *
   * @param fresh by their places in a run, the sources of its pages
   * @param joining the one source of a run that begins where cached pages end
   */
  private record Direction(int step, List<Source> fresh, List<Source> joining) {}

  /** Pages that are read one after another. */
  static final class Run {
    private final long start;
    private final int step;
    private final List<Source> sources;
    private int reach = FIRST_REACH;

    private Run(long start, int step, List<Source> sources) {
      this.start = start;
      this.step = step;
      this.sources = sources;
    }
  }

  private final Distance distance;
  private final List<Direction> directions;

  Runs(Distance distance) {
    this.distance = distance;
    directions =
        Stream.of(1, -1)
            .map(step -> new Direction(step, newSources(LONG_RUN), newSources(1)))
            .toList();
  }

  /** Starts a run in each direction from a page that a reader had to wait for. */
  void start(Batch batch, long page) {
    for (Direction direction : directions) {
      int behind = 0;
      for (long i = 1; i <= PAGES_BEHIND; i++) {
        behind += batch.cache.page(page - i * direction.step) == null ? 0 : 1;
      }
      List<Source> sources = 2 * behind >= PAGES_BEHIND ? direction.joining : direction.fresh;
      extend(batch, new Run(page, direction.step, sources), page);
    }
  }

  /**
   * Continues the run of a guess that has come true.
   *
   * @param late whether the reader has all but caught up, so that the run must reach further
   */
  void advance(Batch batch, Run run, long page, boolean late) {
    if (late) {
      run.reach = Math.min(MAX_REACH, run.reach + 1 + distance.steps() / STEPS_A_PAGE);
    }
    extend(batch, run, page);
  }

  private List<Source> newSources(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(place -> new Source(distance, place < count ? Horizon.SOON : Horizon.EVER))
        .toList();
  }

  private static void extend(Batch batch, Run run, long from) {
    for (int i = 1; i <= run.reach; i++) {
      long page = from + (long) i * run.step;
      int place = Math.clamp(Math.abs(page - run.start), 1, run.sources.size());
      Guess guess = batch.add(run.sources.get(place - 1), page);
      if (guess != null) {
        guess.run = run;
        if (guess.state == State.NOTED && i >= NOTED_REACH) {
          return;
        }
      }
    }
  }
}
