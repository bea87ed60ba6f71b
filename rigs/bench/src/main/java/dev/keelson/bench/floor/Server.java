package dev.keelson.bench.floor;

import com.sun.management.OperatingSystemMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A node on one thread: gateway and replica, and on node 0 the sequencer. */
final class Server {

  private record Call(Wire.Link client, long id, int answerBytes) {}

  private record Round(long number, List<Call> calls, int[] answers) {}

  private record Entry(long index, long key, int objects) {}

  private record OnDisk(long ticket, Runnable then) {}

  /** A commit that waits for a majority of its replicas. */
  private static final class Staging {
    int replicas;
    Runnable then = () -> {};
  }

  private static final int HOT = -1;

  // As a node paces its turns and its quorum reads. A follower of readers takes half the turns.
  private static final long PACE_NANOS = 500_000;
  private static final long ROUND_NANOS = 900_000;

  private final Plan plan;
  private final List<String> nodes;
  private final int self;
  private final int voters;

  /** Whether writes ride in the log, as they do where every node is a replica. */
  private final boolean logged;

  private final Wire wire;
  private final Log log;
  private final Wire.Link[] peers;
  private final ByteBuf scratch = Wire.BUFFERS.directBuffer(1 << 20).writeZero(1 << 20);
  private final ArrayDeque<OnDisk> onDisk = new ArrayDeque<>();
  private volatile boolean asleep;

  /** On the first server, a link to each process that has all its connections. */
  private final List<Wire.Link> ready = new ArrayList<>();

  private boolean hasStarted;

  // Stand-ins for the table of recent changes, the store's index and the values.
  private final long[] changed = new long[1 << 21];
  private final long[] places = new long[1 << 23];
  private final ByteBuf values = Wire.BUFFERS.directBuffer(256 << 20).writeZero(256 << 20).clear();
  private final SplittableRandom random = new SplittableRandom();
  private long sink;

  private final Long2ObjectOpenHashMap<Call> calls = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<Staging> staging = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Round> rounds = new ArrayDeque<>();
  private final ArrayDeque<Entry> uncommitted = new ArrayDeque<>();
  private final ArrayDeque<Long> hotWriters = new ArrayDeque<>();
  private final long[] held;
  private List<Call> awaitingRound = new ArrayList<>();
  private long keys;
  private long lastRound;
  private long roundBegan;
  private long lastIndex;
  private long lastTicket;
  private long loggedIndex;
  private long committed;
  private final Tally tally = new Tally();

  Server(Plan plan, int self, Path folder) throws IOException {
    this.plan = plan;
    this.self = self;
    nodes = plan.nodes();
    voters = nodes.size() < 5 ? 3 : 5;
    logged = nodes.size() == 3;
    held = new long[nodes.size()];
    peers = new Wire.Link[nodes.size()];
    wire = new Wire(plan.tls(), this::onFrame);
    log = new Log(folder, this::onDurable);
  }

  /** Only the first server's outcome covers the run. */
  Outcome run(String listen) throws IOException {
    wire.listen(listen);
    peers[self] = wire.nowhere();
    startTogether();
    long from = System.nanoTime() + TimeUnit.SECONDS.toNanos(plan.warmUpSeconds());
    long end = from + TimeUnit.SECONDS.toNanos(plan.seconds());
    serveUntil(() -> System.nanoTime() >= from);
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long cpuNanos = system.getProcessCpuTime();
    serveUntil(() -> System.nanoTime() >= end);
    tell(0, Frame.REPORT, system.getProcessCpuTime() - cpuNanos, 0, empty());
    serveUntil(
        self == 0
            ? () -> tally.isComplete(plan) || !ready.stream().allMatch(Wire.Link::isOpen)
            : () -> !peers[0].isOpen());
    return tally.outcome(plan);
  }

  /** Returns once every process has all its connections, which the first server announces. */
  private void startTogether() {
    for (int node = 0; node < self; node++) {
      peers[node] = wire.connect(nodes.get(node), self);
      peers[node].node = node;
    }
    wire.await("the other servers", () -> Arrays.stream(peers).allMatch(Objects::nonNull));
    tell(0, Frame.READY, 0, 0, empty());
    if (self == 0) {
      wire.await("the other processes", () -> ready.size() == nodes.size() + plan.processes());
      ready.remove(peers[self]);
      ready.forEach(process -> process.send(Frame.START, 0, 0, 0));
    } else {
      wire.await("the start", () -> hasStarted);
    }
  }

