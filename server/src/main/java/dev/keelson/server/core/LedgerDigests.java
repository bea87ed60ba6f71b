package dev.keelson.server.core;

import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.PeerMessage.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that all nodes build the same ledger from the log, as two releases might not. Each takes a
 * digest after the first batch of every period on the log's clock, and the voters send theirs to
 * all. A node halts if a majority of the voters agree on another digest than its own. If they agree
 * on none, the status names the nodes that differ.
 */
final class LedgerDigests implements LedgerView.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerDigests.class);

  /** All releases must agree on it. */
  private static final long PERIOD_MILLIS = 5000;

  /** How many periods a node may lag and still be compared. */
  private static final int KEPT_PERIODS = 16;

  private final CoreContext context;
  private final Raft raft;
  private final LedgerView feed;

  /** By the batch's time, and then by node. */
  private final NavigableMap<Long, Map<Integer, Digest>> digests = new TreeMap<>();

  private long period;
  private boolean computing;
  private long judgedMillis;
  private List<Integer> undecided = List.of();

  LedgerDigests(CoreContext context, Raft raft, LedgerView feed) {
    this.context = context;
    this.raft = raft;
    this.feed = feed;
    this.period = feed.ledger().timeMillis() / PERIOD_MILLIS;
  }

  @Override
  public void onGap(long lastNumber) {
    period = feed.ledger().timeMillis() / PERIOD_MILLIS;
  }

  @Override
  public void onBatch(Batch batch) {
    long before = period;
    period = batch.timeMillis() / PERIOD_MILLIS;
    if (period != before && !computing) {
      computing = true;
      Ledger ledger = feed.ledger();
      long identity = ledger.identity();
      long epoch = ledger.epoch();
      LongSupplier checksum = ledger.checksum();
      context
          .host()
          .read(
              () -> new Digest(identity, epoch, batch.timeMillis(), checksum.getAsLong()),
              this::onOwn);
    }
  }

  void onDigest(int from, Digest digest) {
    if (digest.identity() == feed.identity()) {
      Map<Integer, Digest> byNode = digests.computeIfAbsent(digest.millis(), _ -> new HashMap<>());
      byNode.put(from, digest);
      if (digests.size() > KEPT_PERIODS) {
        digests.pollFirstEntry();
      }
      if (byNode.get(context.node()) instanceof Digest own && own.millis() >= judgedMillis) {
        judge(own, byNode);
      }
    }
  }

  /** For the node's status. */
  List<String> waiting() {
    return undecided.isEmpty()
        ? List.of()
        : List.of(
            "has another ledger than nodes " + undecided + ", and no majority says which is right");
  }

  private void onOwn(Digest own) {
    computing = false;
    if (raft.voters().contains(context.node())) {
      feed.everyMember().stream()
          .filter(node -> node != context.node())
          .forEach(node -> context.send(node, own));
    }
    onDigest(context.node(), own);
  }

  /** A digest of another epoch is of another history, which Raft deals with (I10). */
  private void judge(Digest own, Map<Integer, Digest> byNode) {
    Map<Long, List<Integer>> votersByChecksum = new TreeMap<>();
    for (int voter : raft.voters()) {
      if (byNode.get(voter) instanceof Digest digest && digest.epoch() == own.epoch()) {
        votersByChecksum.computeIfAbsent(digest.checksum(), _ -> new ArrayList<>()).add(voter);
      }
    }
    int majority = raft.voters().size() / 2 + 1;
    List<Integer> alike = votersByChecksum.remove(own.checksum());
    for (List<Integer> others : votersByChecksum.values()) {
      if (others.size() >= majority) {
        String why =
            ("This node's ledger differs from that of nodes %s. If every shard is served without"
                    + " it, move its data folder away, and start it with their release. If not, the"
                    + " folder may be a last copy: keep it, and restore a backup or run `keelson salvage`")
                .formatted(others);
        context.host().quarantine(why); // Or each restart would serve it for another period.
        throw new IllegalStateException(why);
      }
    }
    List<Integer> differing = votersByChecksum.values().stream().flatMap(List::stream).toList();
    if (alike != null && alike.size() >= majority) {
      context.count(Counter.LEDGER_CHECKS, own.millis() > judgedMillis ? 1 : 0);
      judgedMillis = own.millis();
      undecided = List.of();
    } else if (!differing.isEmpty() && !differing.equals(undecided)) {
      LOG.error("Node {} has another ledger than nodes {}", context.node(), differing);
      undecided = differing;
    }
  }
}
