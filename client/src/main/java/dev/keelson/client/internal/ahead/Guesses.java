package dev.keelson.client.internal.ahead;

import dev.keelson.client.internal.ahead.Guess.State;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.protocol.Ids;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The guesses that have not come true yet, at most one for a page, and their sources' accounts. */
final class Guesses {

  private static final int MAX_NOTED_A_SOURCE = 256;
  private static final int MAX_PAID = 4096;

  private final Map<Long, Guess> byPage = new HashMap<>();

  // The oldest first. Each also holds guesses that have moved on.
  private final Map<Source, ArrayDeque<Guess>> noted = new HashMap<>();
  private final ArrayDeque<Guess> paid = new ArrayDeque<>();

  /** Guesses that are made together. */
  final class Batch {
    final Cache cache;

    /** Those that are to be fetched, in order. */
    final List<Guess> toFetch = new ArrayList<>(0);

    private final List<Guess> unpaid = new ArrayList<>(0);

    Batch(Cache cache) {
      this.cache = cache;
    }

    /** How many of its guesses were only noted. */
    int unpaid() {
      return unpaid.size();
    }

    /** Guesses a whole page. Returns its guess, or null if it needs none. */
    @Nullable Guess add(Source source, long page) {
      return add(source, page, Ids.ALL_SLOTS, 1);
    }

    /** Guesses some of a page's objects, among so many pages that are missed together. */
    @Nullable Guess add(Source source, long page, long wanted, int together) {
      long slots = Guess.slotsToFetch(cache, page, wanted, together);
      if (slots == 0 || !References.canHoldObjects(page)) {
        return null;
      }
      Guess guess = byPage.get(page);
      if (guess != null && guess.state == State.SENT) {
        return guess;
      } else if (guess == null
          || guess.state == State.CACHED
          || (guess.state == State.NOTED && guess.slots != slots)) {
        if (guess != null) {
          drop(guess);
        }
        guess = new Guess(page, slots, together, cache.views.clock());
        byPage.put(page, guess);
      }
      if (guess.state == State.QUEUED) {
        guess.slots |= slots;
        if (source.isImminent() && !guess.imminent) {
          hasten(source, guess);
        }
        return guess;
      }
      boolean canPay = source.canPay();
      boolean isNew = !guess.sources.contains(source);
      if (isNew) {
        guess.sources.add(source);
        source.charge();
      }
      if (canPay) {
        pay(source, guess);
      } else if (isNew) {
        guess.siblings = unpaid;
        unpaid.add(guess);
        note(source, guess);
      }
      return guess;
    }

    /** The guess may be stuck in its queue for lack of room, so this source is judged on it too. */
    private void hasten(Source source, Guess guess) {
      if (source.canPay()) {
        guess.imminent = true;
        toFetch.add(guess);
      }
      if (!guess.sources.contains(source)) {
        guess.sources.add(source);
        source.charge();
      }
    }

    private void pay(Source source, Guess guess) {
      guess.state = State.QUEUED;
      guess.imminent = source.isImminent();
      guess.siblings = List.of();
      toFetch.add(guess);
      paid.add(guess);
      if (paid.size() > MAX_PAID) {
        drop(paid.removeFirst());
      }
    }

    /** Adds the siblings of a noted guess that has come true, as far as their sources can pay. */
    void addSiblingsOf(Guess right) {
      for (Guess sibling : right.siblings) {
        if (sibling.state == State.NOTED && sibling.sources.getLast().canPay()) {
          pay(sibling.sources.getLast(), sibling);
        }
      }
    }
  }

  /** The guess that covers this object, if any. */
  @Nullable Guess of(long id) {
    Guess guess = byPage.get(Ids.page(id));
    return guess != null && (guess.slots & Ids.bit(id)) != 0 ? guess : null;
  }

  /** Rewards the sources of a guess that has come true. */
  void confirm(Guess guess, Cache cache) {
    guess.sources.forEach(source -> source.reward(cache.views.clock() - guess.madeAt));
    drop(guess);
  }

  /**
   * Gives up a guess that has come true too late. Only room would have helped the other sources.
   */
  void onTooLate(Guess guess) {
    if (guess.state == State.QUEUED) {
      guess.sources.stream().filter(Source::isImminent).forEach(source -> source.reward(0));
    }
    drop(guess);
  }

  /** Gives up a page's guess, with no reward. */
  void drop(long page) {
    if (byPage.get(page) instanceof Guess guess) {
      drop(guess);
    }
  }

  void drop(Guess guess) {
    guess.state = State.OVER;
    byPage.remove(guess.page, guess);
  }

  private void note(Source source, Guess guess) {
    ArrayDeque<Guess> own = noted.computeIfAbsent(source, key -> new ArrayDeque<>());
    own.add(guess);
    if (own.size() > MAX_NOTED_A_SOURCE) {
      Guess oldest = own.removeFirst();
      if (oldest.state == State.NOTED) {
        drop(oldest);
      }
      oldest.siblings = List.of();
    }
  }
}
