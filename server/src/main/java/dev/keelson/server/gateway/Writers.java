package dev.keelson.server.gateway;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Version;
import dev.keelson.server.gateway.commit.Writer;
import dev.keelson.server.gateway.session.Backlogs;
import dev.keelson.server.gateway.session.Session;
import dev.keelson.server.gateway.session.Sessions;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins the commit path to the sessions, their reservations and the forwarder. */
final class Writers {
  private final Sessions sessions;
  private final Forwarder forwarder;

  private final IdentityHashMap<Session, Writer> bySession = new IdentityHashMap<>();

  Writers(Sessions sessions, Forwarder forwarder) {
    this.sessions = sessions;
    this.forwarder = forwarder;
  }

  Writer of(Session session) {
    return bySession.computeIfAbsent(session, OfSession::new);
  }

  /**
   * Those of all open sessions but the site nodes', which would drop their workstations to move.
   */
  List<Writer> all() {
    return sessions.all().stream()
        .filter(session -> session.open && !session.isSite)
        .map(this::of)
        .toList();
  }

  /** Whether it has lately asked for more than to be kept alive. */
  static boolean isActive(Writer writer, long now) {
    return sessionOf(writer) instanceof Session session && Backlogs.isActive(session, now);
  }

  static @Nullable Session sessionOf(@Nullable Writer writer) {
    return writer instanceof OfSession own ? own.session : null;
  }

  void forgetClosed() {
    bySession.keySet().removeIf(session -> session.closed);
  }

  private static boolean isAmong(List<Version> versions, long id) {
    for (Version version : versions) {
      if (version.id() == id) {
        return true;
      }
    }
    return false;
  }

  private final class OfSession extends Writer {
    private final Session session;

    OfSession(Session session) {
      this.session = session;
    }

    @Override
    protected String name() {
      return session.name;
    }

    @Override
    protected boolean isClosed() {
      return session.closed;
    }

    /** The rerun will read what it lost on, so those values come along. */
    @Override
    protected void answer(long call, Reply reply) {
      if (reply instanceof Reply.Conflict conflict) {
        sessions.answer(session, call, reply, id -> isAmong(conflict.newer(), id));
      } else {
        sessions.answer(session, call, reply);
      }
    }

    @Override
    protected void tell(Reply news) {
      sessions.tell(session, news);
    }

    @Override
    protected void releaseCredit(long call) {
      session.link.releaseCredit(call);
    }

    @Override
    protected void release(long reservation) {
      forwarder.release(session, reservation);
    }

    @Override
    protected void resolve(TxId id, BooleanSupplier isAbandoned, Consumer<Reply> then) {
      forwarder.forward(session.link.principal(), new Request.Resolve(id), isAbandoned, then);
    }
  }
}
