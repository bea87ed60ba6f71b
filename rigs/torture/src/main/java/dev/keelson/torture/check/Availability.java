package dev.keelson.torture.check;

import dev.keelson.client.OverloadedException;
import dev.keelson.protocol.Ids;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Fault;
import dev.keelson.torture.history.Event.NoGrowth;
import dev.keelson.torture.history.Event.Span;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Measures how long commits paused in each kind of fault, and finds errors that none excuses. */
final class Availability {
  /** Shorter gaps between commits are not worth attributing. */
  private static final long NOTICEABLE_MICROS = 20_000;

  /**
   * A call ends with its last refusal, after a pause, and the leader hears of room a little late.
   */
  private static final long STALE_REFUSAL_MICROS = 2_000_000;

  /** No call may fail, and each ends within the default timeout and a second to resolve it. */
  private static final long LONGEST_PAUSE_MICROS = 31_000_000;

  private static final String EVERY_CLIENT = "every client";

  private final History history;
  private final List<Fault> faults;
  private final List<NoGrowth> noGrowth;

  Availability(History history) {
    this.history = history;
    this.faults = history.events(Fault.class);
    this.noGrowth =
        history.events(NoGrowth.class).stream()
            .sorted(Comparator.comparingLong(full -> full.span().from()))
            .toList();
  }

  void checkErrors(Findings findings) {
    if (history.events(Event.Supervised.class).isEmpty()) {
      return;
    }
    for (History.Recorded<Event.Ended> error : history.recorded(Event.Ended.class)) {
      Span call = new Span(error.event().called(), error.event().to());
      if (!isRefusedGrowth(error.event())) {
        checkError(findings, error.client(), call, error.event().detail());
      }
    }
    for (var error : history.recorded(Event.PastUnavailable.class)) {
      if (!mayBeOnANodeThatIsAway(error.event())) {
        checkError(findings, error.client(), error.event().span(), error.event().detail());
      }
    }
  }

  static void checkPauses(Map<Fault, Long> pauses, Findings findings) {
    pauses.forEach(
        (fault, micros) -> {
          if (fault.tolerated() && micros > LONGEST_PAUSE_MICROS) {
            findings.add(Anomaly.LONG_PAUSE, () -> micros / 1000 + " ms in " + fault);
          }
        });
  }

  private void checkError(Findings findings, String client, Span call, String detail) {
    List<Fault> during = during(call);
    if (during.stream().noneMatch(fault -> excuses(fault, client))) {
      findings.add(
          Anomaly.CALLER_ERROR, () -> client + " in " + call + ": " + detail + " " + during);
    }
  }

  /**
   * Whether a commit that deletes nothing was refused for lack of space by a shard that had none.
   * The writes of indexes and undo are not recorded, so there the cluster's word is taken for that.
   */
  private boolean isRefusedGrowth(Event.Ended error) {
    Span lastTry = new Span(error.to() - STALE_REFUSAL_MICROS, error.to());
    if (error.result() != Event.Result.FAILED
        || !error.detail().startsWith(OverloadedException.class.getName())
        || noGrowth.stream()
            .noneMatch(
                full ->
                    full.span().overlaps(lastTry)
                        && error
                            .detail()
                            .contains("Shard " + full.shard() + " is out of disk space"))) {
      return false;
    }
    return history.run(error.run()) instanceof Run run
        ? writesToAFullShard(run)
            && Arrays.stream(run.writes).noneMatch(write -> write.change == Event.Change.DELETE)
        : error.detail().contains("takes only transactions that delete");
  }

  private boolean writesToAFullShard(Run run) {
    return Arrays.stream(run.writes)
        .anyMatch(
            write -> noGrowth.stream().anyMatch(full -> full.shard() == Ids.shard(write.key)));
  }

  /** How much of a gap a full disk explains. That is none unless the client wanted room there. */
  private long microsWithoutRoom(Span gap, Predicate<String> isClient) {
    long micros = 0;
    long counted = gap.from(); // The shards' spans overlap, and no moment may count twice.
    for (NoGrowth full : noGrowth) {
      micros += new Span(counted, gap.to()).microsIn(full.span());
      counted = Math.max(counted, full.span().to());
    }
    return micros > 0 && wantedRoom(new Span(gap.from(), gap.to() + STALE_REFUSAL_MICROS), isClient)
        ? micros
        : 0;
  }

