package dev.keelson.client.internal.platform;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.UnavailableException;
import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.SiteAddress;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.ZoneId;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The real world: sockets, the system clock and threads. Every client reads, writes and keeps time
 * on platform threads, which the application cannot starve.
 */
public final class SocketPlatform implements Platform {
  private static final Watchdog WATCHDOG = new Watchdog();

  /** On virtual threads, a few listeners that compute would starve the others and the timers. */
  private static final Semaphore LISTENER_THREADS = new Semaphore(256);

  private final @Nullable ClientTls tls;
  private final ParkedCallers waiters = new ParkedCallers();

  /** Sets this client apart from one in another process that started at the same instant. */
  private final long salt;

  public SocketPlatform(ClientOptions options) {
    options.addresses().forEach(SocketLink::parse);
    prepareForShortageOfFiles();
    salt = new SecureRandom().nextLong();
    Path folder = options.credentials();
    try {
      tls = folder == null ? null : new ClientTls(folder, options.addresses(), options.rehearsal());
    } catch (IOException e) {
      throw new KeelsonException("Cannot load credentials: " + e.getMessage(), e);
    }
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long randomLong() {
    return ThreadLocalRandom.current().nextLong() ^ salt;
  }

  @Override
  public boolean mayBeIn(String group) {
    return tls != null && tls.group().equals(group);
  }

  @Override
  public Link connect(String address, Hello.Client hello, Listener listener) {
    return dial(address, tls == null ? null : tls.forLink(address, listener), hello, listener);
  }

  @Override
  public Link connectToSite(SiteAddress site, Hello.Client hello, Listener listener) {
    return dial(site.address(), tls == null ? null : tls.forSite(site.name()), hello, listener);
  }

  private Link dial(
      String address,
      SocketLink.@Nullable Security security,
      Hello.Client hello,
      Listener listener) {
    SocketLink link = new SocketLink(address, security, hello, listener, task -> schedule(0, task));
    start("keelson-reader", link::run);
    return link;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    OwnThreads.schedule(delayNanos, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task, BooleanSupplier atOnce) {
    OwnThreads.schedule(delayNanos, task, atOnce);
  }

  @Override
  public void supervise(BooleanSupplier check) {
    WATCHDOG.add(
        () -> {
          boolean again = true;
          try {
            again = check.getAsBoolean();
          } finally {
            waiters.wake(again);
          }
          return again;
        });
  }

  @Override
  public void start(String name, Runnable task) {
    new Task(work -> startThread(name, work), task).start();
  }

  @Override
  public void startPreemptible(String name, Runnable task) {
    new Task(work -> startListenerThread(name, work), task).start();
  }

  @Override
  public boolean tryStartPreemptible(String name, Runnable task) {
    return new Task(work -> startListenerThread(name, work), task).tryStart();
  }

  private static void startThread(String name, Runnable task) {
    Thread.ofPlatform().name(name).daemon().start(task);
  }

  private static void startListenerThread(String name, Runnable task) {
    if (!LISTENER_THREADS.tryAcquire()) {
      Thread.ofVirtual().name(name).start(task);
      return;
    }
    try {
      startThread(
          name,
          () -> {
            try {
              task.run();
            } finally {
              LISTENER_THREADS.release();
            }
          });
    } catch (OutOfMemoryError e) {
      LISTENER_THREADS.release();
      throw e;
    }
  }

  /**
   * The JDK opens files when it first closes a socket, dates a log message or makes a seed. If no
   * descriptor is free just then, that part stays broken for the whole program.
   */
  private static void prepareForShortageOfFiles() {
    File ofTheJdk = new File(System.getProperty("java.home"), "lib/modules");
    try {
      if (FileFacts.isReadable(ofTheJdk.toPath())) {
        new FileInputStream(ofTheJdk).close(); // This fails without breaking a class.
      }
      SocketChannel.open().close();
      var unused = ZoneId.systemDefault().getRules();
    } catch (IOException e) {
      throw new UnavailableException(
          "This program cannot open a file or socket: " + e.getMessage());
    }
  }

  @Override
  public Signal newSignal() {
    return waiters.newSignal();
  }
}
