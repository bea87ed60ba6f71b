package dev.keelson.server.gateway;

import dev.keelson.protocol.Answer;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.wire.Principal;

final class TestSessions {
  private TestSessions() {}

  /** A session whose answers go nowhere. */
  static Session unheard(int number) {
    ClientLink link =
        new ClientLink() {
          @Override
          public Principal principal() {
            return new Principal("ann", Principal.Role.READER);
          }

          @Override
          public void send(Answer answer) {}

          @Override
          public void close() {}
        };
    return new Session(number, link, 0);
  }
}
