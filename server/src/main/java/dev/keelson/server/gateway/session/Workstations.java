package dev.keelson.server.gateway.session;

import dev.keelson.protocol.Request;
import dev.keelson.protocol.SessionList;
import dev.keelson.protocol.Usage;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Period;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/** Lists the open sessions for operators, each with the usage that its client last reported. */
public final class Workstations {
  /** A busy client reports every 5 to 7 s, and an idle one not at all. */
  private static final long USAGE_LIFE_MICROS = 8_000_000;

  private static final long LISTING_MICROS = 1_000_000;

  private record Reported(Usage usage, long micros) {}

  private final AgentContext context;
  private final Sessions sessions;
  private final Int2ObjectOpenHashMap<Reported> bySession = new Int2ObjectOpenHashMap<>();
  private final Period listing = new Period(LISTING_MICROS);
  private List<SessionList.Workstation> listed = List.of();
  private long listedTurnover;

  public Workstations(AgentContext context, Sessions sessions) {
    this.context = context;
    this.sessions = sessions;
  }

  public void onHeartbeat(Session session, Request.Heartbeat heartbeat) {
    if (heartbeat.usage() instanceof Usage usage) {
      bySession.put(session.number, new Reported(usage, context.now()));
    }
  }

  /** It has exactly the open sessions, but their usage may be a moment old. */
  public List<SessionList.Workstation> list() {
    long now = context.now();
    if (listing.isDue(now) || listedTurnover != sessions.turnover()) {
      listedTurnover = sessions.turnover();
      bySession.values().removeIf(last -> now - last.micros > USAGE_LIFE_MICROS);
      listed = sessions.all().stream().filter(session -> session.open).map(this::describe).toList();
    }
    return listed;
  }

  private SessionList.Workstation describe(Session session) {
    return new SessionList.Workstation(
        session.name,
        session.link.address(),
        session.link.release(),
        context.node(),
        bySession.get(session.number) instanceof Reported last ? last.usage : Usage.IDLE);
  }
}
