package dev.keelson.simulation.world;

import dev.keelson.server.host.Agent;
import dev.keelson.server.host.Batching;
import dev.keelson.server.host.Mailbox;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One of a node's agents. Each waits for its thread on its own, so their steps interleave. */
final class SimulatedAgent {
  /** What an event costs its thread, from which the batching rule sets its interval. */
  private static final long EVENT_MICROS = 30;

  final Batching batching = new Batching();
  private final World world;
  private final Program program;
  private final LongSupplier waitMicros;
  private final List<Runnable> inbox = new ArrayList<>();
  private final List<Runnable> outbox = new ArrayList<>();
  private @Nullable Agent agent;
  private Runnable afterEachStep = () -> {};
  private boolean stepIsDue;
  private long alarmMicros = Long.MAX_VALUE;

  /** How long each event keeps the thread from its next step. Usually a step takes no time. */
  long busyMicrosPerEvent;

  private boolean busy;

  SimulatedAgent(World world, Program program, LongSupplier waitMicros) {
    this.world = world;
    this.program = program;
    this.waitMicros = waitMicros;
  }

  void start(Agent agent, Runnable afterEachStep) {
    this.agent = agent;
    this.afterEachStep = afterEachStep;
    post(() -> {});
  }

  /** Hands an event to the agent's thread. */
  void post(Runnable event) {
    inbox.add(event);
    scheduleStep();
  }

  /** Does something when the present step's output is flushed. */
  void afterStep(Runnable action) {
    outbox.add(action);
  }

  <T> Mailbox<T> mailbox(int capacity, Consumer<T> receiver) {
    return new Mailbox<>() {
      private long undelivered;

      @Override
      public void send(T message) {
        send(message, 0);
      }

      @Override
      public void send(T message, long bytes) {
        undelivered += Mailbox.places(bytes);
        post(
            () -> {
              undelivered -= Mailbox.places(bytes);
              receiver.accept(message);
            });
      }

      @Override
      public boolean isFull() {
        return undelivered >= capacity;
      }
    };
  }

  private void scheduleStep() {
    if (!stepIsDue && !busy && !inbox.isEmpty()) {
      stepIsDue = true;
      long restMicros = batching.batches().dueMicros() - program.nowMicros();
      program.after(Math.max(waitMicros.getAsLong(), restMicros), this::step);
    }
  }

  private void step() {
    busy = busyMicrosPerEvent > 0;
    stepIsDue = false;
    List<Runnable> events = List.copyOf(inbox);
    inbox.clear();
    batching.batches().begin(program.nowMicros());
    batching.onWorked(events.size() * EVENT_MICROS);
    events.forEach(Runnable::run);
    long dueMicros = agent == null ? Long.MAX_VALUE : agent.step();
    if (busy) {
      program.after(events.size() * busyMicrosPerEvent, () -> endStep(dueMicros));
    } else {
      endStep(dueMicros);
    }
  }

  private void endStep(long dueMicros) {
    busy = false;
    scheduleStep();
    outbox.forEach(Runnable::run);
    outbox.clear();
    afterEachStep.run();
    long trueDueMicros = world.nowMicros() + program.trueMicros(dueMicros - program.nowMicros());
    if (trueDueMicros < alarmMicros) {
      alarmMicros = trueDueMicros;
      program.after(trueDueMicros - world.nowMicros(), () -> ring(trueDueMicros));
    }
  }

  private void ring(long setForMicros) {
    if (setForMicros == alarmMicros) {
      alarmMicros = Long.MAX_VALUE;
      post(() -> {});
    }
  }
}
