package dev.keelson.server.node.net;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Offer;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Wire;
import dev.keelson.server.node.loop.AgentRunner;
import dev.keelson.server.node.loop.Background;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Principal;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Where connections are accepted and dialed, on threads of its own. None passes before each side
 * knows who the other is: a dialed node answers the hello with its own, and with TLS both must
 * match their certificates.
 */
final class Acceptor implements AutoCloseable {
  /** Takes accepted connections. */
  interface Inside {
    /** On an acceptor thread. */
    Greeting.Arrival addClient(Channel channel, ClientTerms terms);

    /**
     * On an acceptor thread. The task answers the caller, on the thread that then has the channel.
     */
    Greeting.Arrival addPeer(
        Channel channel, Hello.Peer hello, Codec<PeerMessage> codec, Runnable answer);

    /** On an acceptor thread. */
    void serveHttp(Channel channel, Principal principal);

    /** Whether that node's messages are being read and answered. On an acceptor thread. */
    boolean isResponsiveTo(int node);
  }

  /** Takes a connection that this node has made, with the other's hello and the agreed codec. */
  interface Connected {
    Connection open(Channel channel, Hello.Peer answer, Codec<PeerMessage> codec);
  }

  private static final int ACCEPT_BACKLOG = 8192;
  private static final int CONNECT_MILLIS = 1000;
  private static final Duration CALLER_PATIENCE = Duration.ofSeconds(10);
  private static final Duration LEAST_DIALER_PATIENCE = Duration.ofSeconds(3);

  /**
   * A node that starts owes every other four handshakes at once, on cold code. If they gave up
   * first, they would dial again as fast as it answers, and it would finish none in time.
   */
  private static final Duration DIALER_PATIENCE_PER_NODE = Duration.ofMillis(250);

  private final Network.Settings settings;

  private final ConnectionFaults connectionFaults;
  private final ConnectionLimit limit;

  /** Accepts every connection, and greets the nodes. */
  private final EventLoopGroup threads;

  /** For the TLS handshakes of all other callers. */
  private final EventLoopGroup clientThreads;

  private final long run = new SecureRandom().nextLong();
  private volatile boolean isClosed;
  private volatile long database;
  private volatile Duration dialerPatience = LEAST_DIALER_PATIENCE;
  private volatile FormatVersion clusterVersion = FormatVersion.OLDEST_WRITTEN;

  Acceptor(Network.Settings settings, ConnectionFaults connectionFaults, ConnectionLimit limit) {
    this.limit = limit;
    this.settings = settings;

    this.connectionFaults = connectionFaults;
    int cores = Runtime.getRuntime().availableProcessors();
    threads = newThreads("keelson-acceptor", 1);
    clientThreads =
        settings.tls() == null
            ? threads
            : newThreads("keelson-handshake", Math.clamp(cores / 2, 1, 4));
  }

  /** Netty only logs the failure of a whole event loop, and lets its thread end. */
  private EventLoopGroup newThreads(String name, int count) {
    ThreadFactory factory = Background.threads(new DefaultThreadFactory(name, true));
    ThreadFactory lasting =
        loop ->
            factory.newThread(
                () -> {
                  loop.run();
                  if (!isClosed) {
                    throw new IllegalStateException("the thread " + name + " has ended");
                  }
                });
    return new MultiThreadIoEventLoopGroup(count, lasting, Transport.handlers());
  }

