package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What a report read of an index is there offline, though a colleague split its leaves meanwhile.
 */
final class IndexReadInOldSnapshot {
  record Pipe(String name) {}

  public static void main(String[] args) {
    Rig.race(
        () -> {
          Cluster cluster = Cluster.local("a", "--nodes", "1");
          Keelson colleague = cluster.connect();
          Ref<Pipe> pipe = colleague.update(tx -> tx.create(new Pipe("p")));
          Index<String, Pipe> index =
              colleague.update(tx -> tx.createIndex(String.class, Pipe.class));
          colleague.write(
              tx -> index.putAll(tx, entries(IntStream.range(0, 2000).map(i -> 100 * i), pipe)));
          Keelson laptop =
              Keelson.connect(cluster.via(1).withCacheFile(Rig.FOLDER.resolve("cache")));
          laptop.read(view -> index.get(view, key(0)));

          List<String> read;
          try (var report = laptop.snapshot()) {
            colleague.write(
                tx ->
                    index.putAll(
                        tx, entries(IntStream.range(15_000, 16_000).map(i -> 10 * i + 1), pipe)));
            laptop.write(tx -> tx.put(pipe, new Pipe("q"))); // Waits until the cache has caught up.
            read = index.range(report, key(150_000), key(160_000)).map(Map.Entry::getKey).toList();
          }

          Thread.sleep(4000);
          Throwable thrown =
              Rig.thrownBy(() -> read.forEach(key -> index.get(laptop.offline(), key)));
          Rig.expect(thrown == null, "each key that was read can be looked up offline", thrown);
        });
  }

  private static String key(int number) {
    return "%09d".formatted(number) + "/deck 4/zone 17/cooling water".repeat(5);
  }

  private static Map<String, Ref<Pipe>> entries(IntStream numbers, Ref<Pipe> pipe) {
    return numbers.boxed().collect(Collectors.toMap(number -> key(number), _ -> pipe));
  }
}
