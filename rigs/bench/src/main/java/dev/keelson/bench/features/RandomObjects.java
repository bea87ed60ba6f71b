package dev.keelson.bench.features;

import dev.keelson.bench.store.Parallel;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;

/** Fills a database with objects of 400 random bytes, and sums up what one holds. */
final class RandomObjects {
  static final int BYTES = 400;
  private static final int THREADS = 16;
  private static final int BATCH_PAGES = 64;

  private RandomObjects() {}

  /** Returns their checksum. */
  static long load(ClientOptions options, int count) {
    LongAdder sum = new LongAdder();
    Parallel.run(
        THREADS,
        THREADS,
        thread -> {
          var random = new SplittableRandom(thread);
          int left =
              Parallel.share(count, thread + 1, THREADS) - Parallel.share(count, thread, THREADS);
          try (AdminClient admin = AdminClient.connect(options)) {
            while (left > 0) {
              List<Write> writes = new ArrayList<>();
              long id = Ids.of(admin.allocate(BATCH_PAGES), 0);
              for (; left > 0 && writes.size() < BATCH_PAGES * Ids.SLOTS; left--, id++) {
                byte[] value = new byte[BYTES];
                random.nextBytes(value);
                writes.add(new Write(id, Write.Kind.BLIND, value));
                sum.add(hash(id, value));
              }
              admin.load(writes, _ -> {});
            }
          }
        });
    return sum.sum();
  }

  static long checksum(ClientOptions options) {
    LongAdder sum = new LongAdder();
    try (AdminClient admin = AdminClient.connect(options);
        Snapshot snapshot = admin.database().snapshot()) {
      long commit = snapshot.commitNumber();
      Parallel.run(
          THREADS,
          THREADS,
          thread -> {
            for (int shard = thread;
                shard < admin.describe().nextPages().size();
                shard += THREADS) {
              admin.scan(
                  commit,
                  Ids.firstOf(shard),
                  Request.Scan.LIVE_OBJECTS,
                  versions -> versions.forEach(each -> sum.add(hash(each.id(), each.bytes()))));
            }
          });
    }
    return sum.sum();
  }

  private static long hash(long id, byte[] value) {
    return id * Arrays.hashCode(value);
  }
}
