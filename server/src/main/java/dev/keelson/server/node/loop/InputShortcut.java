package dev.keelson.server.node.loop;

import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * Stands between epoll and a channel, so that the socket's owner can read it without the channel's
 * pipeline. The channel still hears of everything but plain input: room to write, errors and the
 * end of the stream.
 */
final class InputShortcut implements EpollIoHandle {
  private static final int INPUT = EpollIoOps.EPOLLIN.value();

  private final EpollIoHandle channel;

  AgentRunner.@Nullable SocketReader reader;

  InputShortcut(EpollIoHandle channel) {
    this.channel = channel;
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    if (reader == null || ((EpollIoEvent) event).ops().value() != INPUT || !reader.readSocket()) {
      channel.handle(registration, event);
    }
  }

  @Override
  public FileDescriptor fd() {
    return channel.fd();
  }

  @Override
  public void registered() {
    channel.registered();
  }

  @Override
  public void unregistered() {
    channel.unregistered();
  }

  @Override
  public void close() throws Exception {
    channel.close();
  }
}
