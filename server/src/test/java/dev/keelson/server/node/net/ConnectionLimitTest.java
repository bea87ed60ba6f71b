package dev.keelson.server.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.node.net.ConnectionLimit.Use;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ConnectionLimitTest {
  private final ConnectionLimit limit = withFiles(1024);
  private final EmbeddedChannel listener = new EmbeddedChannel(limit);

  /** The manual's rule, for a node of 4 GB in a cluster of 24. */
  @Test
  void twoFilesAdmitAWorkstation() {
    for (int workstations = 1; workstations <= 26_000; workstations++) {
      ConnectionLimit sized = withFiles(Math.max(1024, 2 * workstations));
      assertThat(sized.maxWorkstations() - 2 * 23).isGreaterThanOrEqualTo(workstations);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"UNGREETED", "VISITOR", "OPERATOR", "WORKSTATION"})
  void aLeakOfAnyKindLeavesRoomForANodeAndAnOperator(Use leaked) {
    List<Channel> workstations = connect(Use.WORKSTATION, limit.maxWorkstations());
    connect(leaked, 2000);

    List<Channel> needed =
        Stream.of(Use.NODE, Use.VISITOR, Use.OPERATOR).map(this::connect).toList();
    connect(leaked, 10);

    assertThat(needed).allMatch(Channel::isOpen);
    assertThat(workstations).allMatch(Channel::isOpen);
  }

  @Test
  void aClosedSocketCountsUntilEverySelectorHasLetGoOfItsDescriptor() throws Exception {
    EmbeddedChannel port =
        new EmbeddedChannel(new ConnectionLimit(1024, 0, new ConnectionFaults(1)));
    EventLoopGroup thread = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (Selector busy = Selector.open();
        SocketChannel socket = SocketChannel.open()) {
      Channel oldest = new NioSocketChannel(socket);
      socket.register(busy, 0);
      thread.register(oldest).sync();
      port.writeInbound(oldest);
      port.writeInbound(new EmbeddedChannel()); // There is room for two, so the oldest gives way.
      oldest.closeFuture().sync();
      thread.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
      assertThat(acceptsAfterASecond(port)).isFalse();

      busy.selectNow();

      assertThat(acceptsAfterASecond(port)).isTrue();
    }
  }

  private static boolean acceptsAfterASecond(EmbeddedChannel port) {
    port.advanceTimeBy(1, TimeUnit.SECONDS);
    port.runPendingTasks();
    return port.config().isAutoRead();
  }

  private static ConnectionLimit withFiles(int files) {
    return new ConnectionLimit(files, 2L << 30, new ConnectionFaults(1));
  }

  private List<Channel> connect(Use use, int count) {
    return Stream.generate(() -> connect(use)).limit(count).toList();
  }

  private Channel connect(Use use) {
    assertThat(listener.config().isAutoRead()).as("the port accepts").isTrue();
    Channel channel = new EmbeddedChannel();
    listener.writeInbound(channel);
    if (use != Use.UNGREETED) {
      limit.onGreeted(channel, use == Use.NODE ? use : Use.VISITOR);
    }
    if ((use == Use.OPERATOR || use == Use.WORKSTATION) && !limit.admitsSession(channel, use)) {
      var _ = channel.close();
    }
    return channel;
  }
}