  private void serveUntil(BooleanSupplier isOver) {
    for (long began = 0; !isOver.getAsBoolean(); ) {
      long rest = began + (self == 0 || plan.allWrite() ? 1 : 2) * PACE_NANOS - System.nanoTime();
      if (rest > 0) {
        LockSupport.parkNanos(rest);
      }
      began = System.nanoTime();
      asleep = true;
      long due = awaitingRound.isEmpty() ? 10_000_000 : nextRound() - System.nanoTime();
      wire.poll(onDisk.peek() instanceof OnDisk first && first.ticket <= log.durable ? 0 : due);
      asleep = false;
      step(System.nanoTime());
      log.submit();
      wire.flush();
    }
  }

  private void onDurable() {
    if (asleep) {
      wire.wake();
    }
  }

  private void step(long now) {
    while (onDisk.peek() instanceof OnDisk first && first.ticket <= log.durable) {
      onDisk.remove().then.run();
    }
    if (loggedIndex < lastIndex && self < voters) {
      long index = lastIndex;
      loggedIndex = index;
      onDisk.add(new OnDisk(lastTicket, () -> tell(0, Frame.APPENDED, index, self, empty())));
    }
    if (self == 0) {
      commit();
    }
    if (!awaitingRound.isEmpty() && now >= nextRound()) {
      askForRound(now);
    }
  }

  private long nextRound() {
    return roundBegan + (rounds.isEmpty() ? 0 : ROUND_NANOS);
  }

  /** Asks the leader, and enough other voters for a majority. */
  private void askForRound(long now) {
    int asked = voters / 2 + (self < voters ? 0 : 1);
    rounds.add(new Round(++lastRound, awaitingRound, new int[] {asked}));
    awaitingRound = new ArrayList<>();
    roundBegan = now;
    for (int voter = 0; asked > 0; voter++) {
      if (voter != self) {
        peers[voter].send(Frame.ASK, lastRound, 0, 0);
        asked--;
      }
    }
  }

  private void onFrame(Wire.Link from, Frame type, long id, int number, ByteBuf payload) {
    switch (type) {
      case HELLO -> {
        if (number >= 0) {
          peers[number] = from;
          from.node = number;
        }
        from.send(Frame.WELCOME, 0, 0, 0);
      }
      case READY -> ready.add(from);
      case START -> hasStarted = true;
      case REPORT -> {
        if (number == 0) {
          tally.addServer(id);
        } else {
          tally.addWorkstations(payload);
        }
      }
      case SYNC -> awaitingRound.add(new Call(from, id, number));
      case REFRESH -> answer(new Call(from, id, number));
      case FETCH -> {
        Call call = new Call(from, id, Plan.STRAY_BYTES);
        if (random.nextInt(nodes.size()) < 3) {
          answer(call);
        } else {
          peers[(self + 3) % nodes.size()].send(Frame.READ, open(call), 0, 0);
        }
      }
      case READ -> from.send(Frame.PAGE, id, 0, Plan.STRAY_BYTES);
      case PAGE, GRANT -> answer(calls.remove(id));
      case COMMIT -> onCommit(open(new Call(from, id, 0)), number, payload);
      case RESERVE -> onReserve(from, id);
      case HOT_COMMIT -> tell(0, Frame.DECIDE, open(new Call(from, id, 0)), HOT, payload);
      case ASK -> from.send(Frame.PRESENT, id, 0, 0);
      case PRESENT -> onPresent(id);
      case STAGE -> {
        keep(payload, number);
        onDisk.add(
            new OnDisk(append(payload), () -> tell(gatewayOf(id), Frame.STAGED, id, 0, empty())));
      }
      case STAGED -> onStaged(id);
      case DECIDE -> onDecide(id, number, payload);
      case APPEND -> onAppend(id, number, payload);
      case APPENDED -> held[number] = id;
      case COMMITTED -> apply(id);
      case WELCOME -> {}
      case ANSWER -> throw new IllegalStateException();
    }
  }

  private void onPresent(long number) {
    for (Round round : rounds) {
      round.answers[0] -= round.number == number ? 1 : 0;
    }
    while (rounds.peek() instanceof Round first && first.answers[0] == 0) {
      rounds.remove().calls.forEach(this::answer);
    }
  }

