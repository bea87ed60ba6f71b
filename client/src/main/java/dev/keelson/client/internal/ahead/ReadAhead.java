package dev.keelson.client.internal.ahead;

import dev.keelson.client.internal.ahead.Guess.State;
import dev.keelson.client.internal.ahead.Guesses.Batch;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Version;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Guesses what a client will read next. It {@linkplain ReferenceFollower follows references},
 * continues {@link Runs} of pages, pulls together the pages that were last read together, and takes
 * up those that the gateway sees many others miss. Each way is split into {@linkplain Source
 * sources} that are judged apart, so no rule needs to know the workload.
 *
 * <p>A guess only fills the cache. It is in no read set, and so causes no conflict. Guesses leave
 * in the same socket write as the next request, unless there are enough to be worth their own.
 *
 * <p>The client's lock guards all of this package.
 */
public final class ReadAhead implements Session.Participant {
  /** Near the cluster, fewer guesses than this wait for a request to go with. */
  private static final int WORTH_A_REQUEST = 8;

  /** A guess in flight has this many times the usual wait, and then readers ask for themselves. */
  private static final int PATIENCE = 4;

  /** A page with fewer is probably another's overflow. */
  private static final int FULL_PAGE_OBJECTS = 4;

  private record Arrival(Platform.Signal signal, long deadlineNanos) {}

  /** Guesses that go in the fetch of a miss, after its own queries. */
  public final class Companions {
    private final Cache cache;
    private final GuessSender.Call call;

    private Companions(Cache cache, GuessSender.Call call) {
      this.cache = cache;
      this.call = call;
    }

    public List<Cache.Ask> asks() {
      return call.asks;
    }

    /** Takes their part of the reply, under the client's lock. */
    public void onReply(Reply reply) {
      sender.onReply(cache, call, reply);
    }

    /** Must follow once the miss has ended, in whatever way. */
    public void end() {
      session.runInOrder(() -> sender.giveUp(call));
    }
  }

  private final Session session;
  private final Distance distance = new Distance();
  private final Guesses guesses = new Guesses();
  private final ReferenceFollower follower = new ReferenceFollower(distance);
  private final Runs runs = new Runs(distance);
  private final PopularPages popular = new PopularPages(distance);
  private final Source readTogether = Source.trusted(distance);
  private final GuessSender sender;

  public ReadAhead(Session session, Fetching fetching) {
    this.session = session;
    this.sender = new GuessSender(session, fetching, guesses, distance, this::onGuessesCached);
  }

  /** Is told how long each of the client's own fetches and read indexes took. */
  public void onRoundTrip(long nanos) {
    boolean hasSite = session.hasSite();
    distance.setHasSite(hasSite && !session.roundTrips.isSiteCold());
    // Or else every call that a site node passes on would count as late.
    distance.onRoundTrip(hasSite ? Math.max(nanos, session.roundTrips.shortestNanos()) : nanos);
  }

  /**
   * Is told that a read did not find its object. If a guess in flight is bringing that, it waits a
   * while for the guess, and tells that it did.
   *
   * @param reads what the view has read, if it keeps a record
   */
  public boolean onMiss(Cache cache, long id, Trail trail, @Nullable PageMasks reads) {
    Arrival arrival =
        session.<@Nullable Arrival>callInOrder(() -> guessAround(cache, id, trail, reads));
    if (arrival == null) {
      return false;
    }
    session.flush();
    arrival.signal.await(arrival.deadlineNanos);
    return true;
  }

  /** The guesses that should go with the fetch of a missed page, if any. */
  public @Nullable Companions companionsOf(Cache cache, long page, long snapshot) {
    if (session.hasSite() || session.roundTrips.isDistant()) {
      return null; // On a long link the reader would wait for their bytes.
    }
    return session.<@Nullable Companions>callInOrder(
        () ->
            !cache.isVoid() && sender.takeToGoWith(page, snapshot) instanceof GuessSender.Call call
                ? new Companions(cache, call)
                : null);
  }

  /** Is told what has been fetched for a read of one object. */
  public void onLoaded(Cache cache, long id, PageQuery query, PageImage image) {
    guessUrgently(
        cache,
        batch -> {
          if (query.wantsWholePage() && image.versions().size() >= FULL_PAGE_OBJECTS) {
            int compressed = image.versions().compressedBytes();
            distance.onPage(compressed > 0 ? compressed : GuessSender.sizeOf(image));
          }
          if (cache.page(Ids.page(id)) instanceof Page page && page.newest() > 0) {
            follower.references.learn(page.id);
            follower.onWanted(batch, page, id, query.mask(), false);
          }
        });
  }

