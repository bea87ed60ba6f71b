package dev.keelson.client.internal.platform;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.protocol.Hello;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The real world: sockets, the system clock and threads. The first few clients in a process read,
 * write and keep time on platform threads, which the application cannot starve. Further ones use
 * virtual threads, so that one JVM can hold thousands. If such a reader is starved its timers are
 * too, and the gateway is not blamed for it.
 */
public final class SocketPlatform implements Platform {
  private static final SecureRandom SEEDS = new SecureRandom();
  private static final Timers TIMERS = new Timers();

  /** Apart from the others, whose tasks may wait for a client's lock. */
  private static final Timers WAKERS = new Timers();

  private static final Watchdog WATCHDOG = new Watchdog();

  private static final String READER = "keelson-reader";

  /** A workstation's few links are read by platform threads, which the kernel wakes directly. */
  private static final Semaphore OWN_THREADS = new Semaphore(8);

  /** On virtual threads, a few listeners that compute would starve the others and the timers. */
  private static final Semaphore LISTENER_THREADS = new Semaphore(256);

  private final @Nullable ClientTls tls;

  /** Sets this client apart from one in another process that started at the same instant. */
  private final long salt = SEEDS.nextLong();

  /** Whether the latest link is read by a platform thread, or the first one likely will be. */
  private volatile boolean hasOwnThread = OWN_THREADS.availablePermits() > 0;

  public SocketPlatform(ClientOptions options) {
    options.addresses().forEach(SocketLink::parse);
    Path folder = options.credentials();
    try {
      tls = folder == null ? null : new ClientTls(folder, options.addresses());
    } catch (IOException e) {
      throw new KeelsonException("Cannot load credentials: " + e.getMessage(), e);
    }
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long randomLong() {
    return ThreadLocalRandom.current().nextLong() ^ salt;
  }

  @Override
  public Link connect(String address, Hello.Client hello, Listener listener) {
    SocketLink link =
        new SocketLink(
            address,
            tls == null ? null : tls.forLink(listener),
            hello,
            listener,
            task -> schedule(0, task));
    hasOwnThread = startWithin(OWN_THREADS, READER, link::run);
    return link;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    if (hasOwnThread) {
      OwnThreads.schedule(delayNanos, task);
    } else if (delayNanos <= 0) {
      Thread.startVirtualThread(task); // A flush, which a full socket may hold up.
    } else {
      TIMERS.schedule(delayNanos, task);
    }
  }

  @Override
  public void supervise(BooleanSupplier check) {
    WATCHDOG.add(check);
  }

  @Override
  public void start(String name, Runnable task) {
    Thread.ofVirtual().name(name).start(task);
  }

  @Override
  public void startPreemptible(String name, Runnable task) {
    startWithin(LISTENER_THREADS, name, task);
  }

  /** Starts a platform thread if there is a permit, or else a virtual one and returns false. */
  private boolean startWithin(Semaphore permits, String name, Runnable task) {
    if (!permits.tryAcquire()) {
      start(name, task);
      return false;
    }
    Runnable releasing =
        () -> {
          try {
            task.run();
          } finally {
            permits.release();
          }
        };
    Thread.ofPlatform().name(name).daemon().start(releasing);
    return true;
  }

  @Override
  public Signal newSignal() {
    return new ParkingSignal();
  }

  /** An interrupt ends the wait like a deadline, and stays set. */
  private final class ParkingSignal implements Signal {
    private static final long UNTIMED_NANOS = 250_000_000;

    private final Thread waiter = Thread.currentThread();
    private final boolean mayBeUntimed = waiter.isVirtual() && !hasOwnThread;
    private volatile boolean raised;
    private volatile boolean untimed;

    @Override
    public boolean await(long deadlineNanos) {
      // A virtual thread's timed wait wakes the JDK's timer thread twice, and most waits are short.
      // But the wakers need a carrier, which a pinned waiter may be holding.
      if (!raised && mayBeUntimed && deadlineNanos - System.nanoTime() > 2 * UNTIMED_NANOS) {
        untimed = true;
        WAKERS.schedule(UNTIMED_NANOS, this::startTiming);
      }
      while (!raised) {
        long left = deadlineNanos - System.nanoTime();
        if (left <= 0 || waiter.isInterrupted()) {
          return false;
        } else if (untimed) {
          LockSupport.park(this);
        } else {
          LockSupport.parkNanos(this, left);
        }
      }
      return true;
    }

    @Override
    public void raise() {
      raised = true;
      LockSupport.unpark(waiter);
    }

    private void startTiming() {
      untimed = false;
      if (!raised) {
        LockSupport.unpark(waiter);
      }
    }
  }
}