  private void onCommit(long key, int objects, ByteBuf payload) {
    validate();
    if (logged) {
      tell(0, Frame.DECIDE, key, objects, payload);
      return;
    }
    stagingOf(key).then =
        () ->
            tell(
                0, Frame.DECIDE, key, objects, scratch.slice(0, Plan.READ_SET_BYTES + 8 * objects));

    for (int replica = 0; replica < 3; replica++) {
      ByteBuf written = payload.slice(Plan.READ_SET_BYTES, objects * Plan.OBJECT_BYTES);
      tell((self + replica) % nodes.size(), Frame.STAGE, key, objects, written);
    }
  }

  private void onStaged(long key) {
    Staging commit = stagingOf(key);
    if (++commit.replicas == 2) {
      commit.then.run();
    } else if (commit.replicas == 3) {
      staging.remove(key);
    }
  }

  private void onDecide(long key, int objects, ByteBuf payload) {
    validate();
    if (objects == HOT || logged) {
      propose(key, objects, payload.skipBytes(objects == HOT ? 0 : Plan.READ_SET_BYTES));
      return;
    }
    propose(key, objects, scratch.slice(0, 16 + 4 * objects));
  }

  private void propose(long key, int objects, ByteBuf entry) {
    for (int node = 0; node < voters; node++) {
      tell(node, Frame.APPEND, key, objects, entry);
    }
  }

  private void onAppend(long key, int objects, ByteBuf entry) {
    uncommitted.add(new Entry(++lastIndex, key, objects));
    if (self < voters) {
      append(entry);
    }
    if (logged && objects != HOT) {
      keep(entry, objects);
    }
  }

  /** Learners get only what is committed. */
  private void commit() {
    long[] sorted = Arrays.copyOf(held, voters);
    Arrays.sort(sorted);
    long index = committed;
    for (Entry entry : uncommitted) {
      if (entry.index > sorted[voters / 2]) {
        break;
      }
      index = entry.index;
      for (int node = voters; node < nodes.size(); node++) {
        peers[node].send(
            Frame.APPEND,
            entry.key,
            entry.objects,
            entry.objects == HOT ? 200 : 16 + 4 * entry.objects);
      }
    }
    for (int node = nodes.size() - 1; node >= 0 && index > committed; node--) {
      tell(node, Frame.COMMITTED, index, 0, empty());
    }
  }

  private void apply(long index) {
    committed = index;
    while (uncommitted.peek() instanceof Entry first && first.index <= index) {
      uncommitted.remove();
      for (int i = 0; i < first.objects; i++) {
        changed[random.nextInt(changed.length)] = index;
      }
      if (gatewayOf(first.key) == self) {
        answer(calls.remove(first.key));
      }
      if (first.objects == HOT && self == 0) {
        hotWriters.remove();
        grant();
      }
    }
  }

  /** The deck plan's writers sit at the leader and go one at a time. Nobody reserves it to read. */
  private void onReserve(Wire.Link from, long id) {
    hotWriters.add(open(new Call(from, id, 200)));
    if (hotWriters.size() == 1) {
      grant();
    }
  }

  private void grant() {
    if (!hotWriters.isEmpty()) {
      tell(0, Frame.GRANT, hotWriters.element(), 0, empty());
    }
  }

  private void validate() {
    for (int i = 0; i < Plan.PAGES_READ; i++) {
      sink += changed[random.nextInt(changed.length)];
    }
  }

  private void keep(ByteBuf written, int objects) {
    if (values.writableBytes() < written.readableBytes()) {
      values.clear();
    }
    values.writeBytes(written, written.readerIndex(), written.readableBytes());
    for (int i = 0; i < objects; i++) {
      places[random.nextInt(places.length)] += values.writerIndex();
    }
  }

  /** Every answer brings the neighbours' changes. */
  private void answer(Call call) {
    int length = call.answerBytes + (plan.allWrite() ? 1550 : 460);
    call.client
        .begin(Frame.ANSWER, call.id, (int) sink, length)
        .writeBytes(values, random.nextInt(values.capacity() - length), length);
  }

  private void tell(int node, Frame type, long id, int number, ByteBuf payload) {
    if (node == self) {
      onFrame(peers[self], type, id, number, payload.duplicate());
    } else {
      peers[node].send(type, id, number, payload);
    }
  }

  private long append(ByteBuf bytes) {
    lastTicket = log.append(bytes);
    return lastTicket;
  }

  private long open(Call call) {
    long key = ++keys << 8 | self;
    calls.put(key, call);
    return key;
  }

  private static int gatewayOf(long key) {
    return (int) (key & 255);
  }

  private Staging stagingOf(long key) {
    return staging.computeIfAbsent(key, _ -> new Staging());
  }

  private static ByteBuf empty() {
    return Unpooled.EMPTY_BUFFER;
  }
}
