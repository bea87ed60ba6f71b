package dev.keelson.client.internal.session;

import static dev.keelson.client.internal.session.Liveness.TICK_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.session.ManualPlatform.ManualLink;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client that can reach any sound node renews its locks within their lease. */
class LockKeepAliveTest {
  private static final List<String> NODES =
      IntStream.range(0, 7).mapToObj(node -> "node-" + node + ":1").toList();
  private static final Answer.Changes CHANGES = new Answer.Changes(1, 5, List.of());
  private static final long HOLDER = 42;
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1_000_000_000;
  private static final long WELL_WITHIN_THE_LEASE = 6 * SECOND;

  enum State {
    SOUND,
    SILENT,
    WITHOUT_QUORUM,
    OF_ANOTHER_DATABASE
  }

  private final ManualPlatform platform = new ManualPlatform();
  private final Cache cache = new Cache(1 << 20);
  private final Session session =
      new Session(platform, ClientOptions.of(NODES.toArray(String[]::new)), cache);
  private final Map<String, State> states = new HashMap<>();
  private final IdentityHashMap<ManualLink, Long> connectedNanos = new IdentityHashMap<>();
  private long connectingNanos;

  /** Until then the first link's calls wait behind a large one. */
  private long uploadEndNanos;

  private long renewedNanos;
  private long longestGapNanos;

  @BeforeEach
  void takeALock() {
    session.addParticipant(session.leases::renewsLocks);
    session.leases.renewLocksOf(HOLDER);
    session.submit(cache, Request.Sync.PLAIN, null);
    setAll(State.SOUND);
    run(3 * SECOND);
  }

  @ParameterizedTest
  @EnumSource(names = {"SILENT", "WITHOUT_QUORUM", "OF_ANOTHER_DATABASE"})
  void afterAnOutageWhicheverNodeIsBack(State others) {
    for (String sound : NODES) {
      setAll(State.SILENT);
      run(30 * SECOND);
      setAll(others == State.OF_ANOTHER_DATABASE ? State.SILENT : others);
      states.put(NODES.getFirst(), others);
      states.put(sound, State.SOUND);
      renewedNanos = platform.nanoTime();
      longestGapNanos = 0;
      run(30 * SECOND);
      assertThat(longestGapNanos).as(sound).isLessThan(WELL_WITHIN_THE_LEASE);
    }
  }

  @Test
  void whileOneNodeAfterAnotherIsTheOnlySoundOne() {
    for (String sound : NODES.reversed()) {
      setAll(State.SILENT);
      states.put(sound, State.SOUND);
      renewedNanos = platform.nanoTime();
      run(10 * SECOND);
    }
    assertThat(longestGapNanos).isLessThan(WELL_WITHIN_THE_LEASE);
  }

