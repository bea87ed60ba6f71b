package dev.keelson.client.internal.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A session whose every answer and timer is given by hand, on the test's one thread. */
class SessionTest {
  private static final List<String> NODES = List.of("a:1");
  private static final long IDENTITY = 7;
  private static final long PAGE = 10;

  private final ManualPlatform platform = new ManualPlatform();
  private final List<ManualPlatform.ManualLink> links = platform.links;
  private final Cache cache = new Cache(1 << 20);
  private final Session session = new Session(platform, ClientOptions.of("a:1"), cache);

  @Test
  void aCallWaitsUntilTheSessionIsOpen() {
    Exchange sync = submit(Request.Sync.PLAIN);
    assertThat(sync.sent).isFalse();
    welcome(IDENTITY, true);
    assertThat(sync.sent).isTrue();
  }

  @Test
  void aCallThatTimedOutInTheQueueIsNeverSent() {
    Exchange sync = submit(Request.Sync.PLAIN);
    assertThat(session.await(sync, 0)).isNull();
    welcome(IDENTITY, true);
    assertThat(sync.sent).isFalse();
  }

  @Test
  void anOutdatedClientFailsAtOnceAndAsksAgainOnlyForALaterCall() {
    Exchange first = submit(Request.Sync.PLAIN);
    answer(Request.Open.class, new Reply.Refused(Reply.Reason.OUTDATED, "Upgrade"));
    assertThat(first.failure.get()).isInstanceOf(AccessDeniedException.class).hasMessage("Upgrade");
    platform.advance(30_000_000_000L);
    assertThat(submit(Request.Sync.PLAIN).failure.get()).hasMessage("Upgrade");
    platform.advance(600_000_000_000L);
    assertThat(links).hasSize(1);

    Exchange later = submit(Request.Sync.PLAIN);
    welcome(IDENTITY, true);
    assertThat(later.sent).isTrue();
  }

  @Test
  void aNameServerThatDoesNotAnswerIsToldFromANodeThatDoesNot() {
    Session other = new Session(platform, ClientOptions.of("unresolved:1"), new Cache(1 << 20));
    other.submit(null, Request.Sync.PLAIN, null);
    submit(Request.Sync.PLAIN);
    platform.advance(60_000_000_000L);
    assertThat(other.trouble()).isEqualTo("unresolved:1: its name did not resolve in time");
    assertThat(session.trouble()).isEqualTo("a:1: " + Liveness.FELL_SILENT);
  }

  @Test
  void aClosedSessionTakesNoCalls() {
    session.close();
    assertThatThrownBy(() -> submit(Request.Sync.PLAIN)).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aConnectionThatWasLeftHasNoMoreSay() {
    open();
    var left = links.getLast();
    reconnect();
    welcome(IDENTITY, true);
    left.listener().onAnswer(new Answer(0, changes(9), Reply.DONE));
    assertThat(cache.through()).isEqualTo(5);
    left.listener().onClosed("late", false);
    assertThat(session.isOpen()).isTrue();
  }

  @Test
  void changesBeforeTheWelcomeDoNotMoveTheCache() {
    open();
    reconnect();
    links.getLast().listener().onAnswer(new Answer(0, changes(9), Reply.DONE));
    assertThat(cache.through()).isEqualTo(5);
  }

  @Test
  void aCacheFromAnotherHistoryOfTheSameDatabaseIsGivenUp() {
    open();
    reconnect();
    welcome(IDENTITY, false);
    assertThat(cache.isVoid()).isTrue();
  }

  @Test
  void aCacheOfAnotherDatabaseIsGivenUpWhateverTheGatewaySays() {
    open();
    reconnect();
    welcome(IDENTITY + 1, true);
    assertThat(cache.isVoid()).isTrue();
  }

  @Test
  void aPageIsNotForgottenWhileItIsBeingFetched() {
    open();
    PageQuery query = new PageQuery(PAGE, -1, 1, true);
    submit(new Request.Fetch(5, List.of(query)));
    cache.updates.install(
        5, new Cache.Ask(query, null), new PageImage(PAGE, List.of(), true, List.of()));
    submit(Request.Sync.PLAIN);
    assertThat(links.getLast().calls()).noneMatch(call -> call.request() instanceof Request.Forget);

    answer(Request.Fetch.class, new Reply.Pages(0, List.of()));
    submit(Request.Sync.PLAIN);
    assertThat(links.getLast().calls()).anyMatch(call -> call.request() instanceof Request.Forget);
  }

  private Exchange submit(Request request) {
    return session.submit(cache, request, null);
  }

  private void open() {
    submit(Request.Sync.PLAIN);
    welcome(IDENTITY, true);
  }

  private void reconnect() {
    links.getLast().listener().onClosed("cut", false);
    platform.advance(10_000_000);
  }

  private void welcome(long identity, boolean trusted) {
    answer(Request.Open.class, new Reply.Welcome(identity, trusted, NODES));
  }

  private void answer(Class<? extends Request> kind, Reply reply) {
    links.getLast().answer(kind, changes(5), reply);
  }

  private static Answer.Changes changes(long through) {
    return new Answer.Changes(1, through, List.of());
  }
}
