package dev.keelson.client.internal.ahead;

import dev.keelson.client.internal.ahead.Guesses.Batch;
import dev.keelson.client.internal.ahead.Source.Horizon;
import dev.keelson.client.internal.ahead.Source.Size;
import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import java.util.function.LongConsumer;

/**
 * Guesses the targets of references. They are judged in classes: by the kind of object that holds
 * them, by whether the target lies near it, and by whether it named its own page first. A list that
 * begins on its holder's page and then goes far away has had members added, on overflow pages.
 */
final class ReferenceFollower {
  /** A page further off than this was probably not created with the holder. */
  private static final int NEAR_PAGES = 64;

  private static final int MAX_GUESSES = 1024;

  /** How much of a value is searched, and how much of what was read before a miss. */
  private static final int SEARCHED_BYTES = 32 << 10;

  /**
   * A value that names more pages than this has scattered targets, which are fetched as a batch.
   */
  private static final int SCATTERED_PAGES = 24;

  /** Noting a guess is about as much work as searching this many bytes. */
  private static final int BYTES_A_GUESS = 256;

  /** After this much work without a guess that paid, only a sample of a kind is searched. */
  private static final int FRUITLESS_BYTES = 1 << 20;

  private static final int SAMPLE_SPACING = 16;

  /** One kind of object that holds references, and the accounts of its classes. */
  private final class Holder {
    private final Source near;
    private final Source nearAfterHome;
    private final Source far;
    private final Source farAfterHome;
    private final Source scattered;
    private long fruitlessBytes;
    private int passedOver;

    /**
     * Objects that ship alone are cheap only at the last chance to guess them. An earlier guess
     * saves just the one wait for them all.
     */
    Holder(Distance distance, Horizon horizon, Size ofScattered) {
      near = new Source(distance, horizon);
      nearAfterHome = new Source(distance, horizon);
      far = new Source(distance, horizon);
      farAfterHome = new Source(distance, Size.OBJECTS, horizon);
      scattered = new Source(distance, ofScattered, horizon);
    }

    /** Whether to search this time. A sample is enough to tell when searching pays again. */
    boolean isWorthSearching() {
      return fruitlessBytes < FRUITLESS_BYTES || ++passedOver % SAMPLE_SPACING == 0;
    }

    void follow(Batch batch, Page page, long slots) {
      for (long rest = slots & page.known(); rest != 0; rest &= rest - 1) {
        fruitlessBytes += search(page, Long.numberOfTrailingZeros(rest), addNamed);
        guessNamed(batch, page.id);
      }
    }

    /** Makes guesses of the references that were found in one value. */
    void guessNamed(Batch batch, long home) {
      if (named.pageCount() == 0) {
        return;
      }
      batch.cache.expect(named.pageCount(), named::page);
      int paid = batch.toFetch.size();
      int unpaid = batch.unpaid();
      int together = named.pageCount() > SCATTERED_PAGES ? named.pageCount() : 1;
      boolean namedHome = false;
      for (int i = 0; i < named.pageCount() && batch.toFetch.size() < MAX_GUESSES; i++) {
        long page = named.page(i);
        namedHome |= page == home;
        boolean alone =
            together > 1 && Guess.shipsAlone(batch.cache, page, named.mask(i), together);
        Source source = alone ? scattered : sourceOf(Math.abs(page - home), namedHome);
        batch.add(source, page, named.mask(i), together);
      }
      fruitlessBytes += (long) BYTES_A_GUESS * (batch.unpaid() - unpaid);
      if (batch.toFetch.size() > paid) {
        fruitlessBytes = 0;
      }
      named.clear();
    }

    private Source sourceOf(long pagesAway, boolean namedHome) {
      if (pagesAway <= NEAR_PAGES) {
        return namedHome ? nearAfterHome : near;
      }
      return namedHome ? farAfterHome : far;
    }
  }

  final References references = new References();

  /** The object that a read waited for. It may be a stray visit, which leads nowhere. */
  private final Holder missed;

  /** The object with which a read turned to a guessed page. */
  private final Holder foreseen;

  /** Another object of that page. */
  private final Holder beside;

  /** An object read earlier, which also names the one that is missed now. */
  private final Holder referrer;

  /** An object that came as an imminent guess. */
  private final Holder imminent;

  private final Holder guessed;
  private final Holder changed;

  private final Cursor at = new Cursor();
  private final PageMasks named = new PageMasks();
  private final LongConsumer addNamed = named::add;

  ReferenceFollower(Distance distance) {
    missed = new Holder(distance, Horizon.IMMINENT, Size.OBJECTS);
    foreseen = new Holder(distance, Horizon.IMMINENT, Size.OBJECTS);
    beside = new Holder(distance, Horizon.SOON, Size.PAGE);
    referrer = new Holder(distance, Horizon.IMMINENT, Size.OBJECTS);
    imminent = new Holder(distance, Horizon.IMMINENT, Size.PAGE);
    guessed = new Holder(distance, Horizon.SOON, Size.PAGE);
    changed = new Holder(distance, Horizon.SOON, Size.PAGE);
  }

  /** Follows slots that have come, of which a read wants one. */
  void onWanted(Batch batch, Page page, long id, long slots, boolean wasGuessed) {
    Holder wanted = wasGuessed ? foreseen : missed;
    if (wanted.isWorthSearching()) {
      wanted.follow(batch, page, Ids.bit(id));
    }
    if (slots != Ids.bit(id) && beside.isWorthSearching()) {
      beside.follow(batch, page, slots & ~Ids.bit(id));
    }
  }

  void onGuessed(Batch batch, Page page, Guess guess) {
    Holder holder = guess.imminent ? imminent : guessed;
    if (holder.isWorthSearching()) {
      holder.follow(batch, page, guess.slots);
    }
  }

  void onChanged(Batch batch, Version version) {
    if (version.bytes().length > 0
        && changed.isWorthSearching()
        && batch.cache.page(Ids.page(version.id())) instanceof Page page) {
      changed.follow(batch, page, Ids.bit(version.id()));
    }
  }

  /** Finds the object that was lately read and names the missed one, and follows it. */
  void onMiss(Batch batch, long missedId, PageMasks latestFirst) {
    boolean[] found = {false};
    LongConsumer check = id -> found[0] |= id == missedId;
    int bytes = 0;
    for (int i = 0; i < latestFirst.pageCount(); i++) {
      if (!(batch.cache.page(latestFirst.page(i)) instanceof Page page)) {
        continue;
      }
      for (long rest = latestFirst.mask(i) & page.known(); rest != 0; rest &= rest - 1) {
        bytes += search(page, Long.numberOfTrailingZeros(rest), check);
        if (found[0]) {
          referrer.follow(batch, page, Long.lowestOneBit(rest));
        }
        if (found[0] || bytes > SEARCHED_BYTES) {
          return;
        }
      }
    }
  }

  /** Tells of the references in an object's newest value, and returns how many bytes it saw. */
  private int search(Page page, int slot, LongConsumer found) {
    page.peek(slot, at);
    int length = Math.clamp(at.length, 0, SEARCHED_BYTES);
    references.find(at.bytes, at.offset, at.offset + length, found);
    return length;
  }
}
