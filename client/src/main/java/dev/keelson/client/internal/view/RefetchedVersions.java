package dev.keelson.client.internal.view;

import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.HeldPages;
import dev.keelson.client.internal.heap.Account;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The versions that one view has had to fetch twice, because the cache did not keep them. The view
 * keeps them itself, or else each further read would cost a round trip. Its lock guards this.
 */
final class RefetchedVersions {
  private static final int MAX_OBJECTS = 1024;

  /** A copy that is current from its own number through this one. */
  private record Entry(@Nullable Copy copy, long through) {
    long bytes() {
      return copy == null ? 0 : copy.weight();
    }
  }

  private static final Entry FETCHED_ONCE = new Entry(null, 0);

  private final Account account;

  /** By object, the least recently read first. Null until the view's first fetch. */
  private @Nullable LinkedHashMap<Long, Entry> entries;

  private long bytes;

  RefetchedVersions(Account account) {
    this.account = account;
  }

  @Nullable Copy find(long id, long snapshot) {
    return entries != null
            && entries.get(id) instanceof Entry entry
            && entry.copy instanceof Copy copy
            && copy.number() <= snapshot
            && snapshot <= entry.through
        ? copy
        : null;
  }

  void onFetched(long id, Copy copy, long snapshot) {
    entries = entries == null ? new LinkedHashMap<>(16, 0.75f, true) : entries;
    Entry last = entries.get(id);
    Entry next =
        last == null || copy.weight() > HeldPages.MAX_BYTES
            ? FETCHED_ONCE
            : new Entry(copy, snapshot);
    entries.put(id, next);
    charge(next.bytes() - (last == null ? 0 : last.bytes()));
    while (entries.size() > MAX_OBJECTS || (!entries.isEmpty() && takesTooMuch())) {
      charge(-entries.pollFirstEntry().getValue().bytes());
    }
  }

  void clear() {
    entries = null;
    charge(-bytes);
  }

  private boolean takesTooMuch() {
    return bytes > HeldPages.MAX_BYTES || (bytes > 0 && account.isOverdrawn());
  }

  private void charge(long change) {
    if (change != 0) { // All threads share the account, and most views keep nothing.
      bytes += change;
      account.add(change);
    }
  }
}
