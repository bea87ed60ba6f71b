package dev.keelson.server.core;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.server.host.Host;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.wire.Batch;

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
