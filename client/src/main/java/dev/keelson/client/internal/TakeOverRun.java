package dev.keelson.client.internal;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.internal.TakeOverPlan.Objection;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Dialer;
import dev.keelson.client.internal.session.NodeCall;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.MirrorState;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request.Admin;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * One run of a take-over, from an operator's machine. It may stop at any point, and be run again.
 */
public final class TakeOverRun {
  /** Destroyed machines say nothing, and every workstation waits meanwhile. */
  private static final long PATIENCE_NANOS = 2_000_000_000;

  /** Long enough for the nodes to notice that the main site has fallen silent. */
  private static final long SETTLING_NANOS = 5_000_000_000L;

  private static final long PAUSE_NANOS = 200_000_000;

  private final Platform platform;
  private final Dialer dialer;
  private final List<String> given;

  /** By node, where it has answered. */
  private final Map<Integer, String> addresses = new TreeMap<>();

  /** By address, why it did not in the last round. */
  private final Map<String, Reply.Refused> refusals = new TreeMap<>();

  /** The nodes that have answered the last plan, but cannot take part. */
  private final Set<Integer> bystanders = new TreeSet<>();

  private final Set<Integer> gone = new TreeSet<>();

  private List<String> revoked = List.of();
  private List<Areas.Withdrawal> withdrawals = List.of();

  TakeOverRun(Platform platform, Dialer dialer, List<String> given) {
    this.platform = platform;
    this.dialer = dialer;
    this.given = given;
  }

  /** Goes on without these nodes, even if they may have commits that the others lack. */
  public void declareGone(Collection<Integer> nodes) {
    gone.addAll(nodes);
  }

  /** Has the site go on with these in force, although it may have missed them. */
  public void keepOut(List<String> names, List<Areas.Withdrawal> rights) {
    revoked = names;
    withdrawals = rights;
  }

  /** Asks both sites what a take-over would do. It changes nothing. */
  public TakeOverPlan plan() {
    long endNanos = platform.nanoTime() + SETTLING_NANOS;
    while (true) {
      refusals.clear();
      Map<Integer, MirrorState> answers = ask(given, new Admin.DescribeMirror());
      if (TakeOverPlan.speakerAmong(answers.values()).orElse(null) instanceof MirrorState speaker) {
        List<String> others =
            Stream.concat(speaker.site().stream(), speaker.voters().stream())
                .filter(node -> !answers.containsKey(node.node()))
                .map(Admin.Address::address)
                .filter(address -> !address.isEmpty() && !given.contains(address))
                .distinct()
                .toList();
        // A stranger may have taken a lost node's address.
        ask(others, new Admin.DescribeMirror()).values().stream()
            .filter(one -> one.database() == speaker.database())
            .forEach(one -> answers.put(one.node(), one));
      } else if (answers.isEmpty()) {
        refusals.values().stream()
            .filter(refusal -> refusal.reason() == Reply.Reason.DENIED)
            .findAny()
            .ifPresent(
                denial -> {
                  throw new AccessDeniedException(denial.message());
                });
      }
      TakeOverPlan plan = TakeOverPlan.of(answers.values());
      if (plan instanceof TakeOverPlan.Ready ready) {
        bystanders.clear();
        bystanders.addAll(answers.keySet());
        ready.nodes().forEach(one -> bystanders.remove(one.node()));
        plan = unlessAbsentKnowMore(ready);
        plan = TakeOverPlan.unlessMoreWasConfirmed(plan, answers.values(), gone);
      }
      if (!(plan instanceof Objection objection)) {
        return plan;
      } else if (platform.nanoTime() - endNanos > 0) {
        return answers.isEmpty() ? withRefusals(objection.why()) : objection;
      }
      platform.newSignal().await(platform.nanoTime() + PAUSE_NANOS);
    }
  }

