package dev.keelson.peers.postgres;

import static java.util.stream.Collectors.joining;

import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.bench.store.Parallel;
import dev.keelson.bench.store.StoreException;
import dev.keelson.peers.CacheSnapshot;
import dev.keelson.peers.CachingClients;
import dev.keelson.peers.Exploration;
import dev.keelson.peers.ServerProcesses;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;
import org.postgresql.ds.PGSimpleDataSource;

/** One process's pool of connections, which its workstations share. */
final class PostgresDriver implements Driver, Exploration.Backend {
  private static final int LOADERS = 4;
  private static final byte[] COPY_HEADER =
      "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);

  private interface Work<T> {
    T on(PostgresSession session) throws SQLException;
  }

  private final Endpoint endpoint;
  private final Ship ship;
  private final CachingClients clients;
  private final Semaphore permits;

  /** Last in, first out, so that a light load keeps to a few warm server processes. */
  private final Deque<PostgresSession> idle = new ConcurrentLinkedDeque<>();

  PostgresDriver(Endpoint endpoint, Ship ship) {
    this.endpoint = endpoint;
    this.ship = ship;
    clients = new CachingClients(this, ship);
    permits = new Semaphore(endpoint.connections(), true);
  }

  @Override
  public void load(int from, int to) {
    int slots = ship.layout() == Layout.FLAT ? Ship.SLOTS : Graph.SLOTS;
    String all = IntStream.range(0, slots).mapToObj(Integer::toString).collect(joining(","));
    execute(ServerProcesses.resource(PostgresDriver.class, "schema.sql").replace("ALL_SLOTS", all));
    int[] order = new Graph(ship).storageOrder(from, to);
    execute("insert into assembly select generate_series(%d, %d)".formatted(from, to - 1));
    Parallel.run(
        LOADERS,
        LOADERS,
        part ->
            copy(
                from,
                Arrays.copyOfRange(
                    order,
                    Ship.SLOTS * Parallel.share(to - from, part, LOADERS),
                    Ship.SLOTS * Parallel.share(to - from, part + 1, LOADERS))));
    // A page filled to its fill factor is pruned after every update, here and on both standbys.
    execute("alter table assembly reset (fillfactor); alter table object reset (fillfactor)");
    execute("vacuum (freeze, analyze) assembly, object");
    // Any write that waits for a standby's replay will do, so that the load is over everywhere.
    execute("set synchronous_commit = remote_apply; create table loaded ()");
  }

  @Override
  public Client connect(String name, long cacheBytes) {
    return clients.connect(cacheBytes);
  }

  @Override
  public boolean refresh(CacheSnapshot snapshot) {
    withSession(session -> session.refresh(snapshot), false);
    snapshot.keep();
    return true;
  }

  @Override
  public boolean update(CacheSnapshot snapshot, Runnable body, @Nullable CacheSnapshot failed) {
    Work<Boolean> work;
    if (failed != null) {
      work = session -> session.updateLocked(snapshot, body, failed::writesTo);
    } else if (snapshot.readsOnlyPlans()) {
      work = session -> session.updateLocked(snapshot, body, _ -> true);
    } else {
      refresh(snapshot);
      body.run();
      return commit(snapshot);
    }
    return write(snapshot, work);
  }

  @Override
  public Optional<byte[]> fetchHead(int assembly) {
    return Optional.of(withSession(session -> session.head(assembly), false));
  }

  @Override
  public boolean commit(CacheSnapshot snapshot) {
    return write(snapshot, session -> session.commit(snapshot));
  }

  private boolean write(CacheSnapshot snapshot, Work<Boolean> work) {
    boolean committed = withSession(work, true);
    snapshot.keep();
    return committed;
  }

  @Override
  public boolean everyRunIsConsistent() {
    return true;
  }

  @Override
  public void close() {
    idle.forEach(PostgresSession::close);
  }

  private <T> T withSession(Work<T> work, boolean writes) {
    permits.acquireUninterruptibly();
    PostgresSession session = idle.pollFirst();
    try {
      session = session != null ? session : new PostgresSession(open());
      T outcome = work.on(session);
      idle.addFirst(session);
      return outcome;
    } catch (SQLException e) {
      if (session != null) {
        session.close();
      }
      throw writes ? StoreException.inDoubt(e) : StoreException.refused(e);
    } finally {
      permits.release();
    }
  }

  /** Stores objects in this order. They are counted from the first of an assembly. */
  private void copy(int first, int[] objects) throws SQLException, IOException {
    try (Connection connection = open();
        var out =
            new DataOutputStream(
                new BufferedOutputStream(
                    new PGCopyOutputStream(
                        connection.unwrap(PGConnection.class),
                        "copy object from stdin (format binary)")))) {
      out.write(COPY_HEADER);
      for (int object : objects) {
        int assembly = first + Ship.assemblyOf(object);
        int slot = Ship.slotOf(object);
        if (slot < ship.objectsIn(assembly)) {
          byte[] value = new Graph(ship).initialValue(Ship.object(assembly, slot));
          out.writeShort(3);
          out.writeInt(Integer.BYTES);
          out.writeInt(assembly);
          out.writeInt(Short.BYTES);
          out.writeShort(slot);
          out.writeInt(value.length);
          out.write(value);
        }
      }
      out.writeShort(-1);
    }
  }

  private void execute(String sql) {
    try (Connection connection = open();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw StoreException.refused(e);
    }
  }

  private Connection open() throws SQLException {
    var source = new PGSimpleDataSource();
    source.setUrl("jdbc:postgresql://" + endpoint.addresses().getFirst() + "/postgres");
    source.setSslMode("disable");
    // Prepared on the server from the first use, with binary results from the second.
    source.setPrepareThreshold(1);
    return source.getConnection(PostgresStore.USER, password());
  }

  private String password() {
    try {
      return Files.readString(
          Path.of(Objects.requireNonNull(endpoint.credentials()), PostgresStore.PASSWORD_FILE));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