  void listen(Inside inside) throws IOException {
    limit.checkFiles();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(threads)
            .channelFactory(Transport.listeners())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .handler(limit)
            .childHandler(initializer(false, () -> new Answering(inside)))
            .bind(settings.listen())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      InetSocketAddress at = settings.listen();
      throw new IOException(
          "cannot listen on %s:%s: %s"
              .formatted(at.getHostString(), at.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
  }

  /**
   * Makes one attempt to reach a node. The callbacks run on the lane's thread. {@code onClosed} is
   * told why the attempt failed, but also runs when a connection that it made ends. Each failure
   * moves on to the next of a host's IP addresses.
   */
  void dial(PeerLane lane, String address, Connected onConnected, Consumer<String> onClosed) {
    lookUpAndConnect(
        address,
        lane.failures(),
        new Dialing(lane, onConnected),
        why -> lane.traffic.runner.submit(() -> onClosed.accept(why)));
  }

  /** Notes the node's database, and returns what it tells its namesakes from now on. */
  Hello.Namesake belongTo(long identity) {
    database = identity;
    return ownNamesake();
  }

  /** Makes one attempt to learn who answers at an address. Unless closed, it always completes. */
  CompletableFuture<Optional<Hello.Namesake>> callNamesake(
      Hello.Namesake own, String address, int failures) {
    CompletableFuture<Optional<Hello.Namesake>> answer = new CompletableFuture<>();
    Greeting greeting =
        new Calling(own) {
          @Override
          @Nullable Arrival onHello(Channel channel, Offer theirs, Hello hello) throws IOException {
            checkCertified(channel, own.node());
            if (hello instanceof Hello.Namesake other) {
              answer.complete(Optional.of(other));
            }
            return null;
          }
        };
    lookUpAndConnect(address, failures, greeting, _ -> answer.complete(Optional.empty()));
    return answer;
  }

  /** Asks whether another node is there, in a way that disturbs none of its connections. */
  Future<LinkWatch.Probe> probe(int node, String address, int failures) {
    CompletableFuture<LinkWatch.Probe> found = new CompletableFuture<>();
    Calling greeting =
        new Calling(ownNamesake()) {
          @Override
          @Nullable Arrival onHello(Channel channel, Offer theirs, Hello hello) throws IOException {
            checkCertified(channel, node);
            found.complete(LinkWatch.Probe.ANSWERED);
            return null;
          }
        };
    Consumer<String> onClosed =
        _ ->
            found.complete(
                greeting.hasConnected ? LinkWatch.Probe.UNANSWERED : LinkWatch.Probe.UNREACHABLE);
    lookUpAndConnect(address, failures, greeting, onClosed);
    return found;
  }

  void setClusterSize(int nodes) {
    dialerPatience =
        Duration.ofMillis(
            Math.clamp(
                nodes * DIALER_PATIENCE_PER_NODE.toMillis(),
                LEAST_DIALER_PATIENCE.toMillis(),
                CALLER_PATIENCE.toMillis()));
  }

  void useVersion(FormatVersion cluster) {
    clusterVersion = cluster;
  }

  boolean isClosed() {
    return isClosed;
  }

  private void lookUpAndConnect(
      String address, int failures, Greeting greeting, Consumer<String> onClosed) {
    // Looking a name up may take seconds, so no event loop does it.
    Background.start(
        () -> {
          try {
            List<InetSocketAddress> targets = Addresses.toCall(address, settings.tls() != null);
            InetSocketAddress target = targets.get(Math.floorMod(failures, targets.size()));
            EventLoop thread = threads.next();
            Background.execute(thread, () -> connect(thread, target, greeting, onClosed));
          } catch (IOException | IllegalArgumentException e) {
            onClosed.accept(String.valueOf(e.getMessage()));
          } catch (RejectedExecutionException stopped) {
            // The node has stopped, so nobody waits for the attempt.
          }
        });
  }

  @Override
  public void close() {
    isClosed = true;
    threads.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    clientThreads.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** Runs on the thread that will own the channel, which thus cannot stop half way through. */
  private void connect(
      EventLoop thread, InetSocketAddress target, Greeting greeting, Consumer<String> onClosed) {
    if (thread.isShuttingDown()) {
      return;
    }
    ChannelFuture connecting =
        new Bootstrap()
            .group(thread)
            .channelFactory(Transport.sockets())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .handler(initializer(true, () -> greeting))
            .connect(target);
    Background.whenDone(
        connecting,
        () -> {
          if (connecting.isSuccess()) {
            Background.whenDone(
                connecting.channel().closeFuture(),
                () -> onClosed.accept("it did not answer the hello as that node"));
          } else {
            onClosed.accept(String.valueOf(connecting.cause().getMessage()));
          }
        });
  }

  private ChannelInitializer<Channel> initializer(boolean dialing, Supplier<Greeting> greeting) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.setOption(ChannelOption.TCP_NODELAY, true);
        if (settings.tls() instanceof Tls tls) {
          channel
              .pipeline()
              .addLast(
                  dialing ? tls.handler(channel, true) : new HandshakeTriage(tls, clientThreads));
        }
        channel.pipeline().addLast(greeting.get());
      }
    };
  }

  private Hello.Peer ownHello(boolean bulk) {
    return new Hello.Peer(settings.node(), settings.advertise(), bulk, run);
  }

  private Hello.Namesake ownNamesake() {
    return new Hello.Namesake(settings.node(), database, run);
  }

  private void checkDatabase(Channel channel) throws IOException {
    if (Tls.otherDatabaseOf(channel, database) != 0) {
      throw new SSLPeerUnverifiedException("the certificate is that of another database's node");
    }
  }

  private void checkCertified(Channel channel, int node) throws IOException {
    checkDatabase(channel);
    Credentials.Subject subject = Tls.subjectOf(channel);
    if (subject != null && !Tls.isNode(subject, node)) {
      throw new SSLPeerUnverifiedException(
          "the certificate of %s (%s) is not that of node %s"
              .formatted(subject.name(), subject.role(), node));
    }
  }

  private Principal principalOf(Channel channel, String claimedName) throws IOException {
    Credentials.Subject subject = Tls.subjectOf(channel);
    if (subject != null) {
      return Tls.principalOf(channel, subject, database);
    } else if (claimedName.length() > Limits.NAME_CHARS) {
      throw new MalformedException("a name has over " + Limits.NAME_CHARS + " characters");
    }
    return new Principal(claimedName, Principal.Role.ADMIN);
  }

