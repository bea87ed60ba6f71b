package dev.keelson.server.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Credentials;
import dev.keelson.server.node.TestAuthority;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Work that a socket began on one thread goes on on the thread to which its agent has moved. */
@Timeout(60)
class MovingSocketsTest {
  private static final int BUFFER_BYTES = 16 << 10;

  private final Clock clock = new Clock();
  private final Spinning first = new Spinning("first");
  private final Spinning second = new Spinning("second");
  private final AgentRunner agent =
      new AgentRunner(AgentRunner.Kind.GATEWAY, clock, new CallMix(), first.loop);
  private final Socket peer = new Socket();
  private Channel channel;

  private final class Spinning {
    final Loop loop;
    volatile boolean stopping;

    Spinning(String name) {
      Thread thread = Thread.ofPlatform().name(name).daemon().unstarted(this::spin);
      loop = new Loop(thread, clock, NioIoHandler.newFactory());
    }

    private void spin() {
      while (!stopping) {
        loop.iterate();
      }
      loop.stop();
    }

    <T> T call(Supplier<T> task) {
      return CompletableFuture.supplyAsync(task, loop::execute).join();
    }

    void run(Runnable task) {
      CompletableFuture.runAsync(task, loop::execute).join();
    }
  }

  @BeforeEach
  void connect() throws Exception {
    first.loop.add(agent);
    first.loop.thread.start();
    second.loop.thread.start();
    try (ServerSocketChannel door = ServerSocketChannel.open()) {
      door.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      peer.setReceiveBufferSize(BUFFER_BYTES);
      peer.connect(door.getLocalAddress());
      SocketChannel accepted = door.accept();
      accepted.setOption(StandardSocketOptions.SO_SNDBUF, BUFFER_BYTES);
      channel = new NioSocketChannel(accepted);
    }
    second.loop.io().register(channel).sync();
    CompletableFuture<Boolean> adopted = new CompletableFuture<>();
    second.run(() -> agent.adopt(channel, () -> adopted.complete(true)));
    adopted.get();
  }

  @AfterEach
  void stop() throws Exception {
    peer.close();
    for (Spinning each : List.of(first, second)) {
      each.stopping = true;
      each.loop.execute(() -> {});
      each.loop.thread.join();
    }
  }

  @Test
  void aListenerFromBeforeTheMove() throws Exception {
    CompletableFuture<Thread> heard = new CompletableFuture<>();
    Promise<Boolean> promise = channel.eventLoop().newPromise();
    promise.addListener(_ -> heard.complete(Thread.currentThread()));
    move();
    second.run(() -> promise.trySuccess(true));
    assertThat(heard.get()).isEqualTo(second.loop.thread);
  }

  @Test
  void aTaskForTheSocketsFormerEventLoop() throws Exception {
    var before = channel.eventLoop();
    move();
    assertThat(before.submit(Thread::currentThread).get()).isEqualTo(second.loop.thread);
    CompletableFuture<Thread> timed = new CompletableFuture<>();
    Runnable note = () -> timed.complete(Thread.currentThread());
    var _ = before.schedule(note, 1, TimeUnit.MILLISECONDS);
    assertThat(timed.get()).isEqualTo(second.loop.thread);
  }

  /** Netty encrypts a large write in parts, and each part's completion starts the next. */
  @Test
  void theRestOfATlsWriteThatFilledTheSocket(@TempDir Path folder) throws Exception {
    Credentials credentials = Credentials.load(new TestAuthority(folder).issue("node-1", "node"));
    SSLEngine engine = credentials.context().createSSLEngine();
    engine.setUseClientMode(false);
    Set<Thread> encrypting = ConcurrentHashMap.newKeySet();
    SslHandler tls =
        new SslHandler(engine) {
          @Override
          public void flush(ChannelHandlerContext context) throws Exception {
            encrypting.add(Thread.currentThread());
            super.flush(context);
          }
        };
    first.run(() -> channel.pipeline().addLast(tls));
    SSLSocket secure = credentials.secure(peer);
    tls.handshakeFuture().sync();
    byte[] sent = new byte[4 << 20];
    new Random(1).nextBytes(sent);
    var written = first.call(() -> channel.writeAndFlush(Unpooled.wrappedBuffer(sent)));
    move();
    encrypting.clear();

    secure.startHandshake(); // A key update.
    byte[] received = secure.getInputStream().readNBytes(sent.length);

    assertThat(encrypting).isSubsetOf(second.loop.thread);
    assertThat(received).isEqualTo(sent);
    written.sync();
  }

  private void move() {
    first.run(() -> agent.moveTo(second.loop));
    second.run(agent::checkOwner);
  }
}
