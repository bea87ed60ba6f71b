package dev.keelson.bench.keelson;

import dev.keelson.bench.hops.Calls;
import dev.keelson.bench.hops.Phase;
import dev.keelson.bench.hops.Trace;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.SiteAddress;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Watches a client from below, and changes nothing that it does. Every wait of a client is for a
 * signal. One that is raised while an answer is being taken in was a wait for that answer, so this
 * needs to know nothing of the client's code.
 */
final class TracingPlatform implements Platform {
  /** While a thread takes an answer in: what those whom it wakes have been waiting for. */
  private static final ScopedValue<Phase> ANSWERED = ScopedValue.newInstance();

  private static final ClassValue<String> NAMES =
      new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> type) {
          return type.getSimpleName().replaceAll("(?<=.)[A-Z]", "_$0").toLowerCase(Locale.ROOT);
        }
      };

  private record Sent(String kind, Phase phase, long nanos) {}

  private final Platform real;
  private volatile Calls.Recorder calls = new Calls.Recorder(0, 0);

  TracingPlatform(Platform real) {
    this.real = real;
  }

  void recordCalls(Calls.Recorder recorder) {
    calls = recorder;
  }

  @Override
  public Link connect(String address, Hello.Client hello, Listener listener) {
    return new TracedLink(listener, traced -> real.connect(address, hello, traced));
  }

  @Override
  public Link connectToSite(SiteAddress site, Hello.Client hello, Listener listener) {
    return new TracedLink(listener, traced -> real.connectToSite(site, hello, traced));
  }

  @Override
  public Signal newSignal() {
    Signal signal = real.newSignal();
    return Trace.current() instanceof Trace trace ? new TracedSignal(signal, trace) : signal;
  }

  @Override
  public long wallMillis() {
    return real.wallMillis();
  }

  @Override
  public long nanoTime() {
    return real.nanoTime();
  }

  @Override
  public long randomLong() {
    return real.randomLong();
  }

  @Override
  public boolean mayBeIn(String group) {
    return real.mayBeIn(group);
  }

  @Override
  public boolean forcesRarePath() {
    return real.forcesRarePath();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    real.schedule(delayNanos, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task, BooleanSupplier atOnce) {
    real.schedule(delayNanos, task, atOnce);
  }

  @Override
  public void supervise(BooleanSupplier check) {
    real.supervise(check);
  }

  @Override
  public void start(String name, Runnable task) {
    real.start(name, task);
  }

  @Override
  public void startPreemptible(String name, Runnable task) {
    real.startPreemptible(name, task);
  }

  @Override
  public boolean tryStartPreemptible(String name, Runnable task) {
    return real.tryStartPreemptible(name, task);
  }

  @Override
  public Object currentThread() {
    return real.currentThread();
  }

  private static Phase phaseOf(Request request) {
    return switch (request) {
      case Request.Sync _ -> Phase.READ_INDEX;
      case Request.Refresh _ -> Phase.REFRESH;
      case Request.Fetch fetch -> fetch.guess() ? Phase.READ_AHEAD : Phase.MISS;
      case Request.Reserve _ -> Phase.RESERVATION;
      case Request.Commit _ -> Phase.COMMIT;
      default -> Phase.OTHER_CALL;
    };
  }

  private final class TracedSignal implements Signal {
    private final Signal signal;
    private final Trace trace;
    private volatile @Nullable Phase cause;
    private volatile long raisedNanos;

    TracedSignal(Signal signal, Trace trace) {
      this.signal = signal;
      this.trace = trace;
    }

    @Override
    public boolean await(long deadlineNanos) {
      if (cause != null) {
        return signal.await(deadlineNanos);
      }
      long began = real.nanoTime();
      boolean raised = signal.await(deadlineNanos);
      long now = real.nanoTime();
      if (raised && cause instanceof Phase phase) {
        trace.waited(phase, began, raisedNanos, now);
      } else if (deadlineNanos - began > 0) {
        trace.waited(Phase.PAUSE, began, now, now);
      }
      return raised;
    }

    @Override
    public void raise() {
      if (cause == null) {
        raisedNanos = real.nanoTime();
        cause = ANSWERED.orElse(Phase.CLIENT_QUEUE);
      }
      signal.raise();
    }
  }

  private final class TracedLink implements Link, Listener {
    private final Map<Long, Sent> unanswered = new ConcurrentHashMap<>();
    private final Listener listener;
    private final Link link;

    TracedLink(Listener listener, Function<Listener, Link> dial) {
      this.listener = listener;
      link = dial.apply(this);
    }

    @Override
    public void send(Call call) {
      Request request = call.request();
      Phase phase = phaseOf(request);
      String kind = phase == Phase.READ_AHEAD ? "read_ahead" : NAMES.get(request.getClass());
      long now = real.nanoTime();
      calls.sent(kind, now);
      if (call.id() != 0
          && !(request instanceof Request.Forget || request instanceof Request.Release)) {
        unanswered.put(call.id(), new Sent(kind, phase, now));
      }
      link.send(call);
    }

    @Override
    public void onAnswer(Answer answer) {
      Phase phase = Phase.OTHER_CALL;
      if (unanswered.remove(answer.id()) instanceof Sent sent) {
        boolean lost = sent.phase == Phase.COMMIT && !(answer.reply() instanceof Reply.Committed);
        calls.answered(lost ? "lost_commit" : sent.kind, sent.nanos, real.nanoTime());
        phase = lost ? Phase.LOST_COMMIT : sent.phase;
      }
      ScopedValue.where(ANSWERED, phase).run(() -> listener.onAnswer(answer));
    }

    @Override
    public void flush() {
      link.flush();
    }

    @Override
    public void close() {
      link.close();
    }

    @Override
    public boolean isLookingUp() {
      return link.isLookingUp();
    }

    @Override
    public long bytesSent() {
      return link.bytesSent();
    }

    @Override
    public long bytesReceived() {
      return link.bytesReceived();
    }

    @Override
    public void onProgress() {
      listener.onProgress();
    }

    @Override
    public void onAccepted() {
      listener.onAccepted();
    }

    @Override
    public void onNode() {
      listener.onNode();
    }

    @Override
    public void onClosed(String reason, boolean denied) {
      listener.onClosed(reason, denied);
    }

    @Override
    public void onStranger(String reason) {
      listener.onStranger(reason);
    }
  }
}
