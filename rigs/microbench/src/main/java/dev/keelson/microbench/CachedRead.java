package dev.keelson.microbench;

import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Snapshot;
import dev.keelson.client.View;
import dev.keelson.protocol.Ids;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** The time to copy one cached 400-byte object out, with its share of the transaction around it. */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 10, time = 1)
@Fork(
    value = 2,
    jvmArgsAppend = {"-Xms4g", "-Xmx4g"})
@State(Scope.Thread)
@SuppressWarnings("NullAway.Init") // JMH calls the set-up methods.
public class CachedRead {
  /** A large transaction of Keelworks'. */
  private static final int READS = 2048;

  private static final int READS_AN_ASSEMBLY = 32;

  @Param({"5", "2000"})
  public int megabytes;

  /** The method of {@link Database} that makes the transaction. */
  @Param({"read", "begin"})
  public String call;

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] into = new byte[SyntheticGateway.OBJECT_BYTES];
  private Database db;
  private int pages;
  private long missesOfFilling;

  @Setup(Level.Trial)
  public void fillCache() {
    pages = (int) (megabytes * 1_000_000L / SyntheticGateway.PAGE_BYTES);
    db = new SyntheticGateway().connect(2L << 30);
    try (Snapshot view = db.snapshot()) {
      view.prefetch(SyntheticGateway.pages(0, pages));
    }
    missesOfFilling = db.stats().misses();
  }

  @TearDown(Level.Trial)
  public void checkAllWereHits() {
    if (db.stats().misses() != missesOfFilling) {
      throw new IllegalStateException("Not all reads were cached: " + db.stats());
    }
    db.close();
  }

  /** Objects from all over the working set. */
  @Benchmark
  @OperationsPerInvocation(READS)
  public int scattered() {
    return transact(this::readScattered);
  }

  /** The same, named in one call, which makes an array for each. */
  @Benchmark
  @OperationsPerInvocation(READS)
  public int scatteredMany() {
    return transact(view -> view.getMany(scatteredIds()).size());
  }

  /** Half the objects of each page visited, with pages from all over the working set. */
  @Benchmark
  @OperationsPerInvocation(READS)
  public int assemblies() {
    return transact(this::readAssemblies);
  }

  /** The same, named in one call. */
  @Benchmark
  @OperationsPerInvocation(READS)
  public int assembliesMany() {
    return transact(view -> view.getMany(assemblyIds()).size());
  }

  private int transact(Function<View, Integer> body) {
    if (call.equals("read")) {
      return db.read(body);
    }
    try (OpenTransaction tx = db.begin()) {
      return body.apply(tx);
    }
  }

  private int readScattered(View view) {
    int sum = 0;
    for (int i = 0; i < READS; i++) {
      sum += read(view, random.nextInt(pages * Ids.SLOTS));
    }
    return sum;
  }

  private long[] scatteredIds() {
    return random.longs(READS, 0, (long) pages * Ids.SLOTS).map(SyntheticGateway::id).toArray();
  }

  private int readAssemblies(View view) {
    int sum = 0;
    for (int visit = 0; visit < READS / READS_AN_ASSEMBLY; visit++) {
      int first = random.nextInt(pages) * Ids.SLOTS;
      long coins = random.nextLong();
      for (int i = 0; i < READS_AN_ASSEMBLY; i++) {
        sum += read(view, first + 2 * i + (int) ((coins >>> i) & 1));
      }
    }
    return sum;
  }

  private long[] assemblyIds() {
    long[] ids = new long[READS];
    for (int i = 0; i < READS; i++) {
      boolean turns = i % READS_AN_ASSEMBLY == 0;
      ids[i] = turns ? SyntheticGateway.id(random.nextLong(pages) * Ids.SLOTS) : ids[i - 1] + 2;
    }
    return ids;
  }

  private int read(View view, int object) {
    return view.read(SyntheticGateway.id(object), into) + into[into.length - 1];
  }
}
