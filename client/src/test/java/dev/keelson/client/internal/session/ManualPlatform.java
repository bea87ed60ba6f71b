package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** A platform whose every answer and moment is given by hand, on the test's one thread. */
final class ManualPlatform implements Platform {
  /** Its calls are those that have not been answered. */
  record ManualLink(String address, Listener listener, List<Call> calls, AtomicBoolean closed)
      implements Link {
    boolean awaits(Class<? extends Request> kind) {
      return calls.stream().anyMatch(call -> kind.isInstance(call.request()));
    }

    void answer(Class<? extends Request> kind, Answer.Changes changes, Reply reply) {
      Call call = calls.stream().filter(c -> kind.isInstance(c.request())).findFirst().get();
      calls.remove(call);
      listener.onAnswer(new Answer(call.id(), changes, reply));
    }

    @Override
    public void send(Call call) {
      calls.add(call);
    }

    @Override
    public void flush() {}

    @Override
    public void close() {
      closed.set(true);
    }

    @Override
    public boolean isLookingUp() {
      return address.startsWith("unresolved");
    }

    @Override
    public long bytesSent() {
      return 0;
    }

    @Override
    public long bytesReceived() {
      return 0;
    }
  }

  final List<ManualLink> links = new ArrayList<>();

  /** The total time for which callers would have waited on signals, which never block here. */
  long awaitedNanos;

  private final TreeMap<Long, List<Runnable>> timers = new TreeMap<>();
  private long now;

  /** Lets this much time pass, and runs the timers that fall due. */
  void advance(long nanos) {
    long end = now + nanos;
    while (!timers.isEmpty() && timers.firstKey() <= end) {
      now = timers.firstKey();
      timers.pollFirstEntry().getValue().forEach(Runnable::run);
    }
    now = end;
  }

  @Override
  public long nanoTime() {
    return now;
  }

  @Override
  public long randomLong() {
    return 0;
  }

  @Override
  public Link connect(String address, Hello.Client hello, Listener listener) {
    links.add(new ManualLink(address, listener, new ArrayList<>(), new AtomicBoolean()));
    return links.getLast();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timers.computeIfAbsent(now + delayNanos, due -> new ArrayList<>()).add(task);
  }

  @Override
  public void start(String name, Runnable task) {
    schedule(0, task);
  }

  /** Every wait times out at once. */
  @Override
  public Signal newSignal() {
    return new Signal() {
      @Override
      public boolean await(long deadlineNanos) {
        awaitedNanos += Math.max(0, deadlineNanos - nanoTime());
        return false;
      }

      @Override
      public void raise() {}
    };
  }
}
