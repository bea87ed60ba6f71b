package dev.keelson.server.node.net;

import dev.keelson.protocol.Hello;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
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

  private static final Executor LATER =
      CompletableFuture.delayedExecutor(PATIENCE_MILLIS, TimeUnit.MILLISECONDS, Runnable::run);

  private final Acceptor acceptor;
  private final Hello.Namesake own;
  private final Supplier<String> address;
  private final CompletableFuture<UnusableFolderException> refusal = new CompletableFuture<>();

  CloneDetector(Acceptor acceptor, Hello.Namesake own, Supplier<String> address) {
    this.acceptor = acceptor;
    this.own = own;
    this.address = address;
  }

  /** Makes one call before the port opens, so that a copy serves nobody if its original answers. */
  void checkAtStart() throws IOException {
    call(0).completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS).join();
    if (refusal.isDone()) {
      throw refusal.join();
    }
  }

  /** Calls until this node answers, in whichever process. The original may be paused or cut off. */
  void watch(Consumer<Throwable> halt) {
    var _ = refusal.thenAccept(halt);
    callUntilAnswered(0);
  }

  private void callUntilAnswered(int failures) {
    var _ =
        call(failures)
            .thenAccept(
                answered -> {
                  if (!answered && !acceptor.isClosed()) {
                    LATER.execute(() -> callUntilAnswered(failures + 1));
                  }
                });
  }

  private CompletableFuture<Boolean> call(int failures) {
    return acceptor
        .callNamesake(own, address.get(), failures)
        .thenApply(answer -> answer.filter(this::judge).isPresent());
  }

  /** Returns whether it was this node that answered, and refuses to go on if in another process. */
  private boolean judge(Hello.Namesake other) {
    if (other.node() != own.node() || other.database() != own.database()) {
      return false;
    } else if (other.run() != own.run()) {
      refusal.complete(
          new UnusableFolderException(
              ("node %d of this database is already running at %s, so this is a copy of it."
                      + " Stop this one, or use `keelson add-node` to make another node")
                  .formatted(own.node(), address.get())));
    }
    return true;
  }
}
