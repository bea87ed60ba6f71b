package dev.keelson.audit.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The objects that all workstations know.
 *
 * @param stock the parts that come into the set and leave it
 * @param loaded the commit from which they all exist
 */
public record Dataset(Map<Pool, List<Long>> pools, List<Long> stock, long loaded) {
  private static final String FILE = "dataset.json";

  static Dataset create(Connection admin, Path folder) throws IOException {
    List<Long> stock = admin.update(run -> new Catalogue(run).found()).created();
    long loaded = admin.update(run -> new Fittings(run).found()).number;
    Map<Pool, List<Long>> pools = new EnumMap<>(Pool.class);
    for (Pool pool : Pool.values()) {
      Call call =
          admin.update(
              run -> {
                for (int i = 0; i < pool.count; i++) {
                  run.create(
                      pool.bytes + Chance.below(pool.bytes),
                      i % pool.perPage == 0 ? 0 : run.created.getLast());
                }
              });
      pools.put(pool, call.created());
      loaded = call.number;
    }
    Dataset dataset = new Dataset(pools, stock, loaded);
    new ObjectMapper().writeValue(folder.resolve(FILE).toFile(), dataset);
    return dataset;
  }

  static Dataset read(Path folder) throws IOException {
    return new ObjectMapper().readValue(folder.resolve(FILE).toFile(), Dataset.class);
  }

  List<Long> all(Pool pool) {
    return Objects.requireNonNull(pools.get(pool));
  }

  long first(Pool pool) {
    return all(pool).getFirst();
  }

  long any(Pool pool) {
    return any(pool, ThreadLocalRandom.current());
  }

  long any(Pool pool, Random random) {
    return all(pool).get(random.nextInt(pool.count));
  }

  public long lockedBy(Desk desk) {
    return all(Pool.DESK).get(desk.index);
  }

  /** One of the objects that everybody reads and changes, a few of them far more often. */
  long anyShared(Random random) {
    int dice = random.nextInt(100);
    if (dice < 12) {
      return first(dice < 4 ? Pool.BIG : Pool.MID);
    }
    return any(
        dice < 15
            ? Pool.BIG
            : dice < 24
                ? Pool.MID
                : dice < 34
                    ? Pool.HOT
                    : dice < 46 ? Pool.SWEPT : dice < 70 ? Pool.KILO : Pool.SMALL,
        random);
  }
}
