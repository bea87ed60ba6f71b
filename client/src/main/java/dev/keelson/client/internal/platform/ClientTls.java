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
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * A client's certificate, and its judgement of the nodes'. A revoked node still holds a certificate
 * that the authority signed, so the client sends it nothing before it has the other nodes' word.
 * Its gateway keeps it informed. When it has had none lately, it polls the nodes that it knows. A
 * stolen gateway would not tell of itself, so the client also asks another node now and then.
 */
final class ClientTls {
  private static final int POLLED_NODES = 5;
  private static final long POLL_MILLIS = 2000;

  /** How long a poll waits for the rest once two nodes have answered. */
  private static final long STRAGGLER_MILLIS = 250;

  private static final long PROGRESS_MILLIS = 100;

  /** How often a busy link notes that its node is heard. */
  private static final long NOTE_NANOS = 1_000_000_000;

  /** How often a process that hears only its gateway asks one other node about that. */
  private static final long SECOND_OPINION_NANOS = 10_000_000_000L;

  /** How many nodes may stand accused on one node's word, which bounds the memory and the file. */
  private static final int MAX_ACCUSED = 1 << 16;

  private record ClusterKey(
      Path folder, List<X509Certificate> authorities, List<String> addresses, boolean rehearsal) {}

  /** What all of a process's clients know of one cluster, so that thousands need one poll. */
  private static final class Cluster {
    final RevokedNodes revoked = new RevokedNodes();
    final RevokedNodesFile file;
    volatile List<String> learned = List.of();
    CompletableFuture<Boolean> poll = CompletableFuture.completedFuture(true);
    long opinionNanos = System.nanoTime();
    int opinions = ThreadLocalRandom.current().nextInt();

    Cluster(ClusterKey key) {
      file = new RevokedNodesFile(key.folder, key.authorities.getFirst());
    }
  }

  private static final Map<ClusterKey, Cluster> CLUSTERS = new ConcurrentHashMap<>();

  private final Path folder;
  private final Renewable<Credentials> credentials;
  private final List<String> given;
  private final boolean rehearsal;

  ClientTls(Path folder, List<String> given, boolean rehearsal) throws IOException {
    this.folder = folder;
    this.credentials = new Renewable<>(folder, Credentials::load);
    this.given = given;
    this.rehearsal = rehearsal;
  }

  /** Empty if the credentials have a role. */
  String group() {
    return Credentials.subjectOf(credentials.get().certificate()).group();
  }

  /** The listener hears of progress while the nodes are polled. */
  SocketLink.Security forLink(String address, Platform.Listener listener) {
    return new Handshake(address, listener);
  }

  /** Whether the site node has been removed is for the client's gateway to say. */
  SocketLink.Security forSite(String name) {
    return connected -> credentials.get().secureToSite(connected, name);
  }

  /** A node that is only accused is polled even if it is alone, since it can name others to ask. */
  private void pollAbout(Cluster cluster, String node, Platform.Listener listener) {
    RevokedNodes revoked = cluster.revoked;
    if (!revoked.isConvicted(node)
        && !revoked.isCurrentFor(node, System.nanoTime())
        && (addresses(cluster).size() > 1 || revoked.isRefused(node))) {
      CompletableFuture<Boolean> poll = poll(cluster);
      while (!poll.copy().completeOnTimeout(false, PROGRESS_MILLIS, TimeUnit.MILLISECONDS).join()) {
        listener.onProgress();
      }
    }
  }

  private List<String> addresses(Cluster cluster) {
    return Stream.concat(given.stream(), cluster.learned.stream()).distinct().toList();
  }

  /** Starts a poll, or joins the one under way. It always completes with true. */
  private CompletableFuture<Boolean> poll(Cluster cluster) {
    synchronized (cluster) {
      if (cluster.poll.isDone()) {
        cluster.poll = ask(addresses(cluster).stream().limit(POLLED_NODES).toList());
      }
      return cluster.poll;
    }
  }

