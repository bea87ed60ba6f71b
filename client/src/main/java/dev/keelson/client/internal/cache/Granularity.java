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

  private static final int TYPICAL_PAGE_BYTES = 32 << 10;
  private static final int SAMPLES = 32;
  private static final int MAX_MISSES_PER_SAMPLE = 16;
  private static final int SAMPLES_PER_BATCH = 4;

  /** The last sampled misses of one class. */
  private final class Samples {
    private final long[] pages = new long[SAMPLES];

    /** The slots that were cached or wanted at the miss, whose reads prove nothing. */
    private final long[] excluded = new long[SAMPLES];

    private final int[] furtherReads = new int[SAMPLES];
    private final int readsToPay;
    private int next;
    private int skipped;
    private boolean pays;

    Samples(int readsToPay, boolean paysAtFirst) {
      this.readsToPay = readsToPay;
      pays = paysAtFirst;
      Arrays.fill(furtherReads, paysAtFirst ? readsToPay * 3 / 2 : 0);
    }

    void offer(long page, long slots, int spacing) {
      if (skipped-- > 0) {
        return;
      }
      skipped = spacing - 1;
      int sum = 0;
      for (int i = 0; i < SAMPLES; i++) {
        if (table.get(pages[i]) instanceof Page sampled) {
          int reads = Long.bitCount(sampled.readSlots() & ~excluded[i]);
          furtherReads[i] = Math.max(furtherReads[i], reads);
        }
        sum += furtherReads[i];
      }
      pays = sum >= readsToPay * SAMPLES;
      pages[next] = page;
      excluded[next] = slots;
      furtherReads[next] = 0;
      next = (next + 1) % SAMPLES;
    }
  }

  private final PageTable table;
  private final Samples[] singles = new Samples[CLASSES];
  private final Samples[] batches = new Samples[CLASSES];

  /** For how many misses a whole page would stay cached. That is what "lately" means here. */
  private final long horizon;

  private long misses;
  private boolean roomy = true;

  Granularity(PageTable table, long budgetBytes) {
    this.table = table;
    horizon = Math.max(1, budgetBytes / TYPICAL_PAGE_BYTES);
    Arrays.setAll(singles, i -> new Samples(SINGLE_READS_TO_PAY, true));
    Arrays.setAll(batches, i -> new Samples(BATCHED_READS_TO_PAY, i >= CLASSES / 2));
  }

  /**
   * The slots to fetch for a miss, which it also learns from.
   *
   * @param wanted slots that the cache does not know
   * @param batchPages how many pages are missed together
   */
  public long onMiss(long id, @Nullable Page page, long wanted, int batchPages) {
    misses++;
    if (samplesFor(page, wanted, batchPages) instanceof Samples samples) {
      long spacing = Math.max(1, Math.min(horizon / SAMPLES, MAX_MISSES_PER_SAMPLE));
      samples.offer(
          id, wanted | known(page), (int) Math.max(spacing, batchPages / SAMPLES_PER_BATCH));
    }
    return slotsToFetch(id, page, wanted, batchPages);
  }

  /** The same for a guess, which teaches nothing. */
  public long slotsToFetch(long id, @Nullable Page page, long wanted, int batchPages) {
    Samples samples = samplesFor(page, wanted, batchPages);
    boolean whole =
        samples == null
            || samples.pays
            || id == Ids.ROOT_PAGE
            || (roomy && batchPages <= FEW_PAGES);
    return whole ? ~known(page) : wanted;
  }

  void onArrival(Page page, long slots) {
    page.recentMisses = recentMisses(page) + Long.bitCount(slots);
    page.missedAt = misses;
  }

  void onShortOfRoom() {
    roomy = false;
  }

  private @Nullable Samples samplesFor(@Nullable Page page, long wanted, int batchPages) {
    int missed = Long.bitCount(wanted) + (page == null ? 0 : recentMisses(page));
    if (missed >= DENSE_SLOTS) {
      return null;
    }
    boolean single = batchPages == 1 && Long.bitCount(wanted) == 1;
    return (single ? singles : batches)[Integer.SIZE - 1 - Integer.numberOfLeadingZeros(missed)];
  }

  private int recentMisses(Page page) {
    return misses - page.missedAt <= horizon ? page.recentMisses : 0;
  }

  private static long known(@Nullable Page page) {
    return page == null ? 0 : page.known();
  }
}
