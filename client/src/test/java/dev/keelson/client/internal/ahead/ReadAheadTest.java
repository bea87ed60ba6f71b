package dev.keelson.client.internal.ahead;

import static dev.keelson.client.internal.ScriptedCluster.awaitTrue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadAheadTest extends ScriptedTest {
  private static final long FIRST_PAGE = 3_000_000_000L;

  /** Far enough apart for no run to link two objects. */
  private static final int SPACING = 100;

  private static final int PARTS = 20;

  private final Database db = cluster.connect();

  @Test
  void pagesThatAreReadInOrderComeManyAtATime() {
    long[] ids = adjacent(1000);
    readAll(ids);
    assertThat(db.stats().fetchWaits()).isLessThan(ids.length / 4);
  }

  @Test
  void soDoPagesThatAreReadBackwards() {
    long[] ids = adjacent(1000);
    readAll(LongStream.of(ids).map(id -> ids[0] + ids[ids.length - 1] - id).toArray());
    assertThat(db.stats().fetchWaits()).isLessThan(ids.length / 4);
  }

  @Test
  void pagesThatAreReadAtRandomDrawNoGuesses() {
    List<Long> ids = new ArrayList<>(LongStream.of(adjacent(20_000)).boxed().toList());
    Collections.shuffle(ids, new Random(1));
    ids.subList(0, 500).forEach(id -> read(db, id));
    assertThat(guessedPages()).isZero();
  }

  @Test
  void referencesInPlainBytesAreFollowed() {
    long[] heads = assemblies(60);
    Arrays.stream(heads, 0, 20).forEach(this::readAssembly);
    long before = db.stats().fetchWaits();
    Arrays.stream(heads, 20, 60).forEach(this::readAssembly);
    assertThat(db.stats().fetchWaits() - before).as("not 21 each").isLessThanOrEqualTo(40 * 3);
  }

  @Test
  void aPartThatIsMissedLateInALongAssemblyBringsTheRest() {
    long[] heads = assemblies(40, 60);
    for (long head : heads) {
      db.read(view -> view.getMany(Arrays.copyOf(partsOf(view, head), 30)));
    }
    Arrays.stream(heads, 0, 20).forEach(this::readAssembly);
    long before = db.stats().fetchWaits();
    Arrays.stream(heads, 20, 40).forEach(this::readAssembly);
    assertThat(db.stats().fetchWaits() - before).as("not 30 each").isLessThanOrEqualTo(20 * 3);
  }

  @Test
  void scatteredPartsAreGuessedAloneEvenWhileTheCacheHasRoom() {
    Arrays.stream(assemblies(20, 60)).forEach(this::readAssembly);
    assertThat(cluster.seen(Request.Fetch.class))
        .filteredOn(Request.Fetch::guess)
        .flatMap(Request.Fetch::queries)
        .hasSizeGreaterThan(1000)
        .allMatch(PageQuery::wantsOneSlot);
  }

  @Test
  void referencesAreFollowedAgainAfterALongSpellInWhichNonePaid() {
    long[] heads = assemblies(400);
    Arrays.stream(heads, 0, 300).forEach(head -> read(db, head));
    Arrays.stream(heads, 300, 360).forEach(this::readAssembly);
    long before = db.stats().fetchWaits();
    Arrays.stream(heads, 360, 400).forEach(this::readAssembly);
    assertThat(db.stats().fetchWaits() - before).isLessThanOrEqualTo(40 * 3);
  }

  @Test
  void unreadGuessesInASmallCacheDoNotHoldBackTheNextAssembly() {
    Database small = cluster.connect(ScriptedCluster.options().withCacheBytes(1 << 20));
    long[] heads = assemblies(200, 40);
    Consumer<long[]> readHalves =
        some -> {
          for (long head : some) {
            small.read(
                view -> LongStream.of(partsOf(view, head)).limit(20).mapToObj(view::get).toList());
          }
        };
    readHalves.accept(Arrays.copyOf(heads, 100));
    long before = small.stats().fetchWaits();
    readHalves.accept(Arrays.copyOfRange(heads, 100, 200));
    assertThat(small.stats().fetchWaits() - before).isLessThanOrEqualTo(100 * 3);
  }

  @Test
  void whatThePartsReferToComesWithThemInASmallCache() {
    int pages = 10;
    Map<Long, byte[]> values = new HashMap<>();
    long[] heads = LongStream.range(0, 200).map(i -> spaced(i * 2 * pages)).toArray();
    for (long head : heads) {
      long[] parts = LongStream.rangeClosed(1, pages).map(i -> head + i * Ids.SLOTS).toArray();
      values.put(head, listing(parts));
      for (long part : parts) {
        long detail = part + (long) pages * Ids.SLOTS;
        values.put(part, listing(detail));
        values.put(detail, new byte[4000]);
      }
      values.put(head + (2L * pages + 1) * Ids.SLOTS, new byte[8000]); // For runs to overshoot.
    }
    cluster.commit(values);
    Database small = cluster.connect(ScriptedCluster.options().withCacheBytes(2 << 20));
    long before = 0;
    for (int i = 0; i < heads.length; i++) {
      long head = heads[i];
      before = i == 100 ? small.stats().fetchWaits() : before;
      small.read(
          view ->
              LongStream.of(partsOf(view, head))
                  .mapToObj(part -> view.get(partsOf(view, part)[0]))
                  .toList());
    }
    assertThat(small.stats().fetchWaits() - before).as("not 21 each").isLessThan(100 * 5);
  }

  @Test
  void guessingStopsOnceItNoLongerPays() {
    long[] heads = assemblies(200);
    Arrays.stream(heads, 0, 20).forEach(this::readAssembly);
    Arrays.stream(heads, 20, 100).forEach(head -> read(db, head));
    long before = guessedPages();
    Arrays.stream(heads, 100, 200).forEach(head -> read(db, head));
    assertThat(before).isPositive();
    assertThat(guessedPages()).isEqualTo(before);
  }

  @Test
  void anApplicationThatPrefetchesIsNotSecondGuessed() {
    for (long head : assemblies(50)) {
      db.read(view -> view.getMany(partsOf(view, head)));
    }
    assertThat(guessedPages()).isZero();
  }

  @Test
  void aPartThatIsAddedToACachedAssemblyComesWithoutAWait() {
    long head = assemblies(1)[0];
    readAssembly(head);
    long waits = 0;
    for (int i = 0; i < 40; i++) {
      long part = spaced(1000 + i);
      cluster.commit(Map.of(part, bytes(i), head, listing(head + 1, part)));
      read(db, head); // Hears of the change.
      read(db, X); // The guess goes with this one's request.
      read(db, X);
      waits = db.stats().fetchWaits();
      assertThat(read(db, part)).isEqualTo(i);
    }
    assertThat(db.stats().fetchWaits()).isEqualTo(waits);
  }

  @Test
  void pagesThatOthersMissComeOnceThatHasPaid() {
    long waits = 0;
    for (int i = 0; i < 10; i++) {
      long id = spaced(i);
      set(i, id);
      announce(id, 0);
      read(db, X);
      read(db, X);
      read(db, X);
      waits = db.stats().fetchWaits();
      assertThat(read(db, id)).isEqualTo(i);
    }
    assertThat(db.stats().fetchWaits()).isEqualTo(waits);
  }

  @Test
  void popularPagesAreJudgedByHowFastOthersComeByThem() {
    long[] quick = LongStream.range(0, 30).map(i -> spaced(2 * i)).toArray();
    long[] slow = LongStream.range(0, 30).map(i -> spaced(2 * i + 1)).toArray();
    set(1, quick);
    set(1, slow);
    for (int i = 0; i < quick.length; i++) {
      announce(quick[i], 100);
      announce(slow[i], 60_000);
      for (int pause = 0; pause < 40; pause++) {
        read(db, X);
      }
      read(db, quick[i]);
    }
    assertThat(cluster.seen(Request.Fetch.class))
        .filteredOn(Request.Fetch::guess)
        .flatMap(Request.Fetch::queries)
        .map(query -> Ids.of(query.page(), 0))
        .hasSizeGreaterThan(quick.length / 2)
        .isSubsetOf(LongStream.of(quick).boxed().toList());
  }

  /** Half of the runs have a second page, so a guess of it pays only if that is small. */
  @ParameterizedTest
  @CsvSource({"20, true", "500, false"})
  void smallPagesAreGuessedOnLessEvidenceThanLargeOnes(int objectBytes, boolean pays) {
    int runs = 200;
    Map<Long, byte[]> values = new HashMap<>();
    for (int run = 0; run < runs; run++) {
      long first = spaced(run);
      LongStream.range(first, first + 2 * Ids.SLOTS)
          .forEach(id -> values.put(id, new byte[objectBytes]));
    }
    cluster.commit(values);
    long before = 0;
    for (int run = 0; run < runs; run++) {
      before = run == runs / 2 ? cluster.seen(Request.Fetch.class).size() : before;
      long first = spaced(run);
      long end = first + (1L + run % 2) * Ids.SLOTS;
      db.read(view -> LongStream.range(first, end).mapToObj(view::get).toList());
    }
    assertThat(
            cluster.seen(Request.Fetch.class).stream()
                .skip(before)
                .anyMatch(fetch -> fetch.queries().size() > 1))
        .isEqualTo(pays);
  }

  @Test
  void aGuessCausesNoConflictAndIsKeptUpToDate() {
    long[] heads = assemblies(21);
    Arrays.stream(heads, 0, 20).forEach(this::readAssembly);
    long part;
    try (OpenTransaction tx = db.begin()) {
      part = partsOf(tx, heads[20])[0];
      awaitTrue(() -> isCached(part));
      set(7, part);
      tx.put(X, bytes(1));
      tx.commit();
    }
    assertThat(read(db, part)).isEqualTo(7);
  }

  @Test
  void aMissBringsTheNextPagesOfItsRunInItsOwnFetch() {
    readShortRuns(adjacent(20 * SPACING), 0, 10);
    long before = db.stats().fetchWaits();
    long guessedBefore = guessedPages();
    int fetches = cluster.seen(Request.Fetch.class).size();

    read(db, Ids.of(FIRST_PAGE + 15 * SPACING, 0));

    assertThat(cluster.seen(Request.Fetch.class).get(fetches).queries()).hasSizeGreaterThan(1);
    assertThat(guessedPages()).isEqualTo(guessedBefore);
    assertThat(read(db, Ids.of(FIRST_PAGE + 15 * SPACING + 1, 0))).isOne();
    assertThat(db.stats().fetchWaits() - before).isOne();
  }

  @Test
  void aMissThatIsRefusedWithItsGuessesIsSentAgain() {
    long[] ids = adjacent(20 * SPACING);
    readShortRuns(ids, 0, 10);
    AtomicBoolean wasRefused = new AtomicBoolean();
    cluster.always(
        Request.Fetch.class,
        call -> {
          boolean refuses =
              call.request() instanceof Request.Fetch fetch
                  && !fetch.guess()
                  && fetch.queries().size() > 1
                  && !wasRefused.getAndSet(true);
          if (refuses) {
            call.refuse(Reply.Reason.UNAVAILABLE);
          }
          return refuses;
        });

    readShortRuns(ids, 10, 20);

    assertThat(wasRefused).isTrue();
  }

  private void announce(long id, long gapMillis) {
    cluster
        .connections
        .getLast()
        .tell(new Reply.Popular(new long[] {Ids.page(id)}, new long[] {gapMillis}));
  }

  private void readShortRuns(long[] ids, int from, int to) {
    for (int i = from; i < to; i++) {
      readAll(Arrays.copyOfRange(ids, i * SPACING, i * SPACING + 3));
    }
  }

  @Test
  void aRefusedGuessFailsNoRead() {
    readInOrderWhileGuesses(guess -> guess.refuse(Reply.Reason.OVERLOADED));
  }

  @Test
  void aGuessThatIsNeverAnsweredHoldsUpNoRead() {
    readInOrderWhileGuesses(_ -> {});
  }

  @Test
  void guessingResumesInANewSession() {
    long[] ids = adjacent(1100);
    cluster.always(Request.Fetch.class, ReadAheadTest::isGuess);
    readAll(Arrays.copyOf(ids, 100));
    cluster.clearRules();
    cluster.cutAll();
    long before = db.stats().fetchWaits();
    readAll(Arrays.copyOfRange(ids, 100, ids.length));
    assertThat(db.stats().fetchWaits() - before).isLessThan(500);
  }

  @Test
  void unreadGuessesEvictNothingThatIsInUse() {
    Database small = cluster.connect(ScriptedCluster.options().withCacheBytes(2 << 20));
    long[] working = fill(50);
    long[] heads = assemblies(300);
    for (int i = 0; i < 3; i++) {
      small.read(view -> view.getMany(working));
    }
    for (long head : heads) {
      small.read(
          view -> LongStream.of(partsOf(view, head)).limit(PARTS / 2).mapToObj(view::get).toList());
    }
    long before = small.stats().fetchWaits();
    small.read(view -> view.getMany(working));
    assertThat(guessedPages()).isGreaterThan(1000);
    assertThat(small.stats().fetchWaits()).isEqualTo(before);
  }

  private void readInOrderWhileGuesses(Consumer<ScriptedCluster.Incoming> script) {
    cluster.always(
        Request.Fetch.class,
        call -> {
          if (isGuess(call)) {
            script.accept(call);
          }
          return isGuess(call);
        });
    readAll(adjacent(50));
    assertThat(guessedPages()).isPositive();
  }

  private static boolean isGuess(ScriptedCluster.Incoming call) {
    return call.request() instanceof Request.Fetch fetch && fetch.guess();
  }

  private boolean isCached(long id) {
    return ((Client) db).session.cache().page(Ids.page(id)) != null;
  }

  private long guessedPages() {
    return cluster.seen(Request.Fetch.class).stream()
        .filter(Request.Fetch::guess)
        .mapToLong(fetch -> fetch.queries().size())
        .sum();
  }

  private void readAll(long[] ids) {
    long sum = db.read(view -> LongStream.of(ids).map(id -> value(view, id)).sum());
    assertThat(sum).isEqualTo(ids.length);
  }

  private void readAssembly(long head) {
    db.read(view -> LongStream.of(partsOf(view, head)).mapToObj(view::get).toList());
  }

  private static long[] partsOf(View view, long head) {
    var value = ByteBuffer.wrap(view.get(head)).asLongBuffer();
    long[] parts = new long[value.remaining()];
    value.get(parts);
    return parts;
  }

  /** One object on each of a run of pages. */
  private long[] adjacent(int pages) {
    long[] ids = LongStream.range(0, pages).map(i -> Ids.of(FIRST_PAGE + i, 0)).toArray();
    set(1, ids);
    return ids;
  }

  /** Heads that list their parts, all on pages of their own. */
  private long[] assemblies(int count) {
    return assemblies(count, PARTS);
  }

  private long[] assemblies(int count, int partsEach) {
    Map<Long, byte[]> values = new HashMap<>();
    long[] heads = new long[count];
    for (int i = 0; i < count; i++) {
      int first = i * (partsEach + 1);
      long[] parts =
          LongStream.rangeClosed(first + 1, first + partsEach).map(n -> spaced(n)).toArray();
      LongStream.of(parts).forEach(part -> values.put(part, new byte[400]));
      heads[i] = spaced(first);
      values.put(heads[i], listing(parts));
    }
    cluster.commit(values);
    return heads;
  }

  private static long spaced(long number) {
    return Ids.of(FIRST_PAGE + number * SPACING, 0);
  }

  private static byte[] listing(long... ids) {
    ByteBuffer value = ByteBuffer.allocate(ids.length * Long.BYTES);
    value.asLongBuffer().put(ids);
    return value.array();
  }
}
