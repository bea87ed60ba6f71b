package dev.keelson.client.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.session.ManualPlatform.ManualLink;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a client that has lost its session finds another. */
class DiallingTest {
  private static final long SECOND = 1_000_000_000;
  private static final List<String> NODES =
      IntStream.range(0, 24).mapToObj(node -> "node" + node + ":1").toList();
  private static final Answer.Changes NO_CHANGES = new Answer.Changes(1, 1, List.of());

  private final ManualPlatform platform = new ManualPlatform();
  private final Session session =
      new Session(platform, ClientOptions.of(NODES.getFirst()), new Cache(1 << 20));
  private ManualLink first;

  @BeforeEach
  void openASession() {
    session.submit(null, Request.Sync.PLAIN, null);
    first = platform.links.getFirst();
    welcome(first);
  }

  @Test
  void theLastGatewayIsDialledBesideASilentOne() {
    first.listener().onClosed("reset", false);
    platform.advance(SECOND / 2);
    ManualLink again = platform.links.get(2);
    assertThat(again.address()).isEqualTo(first.address());

    again.answer(Request.Heartbeat.class, null, new Reply.Done());
    welcome(again);
    assertThat(session.isOpen()).isTrue();
    assertThat(openLinks()).containsExactly(again);
  }

  @Test
  void aSlowGatewayThatAnswersFirstIsKept() {
    first.listener().onClosed("reset", false);
    platform.advance(SECOND * 3 / 4);
    assertThat(openLinks()).hasSize(3);

    ManualLink slow = platform.links.get(1);
    slow.answer(Request.Heartbeat.class, null, new Reply.Done());
    platform.links.get(2).answer(Request.Heartbeat.class, null, new Reply.Done());
    welcome(slow);
    assertThat(openLinks()).containsExactly(slow);
  }

  @Test
  void aGatewayThatCouldNotServeIsNotDialledFirst() {
    session.moveOn(0, "it cannot reach a shard");
    platform.advance(2 * SECOND);
    assertThat(platform.links).extracting(ManualLink::address).containsOnlyOnce(first.address());
  }

  @Test
  void aLongSilenceAddsFewDialsAndClosingEndsThem() {
    first.listener().onClosed("reset", false);
    platform.advance(30 * SECOND);
    assertThat(openLinks()).hasSizeBetween(5, 9);
    session.close();
    assertThat(openLinks()).isEmpty();
  }

  @Test
  void aRefusedClientBacksOffUntilItsNextCall() {
    refuseFor(60);
    int before = platform.links.size();
    refuseFor(120);
    assertThat(platform.links.size() - before).isBetween(3, 9);

    Exchange call = session.submit(null, Request.Sync.PLAIN, null);
    refuseFor(1);
    assertThat(call.failure.get()).hasMessageContaining("revoked");

    session.submit(null, Request.Sync.PLAIN, null);
    platform.advance(SECOND / 2);
    welcome(platform.links.getLast());
    assertThat(session.isOpen()).isTrue();
  }

  private void refuseFor(int seconds) {
    for (int step = 0; step < 100 * seconds; step++) {
      openLinks().forEach(link -> link.listener().onClosed("revoked", true));
      platform.advance(SECOND / 100);
    }
  }

  private List<ManualLink> openLinks() {
    return platform.links.stream().filter(link -> !link.closed().get()).toList();
  }

  private static void welcome(ManualLink link) {
    link.answer(Request.Open.class, NO_CHANGES, new Reply.Welcome(7, true, NODES));
  }
}
