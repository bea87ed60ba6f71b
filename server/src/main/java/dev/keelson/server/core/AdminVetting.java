package dev.keelson.server.core;

import dev.keelson.protocol.Credentials.Subject;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Reply;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.PeerMessage.AskRevoked;
import dev.keelson.server.wire.PeerMessage.TellRevoked;
import dev.keelson.server.wire.Principal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Says whether an admin may command this node without a quorum. One may not whose name or key is
 * revoked anywhere in this node's log, or in that of a peer which it reaches. A peer's word serves
 * for nothing else, so one that lies can only have the operator use another name.
 */
final class AdminVetting {
  private static final long ASKING_MICROS = 500_000;

  /** An election is over by then, and its nodes need not all ask each other. */
  private static final long ELECTION_MICROS = 1_000_000;

  /** After a start, a command waits this long for the peers that have not answered. */
  private static final long START_MICROS = 2_000_000;

  /** The names that are revoked in a log which ends with this entry. */
  private record Logged(long index, long term, Set<String> names) {}

  private final CoreContext context;
  private final Raft raft;
  private final Feed feed;
  private final Period asking = new Period(ASKING_MICROS);
  private final List<Runnable> waiting = new ArrayList<>();

  /** By peer, what it last said, until this node has caught up with a leader. */
  private final Map<Integer, Set<String>> heard = new HashMap<>();

  private Logged logged = new Logged(-1, 0, Set.of());
  private long askFromMicros = Long.MIN_VALUE;
  private long patienceEndMicros = Long.MAX_VALUE;

  AdminVetting(CoreContext context, Raft raft, Feed feed) {
    this.context = context;
    this.raft = raft;
    this.feed = feed;
  }

  void vet(Principal admin, boolean mayWait, Consumer<Reply> answer) {
    Runnable verdict =
        () ->
            answer.accept(
                isRevoked(admin.name()) || isRevoked(admin.key())
                    ? Ledger.refusalOfRevoked(admin.name())
                    : Reply.DONE);
    if (mayWait && awaitsPeers()) {
      waiting.add(verdict);
    } else {
      verdict.run();
    }
  }

  void tick() {
    long now = context.now();
    patienceEndMicros = Math.min(patienceEndMicros, now + START_MICROS);
    if (isCurrent()) {
      heard.clear();
      askFromMicros = now + ELECTION_MICROS;
      patienceEndMicros = now;
    } else if (mayAsk() && now >= askFromMicros && asking.isDue(now)) {
      for (int peer : peers()) {
        int digest = heard.getOrDefault(peer, Set.of()).hashCode();
        context.send(peer, new AskRevoked(feed.identity(), heard.containsKey(peer), digest));
      }
    }
    if (!waiting.isEmpty() && !awaitsPeers()) {
      waiting.forEach(Runnable::run);
      waiting.clear();
    }
  }

  void onAsk(int from, AskRevoked ask) {
    if (ask.identity() == feed.identity()) {
      Set<String> names = raft.leader() != 0 ? feed.ledger().revoked() : revokedInLog();
      if (!names.contains(nameOf(from)) && !(ask.hasHeard() && ask.digest() == names.hashCode())) {
        context.send(from, new TellRevoked(feed.identity(), List.copyOf(names)));
      }
    }
  }

  void onTold(int from, TellRevoked told) {
    if (told.identity() == feed.identity()) {
      heard.put(from, Set.copyOf(told.names()));
    }
  }

  private boolean isRevoked(String name) {
    Set<String> own = revokedInLog();
    return own.contains(name)
        || heard.entrySet().stream()
            .anyMatch(
                word -> !own.contains(nameOf(word.getKey())) && word.getValue().contains(name));
  }

  /** With no leader, the node cannot tell which of its last entries count. So all of them do. */
  private Set<String> revokedInLog() {
    long index = raft.lastIndex();
    long term = raft.lastTerm();
    if (logged.index != index || logged.term != term) {
      logged = new Logged(index, term, Set.copyOf(feed.ledgerAfter(raft.unapplied()).revoked()));
    }
    return logged.names;
  }

  private boolean awaitsPeers() {
    return context.now() < patienceEndMicros && mayAsk() && !heard.keySet().containsAll(peers());
  }

  private boolean isCurrent() {
    return raft.leader() != 0 && !raft.isRejoining();
  }

  private boolean mayAsk() {
    return feed.ledger().version().includes(FormatVersion.V0_8);
  }

  private List<Integer> peers() {
    return feed.everyMember().stream().filter(node -> node != context.node()).toList();
  }

  private static String nameOf(int node) {
    return Subject.ofNode(node).name();
  }
}
