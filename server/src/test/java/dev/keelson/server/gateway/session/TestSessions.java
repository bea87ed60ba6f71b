package dev.keelson.server.gateway.session;

import dev.keelson.protocol.Answer;
import dev.keelson.server.flow.Credits;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.wire.Principal;
import java.util.function.Consumer;

public final class TestSessions {
  private TestSessions() {}

  /** A session whose answers go nowhere. */
  public static Session unheard(int number) {
    return new Session(number, linkTo(_ -> {}), 0);
  }

  /** A session whose answers stay unsent until the test releases their credit. */
  static Session behindASlowSocket(int number, Consumer<Credits.Claim> unsent) {
    return new Session(number, link(_ -> {}, unsent), 0);
  }

  /** A reader's link, whose answers go here. */
  static ClientLink linkTo(Consumer<Answer> answers) {
    return link(answers, Credits.Claim::release);
  }

  private static ClientLink link(Consumer<Answer> answers, Consumer<Credits.Claim> unsent) {
    return new ClientLink() {
      @Override
      public Principal principal() {
        return new Principal("ann", Principal.Role.READER);
      }

      @Override
      public void send(Answer answer) {
        answers.accept(answer);
      }

      @Override
      public void releaseWhenSent(Credits.Claim credit) {
        unsent.accept(credit);
      }

      @Override
      public void close() {}
    };
  }
}