  /** Whether a write to a full shard ended in this span, whether refused or after a wait. */
  private boolean wantedRoom(Span span, Predicate<String> isClient) {
    return LongStream.concat(
            history.runs.stream()
                .filter(run -> isClient.test(run.source.client()) && writesToAFullShard(run))
                .mapToLong(run -> run.to),
            history.recorded(Event.Ended.class).stream()
                .filter(error -> isClient.test(error.client()) && isRefusedGrowth(error.event()))
                .mapToLong(error -> error.event().to()))
        .anyMatch(end -> span.from() < end && end <= span.to());
  }

  /** Once history has been dropped, a node that is away may have the last copy of a commit. */
  private boolean mayBeOnANodeThatIsAway(Event.PastUnavailable error) {
    return error.detail().matches(".* that has .* answered.*")
        && history.events(Event.NodeAway.class).stream()
            .anyMatch(away -> away.span().overlaps(error.span()) && wasCutBy(away.span().to()));
  }

  /** By the first audit from then on. One follows each fault. */
  private boolean wasCutBy(long time) {
    return history.events(Event.HistoryBegins.class).stream()
        .filter(begins -> begins.at() >= time)
        .min(Comparator.comparingLong(Event.HistoryBegins::at))
        .filter(begins -> begins.commit() > 0)
        .isPresent();
  }

  /**
   * For each fault, the longest time in which one client had no update acknowledged, or waited for
   * a read while a disk was full.
   */
  Map<Fault, Long> clientPauses() {
    Map<Fault, Long> pauses = noPauses();
    updates()
        .collect(Collectors.groupingBy(run -> run.source.client()))
        .forEach((client, runs) -> attributeGaps(runs.stream(), client, pauses));
    readsWithoutRoom()
        .forEach(
            read -> attribute(read.span(), read.span().micros(), read.source.client(), pauses));
    return pauses;
  }

  /** For each fault, the longest time in which no client had an update acknowledged. */
  Map<Fault, Long> clusterPauses() {
    Map<Fault, Long> pauses = noPauses();
    attributeGaps(updates(), EVERY_CLIENT, pauses);
    return pauses;
  }

  /** The longest time without any acknowledged update, whatever the cause. */
  long longestGapMicros() {
    return gaps(updates()).mapToLong(Span::micros).max().orElse(0);
  }

  private Map<Fault, Long> noPauses() {
    Map<Fault, Long> pauses = new LinkedHashMap<>();
    faults.forEach(fault -> pauses.put(fault, 0L));
    return pauses;
  }

  /** Updates whose own process got the acknowledgement, apart from making the dataset. */
  private Stream<Run> updates() {
    LongOpenHashSet doubted = new LongOpenHashSet();
    history.events(Event.Resolved.class).forEach(resolved -> doubted.add(resolved.run()));
    return history.runs.stream()
        .filter(run -> run.acknowledged() && !doubted.contains(run.id))
        .filter(
            run ->
                Arrays.stream(run.writes).anyMatch(write -> write.change != Event.Change.CREATE));
  }

  private void attributeGaps(Stream<Run> updates, String client, Map<Fault, Long> pauses) {
    for (Span gap : gaps(updates).toList()) {
      long excused =
          microsWithoutRoom(gap, other -> client.equals(EVERY_CLIENT) || client.equals(other));
      attribute(gap, gap.micros() - excused, client, pauses);
    }
  }

  private void attribute(Span pause, long micros, String client, Map<Fault, Long> pauses) {
    List<Fault> during = during(pause);
    if (during.stream().noneMatch(fault -> fault.client().equals(client))) {
      boolean outage = during.stream().anyMatch(fault -> !fault.tolerated());
      during.stream()
          .filter(fault -> fault.tolerated() != outage)
          .forEach(fault -> pauses.merge(fault, micros, Math::max));
    }
  }

  /** A full disk explains a gap between updates, but no read's wait within that gap. */
  private Stream<Run> readsWithoutRoom() {
    return history.runs.stream()
        .filter(
            run ->
                run.result == Event.Result.COMMITTED
                    && run.mustBeFresh()
                    && run.writes.length == 0
                    && run.reads.length > 0)
        .filter(run -> noGrowth.stream().anyMatch(full -> full.span().overlaps(run.span())));
  }

  private static Stream<Span> gaps(Stream<Run> updates) {
    long[] times = updates.mapToLong(run -> run.to).sorted().toArray();
    return IntStream.range(1, times.length)
        .filter(i -> times[i] - times[i - 1] >= NOTICEABLE_MICROS)
        .mapToObj(i -> new Span(times[i - 1], times[i]));
  }

  private List<Fault> during(Span span) {
    return faults.stream().filter(fault -> fault.span().overlaps(span)).toList();
  }

  private static boolean excuses(Fault fault, String client) {
    return !fault.tolerated() || fault.client().equals(client);
  }
}