  /**
   * Has the nodes leave the main site for good, and then take over from what they hold by then.
   * Returns that plan, or why the take-over is unfinished.
   */
  public TakeOverPlan carryOut(TakeOverPlan.Possible plan) {
    refusals.clear();
    long database = plan.nodes().getFirst().database();
    List<MirrorState> asked = new ArrayList<>(plan.nodes());
    if (plan instanceof TakeOverPlan.Ready ready) {
      asked.addAll(ready.witnesses());
    }
    long term = asked.stream().mapToLong(MirrorState::nextTerm).max().orElseThrow();
    Map<Integer, MirrorState> promised =
        ask(addressesOf(asked), new Admin.LeaveMainSite(database, term));
    TakeOverPlan last = TakeOverPlan.ofSite(List.copyOf(promised.values()));
    last = last instanceof TakeOverPlan.Ready ready ? unlessAbsentKnowMore(ready) : last;
    if (last instanceof TakeOverPlan.Ready ready) {
      List<Integer> voters = ready.witnesses().isEmpty() ? List.of() : numbersOf(ready.nodes());
      var order =
          new Admin.TakeOverAt(
              database, term, ready.candidate().held().index(), revoked, withdrawals, voters);
      if (ask(addressesOf(List.of(ready.candidate())), order).isEmpty()) {
        return withRefusals("The node that was to lead has not confirmed.");
      }
    }
    return last instanceof Objection objection ? withRefusals(objection.why()) : last;
  }

  /** Where these nodes have answered. */
  public List<String> addressesOf(List<MirrorState> nodes) {
    return nodes.stream().map(one -> Objects.requireNonNull(addresses.get(one.node()))).toList();
  }

  /**
   * A confirmed commit is on most mirrors of its shard. Those may be an absent one, and one that
   * has since restarted on an old disk.
   */
  private TakeOverPlan unlessAbsentKnowMore(TakeOverPlan.Ready plan) {
    if (!plan.witnesses().isEmpty()) {
      return unlessOthersAreGivenUp(plan);
    }
    Map<Integer, Boolean> hasCaughtUp = new TreeMap<>();
    plan.nodes().forEach(one -> hasCaughtUp.put(one.node(), one.hasCaughtUp()));
    Set<Integer> absent = new TreeSet<>();
    for (MirrorState.Copies shard : plan.candidate().shards()) {
      long sure =
          shard.nodes().stream().filter(node -> hasCaughtUp.getOrDefault(node, false)).count();
      if (2 * sure <= shard.nodes().size()) {
        shard.nodes().stream().filter(node -> !hasCaughtUp.containsKey(node)).forEach(absent::add);
      }
    }
    absent.removeAll(bystanders);
    absent.removeAll(gone);
    return absent.isEmpty()
        ? plan
        : new Objection(
            ("Start nodes %s first. Others have restarted since they were last up to date, and if"
                    + " one did so on an old disk, only these have commits that were confirmed at"
                    + " both sites. To take that risk, name them in --gone.")
                .formatted(absent));
  }

  /** The others may have confirmed more together, and could make a take-over of their own. */
  private TakeOverPlan unlessOthersAreGivenUp(TakeOverPlan.Ready plan) {
    List<Integer> others =
        plan.candidate().site().stream()
            .map(Admin.Address::node)
            .filter(node -> !numbersOf(plan.nodes()).contains(node))
            .toList();
    return gone.containsAll(others)
        ? plan
        : new Objection(
            ("Only nodes %s can go on from commit %d, and they are no majority, since nodes %s are"
                    + " past it. Start any that is down. Or name nodes %s in --gone, although they"
                    + " may have confirmed later commits.")
                .formatted(
                    numbersOf(plan.nodes()),
                    plan.candidate().held().commit(),
                    numbersOf(plan.witnesses()),
                    others));
  }

  private static List<Integer> numbersOf(List<MirrorState> nodes) {
    return nodes.stream().map(MirrorState::node).toList();
  }

  private Objection withRefusals(String why) {
    return new Objection(
        refusals.values().stream()
            .map(one -> " " + one.message() + ".")
            .reduce(why, String::concat));
  }

  private Map<Integer, MirrorState> ask(List<String> nodes, Admin.OfTakeOver step) {
    List<NodeCall> calls =
        nodes.stream().map(address -> dialer.call(address, step, PATIENCE_NANOS)).toList();
    Map<Integer, MirrorState> answers = new TreeMap<>();
    try {
      for (NodeCall call : calls) {
        if (call.reply() instanceof Reply.Mirror(MirrorState state)) {
          answers.put(state.node(), state);
          addresses.put(state.node(), call.address);
        } else if (call.reply() instanceof Reply.Refused refusal) {
          refusals.put(call.address, refusal);
        }
      }
      return answers;
    } finally {
      calls.forEach(NodeCall::close);
    }
  }
}
