package dev.keelson.bench.run;

import dev.keelson.bench.load.Assignment;
import dev.keelson.bench.load.Caches;
import dev.keelson.bench.load.Traffic;
import dev.keelson.bench.ship.Ship;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Divides a slice's workstations among processes. Neighbours, who read each other's writes, are on
 * the same machine and so share a ledger, but in different processes.
 *
 * @param freezeMillis how long a tenth of the workstations freeze, in processes of their own; or 0
 */
public record Roster(int run, Ship ship, Traffic traffic, Slice slice, long freezeMillis) {

  private static final int REVIEWERS = 8;

  /** The numbers of the slice's workstations: its share of those that work, then of the idle. */
  public List<Integer> workstations() {
    int working = traffic.working();
    return IntStream.concat(slice.of(0, working), slice.of(working, traffic.workstations()))
        .boxed()
        .toList();
  }

  public List<Assignment> assign(int processes, Caches caches) {
    Map<Boolean, List<Integer>> byFreezing =
        workstations().stream()
            .collect(Collectors.partitioningBy(number -> freezeMillis > 0 && number % 10 == 9));
    List<Integer> frozen = byFreezing.getOrDefault(true, List.of());
    List<Integer> awake = byFreezing.getOrDefault(false, List.of());
    // The far office has adjoining homes: the last of each slice's.
    int[] working = slice.of(0, traffic.working()).toArray();
    int nearSlices = slice.count() - traffic.farOffice().slices();
    if (nearSlices < 1) {
      throw new IllegalArgumentException("--far-slices must leave a machine at the head office");
    }
    boolean isAllFar = slice.index() >= nearSlices;
    double farShare = isAllFar ? 1 : traffic.farOffice().share();
    int near = working.length - (int) Math.round(farShare * working.length);
    IntPredicate isFar = number -> Arrays.binarySearch(working, number) >= near;
    List<Integer> far = awake.stream().filter(isFar::test).toList();
    List<Integer> others = awake.stream().filter(number -> !isFar.test(number)).toList();
    int freezing = Math.min(frozen.size(), Math.ceilDiv(processes, 10));
    int distant = Math.min(far.size(), (int) Math.ceil(farShare * processes));
    int steady =
        isAllFar ? 0 : Math.clamp(processes - freezing - distant, 1, Math.max(1, others.size()));
    // Every near slice has a writer of the deck plan, so that it checks its readers against one.
    // A serial run has too few for that.
    int writingSlices = traffic.serial() ? Math.min(traffic.hotWriters(), nearSlices) : nearSlices;
    int writers =
        traffic.hotRate() == 0 || slice.index() >= writingSlices
            ? 0
            : Math.ceilDiv(traffic.hotWriters(), writingSlices);
    int reviewers = traffic.reviewRate() == 0 ? 0 : Math.ceilDiv(REVIEWERS, nearSlices);
    int reports = (int) slice.of(0, traffic.reports()).count();
    List<Assignment> assignments = new ArrayList<>();
    for (int process = 0; process < steady; process++) {
      var share = new Slice(process, steady);
      int ownWriters = (int) share.of(0, writers).count();
      double hotRate =
          ownWriters == 0 ? 0 : traffic.hotRate() / writingSlices * ownWriters / writers;
      int ownReviewers = (int) share.of(0, reviewers).count();
      double reviewRate =
          ownReviewers == 0 ? 0 : traffic.reviewRate() / nearSlices * ownReviewers / reviewers;
      int ownReports = (int) share.of(0, reports).count();
      List<Integer> own = dealt(others, share);
      assignments.add(
          new Assignment(
              run,
              ship,
              traffic,
              caches,
              own,
              hotRate,
              ownWriters,
              reviewRate,
              ownReviewers,
              ownReports,
              0,
              false,
              false,
              traffic.upheaval().starve() && process == 0));
    }
    for (int process = 0; process < freezing; process++) {
      List<Integer> own = dealt(frozen, new Slice(process, freezing));
      assignments.add(
          new Assignment(
              run, ship, traffic, caches, own, 0, 0, 0, 0, 0, freezeMillis, false, false, false));
    }
    for (int process = 0; process < distant; process++) {
      List<Integer> own = dealt(far, new Slice(process, distant));
      assignments.add(
          new Assignment(run, ship, traffic, caches, own, 0, 0, 0, 0, 0, 0, false, true, false));
    }
    // Apart too, or their work and their garbage would hold up the others in their process.
    List<Integer> late =
        workstations().stream().filter(number -> number < traffic.upheaval().latecomers()).toList();
    int arriving = Math.min(late.size(), processes);
    for (int process = 0; process < arriving; process++) {
      List<Integer> own = dealt(late, new Slice(process, arriving));
      assignments.add(
          new Assignment(run, ship, traffic, caches, own, 0, 0, 0, 0, 0, 0, true, false, false));
    }
    return assignments;
  }

  private static List<Integer> dealt(List<Integer> cards, Slice hand) {
    return IntStream.iterate(hand.index(), i -> i < cards.size(), i -> i + hand.count())
        .mapToObj(cards::get)
        .toList();
  }
}
