package dev.keelson.torture.upgrade;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.View;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * A program for the library of either release. It works until its input ends, exits with 1 if a
 * call fails, and prints what it saw for {@link MixedLoad} to check:
 *
 * <pre>
 * commit NUMBER INDEX OLD NEW ...   the checksums of each object that a commit read and changed
 * view NUMBER CHECKSUM ...          all objects, as a read, a snapshot or a baseline showed them
 * baseline NUMBER NAME              a baseline that was kept
 * </pre>
 */
final class Workstation {
  private final Database db;
  private final long seed;
  private final long[] ids;
  private final AtomicLong acknowledged = new AtomicLong();
  private int baselines;
  private volatile boolean working = true;

  private Workstation(Database db, long seed, long[] ids) {
    this.db = db;
    this.seed = seed;
    this.ids = ids;
  }

  /** Takes the addresses, the credentials, a seed and the objects' ids. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    var options =
        ClientOptions.of(arguments[0].split(",", -1)).withCredentials(Path.of(arguments[1]));
    long[] ids = Stream.of(arguments).skip(3).mapToLong(Long::parseLong).toArray();
    try (Database db = Database.connect(options)) {
      new Workstation(db, Long.parseLong(arguments[2]), ids).work();
    }
  }

  static long checksum(byte[] value) {
    CRC32 sum = new CRC32();
    sum.update(value);
    return sum.getValue();
  }

  static String describe(View view, long[] ids) {
    view.prefetch(ids);
    String checksums =
        Arrays.stream(ids)
            .mapToObj(id -> " " + checksum(view.get(id)))
            .collect(Collectors.joining());
    return "view " + view.commitNumber() + checksums;
  }

  private void work() throws IOException, InterruptedException {
    Random writer = new Random(seed);
    Random historian = new Random(-seed);
    try (Snapshot beforeTheUpgrade = db.snapshot()) {
      List<Thread> threads =
          List.of(
              repeat(20, () -> change(writer)),
              repeat(100, this::read),
              repeat(2000, () -> useBaselines(historian)));
      System.in.readAllBytes();
      working = false;
      for (Thread thread : threads) {
        thread.join();
      }
      System.out.println(describe(beforeTheUpgrade, ids));
    }
  }

  private Thread repeat(long pauseMillis, Runnable step) {
    return Thread.ofPlatform()
        .start(
            () -> {
              while (working) {
                step.run();
                LockSupport.parkNanos(pauseMillis * 1_000_000);
              }
            });
  }

  /** Most changes are of a few bytes, so that they travel as differences. */
  private void change(Random random) {
    int[] chosen = random.ints(0, ids.length).distinct().limit(3).toArray();
    StringBuilder changes = new StringBuilder();
    long number =
        db.write(
            tx -> {
              changes.setLength(0);
              for (int index : chosen) {
                byte[] old = tx.get(ids[index]);
                byte[] value = old.clone();
                if (random.nextInt(3) == 0) {
                  random.nextBytes(value);
                }
                ByteBuffer.wrap(value)
                    .putLong(random.nextInt(value.length - Long.BYTES), random.nextLong());
                tx.put(ids[index], value);
                changes.append(" " + index + " " + checksum(old) + " " + checksum(value));
              }
            });
    acknowledged.set(number);
    System.out.println("commit " + number + changes);
  }

  private void read() {
    long least = acknowledged.get();
    String seen =
        db.read(
            view -> {
              String all = describe(view, ids);
              if (view.commitNumber() < least) {
                throw new IllegalStateException("A read misses commit " + least + ": " + all);
              }
              return all;
            });
    System.out.println(seen);
  }

  private void useBaselines(Random random) {
    String name = seed + "-" + baselines++;
    System.out.println("baseline " + db.history().keep(name).commit() + " " + name);
    try (Snapshot past = db.history().asOf(seed + "-" + random.nextInt(baselines))) {
      System.out.println(describe(past, ids));
    }
  }
}
