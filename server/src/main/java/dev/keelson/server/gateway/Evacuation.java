package dev.keelson.server.gateway;

import dev.keelson.protocol.Reply;
import dev.keelson.server.gateway.session.Session;
import dev.keelson.server.gateway.session.Sessions;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.Function;

/**
 * Sends the workstations to other nodes while this one is slow or about to stop. They go a few at a
 * time, since each costs its new gateway a handshake and a check of its cache. One that cannot
 * reach another node comes back, and is served.
 */
final class Evacuation {
  private final AgentContext context;
  private final Sessions sessions;
  private final Function<Session, List<Topology.Node>> refugesFor;
  private final IntSet told = new IntOpenHashSet();

  /** How far apart workstations are told, or 0 while they may stay. */
  private long gapMicros;

  /** By the clock, since a node that lacks CPU has few ticks. */
  private long nextMicros;

  private int turn;

  Evacuation(
      AgentContext context, Sessions sessions, Function<Session, List<Topology.Node>> refugesFor) {
    this.refugesFor = refugesFor;
    this.context = context;
    this.sessions = sessions;
  }

  /** Sends all workstations away over about this long, or with 0 lets them stay. */
  void spreadOver(long micros) {
    if (micros == 0) {
      gapMicros = 0;
      told.clear();
    } else if (gapMicros == 0) {
      gapMicros = Math.clamp(micros / (1 + sessions.all().size()), 1, AgentContext.TICK_MICROS);
      nextMicros = context.now();
    }
  }

  void tick() {
    if (gapMicros == 0 || context.now() < nextMicros) {
      return;
    }
    long due = 1 + (context.now() - nextMicros) / gapMicros;
    nextMicros += due * gapMicros;
    List<Session> next =
        sessions.all().stream()
            .filter(session -> session.open && !told.contains(session.number))
            .limit(due)
            .toList();
    for (Session session : next) {
      List<Topology.Node> refuges = refugesFor.apply(session);
      if (!refuges.isEmpty()) {
        told.add(session.number);
        context.count(Counter.SESSIONS_EVACUATED);
        String address = refuges.get(Math.floorMod(turn++, refuges.size())).address();
        sessions.tell(session, new Reply.Leave(address));
      }
    }
  }
}
