package dev.keelson.client;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to connect. Start from {@link #of} and change what differs.
 *
 * @param addresses any few nodes, as {@code host:port}; the client learns the rest, and works
 *     through any of them. Given only one, it starts with that one
 * @param name what others see as the holder of this client's locks, where no certificate names it
 * @param cacheBytes the most heap that the cache takes, with its decoded values
 * @param cacheFile where the cache is kept between runs, or null for nowhere
 * @param timeout how long a call waits and retries in all, outside its body; and each fetch inside
 * @param credentials the folder with this workstation's certificate, or null on loopback
 * @param rehearsal whether to use only a restored database that has not been promoted. Otherwise
 *     the client never uses one. A rehearsal's client leaves the cache file alone
 */
public record ClientOptions(
    List<String> addresses,
    String name,
    long cacheBytes,
    @Nullable Path cacheFile,
    Duration timeout,
    @Nullable Path credentials,
    boolean rehearsal) {
  public ClientOptions {
    addresses = List.copyOf(addresses);
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("Give at least one node's address, as host:port");
    }
    if (cacheBytes < 0 || !timeout.isPositive()) {
      throw new IllegalArgumentException("cacheBytes must not be negative, and timeout positive");
    }
  }

  /** Options for a live database. */
  public ClientOptions(
      List<String> addresses,
      String name,
      long cacheBytes,
      @Nullable Path cacheFile,
      Duration timeout,
      @Nullable Path credentials) {
    this(addresses, name, cacheBytes, cacheFile, timeout, credentials, false);
  }

  /** The defaults: a cache of half the heap up to 2 GiB, no cache file, and 30 seconds. */
  public static ClientOptions of(String... addresses) {
    long cacheBytes = Math.min(2L << 30, Runtime.getRuntime().maxMemory() / 2);
    String user = System.getProperty("user.name", "workstation");
    return new ClientOptions(
        List.of(addresses), user, cacheBytes, null, Duration.ofSeconds(30), null);
  }

  public ClientOptions withName(String name) {
    return new ClientOptions(
        addresses, name, cacheBytes, cacheFile, timeout, credentials, rehearsal);
  }

  public ClientOptions withCacheBytes(long cacheBytes) {
    return new ClientOptions(
        addresses, name, cacheBytes, cacheFile, timeout, credentials, rehearsal);
  }

  public ClientOptions withCacheFile(@Nullable Path cacheFile) {
    return new ClientOptions(
        addresses, name, cacheBytes, cacheFile, timeout, credentials, rehearsal);
  }

  public ClientOptions withTimeout(Duration timeout) {
    return new ClientOptions(
        addresses, name, cacheBytes, cacheFile, timeout, credentials, rehearsal);
  }

  public ClientOptions withRehearsal(boolean rehearsal) {
    return new ClientOptions(
        addresses, name, cacheBytes, cacheFile, timeout, credentials, rehearsal);
  }

  public ClientOptions withCredentials(@Nullable Path credentials) {
    return new ClientOptions(
        addresses, name, cacheBytes, cacheFile, timeout, credentials, rehearsal);
  }
}
