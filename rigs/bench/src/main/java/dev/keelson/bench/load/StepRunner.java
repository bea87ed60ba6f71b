package dev.keelson.bench.load;

import dev.keelson.bench.hops.Trace;
import dev.keelson.bench.store.StoreException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Runs the transactions of one step in one process. In an open loop one thread keeps the schedule
 * and never waits for a transaction, so a slow store gets no fewer arrivals.
 */
final class StepRunner {
  private static final long MILLISECOND = 1_000_000;
  private static final long HUNG_SECONDS = 90;

  final long start;
  final long end;
  final Tally tally;

  private static final double FIRST_SHARE = 0.1;

  private final long leadIn;
  private final long cutOff;
  private final long linkRoundTripNanos;
  private final Supplier<Job.Blank> factory;
  private final Findings findings;
  private final ExecutorService lanes = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Thread> schedulers = new ArrayList<>();

  /** Last in, first out, so that the few in use stay in the processor's caches. */
  private final Deque<Job.Blank> spare = new ConcurrentLinkedDeque<>();

  /** The round trip is that of the long link, if the workstations are behind it, and else 0. */
  StepRunner(
      Step step, double linkRoundTripMillis, Supplier<Job.Blank> factory, Findings findings) {
    linkRoundTripNanos = (long) (linkRoundTripMillis * MILLISECOND);
    this.factory = factory;
    this.findings = findings;
    long now = System.nanoTime();
    start = now + (step.startMillis() - System.currentTimeMillis()) * MILLISECOND;
    end = start + step.seconds() * 1000L * MILLISECOND;
    leadIn = start - Math.clamp(start - now, 0, step.leadInMillis() * MILLISECOND);
    cutOff = end + (step.trial() ? 500 * MILLISECOND : Kind.STARVED_MICROS * 1000);
    tally = new Tally(start, step.seconds(), linkRoundTripNanos > 0);
    tally.setOverload(step.faultSecond(), step.overload().seconds());
  }

  /**
   * Starts random arrivals, spread evenly over the entries of the list.
   *
   * @param overloadRate the rate during the step's overload, if it has one
   * @param burst the mean number of transactions that come together
   * @param catchesUp false to skip the arrivals that a frozen process has slept through
   */
  void openLoop(
      List<Workstation> workstations,
      double rate,
      double overloadRate,
      double burst,
      boolean catchesUp,
      RandomGenerator random) {
    if (workstations.isEmpty() || rate == 0) {
      return;
    }
    var arrivals =
        new Arrivals(
            leadIn,
            at -> tally.isOverloaded(at) ? overloadRate : rate * shareAt(at),
            workstations.size(),
            burst,
            random);
    Runnable schedule =
        () -> {
          for (var next = arrivals.next(); next.nanos() - end < 0; next = arrivals.next()) {
            long scheduled = next.nanos();
            Freezer.sleepUntil(scheduled);
            Workstation workstation = workstations.get(next.workstation());
            if ((catchesUp || System.nanoTime() - scheduled < 500 * MILLISECOND)
                && workstation.arrive(scheduled)) {
              lanes.execute(() -> serve(workstation, scheduled));
            }
          }
        };
    schedulers.add(Thread.ofPlatform().name("schedule").daemon().start(schedule));
  }

  /** Starts loops that each run one transaction after another, on their share of workstations. */
  void closedLoop(List<Workstation> workstations, int loops) {
    for (int loop = 0; loop < loops && !workstations.isEmpty(); loop++) {
      int first = loop % workstations.size();
      lanes.execute(
          () -> {
            Freezer.sleepUntil(leadIn);
            for (int next = first; System.nanoTime() - end < 0; ) {
              transact(workstations.get(next), System.nanoTime(), false);
              next = next + loops < workstations.size() ? next + loops : first;
            }
          });
    }
  }

  /** Waits for the end of the step and of its transactions. */
  void finish() throws InterruptedException {
    for (Thread scheduler : schedulers) {
      scheduler.join();
    }
    lanes.shutdown();
    if (!lanes.awaitTermination(HUNG_SECONDS, TimeUnit.SECONDS)) {
      throw new IllegalStateException(
          "Transactions were still running " + HUNG_SECONDS + " s after the load had ended");
    }
  }

  /** Counts those of the workstations that fell behind. Call after {@link #finish}. */
  void countBehind(Count count, List<Workstation> workstations) {
    for (Workstation workstation : workstations) {
      tally.add(count, workstation.needsLongerThan(end - start) ? 1 : 0);
    }
  }

  /** The load rises through the first half of the lead-in, or cold code would leave a backlog. */
  private double shareAt(long nanos) {
    return start == leadIn
        ? 1
        : Math.min(1, FIRST_SHARE + 2.0 * (nanos - leadIn) / (start - leadIn));
  }

  private void serve(Workstation workstation, long first) {
    transact(workstation, first, false);
    for (Long next = workstation.next(); next != null; next = workstation.next()) {
      transact(workstation, next, true);
    }
  }

  private void transact(Workstation workstation, long scheduled, boolean queued) {
    Job.Blank pooled = spare.pollFirst();
    Job.Blank blank = pooled != null ? pooled : factory.get();
    Job transaction = workstation.role.draw(blank);
    Kind kind = transaction.kind();
    boolean readsPlan = transaction.readsPlan();
    long began = System.nanoTime();
    try {
      if (began - cutOff > 0) {
        tally.unserved(kind, readsPlan, scheduled);
      } else {
        var trace = new Trace(scheduled, began, queued);
        trace.follow(() -> transaction.execute(workstation.client));
        tally.traced(kind, scheduled, trace, transaction.computedNanos());
        if (System.nanoTime() - began < linkRoundTripNanos) {
          findings.violation(
              "Too soon: a far workstation committed without a round trip on its link");
        }
        tally.committed(
            kind, readsPlan, scheduled, transaction.computedNanos(), transaction.attempts());
        long needed =
            workstation.holdings == null ? 0 : transaction.bytesNeeded(workstation.holdings);
        tally.read(kind, transaction.bytesRead(), transaction.bytesUncached(), needed);
        tally.readPlan(kind, transaction.planLosses());
      }
    } catch (StoreException e) {
      tally.failed(kind, readsPlan, scheduled, e);
    } catch (RuntimeException | Error e) {
      var where = Arrays.stream(e.getStackTrace()).limit(4).toList();
      findings.violation("A transaction ended with " + e + " at " + where);
    }
    if (tally.isMeasuring(scheduled)) {
      workstation.onDue();
    }
    // By its beginning, since a backlog is worked off quickly once the load has ended.
    if (tally.isMeasuring(began)) {
      long nanos = System.nanoTime() - began;
      workstation.onServed(nanos);
      tally.heldLane(kind, nanos);
    }
    spare.addFirst(blank);
  }
}
