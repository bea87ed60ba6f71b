package dev.keelson.bench.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a store's servers.
 *
 * @param credentials the folder with a workstation's certificate, or null
 * @param connections how many this process may open, if the store's workstations share them
 * @param prefetch whether Keelson is told what a transaction will read; the peers always are
 */
public record Endpoint(
    String store,
    List<String> addresses,
    @Nullable String credentials,
    int connections,
    boolean prefetch) {
  public Endpoint withConnections(int connections) {
    return new Endpoint(store, addresses, credentials, connections, prefetch);
  }
}
