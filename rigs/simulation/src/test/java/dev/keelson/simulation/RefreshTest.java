package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.World;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A refresh asks no other node, so nothing that a caller learns may rest on one alone. */
final class RefreshTest {
  private final Scene scene = new Scene();
  private final Machine gateway = scene.followers().getFirst();
  private final Scene.User writer = scene.connect(scene.leader());
  private final Scene.User user = scene.connect(gateway);
  private final long id = writer.create(1)[0];
  private int refreshesWhileLagging;

  @Test
  void updatesNeedNoSync() {
    user.increment(id);
    List<Reply> syncs = scene.repliesTo(Request.Sync.class);
    IntStream.range(0, 20).forEach(_ -> List.of(writer, user).forEach(one -> one.increment(id)));
    assertThat(syncs).isEmpty();
    assertThat(user.read(id)).isEqualTo(41);
  }

  @Test
  void aReadSeesWhatItsGatewayHasMissed() {
    assertThat(behindALaggingGateway(db -> db.read(view -> (int) view.get(id)[0]))).isEqualTo(1);
  }

  @Test
  void anUpdateThatWritesNothingSeesWhatItsGatewayHasMissed() {
    assertThat(behindALaggingGateway(db -> db.update(tx -> (int) tx.get(id)[0]))).isEqualTo(1);
    assertThat(refreshesWhileLagging).isPositive();
  }

  @Test
  void anUpdateDoesNotThrowOverWhatItsGatewayHasMissed() {
    Function<Database, Integer> demanding =
        db ->
            db.update(
                tx -> {
                  if (tx.get(id)[0] == 0) {
                    throw new IllegalStateException("stale");
                  }
                  return 1;
                });
    assertThat(behindALaggingGateway(demanding)).isEqualTo(1);
    assertThat(refreshesWhileLagging).isPositive();
  }

  /** Makes the call after an increment that the user's gateway hears of 200 ms late. */
  private int behindALaggingGateway(Function<Database, Integer> call) {
    assertThat(user.read(id)).isZero();
    scene.world.run(3 * World.SECONDS / 2); // So that the update starts with a refresh.
    List<Reply> refreshes = scene.repliesTo(Request.Refresh.class);
    scene.cluster.machines().stream()
        .filter(other -> !other.equals(gateway))
        .forEach(other -> scene.cut(gateway, other));
    writer.increment(id);
    refreshes.clear();
    Supplier<Integer> result = user.start(call);
    scene.world.run(200 * World.MILLIS);
    refreshesWhileLagging = refreshes.size();
    scene.cluster.network().mendAll();
    return result.get();
  }
}
