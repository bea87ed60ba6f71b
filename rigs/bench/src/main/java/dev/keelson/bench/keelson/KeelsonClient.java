package dev.keelson.bench.keelson;

import dev.keelson.bench.hops.Calls;
import dev.keelson.bench.hops.Trace;
import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.ship.Head;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Navigator;
import dev.keelson.bench.store.StoreException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.ClientStats;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.Watch;
import dev.keelson.client.internal.platform.SocketPlatform;
import java.io.Reader;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** A workstation on the public client, whose waits and requests are traced. */
final class KeelsonClient implements Client {
  private final TracingPlatform platform;
  private final Database database;
  private final Catalog catalog;
  private final boolean prefetch;
  private final List<Watch> watches = new ArrayList<>();

  KeelsonClient(ClientOptions options, Catalog catalog, boolean prefetch) {
    platform = new TracingPlatform(new SocketPlatform(options));
    database = dev.keelson.client.internal.Client.connect(options, platform);
    this.catalog = catalog;
    this.prefetch = prefetch;
  }

  @Override
  public void read(Footprint footprint, Consumer<Reader> body) {
    attempt(() -> view(view -> Trace.runBody(() -> body.accept(new Access(view, footprint)))));
  }

  @Override
  public void update(Footprint footprint, Consumer<Writer> body) {
    attempt(
        () -> database.write(tx -> Trace.runBody(() -> body.accept(new Access(tx, footprint)))));
  }

  @Override
  public void navigate(boolean updates, Consumer<Navigator> body) {
    attempt(
        () ->
            Encoding.transact(
                database,
                catalog.ship(),
                updates,
                tx -> Trace.runBody(() -> body.accept(new Navigation(tx)))));
  }

  @Override
  public void warm(Footprint footprint) {
    if (footprint.visits() > 0 && catalog.ship().isLinked(footprint.assembly(0))) {
      navigate(false, navigator -> fetchAssemblies(navigator, footprint));
    } else {
      long[] ids = ids(footprint);
      attempt(() -> view(view -> view.prefetch(ids)));
    }
  }

  @Override
  public void watch(long object, Consumer<byte[]> listener) {
    long[] ids = {catalog.new Cursor().id(object)};
    watches.add(
        database.watch(
            ids,
            changes ->
                changes.forEach(
                    change ->
                        listener.accept(Objects.requireNonNullElse(change.value(), new byte[0])))));
  }

  @Override
  public void recordCalls(Calls.Recorder recorder) {
    platform.recordCalls(recorder);
  }

  @Override
  public Stats stats() {
    ClientStats stats = database.stats();
    return new Stats(
        stats.hits(),
        stats.misses(),
        stats.requests(),
        stats.bytesSent(),
        stats.bytesReceived(),
        0,
        stats.fetchWaits());
  }

  @Override
  public long cachedBytes() {
    return database.stats().cachedBytes();
  }

  @Override
  public void close() {
    watches.forEach(Watch::close);
    database.close();
  }

  private void view(Consumer<View> body) {
    database.read(
        view -> {
          body.accept(view);
          return true;
        });
  }

  private long[] ids(Footprint footprint) {
    Catalog.Cursor cursor = catalog.new Cursor();
    long[] ids = footprint.toArray();
    Arrays.setAll(ids, i -> cursor.id(ids[i]));
    return ids;
  }

  private static void fetchAssemblies(Navigator navigator, Footprint footprint) {
    long[] heads = new long[footprint.visits()];
    Arrays.setAll(heads, visit -> navigator.find(footprint.assembly(visit)));
    navigator.fetch(heads);
    var head = new Head();
    LongStream.Builder parts = LongStream.builder();
    for (long id : heads) {
      if (navigator.readHead(id, head)) {
        Arrays.stream(head.parts, 0, head.partCount).forEach(parts);
      }
    }
    navigator.fetch(parts.build().toArray());
  }

  private static void attempt(Runnable transaction) {
    try {
      transaction.run();
    } catch (InDoubtException e) {
      throw StoreException.inDoubt(e);
    } catch (KeelsonException e) {
      throw StoreException.refused(e);
    }
  }

  /** One run of a body on a linked ship. */
  private final class Navigation implements Navigator {
    private final Encoding tx;
    private final Catalog.Cursor cursor = catalog.new Cursor();

    Navigation(Encoding tx) {
      this.tx = tx;
    }

    @Override
    public int readPlan(int plan, byte[] into) {
      return tx.raw().read(cursor.head(plan), into);
    }

    @Override
    public long find(int assembly) {
      return cursor.head(assembly);
    }

    @Override
    public boolean readHead(long id, Head into) {
      return tx.readHead(id, into);
    }

    @Override
    public int readPart(long id, byte[] into) {
      return tx.readPart(id, into);
    }

    @Override
    public void willRead(long[] ids, int count) {
      if (prefetch) {
        tx.raw().prefetch(Arrays.copyOf(ids, count));
      }
    }

    @Override
    public void fetch(long[] ids) {
      tx.raw().prefetch(ids);
    }

    @Override
    public void writeHead(long id, Head head) {
      tx.writeHead(id, head);
    }

    @Override
    public void writePart(long id, byte[] value) {
      tx.writePart(id, value);
    }

    @Override
    public long createPart(long head, int slot, byte[] value) {
      return tx.createPart(value, head);
    }

    @Override
    public void deletePart(long id) {
      tx.deletePart(id);
    }

    @Override
    public long createPart(long head, int assembly, int slot, byte[] value) {
      return tx.createPart(assembly, slot, value, head);
    }

    @Override
    public boolean queryAgrees(int assembly, Head head, long choice) {
      return tx.queryAgrees(assembly, head, choice);
    }
  }

  /** One run of a body. It can write only if its view is a transaction. */
  private final class Access implements Writer {
    private final View view;
    private final Catalog.Cursor cursor = catalog.new Cursor();

    Access(View view, Footprint footprint) {
      this.view = view;
      if (prefetch) {
        view.prefetch(ids(footprint));
      }
    }

    @Override
    public int read(long object, byte[] into) {
      return view.read(cursor.id(object), into);
    }

    @Override
    public void write(long object, byte[] value) {
      ((Transaction) view).put(cursor.id(object), value);
    }
  }
}
