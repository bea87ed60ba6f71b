package dev.keelson.client.internal.platform;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Renewable;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * A client's certificate, and its judgement of the nodes'. A revoked node still holds a certificate
 * that the authority signed, so the client sends it nothing before it has the other nodes' word.
 * Its gateway keeps it informed. When it has had none lately, it polls the nodes that it knows.
 */
final class ClientTls {
  private static final int POLLED_NODES = 5;
  private static final long POLL_MILLIS = 2000;

  /** How long a poll waits for the rest once two nodes have answered. */
  private static final long STRAGGLER_MILLIS = 250;

  private static final long PROGRESS_MILLIS = 100;

  /** How often a busy link notes that its node is heard. */
  private static final long NOTE_NANOS = 1_000_000_000;

  private record ClusterKey(List<X509Certificate> authorities, List<String> addresses) {}

  /** What all of a process's clients know of one cluster, so that thousands need one poll. */
  private static final class Cluster {
    final RevokedNodes revoked = new RevokedNodes();
    volatile List<String> learned = List.of();
    CompletableFuture<Boolean> poll = CompletableFuture.completedFuture(true);
  }

  private static final Map<ClusterKey, Cluster> CLUSTERS = new ConcurrentHashMap<>();

  private final Renewable<Credentials> credentials;
  private final List<String> given;

  ClientTls(Path folder, List<String> given) throws IOException {
    this.credentials = new Renewable<>(folder, Credentials::load);
    this.given = given;
  }

  /** The listener hears of progress while the nodes are polled. */
  SocketLink.Security forLink(Platform.Listener listener) {
    return new Handshake(listener);
  }

  private boolean isRevoked(Cluster cluster, String node, Platform.Listener listener) {
    if (!cluster.revoked.isCurrentFor(node, System.nanoTime()) && addresses(cluster).size() > 1) {
      CompletableFuture<Boolean> poll = poll(cluster);
      while (!poll.copy().completeOnTimeout(false, PROGRESS_MILLIS, TimeUnit.MILLISECONDS).join()) {
        listener.onProgress();
      }
    }
    return cluster.revoked.isRevoked(node);
  }

  private List<String> addresses(Cluster cluster) {
    return Stream.concat(given.stream(), cluster.learned.stream()).distinct().toList();
  }

  /** Starts a poll, or joins the one under way. It always completes with true. */
  private CompletableFuture<Boolean> poll(Cluster cluster) {
    synchronized (cluster) {
      if (cluster.poll.isDone()) {
        List<String> polled = addresses(cluster).stream().limit(POLLED_NODES).toList();
        Poll poll = new Poll(polled.size());
        polled.forEach(poll::ask);
        cluster.poll = poll.done.completeOnTimeout(true, POLL_MILLIS, TimeUnit.MILLISECONDS);
      }
      return cluster.poll;
    }
  }

  /** Secures one link, and notes what its node says about the others. */
  private final class Handshake implements SocketLink.Security {
    /** Null for a poll's link, which hears any node out. */
    private final Platform.@Nullable Listener listener;

    private @Nullable Cluster cluster;
    private String node = "";
    private boolean informed;
    private long notedNanos = System.nanoTime() - NOTE_NANOS;

    Handshake(Platform.@Nullable Listener listener) {
      this.listener = listener;
    }

    @Override
    public Socket secure(Socket connected) throws IOException {
      Credentials own = credentials.get();
      Optional<String> invalidity = Credentials.invalidity(own.certificate(), Instant.now());
      if (invalidity.isPresent()) {
        throw new SocketLink.Denied(invalidity.get());
      }
      SSLSocket secure = own.secure(connected);
      node = Credentials.peerOf(secure.getSession()).name();
      Cluster known =
          CLUSTERS.computeIfAbsent(new ClusterKey(own.authorities(), given), key -> new Cluster());
      if (listener != null
          && (own.revokedNames().contains(node) || isRevoked(known, node, listener))) {
        String why = "the certificate of " + node + " has been revoked";
        // Other nodes may only be away for a moment, which is no reason to fail calls.
        throw addresses(known).size() == 1 ? new SocketLink.Denied(why) : new IOException(why);
      }
      cluster = known;
      return secure;
    }

    @Override
    public void onAnswer(Answer answer) {
      Cluster known = Objects.requireNonNull(cluster);
      if (answer.reply() instanceof Reply.RevokedNodes list) {
        known.revoked.onList(node, list.names());
      } else if (answer.reply() instanceof Reply.Welcome welcome) {
        known.learned = welcome.gateways();
      }
      // Changes come only in an open session, which has been sent the list.
      informed |= answer.changes() != null || answer.reply() instanceof Reply.RevokedNodes;
      if (informed && System.nanoTime() - notedNanos >= NOTE_NANOS) {
        notedNanos = System.nanoTime();
        known.revoked.onHeard(node, notedNanos);
      }
    }
  }

  /** Asks each of a few nodes for its list, on a link that carries nothing else. */
  @SuppressWarnings("FutureReturnValueIgnored") // None of these futures fails.
  private final class Poll {
    final CompletableFuture<Boolean> done = new CompletableFuture<>();
    private final int asked;
    private int answered;
    private int ended;

    Poll(int asked) {
      this.asked = asked;
    }

    void ask(String address) {
      CompletableFuture<Boolean> outcome = new CompletableFuture<>();
      Platform.Listener listener =
          new Platform.Listener() {
            @Override
            public void onAnswer(Answer answer) {
              outcome.complete(true);
            }

            @Override
            public void onProgress() {}

            @Override
            public void onClosed(String reason, boolean denied) {
              outcome.complete(false);
            }
          };
      SocketLink link =
          new SocketLink(
              address,
              new Handshake(null),
              new Hello.Client(""),
              listener,
              task -> OwnThreads.schedule(0, task));
      link.send(new Call(1, new Request.Admin.RevokedNodes()));
      OwnThreads.schedule(0, link::run);
      outcome.thenAccept(this::count);
      done.thenRun(link::close);
    }

    private synchronized void count(boolean hasAnswered) {
      answered += hasAnswered ? 1 : 0;
      if (++ended == asked) {
        done.complete(true);
      } else if (answered == 2) {
        done.completeOnTimeout(true, STRAGGLER_MILLIS, TimeUnit.MILLISECONDS);
      }
    }
  }
}
