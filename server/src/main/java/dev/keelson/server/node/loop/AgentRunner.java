package dev.keelson.server.node.loop;

import dev.keelson.server.host.Agent;
import dev.keelson.server.host.Mailbox;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An agent with its events and its sockets, which all move between threads together. "The agent's
 * thread" is that of the {@link Loop} that has it at the moment.
 *
 * <p>Handlers of sockets never call the agent. They post events, which run after the poll. So an
 * agent is never re-entered, and none of its exceptions can be swallowed by a pipeline.
 */
public final class AgentRunner {
  private static final long MAX_WAIT_MICROS = 1_000_000;

  /** In the order in which they run, which is that in which a request passes through them. */
  enum Kind {
    PEERS,
    GATEWAY,
    SEQUENCER,
    CORE
  }

  /** Reads a socket that has input, on the agent's thread. */
  public interface SocketReader {
    /** Returns false if the stream has ended, which the channel is then left to find. */
    boolean readSocket();
  }

  private static final class Recurring {
    final long periodMicros;
    final Runnable job;
    long dueMicros;

    Recurring(long periodMicros, Runnable job) {
      this.periodMicros = periodMicros;
      this.job = job;
    }
  }

  /** Of the whole node. */
  public final CallMix calls;

  final Kind kind;

  private final Clock clock;
  private final List<Runnable> handOvers = new ArrayList<>();
  private final List<Recurring> recurring = new ArrayList<>();
  private final ArrayDeque<Runnable> posted = new ArrayDeque<>();
  private final Queue<Runnable> submitted = new ConcurrentLinkedQueue<>();
  private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
  private final AgentEventLoop sockets = new AgentEventLoop(this);
  private volatile Loop loop;

  /** The only thread that may touch the agent and its connections. None while they move. */
  private volatile @Nullable Thread owner;

  private @Nullable Agent agent;
  private Runnable flush = () -> {};
  private BooleanSupplier backedUp = () -> false;
  private List<AgentRunner> paced = List.of();
  private long dueNanos = System.nanoTime();
  private long recurringDueMicros;

  AgentRunner(Kind kind, Clock clock, CallMix calls, Loop loop) {
    this.kind = kind;
    this.clock = clock;
    this.calls = calls;
    this.loop = loop;
    owner = loop.thread;
  }

  /** Gives it its agent. */
  public void start(Agent agent) {
    this.agent = agent;
  }

  /**
   * Adds a task that passes the agent's output to other runners or threads, after each iteration.
   */
  public void onHandOver(Runnable task) {
    handOvers.add(task);
  }

  /** Says what writes to its sockets, once every runner of the thread has handed over. */
  public void onFlush(Runnable task) {
    flush = task;
  }

  /** Says when its sockets are to be left unread, unless it is on the core's thread. */
  public void pauseWhile(BooleanSupplier backedUp) {
    this.backedUp = backedUp;
  }

  /** Queues an event, from the agent's thread. */
  public void post(Runnable event) {
    checkOwner();
    posted.add(event);
  }

  /** Whether this is the agent's thread. */
  public boolean isOwner() {
    return isOwner(Thread.currentThread());
  }

  boolean isOwner(Thread thread) {
    return thread.equals(owner);
  }

  /** Halts the node if this is not the agent's thread, even if the caller swallows exceptions. */
  public void checkOwner() {
    if (!isOwner()) {
      var trespass = new IllegalStateException("only an agent's own thread touches its state");
      submit(
          () -> {
            throw trespass;
          });
      throw trespass;
    }
  }

  /** Queues an event from any thread. It never runs if the node has stopped. */
  public void submit(Runnable event) {
    submitted.add(event);
    loop.wake();
  }

  /** Submits an event after a while. */
  public void schedule(Runnable event, long nanos) {
    var _ = Background.schedule(loop.io(), Duration.ofNanos(nanos), () -> submit(event));
  }

  /**
   * Runs a job on the agent's thread whenever a period has passed since it last began. No run sets
   * a timer for the next, so none can be lost. Runs that a stall has missed are not made up for.
   * Call it before the agent runs.
   */
  public void every(Duration period, Runnable job) {
    checkOwner();
    Recurring added = new Recurring(TimeUnit.MICROSECONDS.convert(period), job);
    added.dueMicros = clock.nowMicros() + added.periodMicros;
    recurring.add(added);
  }

  /** Has the agent step and flush again by this time. Call it while it hands over. */
  public void wakeBy(long micros) {
    dueNanos += Math.min(0, clock.toNanos(micros) - dueNanos);
  }

