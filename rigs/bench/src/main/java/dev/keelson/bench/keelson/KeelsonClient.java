package dev.keelson.bench.keelson;

import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.StoreException;
import dev.keelson.client.ClientStats;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.Watch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** A workstation on the public client. */
final class KeelsonClient implements Client {
  private final Database database;
  private final Catalog catalog;
  private final boolean prefetch;
  private final List<Watch> watches = new ArrayList<>();

  KeelsonClient(Database database, Catalog catalog, boolean prefetch) {
    this.database = database;
    this.catalog = catalog;
    this.prefetch = prefetch;
  }

  @Override
  public void read(Footprint footprint, Consumer<Reader> body) {
    attempt(() -> view(view -> body.accept(new Access(view, footprint))));
  }

  @Override
  public void update(Footprint footprint, Consumer<Writer> body) {
    attempt(() -> database.write(tx -> body.accept(new Access(tx, footprint))));
  }

  @Override
  public void warm(Footprint footprint) {
    long[] ids = ids(footprint);
    attempt(() -> view(view -> view.prefetch(ids)));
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
  public Stats stats() {
    ClientStats stats = database.stats();
    return new Stats(
        stats.hits(),
        stats.misses(),
        stats.requests(),
        stats.bytesSent(),
        stats.bytesReceived(),
        0);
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

  private static void attempt(Runnable transaction) {
    try {
      transaction.run();
    } catch (InDoubtException e) {
      throw StoreException.inDoubt(e);
    } catch (KeelsonException e) {
      throw StoreException.refused(e);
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
