package dev.keelson.client.internal.platform;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.SiteAddress;
import java.util.function.BooleanSupplier;

/**
 * The network, clock, threads and chance of a client. Everything else in the client is
 * deterministic. It holds no lock while it calls {@link Signal#await} or {@link Link#flush}, so a
 * simulation may run its threads in lock step. No callback blocks, and none may be made from within
 * {@link #connect}, {@link Link#send}, {@link Link#close} or {@link #schedule}.
 */
public interface Platform {
  /** Monotonic time. */
  long nanoTime();

  /** The time of day, which may jump. Unlike {@link #nanoTime}, it goes on during a suspend. */
  default long wallMillis() {
    return 0;
  }

  long randomLong();

  /** Whether to do now what is safe at any time, and seldom pays. Only a simulation says yes. */
  default boolean forcesRarePath() {
    return false;
  }

  /** Starts a connection and returns at once. Calls may be sent before it is up. */
  Link connect(String address, Hello.Client hello, Listener listener);

  /** False if the client's credentials show that it is not in this group. */
  default boolean mayBeIn(String group) {
    return true;
  }

  /** Like {@link #connect}. With TLS, the other side must have that site node's certificate. */
  default Link connectToSite(SiteAddress site, Hello.Client hello, Listener listener) {
    return connect(site.address(), hello, listener);
  }

  /** Runs a task once, after a delay. */
  void schedule(long delayNanos, Runnable task);

  /**
   * The same for a brief and frequent task. The timer's own thread may first run {@code atOnce},
   * which must not wait even for a lock, and tells whether it has done the task.
   */
  default void schedule(long delayNanos, Runnable task, BooleanSupplier atOnce) {
    schedule(delayNanos, task);
  }

  /** Repeats a check until it returns false, if an error can end a task on this platform. */
  default void supervise(BooleanSupplier check) {}

  /**
   * Starts a thread, which may block on signals. If the program has none to give, it does so later.
   */
  void start(String name, Runnable task);

  /**
   * Like {@link #start}, for a task that may never yield, or that the application must not starve.
   */
  default void startPreemptible(String name, Runnable task) {
    start(name, task);
  }

  /** Like {@link #startPreemptible}, but does nothing and says so if no thread can be had now. */
  default boolean tryStartPreemptible(String name, Runnable task) {
    startPreemptible(name, task);
    return true;
  }

  /** What tells the calling thread from the client's other threads. */
  default Object currentThread() {
    return Thread.currentThread();
  }

  /** Makes a signal for the calling thread to wait on. */
  Signal newSignal();

  /** A connection to a gateway. */
  interface Link {
    /** Queues a call, in order. Does nothing once the link is closed. */
    void send(Call call);

    /** Sees to it that what is queued gets written, without waiting for the other side. */
    void flush();

    /** Closes at once. A callback that is already under way may still arrive. */
    void close();

    /** Whether the name of its host has not resolved yet. */
    default boolean isLookingUp() {
      return false;
    }

    long bytesSent();

    long bytesReceived();
  }

  /** Hears from one link, one callback at a time. */
  interface Listener {
    void onAnswer(Answer answer);

    /** Part of a large message has moved, so the gateway is not silent. */
    default void onProgress() {}

    /** The other side has accepted the connection. */
    default void onAccepted() {}

    /** The other side has shown itself to be a node, whether or not it goes on to answer. */
    default void onNode() {}

    /**
     * The link failed or the other side ended it.
     *
     * @param denied whether the cause lies in credentials or settings, so that waiting cannot help
     */
    void onClosed(String reason, boolean denied);

    /** The link has ended because another program answers there, or another cluster's node. */
    default void onStranger(String reason) {
      onClosed(reason, true);
    }
  }

  /** Wakes one thread, once. */
  interface Signal {
    /** Waits until raised or until {@link #nanoTime} reaches the deadline. True if raised. */
    boolean await(long deadlineNanos);

    void raise();
  }
}
