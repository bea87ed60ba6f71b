package dev.keelson.client.internal.ahead;

import dev.keelson.client.internal.ahead.Guesses.Batch;
import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Guesses the targets of references. They are judged in classes: by the kind of object that holds
 * them, by whether the target lies near it, and by whether it named its own page first. A list that
 * begins on its holder's page and then goes far away has had members added, on overflow pages.
 */
final class Follower {
  /** A page further off than this was probably not created with the holder. */
  private static final int NEAR_PAGES = 64;

  /** An overflow page holds little, so this many cost as much as a full one. */
  private static final int OVERFLOW_CHEAPNESS = 3;

  private static final int MAX_GUESSES = 1024;

  /** How much of a value is searched, and how much of what was read before a miss. */
  private static final int SEARCHED_BYTES = 32 << 10;

  private static final int RECENT_PAGES = 16;

  private enum Holder {
    /** The object that a read waited for, or with which it turned to a guessed page. */
    WANTED,
    /** Another object of that page. */
    BESIDE,
    /** An object read earlier, which also names the one that is missed now. */
    REFERRER,
    GUESSED,
    CHANGED
  }

  private record Sources(Source near, Source nearAfterHome, Source far, Source farAfterHome) {}

  final References references = new References();

  private final Map<Holder, Sources> sources = new EnumMap<>(Holder.class);
  private final Distance distance;
  private final Cursor at = new Cursor();

  Follower(Distance distance) {
    this.distance = distance;
  }

  /** Follows slots that have come, of which a read wants one. */
  void onWanted(Batch batch, Page page, long id, long slots) {
    follow(batch, Holder.WANTED, page, Ids.bit(id));
    follow(batch, Holder.BESIDE, page, slots & ~Ids.bit(id));
  }

  void onGuessed(Batch batch, Page page, long slots) {
    follow(batch, Holder.GUESSED, page, slots);
  }

  void onChanged(Batch batch, Version version) {
    byte[] value = version.bytes();
    references.find(value, 0, value.length, guesser(batch, Holder.CHANGED, Ids.page(version.id())));
  }

  /** Finds the object that was lately read and names the missed one, and follows it. */
  void onMiss(Batch batch, long missed, PageMasks reads) {
    boolean[] found = {false};
    LongConsumer check = id -> found[0] |= id == missed;
    int bytes = 0;
    for (int i = reads.pageCount() - 1; i >= Math.max(0, reads.pageCount() - RECENT_PAGES); i--) {
      if (!(batch.cache.page(reads.page(i)) instanceof Page page)) {
        continue;
      }
      for (long rest = reads.mask(i) & page.known(); rest != 0; rest &= rest - 1) {
        bytes += search(page, Long.numberOfTrailingZeros(rest), check);
        if (found[0]) {
          follow(batch, Holder.REFERRER, page, Long.lowestOneBit(rest));
        }
        if (found[0] || bytes > SEARCHED_BYTES) {
          return;
        }
      }
    }
  }

  private void follow(Batch batch, Holder holder, Page page, long slots) {
    for (long rest = slots & page.known(); rest != 0; rest &= rest - 1) {
      search(page, Long.numberOfTrailingZeros(rest), guesser(batch, holder, page.id));
    }
  }

  /** Tells of the references in an object's newest value, and returns how many bytes it saw. */
  private int search(Page page, int slot, LongConsumer found) {
    page.peek(slot, 0, at);
    int length = Math.clamp(at.length, 0, SEARCHED_BYTES);
    references.find(at.bytes, at.offset, at.offset + length, found);
    return length;
  }

  /** Makes guesses of the references in one value. */
  private LongConsumer guesser(Batch batch, Holder holder, long home) {
    return new LongConsumer() {
      private boolean namedHome;

      @Override
      public void accept(long id) {
        long page = Ids.page(id);
        namedHome |= page == home;
        if (batch.toFetch.size() < MAX_GUESSES) {
          batch.add(sourceOf(holder, Math.abs(page - home), namedHome), page, Ids.bit(id));
        }
      }
    };
  }

  private Source sourceOf(Holder holder, long pagesAway, boolean namedHome) {
    Sources own = sources.get(holder);
    if (own == null) {
      own =
          new Sources(
              new Source(distance),
              new Source(distance),
              new Source(distance),
              new Source(distance, OVERFLOW_CHEAPNESS));
      sources.put(holder, own);
    }
    if (pagesAway <= NEAR_PAGES) {
      return namedHome ? own.nearAfterHome : own.near;
    }
    return namedHome ? own.farAfterHome : own.far;
  }
}
