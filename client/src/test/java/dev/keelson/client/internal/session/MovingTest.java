package dev.keelson.client.internal.session;

import static dev.keelson.client.internal.session.Liveness.TICK_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.session.ManualPlatform.ManualLink;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a client leaves one gateway for another. */
class MovingTest {
  private static final List<String> NODES = List.of("a:1", "b:1", "c:1");
  private static final Answer.Changes CHANGES = new Answer.Changes(1, 5, List.of());

  private final ManualPlatform platform = new ManualPlatform();
  private final List<ManualLink> links = platform.links;
  private final Cache cache = new Cache(1 << 20);
  private final Session session =
      new Session(platform, ClientOptions.of(NODES.toArray(String[]::new)), cache);
  private ManualLink first;
  private Exchange inFlight;

  @BeforeEach
  void openWithACallInFlight() {
    inFlight = sync();
    first = links.getFirst();
    welcome(first);
  }

  @Test
  void aReferralIsFollowedOnceTheOtherGatewayAnswersAndNoCallWouldBeLost() {
    tell(new Reply.Redirect("b:1", false));
    ManualLink other = links.getLast();
    answerPing(other);
    assertThat(session.isOpen()).isTrue();
    answerSync();
    assertThat(first.closed()).isTrue();
    welcome(other);
    assertThat(session.isOpen()).isTrue();
    assertThat(inFlight.lost).isFalse();
  }

  @Test
  void aClientThatIsNeverIdleHoldsBackItsCallsToFollowAReferral() {
    Exchange later = callWhileDraining();
    answerSync();
    assertThat(first.closed()).isTrue();
    welcome(links.getLast());
    assertThat(later.sent).isTrue();
    assertThat(inFlight.lost || later.lost).isFalse();
  }

  @Test
  void itGoesOnWhereItIsIfTheCallsInFlightTakeLong() {
    Exchange later = callWhileDraining();
    for (int tick = 0; tick < 4; tick++) {
      first.listener().onProgress();
      platform.advance(TICK_NANOS);
    }
    assertThat(later.sent).isTrue();
    assertThat(inFlight.lost).isFalse();
  }

  @Test
  void aReferralWaitsForTheEndOfAReservation() {
    session.leases.addReservation(1);
    tell(new Reply.Redirect("b:1", false));
    answerPing(links.getLast());
    answerSync();
    assertThat(sync().sent).isTrue();
    assertThat(first.closed()).isFalse();

    session.leases.removeReservation(1);
    answerSync();
    assertThat(first.closed()).isTrue();
  }

  @Test
  void aWriterThatAlreadyHoldsBackItsCallsMovesAsSoonAsItIsGranted() {
    answerSync();
    session.leases.addReservation(1);
    session.submit(
        cache,
        new Request.Reserve(1, ObjectSet.EMPTY, ObjectSet.of(64), 0, 100, List.of(), false),
        null);
    tell(new Reply.Redirect("b:1", false));
    answerPing(links.getLast());
    assertThat(sync().sent).isFalse();

    first.answer(Request.Reserve.class, CHANGES, Reply.DONE);
    assertThat(first.closed()).isTrue();
  }

  @Test
  void aReferralToANodeOutOfReachCostsNoSession() {
    answerSync();
    tell(new Reply.Redirect("b:1", false));
    links.getLast().listener().onClosed("refused", false);
    assertThat(session.isOpen()).isTrue();
    assertThat(links).hasSize(2);
  }

  @Test
  void aSecondReferralAtOnceIsFollowedOnlyIfUrgent() {
    answerSync();
    tell(new Reply.Redirect("b:1", false));
    links.getLast().listener().onClosed("refused", false);
    tell(new Reply.Redirect("b:1", false));
    assertThat(links).hasSize(2);
    tell(new Reply.Redirect("b:1", true));
    assertThat(links).hasSize(3);
  }

  @Test
  void aClientThatKeepsBeingReferredStaysLongerEachTimeUpToAMinute() {
    ManualPlatform clock = new ManualPlatform();
    KnownGateways gateways = new KnownGateways(clock, NODES);
    List<Integer> movedAtSeconds = new ArrayList<>();
    for (int second = 0; second < 200; second++) {
      if (gateways.takesReferral(false)) {
        movedAtSeconds.add(second);
      }
      clock.advance(1_000_000_000);
    }

    assertThat(movedAtSeconds).containsExactly(0, 4, 12, 28, 60, 120, 180);
  }

