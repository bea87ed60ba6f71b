package dev.keelson.bench.store;

import com.fasterxml.jackson.annotation.JsonIgnore;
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

  /** Whether a server is on another machine. */
  @JsonIgnore
  public boolean isDistant() {
    return !addresses.stream()
        .allMatch(address -> address.matches("(127\\..*|localhost|\\[::1]):\\d+"));
  }
}
