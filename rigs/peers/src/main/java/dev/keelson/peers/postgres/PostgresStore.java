package dev.keelson.peers.postgres;

import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.bench.store.ServerSpec;
import dev.keelson.bench.store.Servers;
import dev.keelson.bench.store.Store;
import dev.keelson.peers.ServerProcesses;
import java.io.IOException;
import java.nio.file.Path;

/** A primary and its synchronous standbys. */
public final class PostgresStore implements Store {
  static final String USER = "bench";
  static final String PASSWORD_FILE = "password";

  @Override
  public String name() {
    return "postgres";
  }

  @Override
  public int bestConcurrency() {
    return 32;
  }

  @Override
  public Servers start(Path folder, ServerSpec spec) throws IOException, InterruptedException {
    return ServerProcesses.startAll(
        folder, spec, servers -> new PostgresSetup(folder, spec, servers).start());
  }

  @Override
  public Driver open(Endpoint endpoint, Ship ship) {
    return new PostgresDriver(endpoint, ship);
  }
}
