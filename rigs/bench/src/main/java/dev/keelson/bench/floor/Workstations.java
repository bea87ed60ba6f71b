package dev.keelson.bench.floor;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * Many workstations on one thread, each with a connection, in an open loop. They compute nothing.
 */
final class Workstations {
  private record Request(Frame type, int number, int bytes) {}

  private record Transaction(
      Wire.Link link, long due, Histogram kind, Iterator<Request> requests) {}

  private final Plan plan;
  private final int process;
  private final Wire wire;
  private final Long2ObjectOpenHashMap<Transaction> running = new Long2ObjectOpenHashMap<>();
  private final Histogram reads = Tally.histogram();
  private final Histogram updates = Tally.histogram();
  private final Histogram plans = Tally.histogram();
  private final SplittableRandom random = new SplittableRandom();
  private boolean hasStarted;

  /** When the warm-up ends. */
  private long from;

  private long ids;

  Workstations(Plan plan, int process) throws IOException {
    this.plan = plan;
    this.process = process;
    wire = new Wire(plan.tls(), (_, type, id, _, _) -> onFrame(type, id));
  }

  private void onFrame(Frame type, long id) {
    if (type == Frame.START) {
      hasStarted = true;
    } else if (type == Frame.ANSWER) {
      proceed(running.remove(id));
    }
  }

  void run() {
    List<String> nodes = plan.nodes();
    Wire.Link leader = wire.connect(nodes.getFirst(), -1);
    List<Wire.Link> links = new ArrayList<>();
    for (int i = 0; i < Math.max(1, plan.workstations() / plan.processes()); i++) {
      links.add(wire.connect(nodes.get((i + process) % nodes.size()), -1));
    }
    leader.send(Frame.READY, 0, 0, 0);
    wire.await("the start", () -> hasStarted);
    long start = System.nanoTime();
    from = start + TimeUnit.SECONDS.toNanos(plan.warmUpSeconds());
    long end = from + TimeUnit.SECONDS.toNanos(plan.seconds());
    double rate = plan.rate() / plan.processes();
    double planRate = 50.0 / plan.processes();
    long next = start;
    long nextPlan = next + gap(planRate);
    for (long now; (now = System.nanoTime()) < end + 1_000_000_000L; ) {
      for (;
          next <= now && next < end;
          next +=
              gap(
                  rate
                      * Math.min(
                          1, 0.1 + 2e-9 * (next - start) / Math.max(1, plan.warmUpSeconds())))) {
        begin(links.get(random.nextInt(links.size())), next);
      }
      for (; nextPlan <= now && nextPlan < end; nextPlan += gap(planRate)) {
        var requests =
            List.of(new Request(Frame.RESERVE, 0, 0), new Request(Frame.HOT_COMMIT, 0, 200));
        proceed(new Transaction(leader, nextPlan, plans, requests.iterator()));
      }
      wire.flush();
      wire.poll(
          now < end
              ? Math.min(1_000_000, Math.min(next, nextPlan) - System.nanoTime())
              : 1_000_000);
    }
    ByteBuf report = Wire.BUFFERS.directBuffer().writeLong(running.size());
    List.of(reads, updates, plans).forEach(kind -> Tally.write(kind, report));
    leader.send(Frame.REPORT, 0, 1, report);
    wire.await("the end", () -> !leader.isOpen());
  }

  private void begin(Wire.Link link, long due) {
    boolean large = random.nextInt(100) < 5;
    boolean readsPlan = random.nextInt(100) < 20;
    boolean writes = large || plan.allWrite();
    List<Request> requests = new ArrayList<>(3);
    if (readsPlan && writes) {
      requests.add(new Request(Frame.REFRESH, Plan.PLAN_CHANGES_BYTES, 0));
    }
    if (random.nextInt(100) < 2) {
      requests.add(new Request(Frame.FETCH, 0, 16));
    }
    if (writes) {
      int objects = large ? random.nextInt(5, 51) : random.nextInt(3, 8);
      int bytes = Plan.READ_SET_BYTES + objects * Plan.OBJECT_BYTES;
      // Some updates start on a stale cache, and the gateway turns their first commits away.
      if (random.nextInt(100) < (plan.allWrite() ? 40 : 15)) {
        requests.add(new Request(Frame.REFRESH, 0, bytes));
      }
      requests.add(new Request(Frame.COMMIT, objects, bytes));
    } else {
      // Every read is told of the plan's changes, so that the fifth which reads it need not ask.
      requests.add(new Request(Frame.SYNC, Plan.PLAN_CHANGES_BYTES / 5, 0));
    }
    proceed(new Transaction(link, due, writes ? updates : reads, requests.iterator()));
  }

  private void proceed(Transaction transaction) {
    if (transaction.requests.hasNext()) {
      Request request = transaction.requests.next();
      running.put(++ids, transaction);
      transaction.link.send(request.type, ids, request.number, request.bytes);
    } else {
      record(transaction);
    }
  }

  private void record(Transaction transaction) {
    if (transaction.due >= from) {
      transaction.kind.recordValue((System.nanoTime() - transaction.due) / 1000);
    }
  }

  private long gap(double rate) {
    return (long) (1e9 * random.nextExponential() / rate);
  }
}
