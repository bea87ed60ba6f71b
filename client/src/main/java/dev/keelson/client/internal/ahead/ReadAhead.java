package dev.keelson.client.internal.ahead;

import dev.keelson.client.internal.ahead.Guess.State;
import dev.keelson.client.internal.ahead.Guesses.Batch;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Version;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Guesses what a client will read next, in three ways: it follows the references in values, it
 * continues runs of neighbouring pages, and it takes up the pages that the gateway sees many others
 * miss. Each is split into {@linkplain Source sources} that are judged apart, so no rule needs to
 * know the workload.
 *
 * <p>A guess only fills the cache. It is in no read set, and so causes no conflict. Guesses leave
 * in the same socket write as the next request, unless there are enough to be worth their own.
 *
 * <p>The client's lock guards all of this package.
 */
public final class ReadAhead implements Session.Tenant {
  static final String OFF = System.getProperty("ahead.off", "");

  /** Near the cluster, fewer guesses than this wait for a request to go with. */
  private static final int WORTH_A_REQUEST = 8;

  /** A reference to a page further off than this was probably not created with its holder. */
  private static final int NEAR_PAGES = 64;

  private static final int OVERFLOW_CHEAPNESS = 3;
  private static final int MAX_REFERENCES = 1024;

  /** How far back a miss looks for the object that led to it. */
  private static final int RECENT_PAGES = 16;

  private static final int RECENT_BYTES = 32 << 10;

  private static final int FIRST_REACH = 2;
  private static final int MAX_REACH = 256;

  /** A reader gives a guess in flight this many times the usual wait, and then asks for itself. */
  private static final int PATIENCE = 4;

  /** Where a reference was found. */
  private enum Holder {
    /** In the object that a read waited for, or with which it turned to a guessed page. */
    WANTED,
    /** In another object of that page. */
    BESIDE,
    /** In an object read earlier, which also names the one that is missed now. */
    REFERRER,
    GUESSED,
    CHANGED
  }

  /** Pages that are read one after another, upwards or downwards. */
  static final class Run {
    final Source source;
    final int step;
    int reach = FIRST_REACH;

    Run(Source source, int step) {
      this.source = source;
      this.step = step;
    }
  }

  private final Session session;
  private final Distance distance = new Distance();
  private final References references = new References();
  private final Guesses guesses = new Guesses();
  private final GuessSender sender;
  private final Cursor at = new Cursor();

  /** By holder, by whether the target is near, and by whether the holder's page was named first. */
  private final Map<Holder, List<Source>> referenceSources = new EnumMap<>(Holder.class);

  /** By direction, and by whether the page behind is cached. */
  private final List<Source> runSources = sources(4);

  private final Source popular = new Source(distance);

  public ReadAhead(Session session, Fetching fetching) {
    this.session = session;
    this.sender = new GuessSender(session, fetching, guesses, distance, this::onGuessesCached);
  }

  /** Is told how long each of the client's own fetches and read indexes took. */
  public void onRoundTrip(long nanos) {
    distance.onRoundTrip(nanos);
  }

  /**
   * Is told that a read did not find its object. If a guess in flight is bringing that, it waits a
   * while for the guess, and tells that it did.
   *
   * @param reads what the view has read, the latest pages last
   */
  public boolean onMiss(Cache cache, long id, @Nullable PageMasks reads) {
    Platform.Signal arrival =
        session.<Platform.@Nullable Signal>callInOrder(
            () -> isLacking(cache, id) ? guessAround(id, reads) : null);
    if (arrival == null) {
      return false;
    }
    session.flush();
    session.counters.onFetchWaits(1);
    arrival.await(session.platform.nanoTime() + PATIENCE * distance.promptNanos());
    return true;
  }

  /** Is told that these slots have been fetched for a read of one of them. */
  public void onLoaded(Cache cache, long id, long slots) {
    act(
        cache,
        () -> {
          if (cache.page(Ids.page(id)) instanceof Page page && page.newest() > 0) {
            references.learn(page.id);
            Batch batch = guesses.new Batch();
            followFrom(batch, page, id, slots);
            queueUrgent(batch);
          }
        });
  }

