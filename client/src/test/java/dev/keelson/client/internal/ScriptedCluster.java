package dev.keelson.client.internal;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.internal.cache.ModelDatabase;
import dev.keelson.client.internal.cache.ModelDatabase.ModelSession;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.VersionList;
import dev.keelson.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Gateways in front of a {@link ModelDatabase}, whose handling of any call a test can take over.
 */
public final class ScriptedCluster implements Platform, AutoCloseable {
  static final String[] ADDRESSES = {"a:1", "b:1"};

  /** Every request but heartbeats, as it arrives. */
  public final List<Request> requests = new CopyOnWriteArrayList<>();

  public final List<Request.Heartbeat> heartbeats = new CopyOnWriteArrayList<>();
  public final List<Connection> connections = new CopyOnWriteArrayList<>();
  public volatile ModelDatabase model = new ModelDatabase(7);
  public volatile boolean forcesRarePath;

  /** So many of the next preemptible threads do nothing, like those on a disk that hangs. */
  public final AtomicInteger threadsToHang = new AtomicInteger();

  /** Each preemptible thread waits this long before its work, like one on a slow disk. */
  public volatile Duration diskDelay = Duration.ZERO;

  private record Rule(Class<? extends Request> kind, Predicate<Incoming> takes) {}

  private final ScriptedClock clock = new ScriptedClock();
  private final Random random = new Random(1);
  private final List<Rule> rules = new CopyOnWriteArrayList<>();
  private final List<Database> clients = new ArrayList<>();
  private final Map<TxId, Reply> outcomes = new HashMap<>();
  private long lastClient;
  private long nextPage = 1_000_000;

  public static ClientOptions options() {
    return ClientOptions.of(ADDRESSES).withCacheBytes(16 << 20);
  }

  public Database connect() {
    return connect(options());
  }

  public Database connect(ClientOptions options) {
    clients.add(Client.connect(options, this));
    return clients.getLast();
  }

  /** Another client's commit. */
  public synchronized long commit(Map<Long, byte[]> values) {
    return model.commit(values, null);
  }

  public synchronized Version current(long id) {
    return model.at(id, model.number);
  }

  /** Hands the next call of this kind to the script, which may serve it or not. */
  public void once(Class<? extends Request> kind, Consumer<Incoming> script) {
    AtomicBoolean used = new AtomicBoolean();
    always(
        kind,
        call -> {
          boolean first = !used.getAndSet(true);
          if (first) {
            script.accept(call);
          }
          return first;
        });
  }

  /** Offers every call of this kind to the script, which says whether it took it. */
  public void always(Class<? extends Request> kind, Predicate<Incoming> takes) {
    rules.add(new Rule(kind, takes));
  }

  /** Lets time pass for the clients, as if the calling thread had computed for that long. */
  public void compute(Duration time) {
    clock.pass(time.toNanos());
  }

  public void clearRules() {
    rules.clear();
  }

  public void cutAll() {
    connections.forEach(Connection::cut);
  }

