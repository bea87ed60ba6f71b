package dev.keelson.cli.health;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.protocol.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Asks some nodes for their status, and then the other members that those name. */
public final class Survey implements AutoCloseable {
  /** A frozen node delays a survey by this much at most. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final int ASKED_AT_ONCE = 64;

  private final Admin admin;
  private final Set<String> known;

  public Survey(ClientOptions options) {
    admin =
        Admin.connect(options.withTimeout(Collections.min(List.of(options.timeout(), PATIENCE))));
    known = new LinkedHashSet<>(options.addresses());
  }

  /**
   * The cluster's health now.
   *
   * @throws AccessDeniedException if no node answers and one refuses the credentials
   */
  public Health take() {
    List<AccessDeniedException> refusals = Collections.synchronizedList(new ArrayList<>());
    List<Answer> answers = new ArrayList<>(askAll(known.stream(), refusals));
    List<String> members =
        Health.newestView(answers).stream()
            .flatMap(view -> view.members().stream())
            .map(NodeStatus.Member::address)
            .toList();
    answers.addAll(askAll(members.stream().filter(known::add), refusals));
    if (!refusals.isEmpty() && answers.stream().allMatch(Answer.None.class::isInstance)) {
      throw refusals.getFirst();
    }
    return Health.of(answers);
  }

  private List<Answer> askAll(Stream<String> addresses, List<AccessDeniedException> refusals) {
    return addresses
        .gather(Gatherers.mapConcurrent(ASKED_AT_ONCE, address -> ask(address, refusals)))
        .toList();
  }

  private Answer ask(String address, List<AccessDeniedException> refusals) {
    try {
      return new Answer.Given(address, admin.status(address));
    } catch (KeelsonException e) {
      if (e instanceof AccessDeniedException refusal) {
        refusals.add(refusal);
      }
      String reason = String.valueOf(e.getMessage()).replace(address + ": ", "");
      return new Answer.None(address, reason);
    }
  }

  @Override
  public void close() {
    admin.close();
  }
}