  /** Is told of the first read among objects that came as a guess. */
  public void onRead(Cache cache, Page page, long id) {
    act(
        cache,
        () -> {
          Guess guess = guesses.of(id);
          page.guessedSlots = guess == null ? 0 : page.guessedSlots & ~guess.slots;
          if (guess != null && guess.state == State.CACHED) {
            sender.onRead(guess);
            // It stands for a miss, and without those the cache never learns whether pages pay.
            cache.granularity.onMiss(page.id, null, Ids.bit(id), 1);
            Batch batch = guesses.new Batch();
            boolean late = session.platform.nanoTime() - guess.sinceNanos < distance.promptNanos();
            followFrom(batch, page, id, guess.slots);
            confirm(batch, guess, late);
            if (late && guess.run == null && guess.slots == Ids.ALL_SLOTS) {
              startRuns(batch, page.id);
            }
            queueUrgent(batch);
          }
        });
  }

  /** Is told, under the client's lock, of a page that the application fetches ahead itself. */
  public void onPrefetch(long page) {
    guesses.drop(page);
    references.learn(page);
  }

  @Override
  public void onNews(Answer answer) {
    List<Version> changed = answer.changes() == null ? List.of() : answer.changes().versions();
    if (changed.isEmpty() && !(answer.reply() instanceof Reply.Popular)) {
      return;
    }
    Batch batch = guesses.new Batch();
    for (Version version : changed) {
      if (version.kind() == Version.Kind.VALUE) {
        byte[] value = version.bytes();
        references.find(
            value, 0, value.length, new Follower(batch, Holder.CHANGED, Ids.page(version.id())));
      }
    }
    if (answer.reply() instanceof Reply.Popular news) {
      for (long page : news.pages()) {
        if (!OFF.contains("popular")) guess(batch, popular, page, Ids.ALL_SLOTS);
      }
    }
    sender.addLater(batch.toFetch);
  }

  @Override
  public void onRequest() {
    sender.send();
  }

  @Override
  public void onOpened() {
    sender.onOpened();
  }

  @Override
  public boolean isRelying() {
    return false;
  }

  /** Takes a step for a view, unless its history has been replaced. */
  private void act(Cache cache, Runnable step) {
    if (session.callInOrder(
        () -> {
          long calls = sender.calls();
          if (!cache.isVoid()) {
            step.run();
          }
          return sender.calls() != calls;
        })) {
      session.flush();
    }
  }

  private static boolean isLacking(Cache cache, long id) {
    return !cache.isVoid() && Guess.slotsToFetch(cache, Ids.page(id), Ids.bit(id)) != 0;
  }

  /** Returns what to wait for if a guess in flight covers the missed object. */
  private Platform.@Nullable Signal guessAround(long id, @Nullable PageMasks reads) {
    Guess guess = guesses.of(id);
    if (guess == null || guess.state == State.NOTED) {
      Batch batch = guesses.new Batch();
      if (guess != null) {
        confirm(batch, guess, true);
        batch.addSiblingsOf(guess);
      }
      if (reads != null) {
        followReferrer(batch, id, reads);
      }
      boolean whole =
          Guess.slotsToFetch(session.cache(), Ids.page(id), Ids.bit(id)) == Ids.ALL_SLOTS;
      if (whole && (guess == null || guess.run == null)) {
        startRuns(batch, Ids.page(id));
      }
      sender.addUrgent(batch.toFetch);
      guess = guesses.of(id);
    }
    // Going with its siblings, it spares the reader a second wait for the next of them.
    if (guess != null && guess.state == State.QUEUED) {
      sender.addUrgent(List.of(guess));
      sender.send();
    }
    if (guess != null && guess.call != null) {
      guess.call.waiting.add(session.platform.newSignal());
      return guess.call.waiting.getLast();
    } else if (guess != null && guess.state == State.QUEUED) {
      guesses.confirm(guess); // It was right, though there was no room for it.
    } else if (guess != null) {
      guesses.drop(guess);
    }
    return null;
  }

  /** The second leads to late members of a list, which lie on overflow pages that hold little. */
  private List<Source> referenceSources() {
    return List.of(
        new Source(distance),
        new Source(distance, OVERFLOW_CHEAPNESS),
        new Source(distance),
        new Source(distance));
  }

  private List<Source> sources(int count) {
    return Stream.generate(() -> new Source(distance)).limit(count).toList();
  }

  private void onGuessesCached(List<Guess> cached) {
    Batch batch = guesses.new Batch();
    for (Guess guess : cached) {
      if (session.cache().page(guess.page) instanceof Page page) {
        follow(batch, Holder.GUESSED, page, guess.slots);
      }
    }
    sender.addLater(batch.toFetch);
    sendIfWorthIt();
  }

  private void queueUrgent(Batch batch) {
    sender.addUrgent(batch.toFetch);
    sendIfWorthIt();
  }

