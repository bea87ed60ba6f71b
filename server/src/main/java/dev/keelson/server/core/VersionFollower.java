package dev.keelson.server.core;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.server.host.Host;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.PeerMessage;

/** Keeps the host told of the cluster version, which its disk and its clients follow. */
final class VersionFollower implements LedgerView.Listener {
  private final Host host;
  private final LedgerView feed;
  private FormatVersion told = FormatVersion.OLDEST_WRITTEN;

  VersionFollower(Host host, LedgerView feed) {
    this.host = host;
    this.feed = feed;
    follow();
  }

  /**
   * Halts the node if its leader still writes a version that this build does not. That leader would
   * be sent what it cannot log. Entries from before an upgrade are not the last, and so pass.
   */
  static void checkLeader(PeerMessage.Append append, long identity) {
    if ((identity == 0 || identity == append.identity())
        && !append.entries().isEmpty()
        && append.previousIndex() + append.entries().size() >= append.commitIndex()
        && append.entries().getLast() instanceof LogEntry(long term, LogEntry.Data(byte[] batch))
        && term == append.term()) {
      CoreContext.check(
          Batch.CODEC.versionOf(batch).includes(FormatVersion.OLDEST_WRITTEN),
          "This release cannot join a cluster that runs at version 0.5. Stop all nodes, and start them with this release. Or start this node with 0.6.0 again, and run `keelson upgrade finish` first.");
    }
  }

  @Override
  public void onBatch(Batch batch) {
    follow();
  }

  @Override
  public void onGap(long lastNumber) {
    follow();
  }

  private void follow() {
    if (!told.includes(feed.ledger().version())) {
      told = feed.ledger().version();
      host.useVersion(told);
    }
  }
}
