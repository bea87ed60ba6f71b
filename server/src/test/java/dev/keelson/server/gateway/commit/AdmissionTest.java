package dev.keelson.server.gateway.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Reply;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.ManualHost;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
  private final ManualHost host = new ManualHost();
  private final CoreContext context = host.context(Tuning.forHeap(1 << 26));
  private final List<Reply> replies = new ArrayList<>();
  private final List<String> started = new ArrayList<>();
  private int inFlight;
  private final Admission admission = new Admission(context, () -> inFlight);
  private final Writer ann = connect();
  private final Writer bob = connect();

  @Test
  void findsTheLimitAtWhichThreadsKeepUp() {
    flood(5, count -> count * 20L);
    assertThat(admission.limit()).isBetween(90, 110);
  }

  @Test
  void letsEveryoneInWhileNoThreadLags() {
    flood(1, count -> count * 20L);
    flood(3, _ -> 300);
    assertThat(admission.limit()).isGreaterThan(5000);
  }

  @Test
  void keepsItsFloorHoweverThreadsLag() {
    flood(5, _ -> 1_000_000);
    assertThat(admission.limit()).isEqualTo(context.tuning().leastAdmitted());
  }

  @Test
  void sessionsTakeTurns() {
    inFlight = admission.limit();
    IntStream.range(0, 3).forEach(_ -> ask(ann, "ann"));
    ask(bob, "bob");
    assertThat(started).isEmpty();

    inFlight = 0;
    admission.step();
    assertThat(started).containsExactly("ann", "bob", "ann", "ann");
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 50_000})
  void commitsThatAreStuckKeepNobodyOutForLong(long earlierLagMicros) {
    inFlight = admission.limit();
    ask(ann, "ann");
    assertThat(started).isEmpty();
    lagFor(300_000, earlierLagMicros);

    lagFor(100_000, 300);
    assertThat(started).containsExactly("ann");
  }

  @Test
  void aCallThatHasWaitedASecondIsRefused() {
    inFlight = admission.limit();
    ask(ann, "ann");
    runFor(900_000);
    assertThat(replies).isEmpty();

    runFor(200_000);
    inFlight = 0;
    admission.step();
    assertThat(started).isEmpty();
    assertThat(replies)
        .singleElement()
        .hasFieldOrPropertyWithValue("reason", Reply.Reason.OVERLOADED);
  }

  /** Keeps the gateway full, with a lag that depends on how many transactions are in flight. */
  private void flood(int seconds, IntToLongFunction lagMicros) {
    for (long end = host.now + seconds * 1_000_000L; host.now < end; ) {
      inFlight = admission.limit() + 1;
      runFor(10_000);
      admission.onLag(lagMicros.applyAsLong(inFlight));
    }
  }

  private void lagFor(long micros, long lagMicros) {
    for (long end = host.now + micros; host.now < end; ) {
      runFor(10_000);
      admission.onLag(lagMicros);
    }
  }

  private void ask(Writer session, String name) {
    admission.admit(session, 1, () -> started.add(name));
  }

  private void runFor(long micros) {
    host.now += micros;
    admission.tick();
    admission.step();
  }

  private Writer connect() {
    return new RecordingWriter(replies);
  }
}
