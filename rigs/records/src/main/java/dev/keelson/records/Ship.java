package dev.keelson.records;

import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.records.Model.Part;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A database with enough parts to fill a cache. */
record Ship(ClientOptions options, long[] ids, int partBytes) {
  private static final int BATCH = 6400;
  private static final int LOADERS = 4;

  /** The share of the cache that the parts' bytes take. Its own tables take some more. */
  private static final double FILL = 0.85;

  static Ship load(ClientOptions options) {
    Codec<Part> codec = Libraries.keelson(Part.class);
    var sample = Specimen.PART.values(200_000);
    int partBytes = sample.stream().mapToInt(p -> codec.encode(p).length).sum() / sample.size();
    long[] ids = new long[(int) (options.cacheBytes() * FILL / partBytes)];
    try (Keelson db = Keelson.connect(options.withCacheBytes(64 << 20))) {
      IntStream.range(0, LOADERS).parallel().forEach(loader -> load(db, codec, ids, loader));
    }
    return new Ship(options, ids, partBytes);
  }

  private static void load(Keelson db, Codec<Part> codec, long[] ids, int loader) {
    for (int from = loader * BATCH; from < ids.length; from += LOADERS * BATCH) {
      int first = from;
      db.write(
          tx -> {
            SplittableRandom random = new SplittableRandom(first);
            for (int i = first; i < Math.min(ids.length, first + BATCH); i++) {
              // As bytes, since its neighbours are made up.
              ids[i] = tx.raw().create(codec.encode(Specimen.PART.maker().apply(random)));
            }
          });
    }
  }

  /** A new client, whose cache holds all the parts and has decoded none. */
  Keelson connectFull() {
    System.gc(); // The last client's cache is not this one's burden.
    Keelson db = Keelson.connect(options);
    for (int from = 0; from < ids.length; from += 10 * BATCH) {
      long[] some = Arrays.copyOfRange(ids, from, Math.min(ids.length, from + 10 * BATCH));
      db.raw()
          .read(
              view -> {
                view.prefetch(some);
                return true;
              });
    }
    return db;
  }

  /** How many parts come to this many megabytes. */
  int partsIn(int megabytes) {
    return (int) Math.min(ids.length, megabytes * 1_000_000L / partBytes);
  }

  /** Parts drawn at random from the first ones. */
  <T> Ref<T>[] draw(Class<T> type, int among, int count, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    @SuppressWarnings("unchecked") // An array of a generic type cannot be made.
    Ref<T>[] refs = (Ref<T>[]) new Ref<?>[count];
    Arrays.setAll(refs, i -> Ref.of(type, ids[random.nextInt(among)]));
    return refs;
  }
}
