package dev.keelson.server.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(60)
class BackgroundTest {
  interface Way extends BiConsumer<AgentRunner, Runnable> {}

  private final CompletableFuture<Throwable> halted = new CompletableFuture<>();

  static Stream<Named<Way>> waysToStartWork() {
    return Stream.of(
        Named.of(
            "a listener",
            (_, task) ->
                Background.whenDone(ImmediateEventExecutor.INSTANCE.newSucceededFuture(0), task)),
        Named.of("a task of a loop", (runner, task) -> runner.loop().execute(task)),
        Named.of("a task of a socket", (runner, task) -> new AgentEventLoop(runner).execute(task)),
        Named.of(
            "a timer",
            (runner, task) -> {
              var _ = Background.schedule(runner.loop().io(), Duration.ofMillis(1), task);
            }),
        Named.of("a recurring job", (runner, task) -> runner.every(Duration.ofMillis(1), task)),
        Named.of("a thread's thread", (_, task) -> Background.start(() -> Background.start(task))));
  }

  @ParameterizedTest
  @MethodSource("waysToStartWork")
  void anExceptionHaltsTheNode(Way way) throws InterruptedException {
    var failure = new IllegalStateException();
    Runnable fail =
        () -> {
          throw failure;
        };

    Background.rootThread("node", halted::complete).start(() -> runUntilHalted(way, fail)).join();

    assertThat(halted).isCompletedWithValue(failure);
  }

  private void runUntilHalted(Way way, Runnable task) {
    Clock clock = new Clock();
    Loop loop = new Loop(Thread.currentThread(), clock, NioIoHandler.newFactory());
    AgentRunner runner = new AgentRunner(AgentRunner.Kind.CORE, clock, new CallMix(), loop);
    loop.add(runner);
    runner.start(() -> clock.nowMicros() + 1000);
    way.accept(runner, task);
    try {
      while (!halted.isDone()) {
        loop.iterate();
      }
    } finally {
      loop.stop();
    }
  }
}
