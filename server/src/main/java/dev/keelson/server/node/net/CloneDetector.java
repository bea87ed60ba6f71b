package dev.keelson.server.node.net;

import dev.keelson.protocol.Hello;
import dev.keelson.server.limits.NetworkLimits;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.loop.Background;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Finds out whether this process is the node that it takes itself for, or runs on a copy of that
 * node's folder. No file can tell, since a copy has the same files. So the process calls the
 * address at which the cluster knows the node: whoever answers there is the node.
 */
final class CloneDetector {
  /** How long a starting node waits for its first call, and the pause before each later one. */
  private static final long PATIENCE_MILLIS = 1000;

  private final Acceptor acceptor;
  private final Hello.Namesake own;
  private final Supplier<String> address;

  CloneDetector(Acceptor acceptor, Hello.Namesake own, Supplier<String> address) {
    this.acceptor = acceptor;
    this.own = own;
    this.address = address;
  }

  /** Makes one call before the port opens, so that a copy serves nobody if its original answers. */
  void checkAtStart() throws IOException {
    judge(call(0, PATIENCE_MILLIS));
  }

  /** Calls until this node answers, in whichever process. The original may be paused or cut off. */
  void watch(Consumer<Throwable> halt) {
    Background.start(
        () -> {
          try {
            long patienceMillis = NetworkLimits.DIAL_PATIENCE.toMillis();
            for (int failures = 0;
                !acceptor.isClosed() && !judge(call(failures, patienceMillis));
                failures++) {
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PATIENCE_MILLIS));
            }
          } catch (UnusableFolderException copy) {
            halt.accept(copy);
          }
        });
  }

  private Optional<Hello.Namesake> call(int failures, long patienceMillis) {
    return acceptor
        .callNamesake(own, address.get(), failures)
        .completeOnTimeout(Optional.empty(), patienceMillis, TimeUnit.MILLISECONDS)
        .join();
  }

  /** Returns whether it was this node that answered, and throws if that was in another process. */
  private boolean judge(Optional<Hello.Namesake> answer) throws UnusableFolderException {
    if (!(answer.orElse(null) instanceof Hello.Namesake other)
        || other.node() != own.node()
        || other.database() != own.database()) {
      return false;
    } else if (other.run() != own.run()) {
      throw new UnusableFolderException(
          ("node %d of this database is already running at %s, so this is a copy of it."
                  + " Stop this one, or use `keelson add-node` to make another node")
              .formatted(own.node(), address.get()));
    }
    return true;
  }
}