  /** A mailbox for one sender, whose messages are handed to the receiver on the agent's thread. */
  public <T> Mailbox<T> mailbox(Consumer<T> receiver) {
    return new Mailbox<>() {
      private final AtomicLong taken = new AtomicLong();
      private long sent;

      @Override
      public void send(T message) {
        send(message, 0);
      }

      @Override
      public void send(T message, long bytes) {
        sent += Mailbox.places(bytes);
        long number = sent;
        submit(
            () -> {
              taken.lazySet(number);
              receiver.accept(message);
            });
      }

      @Override
      public boolean isFull() {
        return sent - taken.get() >= CAPACITY;
      }
    };
  }

  /** Takes over a channel from the calling thread, and then runs the task on the agent's. */
  public void adopt(Channel channel, Runnable then) {
    Background.whenDone(
        channel.deregister(),
        () -> {
          channels.add(channel);
          Background.whenDone(channel.closeFuture(), () -> channels.remove(channel));
          Background.whenDone(
              sockets.adopt(channel),
              () -> {
                if (channel.isActive()) {
                  then.run();
                }
              });
        });
  }

  /** Has an adopted channel's input go to the reader and not its pipeline, if it is on epoll. */
  public void readWith(Channel channel, SocketReader reader) {
    checkOwner();
    sockets.readWith(channel, reader);
  }

  /**
   * Has those runners take their turns right after this one's, when it has mailed them and they are
   * on other threads. They take no more turns for that.
   */
  void setsPaceOf(List<AgentRunner> others) {
    paced = others;
  }

  Loop loop() {
    return loop;
  }

  /** Moves the agent to another thread. Call it on the agent's thread, between iterations. */
  void moveTo(Loop target) {
    checkOwner();
    loop.remove(this);
    List<Channel> moving = deregisterChannels();
    owner = null;
    loop = target;
    target.execute(
        () -> {
          owner = target.thread;
          target.add(this);
          for (Channel channel : moving) {
            // Flushing again makes the new thread wait for room for what is unsent.
            Background.whenDone(sockets.register(channel), channel::flush);
          }
          sockets.runTasks();
        });
  }

  /** Netty deregisters in a task, and the tasks that run beside it may adopt further channels. */
  private List<Channel> deregisterChannels() {
    List<Channel> all = new ArrayList<>();
    while (true) {
      sockets.runTasks();
      List<Channel> registered = channels.stream().filter(Channel::isRegistered).toList();
      if (registered.isEmpty()) {
        return all;
      }
      for (Channel channel : registered) {
        var _ = channel.deregister();
      }
      all.addAll(registered);
    }
  }

  boolean hasEvents() {
    return !posted.isEmpty() || !submitted.isEmpty();
  }

  boolean isBackedUp() {
    return backedUp.getAsBoolean();
  }

  long nanosUntilDue(long nowNanos) {
    return dueNanos - nowNanos;
  }

  /** Delivers the events, and has the agent take a step. */
  void run() {
    for (int i = 0; i < Mailbox.CAPACITY && submitted.poll() instanceof Runnable event; i++) {
      event.run();
    }
    long nowMicros = clock.nowMicros();
    if (nowMicros >= recurringDueMicros) {
      runRecurring(nowMicros);
    }
    for (Runnable event; (event = posted.poll()) != null; ) {
      event.run();
    }
    long dueMicros = agent == null ? Long.MAX_VALUE : agent.step();
    dueNanos = clock.toNanos(Math.clamp(dueMicros, 0, recurringDueMicros));
  }

  private void runRecurring(long nowMicros) {
    recurringDueMicros = nowMicros + MAX_WAIT_MICROS;
    for (Recurring each : recurring) {
      if (nowMicros >= each.dueMicros) {
        each.dueMicros = nowMicros + each.periodMicros;
        each.job.run();
      }
      recurringDueMicros = Math.min(recurringDueMicros, each.dueMicros);
    }
  }

  void handOver() {
    handOvers.forEach(Runnable::run);
    for (AgentRunner other : paced) {
      Loop theirs = other.loop;
      if (!theirs.equals(loop) && !other.submitted.isEmpty()) {
        theirs.hurry();
      }
    }
  }

  void flush() {
    if (kind == Kind.PEERS && hasEvents()) {
      run(); // What this thread's agents have just handed over need not wait for the next
      // iteration.
    }
    flush.run();
  }

  /** Closes the sockets that were between two threads when the node stopped. */
  void closeStrayChannels() {
    channels.forEach(channel -> channel.unsafe().closeForcibly());
  }
}
