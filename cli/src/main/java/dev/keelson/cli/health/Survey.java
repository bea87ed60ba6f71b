package dev.keelson.cli.health;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.server.node.health.Health;
import dev.keelson.server.node.health.PollAnswer;
import dev.keelson.server.node.health.StatusPoll;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Polls a cluster's nodes with an operator's credentials. */
public final class Survey implements AutoCloseable {
  private final Admin admin;
  private final StatusPoll poll;
  private final Duration patience;

  /**
   * A process's first call also loads its codecs and TLS, and takes some twenty times as long as a
   * later one. On a busy machine that can use up the patience, which says nothing of the node.
   */
  private volatile boolean mayBeStarting = true;

  public Survey(ClientOptions options) {
    admin = Admin.connect(impatient(options));
    patience = impatient(options).timeout();
    poll = new StatusPoll(options.addresses());
  }

  /** With a timeout short enough that one frozen node does not hold up a report. */
  public static ClientOptions impatient(ClientOptions options) {
    return options.withTimeout(Collections.min(List.of(options.timeout(), StatusPoll.PATIENCE)));
  }

  /**
   * The cluster's health now.
   *
   * @throws AccessDeniedException if no node answers and one refuses the credentials
   */
  public Health take() {
    List<AccessDeniedException> refusals = Collections.synchronizedList(new ArrayList<>());
    List<PollAnswer> answers = poll.take(address -> askFairly(address, refusals));
    mayBeStarting = false;
    if (!refusals.isEmpty() && answers.stream().allMatch(PollAnswer.None.class::isInstance)) {
      throw refusals.getFirst();
    }
    return Health.of(answers);
  }

  /** Asks again if the time ran out before any node's quick answer had shown this process ready. */
  private PollAnswer askFairly(String address, List<AccessDeniedException> refusals) {
    long began = System.nanoTime();
    PollAnswer answer = ask(address, refusals);
    boolean wasSlow = System.nanoTime() - began > patience.toNanos() / 2;
    if (answer instanceof PollAnswer.Given && !wasSlow) {
      mayBeStarting = false;
    }
    return answer instanceof PollAnswer.None && wasSlow && mayBeStarting
        ? ask(address, refusals)
        : answer;
  }

  private PollAnswer ask(String address, List<AccessDeniedException> refusals) {
    try {
      return new PollAnswer.Given(address, admin.status(address));
    } catch (KeelsonException e) {
      if (e instanceof AccessDeniedException refusal) {
        refusals.add(refusal);
      }
      String reason = String.valueOf(e.getMessage()).replace(address + ": ", "");
      return new PollAnswer.None(address, reason);
    }
  }

  @Override
  public void close() {
    admin.close();
  }
}
