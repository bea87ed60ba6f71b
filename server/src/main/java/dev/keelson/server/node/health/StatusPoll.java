package dev.keelson.server.node.health;

import dev.keelson.protocol.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Asks some nodes for their status, and then the other members that those name. */
public final class StatusPoll {
  /** How long to wait for one node. */
  public static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final int ASKED_AT_ONCE = 64;

  private final Set<String> known;

  public StatusPoll(Collection<String> addresses) {
    known = new LinkedHashSet<>(addresses);
  }

  /** Calls {@code ask} for each address, on several threads, and remembers the members it finds. */
  public List<PollAnswer> take(Function<String, PollAnswer> ask) {
    List<PollAnswer> answers = new ArrayList<>(askAll(known.stream(), ask));
    List<String> members =
        Health.newestView(answers).stream()
            .flatMap(view -> view.everyMember().stream())
            .map(NodeStatus.Member::address)
            .toList();
    answers.addAll(askAll(members.stream().filter(known::add), ask));
    return answers;
  }

  /** Asks on several threads, and keeps the order. */
  public static <T> List<T> askAll(Stream<String> addresses, Function<String, T> ask) {
    return addresses.gather(Gatherers.mapConcurrent(ASKED_AT_ONCE, ask)).toList();
  }
}
