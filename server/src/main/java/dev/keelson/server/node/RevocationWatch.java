package dev.keelson.server.node;

import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.host.RevocationSources;
import dev.keelson.server.node.loop.AgentRunner;
import dev.keelson.server.node.loop.Background;
import dev.keelson.server.node.net.Addresses;
import dev.keelson.server.node.net.Network;
import dev.keelson.server.node.net.StatusCall;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** Asks the node's {@link RevocationSources}, and tells its core what they say. */
final class RevocationWatch {
  /** The time between two rounds, and how long a round waits. */
  private static final Duration PERIOD = Duration.ofSeconds(2);

  /** The longest backoff, in rounds. A power of two. */
  private static final int MOST_ROUNDS = 256;

  /** By address, for how many rounds it has shown a certificate that this node does not trust. */
  private final Map<String, Integer> untrusted = new ConcurrentHashMap<>();

  private final Network.Settings port;
  private final AgentRunner core;
  private final NodeLogic logic;
  private final HeardNamesFile heard;

  private RevocationWatch(
      Network.Settings port, AgentRunner core, NodeLogic logic, HeardNamesFile heard) {
    this.heard = heard;
    this.port = port;
    this.core = core;
    this.logic = logic;
  }

  /**
   * Waits for the first round, so that a node knows of what it missed before it opens its port.
   * Call it before the core runs. Without TLS a name proves nothing, and nobody is asked.
   */
  static void start(Network.Settings port, AgentRunner core, NodeLogic logic, Path dataFolder) {
    if (port.tls() != null) {
      var heard = new HeardNamesFile(dataFolder);
      var earlier = new Reply.RevokedNames(heard.names());
      if (!earlier.names().isEmpty()) {
        core.submit(() -> logic.onRevokedByOriginal(earlier));
      }
      var watch = new RevocationWatch(port, core, logic, heard);
      long endNanos = System.nanoTime() + PERIOD.toNanos();
      for (CompletableFuture<Void> source : watch.round()) {
        source.completeOnTimeout(null, endNanos - System.nanoTime(), TimeUnit.NANOSECONDS).join();
      }
      core.every(PERIOD, watch::round);
    }
  }

  /** Each completes once its source has answered, or has failed at all its addresses. */
  private List<CompletableFuture<Void>> round() {
    RevocationSources sources = logic.revocationSources();
    String own = Credentials.Subject.ofNode(port.node()).name();
    return List.of(
        ask(
            sources.peers(),
            (peer, answer) -> {
              if (answer.names().contains(own)) {
                core.submit(() -> logic.onRevokedByPeer(peer, answer.era()));
              }
            }),
        ask(
            sources.originals(),
            (_, answer) -> {
              heard.add(answer.names());
              core.submit(() -> logic.onRevokedByOriginal(answer));
            }));
  }

  /** Backs off from a node of another authority, which logs a warning for each call. */
  private boolean isDue(String address) {
    Integer rounds = untrusted.computeIfPresent(address, (_, before) -> before + 1);
    return rounds == null || Integer.bitCount(rounds) == 1 || rounds % MOST_ROUNDS == 0;
  }

  private CompletableFuture<Void> ask(
      RevocationSources.Source source, BiConsumer<String, Reply.RevokedNames> then) {
    var request = new Request.Admin.RevokedNames(source.databases());
    var done = new CompletableFuture<Void>();
    List<String> due =
        source.addresses().stream()
            .filter(Addresses::isValid)
            .distinct()
            .filter(this::isDue)
            .toList();
    var unfailed = new AtomicInteger(due.size());
    for (String address : due) {
      Background.start(
          () -> {
            if (call(address, request, then) || unfailed.decrementAndGet() == 0) {
              done.complete(null);
            }
          });
    }
    return due.isEmpty() ? CompletableFuture.completedFuture(null) : done;
  }

  /** Returns whether it was answered. */
  private boolean call(
      String address,
      Request.Admin.RevokedNames request,
      BiConsumer<String, Reply.RevokedNames> then) {
    try {
      Map.Entry<String, Reply.RevokedNames> answer =
          StatusCall.connect(
              port,
              address,
              PERIOD,
              node -> Map.entry(node.name(), node.ask(request, Reply.RevokedNames.class)));
      untrusted.remove(address);
      then.accept(answer.getKey(), answer.getValue());
      return true;
    } catch (IOException e) {
      if (e.getCause() instanceof CertificateException) {
        untrusted.putIfAbsent(address, 1);
      } else if (e instanceof ConnectException) {
        untrusted.remove(address);
      }
      return false;
    }
  }
}
