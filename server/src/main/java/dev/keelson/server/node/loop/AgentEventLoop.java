package dev.keelson.server.node.loop;

import io.netty.channel.AbstractEventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * The event loop of an agent's sockets, which is on whichever thread has the agent.
 *
 * <p>Netty's promises, tasks and timers keep the event loop on which they were made. If that were a
 * thread's own, they would go on running there after a move, and two threads would share a socket's
 * queues and TLS engine. Invariant: all of a socket's work runs on its agent's thread, and none
 * while the agent moves. See journal/decisions/sockets-that-move.md.
 */
final class AgentEventLoop extends AbstractEventLoop implements IoEventLoop {
  private final AgentRunner agent;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Runnable runTasks = this::runTasks;

  /** By the handle with which each channel registers. */
  private final Map<IoHandle, InputShortcut> shortcuts = new ConcurrentHashMap<>();

  AgentEventLoop(AgentRunner agent) {
    this.agent = agent;
  }

  /** Registers a channel for the first time. */
  ChannelFuture adopt(Channel channel) {
    if (channel.unsafe() instanceof EpollIoHandle handle) {
      shortcuts.put(handle, new InputShortcut(handle));
      Background.whenDone(channel.closeFuture(), () -> shortcuts.remove(handle));
    }
    return register(channel);
  }

  void readWith(Channel channel, AgentRunner.SocketReader reader) {
    if (channel.unsafe() instanceof IoHandle handle
        && shortcuts.get(handle) instanceof InputShortcut shortcut) {
      shortcut.reader = reader;
    }
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return agent.isOwner(thread);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    agent.loop().execute(runTasks);
  }

  /** Does nothing on a thread that the agent has left. Its next thread runs them as it arrives. */
  void runTasks() {
    while (inEventLoop() && tasks.poll() instanceof Runnable task) {
      Background.run(task);
    }
  }

  /** The future ends when the task is due, which may be before it has run. */
  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    return current().schedule(() -> execute(task), delay, unit);
  }

  @Override
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  public ChannelFuture register(ChannelPromise promise) {
    promise.channel().unsafe().register(this, promise);
    return promise;
  }

  @Override
  @Deprecated
  @SuppressWarnings("InlineMeSuggester")
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    return register(promise);
  }

  @Override
  public Future<IoRegistration> register(IoHandle handle) {
    agent.checkOwner();
    return current().register(shortcuts.get(handle) instanceof InputShortcut own ? own : handle);
  }

  @Override
  public IoEventLoop next() {
    return this;
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return current().isCompatible(type);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> type) {
    return current().isIoType(type);
  }

  // It lives as long as the threads do, and only the scheduler ends those.

  @Override
  public boolean isShuttingDown() {
    return current().isShuttingDown();
  }

  @Override
  public boolean isShutdown() {
    return current().isShutdown();
  }

  @Override
  public boolean isTerminated() {
    return current().isTerminated();
  }

  @Override
  public Future<?> terminationFuture() {
    return current().terminationFuture();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return current().awaitTermination(timeout, unit);
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    throw new UnsupportedOperationException();
  }

  @Override
  @Deprecated
  public void shutdown() {
    throw new UnsupportedOperationException();
  }

  private IoEventLoop current() {
    return agent.loop().io();
  }
}
