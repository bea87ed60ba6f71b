package dev.keelson.torture.check;

import dev.keelson.torture.check.History.Recorded;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Held;
import dev.keelson.torture.history.Event.Span;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks that locks exclude and lapse, and that a client which is cut off commits nothing. */
final class Leases {
  private static final long LEASE_MICROS = 10_000_000;

  private final History history;
  private final Findings findings;
  private final Map<String, List<Span>> silences = new HashMap<>();

  /** For each object, the locks on it by their start. */
  private final Long2ObjectOpenHashMap<NavigableMap<Long, Recorded<Span>>> locks =
      new Long2ObjectOpenHashMap<>();

  Leases(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    for (Event.Silenced silenced : history.events(Event.Silenced.class)) {
      silences.computeIfAbsent(silenced.client(), _ -> new ArrayList<>()).add(silenced.span());
    }
  }

  /** Returns the longest that a lock was seen to outlast the start of its holder's silence. */
  long check() {
    history.recorded(Held.class).forEach(this::addLock);
    for (Run run : history.runs) {
      if (run.acknowledged()) {
        checkCommit(run);
      }
    }
    List<Span> outages =
        history.events(Event.Fault.class).stream()
            .filter(fault -> !fault.tolerated())
            .map(Event.Fault::span)
            .toList();
    long longest = 0;
    for (Event.HolderSeen seen : history.events(Event.HolderSeen.class)) {
      for (Span silence : silences.getOrDefault(seen.holder(), List.of())) {
        // A lease runs only while the sequencer has a leader.
        Span waited = new Span(silence.from(), seen.span().from());
        if (silence.contains(seen.span()) && outages.stream().noneMatch(waited::overlaps)) {
          long micros = waited.micros();
          longest = Math.max(longest, micros);
          if (micros > LEASE_MICROS) {
            findings.add(Anomaly.LOCK_OUTLIVED, () -> seen + " after " + micros / 1000 + " ms");
          }
        }
      }
    }
    return longest;
  }

  private void addLock(Recorded<Held> held) {
    Span span = held.event().span().narrowed(history.skewMicros);
    if (span.from() > span.to()) {
      return;
    }
    for (long key : held.event().keys()) {
      Recorded<Span> other = lockBefore(key, span.to());
      if (other != null && other.event().overlaps(span) && !other.client().equals(held.client())) {
        findings.add(
            Anomaly.LOCK_BROKEN,
            () -> held.client() + " and " + other.client() + " both held " + key + " in " + span);
      }
      locks
          .computeIfAbsent(key, _ -> new TreeMap<>())
          .put(span.from(), new Recorded<>(held.client(), span));
    }
  }

  private void checkCommit(Run run) {
    String client = run.source.client();
    for (Span silence : silences.getOrDefault(client, List.of())) {
      if (silence.contains(run.span())) {
        findings.add(Anomaly.CUT_OFF_COMMIT, run::toString);
      }
    }
    for (Version write : run.writes) {
      Recorded<Span> lock = lockBefore(write.key, run.from);
      if (lock != null && lock.event().contains(run.span()) && !lock.client().equals(client)) {
        findings.add(
            Anomaly.LOCK_BROKEN, () -> run + " wrote " + write.key + ", held by " + lock.client());
      }
    }
  }

  private @Nullable Recorded<Span> lockBefore(long key, long time) {
    NavigableMap<Long, Recorded<Span>> byStart = locks.get(key);
    Map.Entry<Long, Recorded<Span>> entry = byStart == null ? null : byStart.floorEntry(time);
    return entry == null ? null : entry.getValue();
  }
}