  /** Asks the next node other than the gateway at this address, if that is due. */
  private void seekSecondOpinion(Cluster cluster, String gateway, long nowNanos) {
    synchronized (cluster) {
      if (nowNanos - cluster.opinionNanos >= SECOND_OPINION_NANOS) {
        cluster.opinionNanos = nowNanos;
        List<String> others =
            addresses(cluster).stream().filter(address -> !address.equals(gateway)).toList();
        if (!others.isEmpty()) {
          var unused = ask(List.of(others.get(Math.floorMod(cluster.opinions++, others.size()))));
        }
      }
    }
  }

  private CompletableFuture<Boolean> ask(List<String> addresses) {
    Poll poll = new Poll(addresses.size());
    addresses.forEach(poll::ask);
    return poll.done.completeOnTimeout(true, POLL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Secures one link, notes what its node says about the others, and ends it if it is revoked. */
  private final class Handshake implements SocketLink.Security {
    private final String address;

    /** Null for a poll's link, which hears any node out. */
    private final Platform.@Nullable Listener listener;

    private @Nullable Cluster cluster;
    private @Nullable SSLSession tls;
    private String node = "";
    private boolean informed;
    private long notedNanos = System.nanoTime() - NOTE_NANOS;

    Handshake(String address, Platform.@Nullable Listener listener) {
      this.address = address;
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
      tls = secure.getSession();
      node = Credentials.peerOf(tls).name();
      Cluster known =
          CLUSTERS.computeIfAbsent(
              new ClusterKey(folder, own.authorities(), given, rehearsal), Cluster::new);
      known.revoked.onRead(own.revokedNames(), known.file.read());
      if (listener != null) {
        pollAbout(known, node, listener);
        refuseIfRevoked(known);
      }
      cluster = known;
      return secure;
    }

    private void refuseIfRevoked(Cluster known) throws IOException {
      if (known.revoked.isRefused(node)) {
        String why = "the certificate of " + node + " has been revoked";
        // Other nodes may only be away for a moment, which is no reason to fail calls.
        IOException refusal =
            addresses(known).size() == 1 ? new SocketLink.Denied(why) : new IOException(why);
        refusal.initCause(new SocketLink.RevokedNode());
        throw refusal;
      }
    }

    @Override
    public void onAnswer(Answer answer) throws IOException {
      Cluster known = Objects.requireNonNull(cluster);
      if (listener != null) {
        refuseIfRevoked(known);
      }
      switch (answer.reply()) {
        case Reply.RevokedNodes list when rehearsal || !list.rehearsal() -> onList(known, list);
        case Reply.Welcome welcome -> {
          if (Credentials.otherDatabaseOf(Objects.requireNonNull(tls), welcome.identity(), false)
              != 0) {
            throw new IOException("the certificate of " + node + " is for another database");
          }
          known.learned = welcome.gateways();
        }
        case Reply.Members members -> known.learned = members.gateways();
        default -> {}
      }
      // Changes come only in an open session, which has been sent the list.
      informed |= answer.changes() != null;
      if (System.nanoTime() - notedNanos >= NOTE_NANOS) {
        notedNanos = System.nanoTime();
        if (informed) {
          known.revoked.onHeard(node, notedNanos);
        }
        if (listener != null && !known.revoked.isCurrentFor(node, notedNanos)) {
          seekSecondOpinion(known, address, notedNanos);
        }
      }
    }

    private void onList(Cluster known, Reply.RevokedNodes list) throws IOException {
      if (list.names().size() + known.revoked.accusedBy(node) > MAX_ACCUSED
          || !list.names().stream().allMatch(name -> name.matches("node-\\d{1,10}"))) {
        throw new IOException("its list of revoked nodes makes no sense");
      }
      informed = true;
      if (known.learned.isEmpty() && !known.revoked.isConvicted(node)) {
        known.learned = list.gateways();
      }
      List<RevokedNodes.Accusation> news = known.revoked.onList(node, list.names());
      if (!rehearsal) {
        known.file.append(news);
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
            public void onClosed(String reason, boolean denied) {
              outcome.complete(false);
            }
          };
      SocketLink link =
          new SocketLink(
              address,
              new Handshake(address, null),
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
