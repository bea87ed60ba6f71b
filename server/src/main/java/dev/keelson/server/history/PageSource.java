package dev.keelson.server.history;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Version;
import dev.keelson.server.host.StoredObjects;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Everywhere that one page's versions may be, for reading on any thread. */
public record PageSource(long page, List<Generation.Chain> newestFirst, StoredObjects stored) {
  /** A quick read looks at its budget after this many slots, so it reads little in vain. */
  private static final int SLOTS_AT_ONCE = 4 * Ids.SLOTS;

  /** How much a reply may still hold in values. The value that passes the limit is let in. */
  public static final class Budget {
    private final long limitBytes;
    private final LongPredicate hasCredit;
    private long bytes;

    public Budget(long limitBytes) {
      this(limitBytes, _ -> true);
    }

    /** Past its credit the reply is void, so values are only counted. */
    public Budget(long limitBytes, LongPredicate hasCredit) {
      this.limitBytes = limitBytes;
      this.hasCredit = hasCredit;
    }

    public long spentBytes() {
      return bytes;
    }

    /** Counts a value, and tells whether it may be sent. */
    boolean admits(int length) {
      if (isSpent()) {
        return false;
      }
      bytes += length;
      return hasCredit.test(bytes);
    }

    /** What {@link #admits} would say. */
    boolean wouldAdmit(int length) {
      return !isSpent() && hasCredit.test(bytes + length);
    }

    boolean isSpent() {
      return bytes >= limitBytes;
    }
  }

  /**
   * The versions of these slots at the snapshot, in slot order, leaving out those up to {@code
   * since}. Values longer than {@code longest} or past the budget are withheld.
   */
  public List<Version> read(long mask, long snapshot, long since, int longest, Budget budget) {
    Collector collector = new Collector(page, mask, snapshot, since, longest, budget);
    walkChains(collector);
    stored.tryRead(List.of(collector));
    if (collector.gaveUp() && collector.missing() != 0) {
      stored.read(collector);
    }
    return collector.versions();
  }

  /**
   * Answers queries as far as that needs no wait for the disk and no more than so many bytes.
   *
   * @param unchangedSince for a view that may be newer than the snapshot wanted: that snapshot. A
   *     query is left unanswered if one of its objects has changed since.
   * @return by query, the answer or null
   */
  public static List<@Nullable List<Version>> tryRead(
      History.ReadView view,
      List<PageQuery> queries,
      long snapshot,
      long unchangedSince,
      long maxBytes) {
    Budget budget = new Budget(maxBytes, bytes -> bytes <= maxBytes);
    List<@Nullable List<Version>> answers = new ArrayList<>(queries.size());
    while (answers.size() < queries.size() && !budget.isSpent()) {
      List<Collector> collectors = new ArrayList<>(queries.size() - answers.size());
      for (int i = answers.size(), slots = 0; i < queries.size() && slots < SLOTS_AT_ONCE; i++) {
        PageQuery query = queries.get(i);
        slots += query.likelyObjects();
        collectors.add(
            new Collector(
                query.page(), query.mask(), snapshot, query.since(), query.longestValue(), budget));
        view.page(query.page()).walkChains(collectors.getLast());
      }
      view.stored().tryRead(collectors);
      for (Collector found : collectors) {
        boolean whole = !found.gaveUp() && !found.isOverBudget();
        answers.add(whole && found.newest() <= unchangedSince ? found.versions() : null);
      }
    }
    answers.addAll(Collections.nCopies(queries.size() - answers.size(), null));
    return answers;
  }

  private void walkChains(Collector collector) {
    for (Generation.Chain chain : newestFirst) {
      if ((chain.slots() & collector.missing()) != 0) {
        chain.walk(collector);
      }
    }
  }

  /** One object's version at the snapshot, with its value, or null if it had none. */
  public @Nullable Version readOne(long id, long snapshot) {
    List<Version> versions = read(Ids.bit(id), snapshot, 0, Integer.MAX_VALUE, new Budget(1));
    return versions.isEmpty() ? null : versions.getFirst();
  }

  /** That very version, or null. */
  public @Nullable Version findExactly(long id, long number) {
    return readOne(id, number) instanceof Version version && version.number() == number
        ? version
        : null;
  }
}
