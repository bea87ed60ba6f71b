package dev.keelson.client.internal;

import dev.keelson.client.Baseline;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Baselines.Entry;
import dev.keelson.protocol.Request;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Keeps, lists and drops baselines. One that is not confirmed yet is not shown. */
record Baselines(PastReads reads) {
  private static final long POLL_NANOS = 50_000_000;

  Baseline keep(String name, long commit) {
    if (name.isBlank() || name.length() > Limits.NAME_CHARS) {
      throw new IllegalArgumentException(
          "A baseline needs a name of up to " + Limits.NAME_CHARS + " characters");
    }
    reads.checkHappened(commit);
    Platform platform = reads.session().platform;
    Caller caller = new Caller(reads.session(), reads.deadlines().get());
    Entry kept = propose(caller, name, commit);
    checkNames(kept, commit);
    for (Entry now = kept; !now.confirmed(); ) {
      platform.newSignal().await(platform.nanoTime() + POLL_NANOS);
      if (caller.remainingNanos() <= 0) {
        throw new UnavailableException(
            "Too few replicas have saved the baseline \"%s\" so far. It may yet appear. Keep commit %d under that name again"
                .formatted(name, commit));
      }
      now =
          caller
              .call(reads.cache(), new Request.Baselines(name), Reply.Baselines.class)
              .baselines()
              .stream()
              .filter(each -> each.serial() == kept.serial())
              .findAny()
              .orElseThrow(
                  () ->
                      new UnavailableException(
                          "The baseline \"%s\" was dropped before it was saved".formatted(name)));
    }
    return baselineOf(kept);
  }

  /** Like {@link #keep}, without waiting for the replicas to save it. */
  void begin(String name, long commit) {
    checkNames(propose(new Caller(reads.session(), reads.deadlines().get()), name, commit), commit);
  }

  /** Also true of one that is not confirmed. */
  boolean names(String name, long commit) {
    return find(name).filter(baseline -> baseline.commit() == commit).isPresent();
  }

  private static void checkNames(Entry kept, long commit) {
    if (kept.commit() != commit) {
      throw new IllegalArgumentException(
          "The baseline \"%s\" already names commit %d".formatted(kept.name(), kept.commit()));
    }
  }

  /** Returns the baseline that has the name. A call that is fenced goes again with a new ticket. */
  private Entry propose(Caller caller, String name, long commit) {
    while (true) {
      Request request = new Request.KeepBaseline(name, commit, caller.ticket(reads.cache()));
      Reply reply = caller.call(reads.cache(), request);
      if (!(reply instanceof Reply.Fenced)) {
        return Caller.expect(reply, Reply.Baselines.class).baselines().get(0);
      }
      caller.checkTime();
    }
  }

  List<Baseline> all() {
    return ask("")
        .filter(Entry::confirmed)
        .sorted(Comparator.comparingLong(Entry::rank))
        .map(Baselines::baselineOf)
        .toList();
  }

  Optional<Baseline> named(String name) {
    return find(name).filter(Entry::confirmed).map(Baselines::baselineOf);
  }

  boolean drop(String name) {
    Optional<Entry> found = find(name);
    found.ifPresent(
        baseline ->
            reads.call(
                baseline.commit(),
                new Request.DropBaseline(name, baseline.serial()),
                Reply.Done.class));
    return found.isPresent();
  }

  private Optional<Entry> find(String name) {
    return name.isEmpty() ? Optional.empty() : ask(name).findAny();
  }

  /** After a quorum read, so that the gateway knows of every change that was acknowledged. */
  private Stream<Entry> ask(String name) {
    return reads
        .call(reads.newest(), new Request.Baselines(name), Reply.Baselines.class)
        .baselines()
        .stream();
  }

  private static Baseline baselineOf(Entry entry) {
    return new Baseline(
        entry.name(),
        entry.commit(),
        entry.author(),
        entry.millis() == CommitRecord.UNDATED
            ? Optional.empty()
            : Optional.of(Instant.ofEpochMilli(entry.millis())));
  }
}
