package dev.keelson.client.internal.cache;

import dev.keelson.protocol.Ids;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a miss fetches only the objects that are wanted, or the rest of their page too.
 *
 * <p>A page pays if more of its objects are read soon after. That can be observed whichever was
 * fetched, so some misses are sampled, and nothing has to be tried out. Misses are judged in
 * classes, by how many of the page's objects have been missed lately. Where only a part of the
 * database is well clustered, a page's first miss thus fetches one object and its second the rest.
 *
 * <p>Guarded by the client's lock.
 */
public final class Granularity {
  /** Missing this many of a page's objects always fetches it all. */
  private static final int DENSE_SLOTS = 16;

  /** For 1, 2 to 3, 4 to 7 and 8 to 15 objects. */
  private static final int CLASSES = 4;

  /**
   * The further reads that pay for a page, if each would be a round trip, and if they share one.
   */
  private static final int SINGLE_READS_TO_PAY = 2;

  private static final int BATCHED_READS_TO_PAY = 8;

  /** Up to this many pages come whole while the cache has never been short of room. */
  private static final int FEW_PAGES = 8;

  /** So does a page of which this many objects are cached, since the database may well fit. */
  private static final int ROOMY_SLOTS = 4;

  private static final int TYPICAL_PAGE_BYTES = 32 << 10;
  private static final int MIN_MISSED_PAGES = 128;
  private static final int MAX_MISSED_PAGES = 512;
  private static final int SAMPLES = 32;

  /** The starting guess counts as this many samples. */
  private static final int ASSUMED_SAMPLES = 4;

  private static final int SAMPLES_PER_BATCH = 4;

  /** Among many batches, a single miss's page is soon read again by chance, and at little cost. */
  private static final int SINGLE_HORIZON_MISSES = 4 * MAX_MISSED_PAGES;

  /** The last sampled misses of one class. */
  private final class Samples {
    private final long[] pages = new long[SAMPLES];

    /** The slots that were cached or wanted at the miss, whose reads prove nothing. */
    private final long[] excluded = new long[SAMPLES];

    /** How many misses there had been when each was taken. */
    private final long[] takenAt = new long[SAMPLES];

    private final int[] furtherReads = new int[SAMPLES];
    private final int readsToPay;
    private int next = ASSUMED_SAMPLES;
    private int skipped;
    private boolean isSettled;
    private boolean pays;

    Samples(int readsToPay, boolean paysAtFirst) {
      this.readsToPay = readsToPay;
      pays = paysAtFirst;
      Arrays.fill(furtherReads, 0, ASSUMED_SAMPLES, paysAtFirst ? 2 * readsToPay : 0);
    }

    void offer(long page, long slots, int spacing, boolean batch) {
      if (skipped-- > 0) {
        return;
      }
      // The first samples replace the starting guess, so they are taken quickly.
      skipped = isSettled || batch ? spacing - 1 : 0;
      int sum = 0;
      for (int i = 0; i < SAMPLES; i++) {
        if (batch || misses - takenAt[i] <= SINGLE_HORIZON_MISSES) {
          long read = table.get(pages[i]) instanceof Page sampled ? sampled.readSlots() : 0;
          read = (read | missedLately(pages[i])) & ~excluded[i];
          furtherReads[i] = Math.max(furtherReads[i], Long.bitCount(read));
        }
        sum += furtherReads[i];
      }
      pays = sum >= readsToPay * (isSettled ? SAMPLES : next);
      pages[next] = page;
      excluded[next] = slots;
      takenAt[next] = misses;
      furtherReads[next] = 0;
      next = (next + 1) % SAMPLES;
      isSettled |= next == 0;
    }
  }

  private final PageTable table;
  private final Samples[] singles = new Samples[CLASSES];
  private final Samples[] batches = new Samples[CLASSES];

  /**
   * Pairs of a page and its slots that were missed lately. A page stays until another takes its
   * cell, which is about as long as it would have stayed cached whole, or been kept by its view.
   */
  private final long[] missed;

  /** A view goes on reading a page that a tiny cache has evicted at once. Those reads count. */
  private @Nullable Page lastArrived;

  /** What made room for decoded values. It did fit, so it comes back a page at a time. */
  private PageMasks displaced = new PageMasks();

  private boolean roomy = true;
  private long misses;

  Granularity(PageTable table, long budgetBytes) {
    this.table = table;
    long pages = Math.clamp(budgetBytes / TYPICAL_PAGE_BYTES, MIN_MISSED_PAGES, MAX_MISSED_PAGES);
    missed = new long[2 * (int) Long.highestOneBit(pages)];
    Arrays.setAll(singles, i -> new Samples(SINGLE_READS_TO_PAY, true));
    Arrays.setAll(batches, i -> new Samples(BATCHED_READS_TO_PAY, i >= CLASSES / 2));
  }

  /**
   * The slots to fetch for a miss, which it also learns from.
   *
   * @param known the slots that were cached before
   * @param wanted slots that the cache does not know
   * @param batchPages how many pages are missed together
   */
  public long onMiss(long id, long known, long wanted, int batchPages) {
    if (lastArrived != null && table.get(lastArrived.id) == null) {
      noteMissed(lastArrived.id, lastArrived.readSlots());
    }
    lastArrived = null;
    misses++;
    if (samplesFor(id, wanted, batchPages) instanceof Samples samples) {
      int spacing = Math.max(missed.length / 2 / SAMPLES, batchPages / SAMPLES_PER_BATCH);
      samples.offer(id, wanted | known | missedLately(id), spacing, batchPages > 1);
    }
    long slots = slotsToFetch(id, known, wanted, batchPages);
    noteMissed(id, wanted);
    return slots;
  }

  /** The same for a guess, which teaches nothing. */
  public long slotsToFetch(long id, long known, long wanted, int batchPages) {
    Samples samples = samplesFor(id, wanted, batchPages);
    boolean whole =
        samples == null
            || samples.pays
            || Ids.isRootPage(id)
            || (roomy && (batchPages <= FEW_PAGES || Long.bitCount(known) >= ROOMY_SLOTS));
    return whole ? ~known : wanted | (displaced.maskOf(id) & ~known);
  }

  /** Has the next miss on this page fetch all of it. */
  public void expectWhole(long id) {
    noteMissed(id, Ids.ALL_SLOTS);
  }

  void onDisplaced(Page page) {
    displaced = displaced.pageCount() > table.size() ? new PageMasks() : displaced;
    displaced.addAt(displaced.indexOf(page.id), page.known());
  }

  void onArrival(Page page) {
    if (displaced.maskOf(page.id) != 0) {
      displaced.setAt(displaced.indexOf(page.id), 0);
    }
    lastArrived = page;
  }

  void onShortOfRoom() {
    roomy = false;
  }

  private @Nullable Samples samplesFor(long id, long wanted, int batchPages) {
    int count = Long.bitCount(wanted | missedLately(id));
    if (count >= DENSE_SLOTS) {
      return null;
    }
    boolean single = batchPages == 1 && Long.bitCount(wanted) == 1;
    return (single ? singles : batches)[Integer.SIZE - 1 - Integer.numberOfLeadingZeros(count)];
  }

  private void noteMissed(long id, long slots) {
    missed[cellOf(id) + 1] = missedLately(id) | slots;
    missed[cellOf(id)] = id;
  }

  private long missedLately(long id) {
    return missed[cellOf(id)] == id ? missed[cellOf(id) + 1] : 0;
  }

  private int cellOf(long id) {
    return 2 * PageTable.home(id, missed.length / 2 - 1);
  }
}