  private final class Answering extends Greeting {
    private static final Pattern HTTP = Pattern.compile("[A-Z]{3,7} .*", Pattern.DOTALL);

    private static final String FORBIDDEN =
        """
        HTTP/1.1 403 Forbidden\r
        Content-Type: text/plain; charset=utf-8\r
        X-Content-Type-Options: nosniff\r
        Connection: close\r
        \r
        """;

    private final Inside inside;
    private final Offer offer = Offer.ofNodeAt(clusterVersion);

    Answering(Inside inside) {
      super(connectionFaults, CALLER_PATIENCE);
      this.inside = inside;
    }

    @Override
    boolean onMagic(ChannelHandlerContext context, ByteBuf received) throws IOException {
      String start = received.toString(0, Wire.MAGIC_BYTES, StandardCharsets.ISO_8859_1);
      if (HTTP.matcher(start).matches()) {
        checkDatabase(context.channel());
        if (Tls.denialOf(context.channel()) instanceof String why) {
          send(context.channel(), (FORBIDDEN + why + "\n").getBytes(StandardCharsets.UTF_8));
          connectionFaults.close(context.channel(), why);
          return false;
        }
        inside.serveHttp(context.channel(), principalOf(context.channel(), ""));
        Tls.onExpiry(context.channel(), why -> connectionFaults.close(context.channel(), why));
        context.pipeline().remove(this);
        context.fireChannelRead(received);
        return false;
      }
      send(context.channel(), Wire.preamble(offer));
      return true;
    }

    @Override
    @Nullable Arrival onHello(Channel channel, Offer theirs, Hello hello) throws IOException {
      return switch (hello) {
        case Hello.Namesake other -> {
          checkCertified(channel, other.node());
          // A stalled node leaves a probe unanswered, or its silent links would be taken for dead.
          if (other.node() == settings.node() || inside.isResponsiveTo(other.node())) {
            send(channel, ownNamesake());
          }
          if (other.node() == settings.node()
              && other.database() == database
              && other.run() != run) {
            connectionFaults.note(channel, "it is a copy of this node, and has been told to stop");
          }
          yield null;
        }
        case Hello.Client client -> {
          FormatVersion version = offer.clientVersionWith(theirs);
          if (Tls.denialOf(channel) instanceof String why) {
            Output frame = new Output();
            Reply denial = new Reply.Refused(Reply.Reason.DENIED, why);
            Wire.ANSWER.at(version).writeFrame(new Answer(0, null, denial), frame);
            send(channel, frame.toArray());
            connectionFaults.note(channel, why);
            yield null;
          }
          Principal principal = principalOf(channel, client.name());
          limit.onGreeted(channel, ConnectionLimit.Use.VISITOR);
          yield inside.addClient(
              channel,
              new ClientTerms(
                  principal,
                  client.release(),
                  theirs.client(),
                  version,
                  Wire.CALL.at(version),
                  Wire.ANSWER.at(version),
                  () -> !Offer.ofNodeAt(clusterVersion).equals(offer)));
        }
        case Hello.Peer peer -> {
          checkCertified(channel, peer.node());
          if (peer.node() < 1 || peer.node() == settings.node()) {
            throw new MalformedException("the caller claims to be node " + peer.node());
          } else if (!Addresses.isValid(peer.address())) {
            throw new MalformedException("the caller's address is not host:port");
          }
          Codec<PeerMessage> codec = PeerMessage.CODEC.at(offer.peerVersionWith(theirs));
          limit.onGreeted(channel, ConnectionLimit.Use.NODE);
          yield inside.addPeer(channel, peer, codec, () -> send(channel, ownHello(peer.bulk())));
        }
      };
    }
  }

  /** The greeting of a connection that this node has made. */
  private abstract class Calling extends Greeting {
    private final Hello own;
    volatile boolean hasConnected;

    Calling(Hello own) {
      super(connectionFaults, dialerPatience);
      this.own = own;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      hasConnected = true;
      send(context.channel(), Wire.preamble());
      send(context.channel(), own);
    }

    @Override
    boolean onMagic(ChannelHandlerContext context, ByteBuf received) {
      return true;
    }
  }

  private final class Dialing extends Calling {
    private final int node;
    private final AgentRunner runner;
    private final Connected onConnected;

    Dialing(PeerLane lane, Connected onConnected) {
      super(ownHello(lane.bulk));
      this.node = lane.node;
      this.runner = lane.traffic.runner;
      this.onConnected = onConnected;
    }

    @Override
    Arrival onHello(Channel channel, Offer theirs, Hello hello) throws IOException {
      checkCertified(channel, node);
      if (!(hello instanceof Hello.Peer peer) || peer.node() != node) {
        throw new MalformedException("node " + node + " should be there, but found " + hello);
      }
      Codec<PeerMessage> codec = PeerMessage.CODEC.at(Offer.ALL.peerVersionWith(theirs));
      return new Arrival(runner, () -> onConnected.open(channel, peer, codec));
    }
  }
}