  @Test
  void aClientThatIsSentAwayWorksOnDuringTheHandshake() {
    tell(new Reply.Leave("b:1"));
    assertThat(sync().sent).isTrue();
    answerPing(links.getLast());
    Exchange later = sync();
    assertThat(later.sent).isFalse();
    platform.advance(100_000_000);
    assertThat(inFlight.lost).isTrue();
    welcome(links.getLast());
    assertThat(later.sent).isTrue();
  }

  @Test
  void aClientThatIsSentAwayAndReachesNoOtherNodeStays() {
    tell(new Reply.Leave("b:1"));
    for (int attempt = 1; attempt <= 3; attempt++) {
      links.get(attempt).listener().onClosed("refused", false);
    }
    assertThat(links).hasSize(4);
    assertThat(session.isOpen()).isTrue();
  }

  @Test
  void aSilentGatewayIsLeftAtTheThirdTickIfAnotherAnswers() {
    platform.advance(2 * TICK_NANOS);
    answerPing(links.get(1));
    assertThat(session.isOpen()).isTrue();
    platform.advance(TICK_NANOS);
    assertThat(inFlight.lost).isTrue();
    assertThat(links.get(1).awaits(Request.Open.class)).isTrue();
  }

  @Test
  void aPauseOfTheWholeNetworkCostsNoSession() {
    platform.advance(5 * TICK_NANOS);
    answerPing(links.get(1));
    answerSync();
    assertThat(session.isOpen()).isTrue();
    assertThat(links.get(1).closed()).isTrue();
  }

  @Test
  void aSecondSilentGatewayIsPassedOver() {
    platform.advance(6 * TICK_NANOS);
    assertThat(links).map(ManualLink::address).containsExactlyInAnyOrderElementsOf(NODES);
    assertThat(links.get(2).awaits(Request.Open.class)).isTrue();
  }

  @Test
  void aGatewayThatHasLatelyBeenSlowToAnswerIsNotSuspectedAsSoon() {
    platform.advance(2 * TICK_NANOS);
    answerSync();
    answerPing(first);
    sync();
    platform.advance(3 * TICK_NANOS);
    assertThat(links).hasSize(2);
  }

  @Test
  void afterAnOutageTheFirstNodeThatAnswersIsGivenTimeForAnElection() {
    for (int failed = 0; failed < NODES.size(); failed++) {
      links.getLast().listener().onClosed("refused", false);
      platform.advance(0);
    }
    ManualLink starting = links.getLast();
    for (int tick = 0; tick < 32; tick++) {
      platform.advance(TICK_NANOS);
      if (starting.awaits(Request.Heartbeat.class)) {
        answerPing(starting);
      }
    }
    assertThat(starting.closed()).isFalse();
  }

  @Test
  void closingClosesTheStandbyToo() {
    tell(new Reply.Leave("b:1"));
    session.close();
    assertThat(links).hasSize(2).allMatch(link -> link.closed().get());
  }

  private Exchange callWhileDraining() {
    tell(new Reply.Redirect("b:1", false));
    answerPing(links.getLast());
    platform.advance(TICK_NANOS);
    while (first.awaits(Request.Heartbeat.class)) {
      answerPing(first);
    }
    Exchange later = sync();
    assertThat(later.sent).isFalse();
    return later;
  }

  private Exchange sync() {
    return session.submit(cache, Request.Sync.PLAIN, null);
  }

  private void tell(Reply news) {
    first.listener().onAnswer(new Answer(0, CHANGES, news));
  }

  private void answerSync() {
    first.answer(Request.Sync.class, CHANGES, new Reply.Synced(List.of()));
  }

  private static void answerPing(ManualLink link) {
    link.answer(Request.Heartbeat.class, null, Reply.DONE);
  }

  private static void welcome(ManualLink link) {
    link.answer(Request.Open.class, CHANGES, new Reply.Welcome(7, true, NODES));
  }
}