  public <R extends Request> List<R> seen(Class<R> kind) {
    return requests.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  public static void awaitTrue(BooleanSupplier condition) {
    long deadline = System.nanoTime() + 30_000_000_000L;
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadline) {
        throw new AssertionError("The condition never held");
      }
      LockSupport.parkNanos(1_000_000);
    }
  }

  @Override
  public void close() {
    clearRules();
    threadsToHang.set(0);
    diskDelay = Duration.ZERO;
    clients.forEach(Database::close);
    clock.close();
  }

  @Override
  public long nanoTime() {
    return clock.nanoTime();
  }

  @Override
  public boolean forcesRarePath() {
    return forcesRarePath;
  }

  @Override
  public long randomLong() {
    return random.nextLong();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    clock.schedule(delayNanos, task);
  }

  @Override
  public void start(String name, Runnable task) {
    clock.start(Thread.ofVirtual().name(name), task);
  }

  @Override
  public void startPreemptible(String name, Runnable task) {
    if (threadsToHang.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
      return;
    }
    Runnable start = () -> clock.start(Thread.ofPlatform().name(name).daemon(), task);
    if (diskDelay.isZero()) {
      start.run();
    } else {
      clock.schedule(diskDelay.toNanos(), start);
    }
  }

  @Override
  public Signal newSignal() {
    return clock.newSignal();
  }

  @Override
  public Link connect(String address, Hello.Client hello, Listener listener) {
    Connection connection = new Connection(address, listener);
    connections.add(connection);
    return connection;
  }

  public final class Incoming {
    public final Connection connection;
    final Call call;
    private final long arrivedAt = model.number;

    Incoming(Connection connection, Call call) {
      this.connection = connection;
      this.call = call;
    }

    public Request request() {
      return call.request();
    }

    /** Carries the call out, and returns the reply without sending it. */
    public Reply carryOut() {
      synchronized (ScriptedCluster.this) {
        return handle(connection, call.request(), arrivedAt);
      }
    }

    public void serve() {
      synchronized (ScriptedCluster.this) {
        answer(carryOut());
      }
    }

    public void refuse(Reply.Reason reason) {
      answer(new Reply.Refused(reason, "scripted"));
    }

    public void answer(Reply reply) {
      synchronized (ScriptedCluster.this) {
        boolean bare = connection.session == null || call.request() instanceof Request.Heartbeat;
        Answer answer =
            new Answer(call.id(), bare ? null : connection.session.takeChanges(), reply);
        connection.deliver(() -> connection.listener.onAnswer(answer));
      }
    }
  }

  public final class Connection implements Link {
    public final String address;
    private final Listener listener;
    private ModelSession session;
    public volatile boolean frozen;
    private volatile boolean closed;
    private volatile long valueBytes;

    Connection(String address, Listener listener) {
      this.address = address;
      this.listener = listener;
    }

    /** Says something unasked. */
    public void tell(Reply news) {
      deliver(() -> new Incoming(this, new Call(0, Request.Sync.PLAIN)).answer(news));
    }

    public void cut() {
      deliver(
          () -> {
            closed = true;
            listener.onClosed("cut", false);
          });
    }

    @Override
    public void send(Call call) {
      deliver(() -> receive(new Incoming(this, call)));
    }

    @Override
    public void flush() {}

    @Override
    public void close() {
      closed = true;
    }

    @Override
    public long bytesSent() {
      return 0;
    }

    /** Counts fetched values only. */
    @Override
    public long bytesReceived() {
      return valueBytes;
    }

    private void deliver(Runnable task) {
      clock.deliver(
          () -> {
            if (!closed && !frozen) {
              task.run();
            }
          });
    }

    private void receive(Incoming incoming) {
      Request request = incoming.call.request();
      if (request instanceof Request.Heartbeat heartbeat) {
        heartbeats.add(heartbeat);
      } else {
        requests.add(request);
      }
      if (request instanceof Request.Forget || request instanceof Request.Release) {
        incoming.carryOut();
      } else if (rules.stream()
          .noneMatch(rule -> rule.kind.isInstance(request) && rule.takes.test(incoming))) {
        incoming.serve();
      }
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // The cluster's lock is held.
  private Reply handle(Connection from, Request request, long arrivedAt) {
    return switch (request) {
      case Request.Open open -> {
        from.session = model.open();
        boolean trusted = open.identity() == model.identity && open.number() <= model.number;
        yield new Reply.Welcome(model.identity, trusted, List.of(ADDRESSES));
      }
      case Request.Sync sync -> new Reply.Synced(newest(from, sync.wanted()));
      case Request.Refresh refresh -> new Reply.Refreshed(newest(from, refresh.wanted()));
      case Request.Reserve reserve -> new Reply.Refreshed(newest(from, reserve.wanted()));
      case Request.Fetch fetch when fetch.snapshot() < model.floor -> tooOld();
      case Request.Fetch fetch -> {
        long snapshot = fetch.orLater() ? arrivedAt : fetch.snapshot();
        long[] sentBytes = {0};
        List<PageImage> images =
            fetch.queries().stream()
                .map(q -> cutToFit(from.session.fetch(snapshot, q), sentBytes))
                .toList();
        images.forEach(i -> i.versions().forEach(v -> from.valueBytes += v.bytes().length));
        yield new Reply.Pages(snapshot, images);
      }
      case Request.Forget forget -> {
        Arrays.stream(forget.pages()).forEach(page -> from.session.forget(page, Ids.ALL_SLOTS));
        forget.objects().forEach(id -> from.session.forget(Ids.page(id), Ids.bit(id)));
        yield Reply.DONE;
      }
      case Request.Commits commits ->
          new Reply.Scanned(List.of(model.recordOf(commits.numbers()[0])), 0);
      case Request.Claims _ -> new Reply.Claims(List.of(), ObjectSet.EMPTY);
      case Request.Ticket _ -> new Reply.Ticket(1, 0);
      case Request.Ticketed ticketed -> handle(from, ticketed.change(), arrivedAt);
      case Request.Register _ -> new Reply.Registered(++lastClient);
      case Request.Allocate allocate -> {
        nextPage += allocate.pages();
        yield new Reply.Allocated(nextPage - allocate.pages(), allocate.pages());
      }
      case Request.Commit commit when !commit.bases().isEmpty() -> tooOld();
      case Request.Commit commit -> decide(from, commit);
      case Request.Resolve resolve ->
          outcomes.computeIfAbsent(resolve.id(), _ -> new Reply.Fenced());
      default -> Reply.DONE;
    };
  }

  private List<Version> newest(Connection from, List<Request.Held> wanted) {
    return wanted.stream()
        .map(held -> from.session.shortened(current(held.id()), held.number()))
        .toList();
  }

  private Reply decide(Connection from, Request.Commit commit) {
    List<Version> newer = model.newer(commit.reads(), commit.snapshot());
    if (outcomes.containsKey(commit.id())) {
      return new Reply.Refused(Reply.Reason.INVALID, "decided already");
    } else if (commit.snapshot() < model.floor) {
      return tooOld();
    } else if (!newer.isEmpty()) {
      return new Reply.Conflict(newer);
    }
    Map<Long, byte[]> values = new HashMap<>();
    commit
        .writes()
        .forEach(w -> values.put(w.id(), w.kind() == Write.Kind.DELETE ? null : w.value()));
    outcomes.put(commit.id(), new Reply.Committed(model.commit(values, from.session)));
    return outcomes.get(commit.id());
  }

  /** Withholds the values that a gateway's answer has no room for. */
  private static PageImage cutToFit(PageImage image, long[] sentBytes) {
    List<Version> sent = new ArrayList<>();
    for (Version version : image.versions()) {
      boolean fits = sentBytes[0] < Limits.FETCH_BYTES || version.bytes().length == 0;
      sent.add(fits ? version : Version.withheld(version.id(), version.number()));
      sentBytes[0] += sent.getLast().bytes().length;
    }
    return new PageImage(
        image.page(), VersionList.of(sent), image.tracked(), image.later(), image.busy());
  }

  private static Reply tooOld() {
    return new Reply.Refused(Reply.Reason.TOO_OLD, "too old");
  }
}
