package dev.keelson.client;

import dev.keelson.protocol.Limits;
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
 * @param area where objects with no neighbour are created, or empty. See {@link #withArea}
 */
public record ClientOptions(
    List<String> addresses,
    String name,
    long cacheBytes,
    @Nullable Path cacheFile,
    Duration timeout,
    @Nullable Path credentials,
    boolean rehearsal,
    String area) {
  public ClientOptions {
    addresses = List.copyOf(addresses);
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("Give at least one node's address, as host:port");
    }
    if (name.length() > Limits.NAME_CHARS) {
      throw new LimitExceededException(
          "A client's name may have " + Limits.NAME_CHARS + " characters at most");
    }
    if (cacheBytes < 0 || !timeout.isPositive()) {
      throw new IllegalArgumentException("cacheBytes must not be negative, and timeout positive");
    }
  }

  /** Options that name no area. */
  public ClientOptions(
      List<String> addresses,
      String name,
      long cacheBytes,
      @Nullable Path cacheFile,
      Duration timeout,
      @Nullable Path credentials,
      boolean rehearsal) {
    this(addresses, name, cacheBytes, cacheFile, timeout, credentials, rehearsal, "");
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
        addresses, name, cacheBytes, cacheFile, timeout, credentials, rehearsal, area);
  }

  /**
   * Sets the cache's size on the heap. It covers cached objects, their decoded values, their older
   * versions and notes on changed indexes. In a full cache, decoded values that are read often
   * displace objects that are not being read. With a cache file they do so only once the cache has
   * overflowed, so that what was prefetched for offline work stays.
   *
   * <p>The cache shrinks, down to half, to make room for:
   *
   * <ul>
   *   <li>The unsaved edits of all sessions, up to a quarter of the heap. Past that, or if edits
   *       are large and the heap is nearly full, an edit throws {@link LimitExceededException}, and
   *       earlier edits can still be saved.
   *   <li>Values held by listeners of watches, up to a sixteenth of the heap.
   *   <li>What {@code asOf} views have read, up to half of the cache but at least 128 KiB each.
   *   <li>What views have decoded of their own writes, of replaced versions and of objects that
   *       they read often, up to an eighth of the cache.
   * </ul>
   *
   * <p>In addition, an open transaction holds its own writes, and up to 4 MiB each of evicted pages
   * that it fetched and of objects that it fetched twice, within a thirty-second of the heap. The
   * cache file's index takes up to a sixteenth of the heap, or a quarter of the cache if that is
   * more. Past that, the file forgets its least recently used pages.
   */
  public ClientOptions withCacheBytes(long cacheBytes) {
    return new ClientOptions(
        addresses, name, cacheBytes, cacheFile, timeout, credentials, rehearsal, area);
  }

  /**
   * Keeps the cache in a file between runs. One client at a time can use it, and only its owner can
   * read it, unless the file system sets modes itself. {@code NAME.lock}, {@code NAME.ids} and,
   * during compaction, {@code NAME.new} are created beside it. A run with a smaller cache does not
   * shrink the file: delete it to free the space.
   *
   * <p>The file is saved every 2 s, or up to every 30 s if it has over 40,000 pages or values are
   * still arriving. If it holds up to 32 MiB, {@code connect} waits up to 3 s for it to be
   * validated. A larger one, or one that is not loaded after half of the timeout, is loaded and
   * validated in the background, and {@code close} finishes that while the cluster answers. The
   * first commit or edit online waits for it too, for half of its timeout at most.
   *
   * <ul>
   *   <li>If the file holds objects and no node answers within 3 s, the client starts offline, and
   *       transactions wait for the cluster until their timeout. Another program or cluster at an
   *       address counts as no answer. If that is so at every address, transactions throw {@link
   *       AccessDeniedException}.
   *   <li>If the file lacks Keelson's header, and is more than a crash can leave of a new one,
   *       {@code connect} throws and leaves it alone. Delete it if it is a damaged cache.
   *   <li>If it is damaged after its header, or is another database's, whatever cannot be trusted
   *       is fetched again.
   *   <li>If {@code NAME.new} is another program's file, it is left alone. The cache file then
   *       grows, and the client logs why.
   *   <li>If the disk hangs, commits and edits wait for it during the first 6 s at most, and then
   *       go on without it. {@code connect}, {@code close} and reads of pages that are still to be
   *       loaded throw {@link UnavailableException} if it has not finished within the timeout, or 3
   *       s if that is longer. The work goes on in the background. After a crash {@code connect}
   *       goes through the whole file, so a large one on a slow disk may need a longer timeout.
   *   <li>If a save fails, the client logs it, counts it in {@link ClientStats#failedCacheSaves}
   *       and tries again at the next save.
   *   <li>If the save in {@code close} fails, that throws after doing everything else. It erases a
   *       file that lacks one of the client's commits, which an offline view would hide. No commit
   *       is lost.
   *   <li>If a node of a live database says that the client's name is revoked, the client erases
   *       the file and saves no more. A workstation that never connects again keeps its file.
   * </ul>
   */
  public ClientOptions withCacheFile(@Nullable Path cacheFile) {
    return new ClientOptions(
        addresses, name, cacheBytes, cacheFile, timeout, credentials, rehearsal, area);
  }

  /**
   * Sets how long a {@code read} or {@code update} waits for the cluster in total, before and after
   * its body. Each fetch that the body causes may also wait this long, and resolving a commit in
   * doubt may add 1 s. A client runs 64 reads and 64 updates at once, and further ones spend this
   * time waiting.
   */
  public ClientOptions withTimeout(Duration timeout) {
    return new ClientOptions(
        addresses, name, cacheBytes, cacheFile, timeout, credentials, rehearsal, area);
  }

  /**
   * Names the area for new objects that have no neighbour, for copies and imports, and for the
   * spare ids of offline edits. Without it, such an object goes to the area that its transaction
   * changes. That is refused if it changes several, or an area and also something outside. An edit
   * or an open transaction cannot be run again, so it must have read mostly that area before it
   * creates.
   */
  public ClientOptions withArea(String area) {
    return new ClientOptions(
        addresses, name, cacheBytes, cacheFile, timeout, credentials, rehearsal, area);
  }

  public ClientOptions withRehearsal(boolean rehearsal) {
    return new ClientOptions(
        addresses, name, cacheBytes, cacheFile, timeout, credentials, rehearsal, area);
  }

  public ClientOptions withCredentials(@Nullable Path credentials) {
    return new ClientOptions(
        addresses, name, cacheBytes, cacheFile, timeout, credentials, rehearsal, area);
  }
}
