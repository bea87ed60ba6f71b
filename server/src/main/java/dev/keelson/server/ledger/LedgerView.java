package dev.keelson.server.ledger;

import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The ledger at one agent's place in the feed. The core has one, and so has each gateway, which the
 * core sends the same batches. A gateway's also has the recent changes.
 */
public class LedgerView {
  /** Follows the feed. The ledger already holds what is being reported. */
  public interface Listener {
    default void onDecision(Decision decision) {}

    /** A whole batch has been applied, and its decisions reported. */
    default void onBatch(Batch batch) {}

    /** The topology has changed. */
    default void onRearranged() {}

    /** A restore has begun, or the database has been promoted, so it serves other clients. */
    default void onAudienceChanged() {}

    /** A snapshot has replaced the ledger, so decisions after this number were missed. */
    default void onGap(long lastNumber) {}
  }

  private final @Nullable ChangeLog changes;
  private final List<Listener> listeners = new ArrayList<>();
  private Ledger ledger =
      new Ledger(Ledger.Image.founded(0, new Topology(List.of(), List.of(), 0)));

  private List<Topology.Node> listedNodes = List.of();
  private List<Integer> members = List.of();

  /** A view of no database yet, which will remember this many changes, a power of two. */
  public LedgerView(int rememberedChanges) {
    changes = new ChangeLog(rememberedChanges, 0);
  }

  /** One that remembers no changes. */
  LedgerView() {
    changes = null;
  }

  public final void subscribe(Listener listener) {
    listeners.add(listener);
  }

  /** The ledger as of the last applied entry. A snapshot replaces it, so do not keep it. */
  public final Ledger ledger() {
    return ledger;
  }

  public final ChangeLog changes() {
    return Objects.requireNonNull(changes);
  }

  public final long identity() {
    return ledger.identity();
  }

  /** The nodes of the second site. */
  public final List<Integer> mirrors() {
    Topology topology = ledger.topology();
    return topology.hasMirrors()
        ? topology.mirrorNodes().stream().map(Topology.Node::id).toList()
        : List.of();
  }

  /** The nodes of both sites. */
  public final List<Integer> everyMember() {
    return ledger.topology().everyNode().stream().map(Topology.Node::id).toList();
  }

  /** The nodes of the main site. Every read index asks, so the list is kept. */
  @SuppressWarnings("ReferenceEquality")
  public final List<Integer> members() {
    List<Topology.Node> nodes = ledger.topology().nodes();
    if (nodes != listedNodes) {
      listedNodes = nodes;
      members = nodes.stream().map(Topology.Node::id).toList();
    }
    return members;
  }

  public final void apply(Batch batch) {
    for (Command command : batch.commands()) {
      if (command instanceof Command.Commit commit) {
        if (changes != null) {
          changes.expect(commit.written());
        }
        ledger.expect(commit);
      }
    }
    ledger.advanceTo(batch.timeMillis());
    boolean rearranged = false;
    for (int place = 0; place < batch.commands().size(); place++) {
      Command command = batch.commands().get(place);
      ledger.apply(command);
      if (command instanceof Command.Commit commit) {
        Decision decision = Decision.at(batch, place, ledger.commitNumber());
        if (changes != null) {
          changes.add(commit, decision.number());
        }
        for (int i = 0; i < listeners.size(); i++) {
          listeners.get(i).onDecision(decision);
        }
      } else if (command instanceof Command.Restoring || command instanceof Command.Promote) {
        listeners.forEach(Listener::onAudienceChanged);
      }
      rearranged |= command instanceof Command.Rearrange;
    }
    for (Listener listener : listeners) {
      listener.onBatch(batch);
    }
    if (rearranged) {
      listeners.forEach(Listener::onRearranged);
    }
  }

  /** Jumps to a later state of the ledger, which becomes this view's own. */
  public final void skipTo(Ledger later) {
    long lastNumber = ledger.commitNumber();
    ledger = later;
    if (changes != null) {
      changes.skipTo(ledger.commitNumber());
    }
    listeners.forEach(listener -> listener.onGap(lastNumber));
    listeners.forEach(Listener::onRearranged);
  }
}
