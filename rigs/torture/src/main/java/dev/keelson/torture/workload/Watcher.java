package dev.keelson.torture.workload;

import dev.keelson.client.Watch;
import dev.keelson.torture.history.Event;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Watches busy and quiet lists for a few seconds, then waits to be told all that it can read. */
final class Watcher {
  private static final long WATCH_MILLIS = 3000;

  /** How many polls, each with a commit that proves the cluster is up, a watch may lag. */
  private static final int PATIENCE_POLLS = 100;

  private final Recorder recorder;
  private final long[] keys;
  private final List<Event.Delivery> deliveries = new ArrayList<>();
  private final Long2LongOpenHashMap delivered = new Long2LongOpenHashMap();

  private Watcher(Recorder recorder, long[] keys) {
    this.recorder = recorder;
    this.keys = keys;
  }

  static void round(Recorder recorder, Dataset data, Transactions transactions)
      throws InterruptedException {
    long[] keys =
        Stream.of(
                transactions.pick(data.hot(), 1),
                transactions.pick(data.warm(), 2),
                transactions.pick(data.cold(), 40))
            .flatMapToLong(Arrays::stream)
            .toArray();
    new Watcher(recorder, keys).watch();
  }

  private void watch() throws InterruptedException {
    try (Watch _ = recorder.database.watch(keys, this::receive)) {
      long[] before = new long[keys.length];
      long[] after = new long[keys.length];
      if (!readLengths(before)) {
        return;
      }
      Thread.sleep(WATCH_MILLIS);
      if (!readLengths(after)) {
        return;
      }
      for (int polls = 0; polls < PATIENCE_POLLS && !hasReported(before, after); polls++) {
        Thread.sleep(100);
        if (!readLengths(new long[keys.length])) {
          return;
        }
      }
      synchronized (this) {
        recorder.history.add(new Event.Watched(keys, before, after, deliveries));
      }
    }
  }

  private boolean readLengths(long[] lengths) {
    return recorder.read(
        (attempt, view) -> Arrays.setAll(lengths, i -> attempt.require(view, keys[i]).length()));
  }

  private synchronized boolean hasReported(long[] before, long[] after) {
    return IntStream.range(0, keys.length)
        .allMatch(i -> after[i] == before[i] || delivered.get(keys[i]) >= after[i]);
  }

  private synchronized void receive(List<Watch.Change> changes) {
    recorder.observe(
        attempt -> {
          for (Watch.Change change : changes) {
            Value value = attempt.saw(change.id(), Attempt.wrap(change.value()), change.version());
            long length = value == null ? 0 : value.length();
            deliveries.add(new Event.Delivery(change.id(), length, change.version()));
            delivered.put(change.id(), length);
          }
        });
  }
}
