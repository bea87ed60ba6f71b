package dev.keelson.bugs.fixed;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What was read of an index is there offline, though colleagues have put much in between. */
final class IndexOutgrowsItsShare {
  record Pipe(String name) {}

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster cluster = Cluster.local("a", "--nodes", "1");
          Keelson colleague = cluster.connect();
          Ref<Pipe> pipe = colleague.update(tx -> tx.create(new Pipe("p")));
          Index<String, Pipe> index =
              colleague.update(tx -> tx.createIndex(String.class, Pipe.class));
          var first = entries(IntStream.range(0, 200).map(i -> 100 * i), pipe);
          colleague.write(tx -> index.putAll(tx, first));
          Keelson laptop =
              Keelson.connect(
                  cluster
                      .via(1)
                      .withCacheBytes(4 << 20)
                      .withCacheFile(Rig.FOLDER.resolve("cache")));
          laptop.read(view -> index.entries(view).count());

          var more = entries(IntStream.range(0, 10_000).map(i -> 2 * i + 1), pipe);
          colleague.write(tx -> index.putAll(tx, more));
          laptop.write(tx -> tx.put(pipe, new Pipe("q")));

          Thread.sleep(4000);
          Throwable thrown =
              Rig.thrownBy(() -> first.keySet().forEach(key -> index.get(laptop.offline(), key)));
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
