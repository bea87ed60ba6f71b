package dev.keelson.server.node;

import dev.keelson.protocol.Wire;
import dev.keelson.server.core.NodeImage;
import dev.keelson.server.core.WarmUp;
import dev.keelson.server.node.loop.Background;
import dev.keelson.server.node.net.Tls;
import dev.keelson.server.node.net.Transport;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.WalRecord;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Most of a node's start goes on loading libraries and deriving codecs. This does that on the other
 * cores, ahead of the thread that needs them.
 */
final class Preloading {
  /** The start needs the cores until then. */
  private static final long WARM_UP_DELAY_NANOS = 2_000_000_000L;

  private Preloading() {}

  static void start() {
    inBackground(Tls::preload);
    inBackground(Transport::handlers);
    inBackground(NodeConfig::preload);
    inBackground(Lz4Library::loadAndUnlink);
    inBackground(() -> List.of(WalRecord.CODEC, NodeImage.WithHistory.CODEC, Batch.CODEC));
    inBackground(() -> List.of(Wire.CALL, PeerMessage.CODEC));
    inBackground(
        () -> {
          LockSupport.parkNanos(WARM_UP_DELAY_NANOS);
          return WarmUp.run();
        });
  }

  @SuppressWarnings("ReturnValueIgnored") // Only the loading is wanted.
  private static void inBackground(Supplier<?> classes) {
    Background.threads(Thread.ofPlatform().name("keelson-preload").daemon().factory())
        .newThread(classes::get)
        .start();
  }
}
