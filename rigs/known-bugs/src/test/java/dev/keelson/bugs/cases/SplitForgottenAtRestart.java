package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cable;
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
 * A laptop that was closed while an index's new leaves were on their way fetches them next time.
 */
final class SplitForgottenAtRestart {
  record Pipe(String name) {}

  public static void main(String[] args) {
    Rig.race(
        () -> {
          Cable cable = new Cable();
          Cluster cluster = Cluster.behind("a", List.of(cable));
          Keelson colleague = cluster.connect();
          Ref<Pipe> pipe = colleague.update(tx -> tx.create(new Pipe("p")));
          Index<String, Pipe> index =
              colleague.update(tx -> tx.createIndex(String.class, Pipe.class));
          var first = entries(IntStream.range(0, 200).map(i -> 100 * i), pipe);
          colleague.write(tx -> index.putAll(tx, first));
          var options = cluster.via(1).withCacheFile(Rig.FOLDER.resolve("cache"));
          try (Keelson laptop = Keelson.connect(options)) {
            laptop.read(view -> index.entries(view).count());
            laptop.write(tx -> tx.put(pipe, new Pipe("q")));
            cable.down.bytesASecond = 100_000;
            colleague.write(
                tx ->
                    index.putAll(tx, entries(IntStream.range(0, 5000).map(i -> 4 * i + 1), pipe)));
            laptop.write(tx -> tx.put(pipe, new Pipe("r")));
          }
          cable.down.bytesASecond = Long.MAX_VALUE;

          Keelson laptop = Keelson.connect(options);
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