  private void sendIfWorthIt() {
    boolean isFar = distance.worthOfAWait() > Distance.MIN_WORTH;
    if (session.cache().hasReaders() && (isFar || sender.queued() >= WORTH_A_REQUEST)) {
      sender.send();
    }
  }

  /**
   * Rewards a guess that has come true, and continues its run.
   *
   * @param late whether the reader has all but caught up, so that the run must reach further
   */
  private void confirm(Batch batch, Guess guess, boolean late) {
    guesses.confirm(guess);
    if (guess.run instanceof Run run) {
      if (late) {
        run.reach = Math.min(MAX_REACH, run.reach + distance.worthOfAWait() / Distance.MIN_WORTH);
      }
      extend(batch, run, guess.page);
    }
  }

  private void startRuns(Batch batch, long page) {
    for (int step = -1; step <= 1; step += 2) {
      boolean continues = session.cache().page(page - step) != null;
      extend(batch, new Run(runSources.get(step + 1 + (continues ? 1 : 0)), step), page);
    }
  }

  private void extend(Batch batch, Run run, long from) {
    if (OFF.contains("runs")) return;
    for (int i = 1; i <= run.reach; i++) {
      Guess guess = guess(batch, run.source, from + (long) i * run.step, Ids.ALL_SLOTS);
      if (guess != null) {
        guess.run = run;
        if (guess.state == State.NOTED && i >= FIRST_REACH) {
          return;
        }
      }
    }
  }

  private @Nullable Guess guess(Batch batch, Source source, long page, long slots) {
    long lacking = Guess.slotsToFetch(session.cache(), page, slots);
    return lacking != 0 && References.canHoldObjects(page)
        ? batch.add(source, page, lacking)
        : null;
  }

  private void followFrom(Batch batch, Page page, long wanted, long slots) {
    follow(batch, Holder.WANTED, page, Ids.bit(wanted));
    follow(batch, Holder.BESIDE, page, slots & ~Ids.bit(wanted));
  }

  private void follow(Batch batch, Holder holder, Page page, long slots) {
    for (long rest = slots & page.known(); rest != 0; rest &= rest - 1) {
      scan(page, Long.numberOfTrailingZeros(rest), new Follower(batch, holder, page.id));
    }
  }

  /** Finds the object that was lately read and names the missed one, and follows it. */
  private void followReferrer(Batch batch, long missed, PageMasks reads) {
    boolean[] found = {false};
    LongConsumer check = id -> found[0] |= id == missed;
    int bytes = 0;
    for (int i = reads.pageCount() - 1; i >= Math.max(0, reads.pageCount() - RECENT_PAGES); i--) {
      if (!(session.cache().page(reads.page(i)) instanceof Page page)) {
        continue;
      }
      for (long rest = reads.mask(i) & page.known(); rest != 0; rest &= rest - 1) {
        bytes += scan(page, Long.numberOfTrailingZeros(rest), check);
        if (found[0]) {
          follow(batch, Holder.REFERRER, page, Long.lowestOneBit(rest));
        }
        if (found[0] || bytes > RECENT_BYTES) {
          return;
        }
      }
    }
  }

  /** Tells of the references in an object's newest value, and returns how many bytes it saw. */
  private int scan(Page page, int slot, LongConsumer found) {
    page.peek(slot, 0, at);
    int length = Math.clamp(at.length, 0, MAX_REFERENCES * 4 * Long.BYTES);
    references.find(at.bytes, at.offset, at.offset + length, found);
    return length;
  }

  /** Makes guesses of the references in one value. */
  private final class Follower implements LongConsumer {
    private final Batch batch;
    private final Holder holder;
    private final long home;

    /** A list that began on its holder's page and then leaves it has had members added. */
    private boolean namedHome;

    Follower(Batch batch, Holder holder, long home) {
      this.batch = batch;
      this.holder = holder;
      this.home = home;
    }

    @Override
    public void accept(long id) {
      long page = Ids.page(id);
      namedHome |= page == home;
      if (OFF.contains("ref") || OFF.contains(holder.name())) return;
      if (batch.toFetch.size() < MAX_REFERENCES) {
        int kind = (Math.abs(page - home) <= NEAR_PAGES ? 2 : 0) + (namedHome ? 1 : 0);
        guess(
            batch,
            referenceSources.computeIfAbsent(holder, key -> referenceSources()).get(kind),
            page,
            Ids.bit(id));
      }
    }
  }
}