  /** A new connection takes about five round trips to renew, here of 250 ms and of 750 ms. */
  @ParameterizedTest
  @ValueSource(ints = {1250, 3750})
  void behindOneUploadAfterAnother(int connectingMillis) {
    connectingNanos = connectingMillis * MILLISECOND;
    for (long upload = SECOND; upload < 9 * SECOND; upload += 3 * TICK_NANOS) {
      for (int uploads = 0; uploads < 5; uploads++) {
        uploadEndNanos = platform.nanoTime() + upload;
        run(upload);
      }
      run(10 * SECOND);
      assertThat(longestGapNanos).as("uploads of %d ns", upload).isLessThan(WELL_WITHIN_THE_LEASE);
      assertThat(platform.links).filteredOn(link -> !link.closed().get()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 15})
  void behindAnUploadThatWaitedForASecondConnection(int connectingSeconds) {
    connectingNanos = connectingSeconds * SECOND;
    new Caller(session, 60 * SECOND).prepareUpload(1 << 20);
    run(connectingNanos + TICK_NANOS);
    connectingNanos = 60 * SECOND;
    uploadEndNanos = platform.nanoTime() + 30 * SECOND;
    run(40 * SECOND);

    assertThat(longestGapNanos).isLessThan(WELL_WITHIN_THE_LEASE);
    assertThat(platform.links).filteredOn(link -> !link.closed().get()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"40000, 1", "600000, 3", "50000000, 5"})
  void uploadsWaitBrieflyAndOnceForAConnectionThatStalls(long bytes, int seconds) {
    connectingNanos = 600 * SECOND;
    for (int uploads = 0; uploads < 10; uploads++) {
      new Caller(session, 30 * SECOND).prepareUpload(bytes);
      run(6 * SECOND);
    }

    assertThat(platform.awaitedNanos).isEqualTo(seconds * SECOND);
    assertThat(longestGapNanos).isLessThan(WELL_WITHIN_THE_LEASE);
  }

  @Test
  void anUploadWaitsAgainOnceAStallIsOver() {
    connectingNanos = 5 * SECOND;
    new Caller(session, 30 * SECOND).prepareUpload(40_000);
    run(30 * SECOND);
    new Caller(session, 30 * SECOND).prepareUpload(40_000);

    assertThat(platform.awaitedNanos).isEqualTo(2 * SECOND);
  }

  @Test
  @ExpectedToFail(
      value = "Heartbeats wait behind the upload",
      withExceptions = AssertionError.class)
  void behindAnUploadWhileNoConnectionOpens() {
    connectingNanos = 600 * SECOND;
    new Caller(session, 60 * SECOND).prepareUpload(2 << 20);
    run(5 * SECOND);
    uploadEndNanos = platform.nanoTime() + 18 * SECOND;
    run(18 * SECOND);

    assertThat(longestGapNanos).isLessThan(WELL_WITHIN_THE_LEASE);
  }

  @Test
  void behindADownloadWhileNoConnectionOpens() {
    download(Long.MAX_VALUE);
    assertThat(longestGapNanos).isLessThan(WELL_WITHIN_THE_LEASE);
  }

  @Test
  @ExpectedToFail(
      value = "The new leader's stamps wait behind the download",
      withExceptions = AssertionError.class)
  void behindADownloadAndThroughAnElectionWhileNoConnectionOpens() {
    download(platform.nanoTime() + 2 * SECOND);
    assertThat(longestGapNanos).isLessThan(WELL_WITHIN_THE_LEASE);
  }

  @Test
  void aStampMovesOnWhileBytesArriveAndNotInSilence() {
    Leases leases = new Leases();
    leases.onStamp(new Reply.Stamp(1, 1000), 0, 0);
    leases.onProgress(9 * SECOND);
    leases.onStamp(new Reply.Stamp(1, 1500), SECOND / 2, 20 * SECOND);
    assertThat(leases.stamp()).isEqualTo(new Reply.Stamp(1, 10_000));

    // The log's clock has stood still meanwhile.
    leases.onStamp(new Reply.Stamp(1, 2000), 20 * SECOND, 21 * SECOND);
    assertThat(leases.stamp()).isEqualTo(new Reply.Stamp(1, 2000));
  }

  @Test
  void aSmallUploadOrOneWithoutALockTakesNoSecondConnection() {
    new Caller(session, SECOND).prepareUpload(10_000);
    session.leases.renewLocksOf(0);
    new Caller(session, SECOND).prepareUpload(1 << 20);

    assertThat(platform.links).hasSize(1);
  }

  @Test
  void aSoundGatewayOrNoLockTakesNoSecondConnection() {
    run(30 * SECOND);
    assertThat(platform.links).hasSize(1);
    setAll(State.SILENT);
    run(10 * SECOND);
    session.leases.renewLocksOf(0);
    run(SECOND);
    // Standbys look for a session whether or not there is a lock. DiallingTest bounds them.
    assertThat(platform.links)
        .filteredOn(link -> !link.closed().get() && !(link.listener() instanceof Standby))
        .hasSizeLessThan(2);
  }

  @Test
  void closingEndsEveryAttempt() {
    setAll(State.SILENT);
    run(10 * SECOND);
    session.close();
    assertThat(platform.links).allMatch(link -> link.closed().get());
  }

  /**
   * For 18 s heartbeats arrive and their answers wait. As on a real leader, a stamp from before an
   * election counts for no later than that.
   */
  private void download(long electionNanos) {
    ManualLink link = platform.links.getFirst();
    for (long passed = 0; passed < 18 * SECOND; passed += TICK_NANOS) {
      platform.advance(TICK_NANOS);
      link.listener().onProgress();
      longestGapNanos = Math.max(longestGapNanos, platform.nanoTime() - renewedNanos);
      for (Call call : link.calls()) {
        if (call.request() instanceof Request.Heartbeat heartbeat) {
          long latest = heartbeat.stamp().sequencer() == 1 ? electionNanos : platform.nanoTime();
          long stamped = heartbeat.stamp().logMillis() * MILLISECOND;
          renewedNanos = Math.max(renewedNanos, Math.min(stamped, latest));
        }
      }
    }
  }

  private void setAll(State state) {
    NODES.forEach(node -> states.put(node, state));
  }

  private void run(long nanos) {
    for (long passed = 0; passed < nanos; passed += TICK_NANOS) {
      platform.advance(TICK_NANOS);
      longestGapNanos = Math.max(longestGapNanos, platform.nanoTime() - renewedNanos);
      for (ManualLink link : List.copyOf(platform.links)) {
        long now = platform.nanoTime();
        if (link.equals(platform.links.getFirst()) && now < uploadEndNanos) {
          link.listener().onProgress();
          continue;
        } else if (now < connectedNanos.computeIfAbsent(link, _ -> now + connectingNanos)) {
          continue;
        }
        for (Call call : List.copyOf(link.calls())) {
          if (!link.closed().get()) {
            serve(link, call.request());
          }
        }
      }
    }
  }

  private void serve(ManualLink link, Request request) {
    State state = states.get(link.address());
    if (state == State.SILENT) {
      return;
    }
    if (request instanceof Request.Heartbeat heartbeat) {
      if (heartbeat.lockingClient() == HOLDER && state == State.SOUND) {
        renewedNanos = Math.max(renewedNanos, heartbeat.stamp().logMillis() * MILLISECOND);
      }
      Reply.Stamp now = new Reply.Stamp(1, platform.nanoTime() / MILLISECOND);
      link.answer(Request.Heartbeat.class, null, state == State.SOUND ? now : Reply.Stamp.NONE);
    } else if (state != State.WITHOUT_QUORUM && request instanceof Request.Open) {
      boolean own = state == State.SOUND;
      link.answer(Request.Open.class, CHANGES, new Reply.Welcome(own ? 7 : 8, own, NODES));
    } else if (state == State.SOUND) {
      link.answer(request.getClass(), CHANGES, new Reply.Synced(List.of()));
    }
  }
}
