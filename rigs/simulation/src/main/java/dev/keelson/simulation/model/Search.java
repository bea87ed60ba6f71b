package dev.keelson.simulation.model;

import dev.keelson.simulation.model.Group.Campaign;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Visits every state within some bounds, depth first, and checks each. */
public final class Search {
  /**
   * What a search found.
   *
   * @param reformed how many of the states were reached by re-forming the group
   * @param counterexample the steps to a wrong state and what is wrong with it; empty if none
   */
  public record Result(long states, long reformed, List<String> counterexample) {}

  private final Bounds bounds;
  private final Protocol protocol;
  private final LongOpenHashSet seen = new LongOpenHashSet();
  private final List<String> counterexample = new ArrayList<>();
  private long reformed;

  private Search(Bounds bounds, Shortcut shortcut) {
    this.bounds = bounds;
    this.protocol = new Protocol(bounds, shortcut);
  }

  public static Result run(Bounds bounds, Shortcut shortcut) {
    Search search = new Search(bounds, shortcut);
    search.visit(new Group(bounds), "0 leads term 1", 0, 0);
    return new Result(search.seen.size(), search.reformed, search.counterexample.reversed());
  }

  /**
   * Takes the steps described, for a run too long to search for.
   *
   * @return what is wrong in the state that they lead to, or which step is not possible
   */
  public static String replay(Bounds bounds, Shortcut shortcut, List<String> script) {
    Search search = new Search(bounds, shortcut);
    Group group = new Group(bounds);
    for (String line : script) {
      Map<String, Group> possible = new HashMap<>();
      search.protocol.forEachStep(
          group, (next, format, a, b) -> possible.put(format.formatted(a, b), next));
      group = possible.get(line);
      if (group == null) {
        return "not possible: " + line;
      }
    }
    return Objects.requireNonNullElse(search.violation(group), "safe");
  }

  private void visit(Group group, String format, int first, int second) {
    if (!counterexample.isEmpty() || !seen.add(group.fingerprint())) {
      return;
    }
    reformed += format.contains("re-forms") ? 1 : 0;
    String wrong = violation(group);
    if (wrong != null) {
      counterexample.add(wrong);
    } else {
      protocol.forEachStep(group, this::visit);
    }
    if (!counterexample.isEmpty()) {
      counterexample.add(format.formatted(first, second));
    }
  }

  private @Nullable String violation(Group group) {
    for (int number = 1; number <= group.lastCampaign; number++) {
      Campaign early = group.campaigns[number];
      for (int other = 1; other <= group.lastCampaign && early.won(); other++) {
        Campaign late = group.campaigns[other];
        if (other == number || !late.won() || late.term() < early.term()) {
          continue;
        }
        if (late.term() == early.term()) {
          return "term %d has two leaders".formatted(late.term());
        } else if (!Log.startsWith(late.log(), Log.prefix(early.log(), early.commit()))) {
          return "term %d lacks a commit of term %d".formatted(late.term(), early.term());
        } else if (late.commit() > 0 && passesQuorumRead(group, number)) {
          return "a quorum read in term %d misses term %d".formatted(early.term(), late.term());
        }
      }
    }
    return null;
  }

  private boolean passesQuorumRead(Group group, int number) {
    Campaign campaign = group.campaigns[number];
    int changes = group.changesIn(campaign.log());
    return campaign.commit() > 0
        && group.count(r -> r.campaign == number) > 0
        && group.count(changes, r -> r.admitted && r.disk.term() <= campaign.term())
            >= bounds.majority(changes);
  }
}