  /** Is told of the first read among objects that came as a guess. */
  public void onRead(Cache cache, Page page, long id) {
    guessUrgently(
        cache,
        batch -> {
          Guess guess = guesses.of(id);
          page.guessedSlots = guess == null ? 0 : page.guessedSlots & ~guess.slots;
          if (guess != null && guess.state == State.CACHED && page.isPulled()) {
            guesses.drop(guess); // It went stale unread, and has saved no wait.
          } else if (guess != null && guess.state == State.CACHED) {
            sender.onRead(guess);
            // It stands for a miss, and without those the cache never learns whether pages pay.
            cache.granularity.onMiss(
                page.id, page.known() & ~guess.slots, Ids.bit(id), guess.together);
            follower.references.learn(page.id);
            follower.onWanted(batch, page, id, guess.slots, true);
            guesses.confirm(guess, cache);
            boolean late = session.platform.nanoTime() - guess.sinceNanos < distance.promptNanos();
            if (guess.run != null) {
              runs.advance(batch, guess.run, page.id, late);
            } else if (late && guess.slots == Ids.ALL_SLOTS) {
              runs.start(batch, page.id);
            }
          }
        });
  }

  /** Is told, under the client's lock, of a page that the application fetches ahead itself. */
  public void onPrefetch(long page) {
    guesses.drop(page);
    follower.references.learn(page);
  }

  @Override
  public void onNews(Answer answer) {
    List<Version> changed = answer.changes() == null ? List.of() : answer.changes().versions();
    if (changed.isEmpty() && !(answer.reply() instanceof Reply.Popular)) {
      return;
    }
    Batch batch = guesses.new Batch(session.cache());
    changed.forEach(version -> follower.onChanged(batch, version));
    if (answer.reply() instanceof Reply.Popular news) {
      popular.onNews(batch, news);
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

  /** Makes guesses on a view's thread, unless its history has been replaced. */
  private void guessUrgently(Cache cache, Consumer<Batch> guess) {
    boolean sent =
        session.callInOrder(
            () -> {
              if (cache.isVoid()) {
                return false;
              }
              Batch batch = guesses.new Batch(cache);
              guess.accept(batch);
              sender.addUrgent(batch.toFetch);
              return sendIfWorthIt();
            });
    if (sent) {
      session.flush();
    }
  }

  /** Returns what to wait for, if a guess in flight covers the missed object. */
  private @Nullable Arrival guessAround(
      Cache cache, long id, Trail trail, @Nullable PageMasks reads) {
    long lacking = Guess.slotsToFetch(cache, Ids.page(id), Ids.bit(id), 1);
    if (lacking == 0 || cache.isVoid()) {
      return null;
    }
    Page pulled = cache.page(Ids.page(id)) instanceof Page page && page.isPulled() ? page : null;
    if (pulled != null && guesses.of(id) instanceof Guess early && early.state == State.CACHED) {
      guesses.drop(early); // It went stale unread, and has saved no wait.
    }
    Guess guess = guesses.of(id);
    if (guess == null || guess.state == State.NOTED) {
      Batch batch = guesses.new Batch(cache);
      if (guess != null) {
        guesses.confirm(guess, cache);
        batch.addSiblingsOf(guess);
      }
      if (pulled != null) {
        addReadTogether(batch, pulled);
      }
      follower.onMiss(batch, id, trail.recentReads(reads));
      if (guess != null && guess.run != null) {
        runs.advance(batch, guess.run, guess.page, true);
      } else if (lacking == Ids.ALL_SLOTS) {
        runs.start(batch, Ids.page(id));
      }
      sender.addUrgent(batch.toFetch);
      guess = guesses.of(id);
    }
    return guess == null ? null : arrivalOf(guess);
  }

  private void addReadTogether(Batch batch, Page pulled) {
    batch.cache.pullPolicy.forEachReadWith(
        pulled,
        id -> {
          if (batch.cache.page(id) instanceof Page other && other.isPulled()) {
            batch.add(readTogether, id, other.known(), 1);
          }
        });
  }

  private @Nullable Arrival arrivalOf(Guess missed) {
    // Going with its siblings, it spares the reader a second wait for the next of them.
    if (missed.state == State.QUEUED) {
      sender.addUrgent(List.of(missed));
      sender.send();
    }
    if (missed.call instanceof GuessSender.Call call) {
      long deadlineNanos = call.sentNanos + PATIENCE * distance.promptNanos();
      if (session.platform.nanoTime() - deadlineNanos < 0) {
        call.waiting.add(session.platform.newSignal());
        return new Arrival(call.waiting.getLast(), deadlineNanos);
      }
    }
    guesses.onTooLate(missed);
    return null;
  }

  private void onGuessesCached(List<Guess> cached) {
    Batch batch = guesses.new Batch(session.cache());
    for (Guess guess : cached) {
      if (batch.cache.page(guess.page) instanceof Page page) {
        follower.onGuessed(batch, page, guess);
      }
    }
    sender.addUrgent(batch.toFetch.stream().filter(guess -> guess.imminent).toList());
    sender.addLater(batch.toFetch.stream().filter(guess -> !guess.imminent).toList());
    sendIfWorthIt();
  }

  /** Tells whether it posted anything. */
  private boolean sendIfWorthIt() {
    boolean isFar = distance.steps() > 0;
    return session.cache().views.hasReaders()
        && (isFar || sender.queued() >= WORTH_A_REQUEST)
        && sender.send();
  }
}
