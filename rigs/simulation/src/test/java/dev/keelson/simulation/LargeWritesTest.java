package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.protocol.Delta;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Write;
import dev.keelson.simulation.Scene.User;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A changed large object is uploaded as a delta, and stored whole. */
final class LargeWritesTest {
  private final Scene scene = new Scene();
  private final User user = scene.connect(scene.followers().getFirst());

  @Test
  void onlyTheChangeIsUploaded() {
    byte[] expected = randomBytes(64 << 10);
    long id = create(expected);
    for (int change = 0; change < 4; change++) {
      expected = Arrays.copyOf(expected, expected.length + 3 * change);
      expected[1000 * change] ^= 1;
      assertThat(bytesToPut(id, expected)).isLessThan(1000);
      assertThat(stored(id)).isEqualTo(expected);
    }
    assertThat(scene.total("delta_writes")).isEqualTo(4);
  }

  @Test
  void theWholeValueFollowsIfTheGatewayCannotHoldTheBase() {
    byte[] value = randomBytes(900 << 10);
    long id = create(value);
    value[5] ^= 1;
    assertThat(bytesToPut(id, value)).isGreaterThan(value.length);
    assertThat(stored(id)).isEqualTo(value);
  }

  @Test
  void aBlindWriteStartsFromTheVersionThatItsClientHas() {
    byte[] mine = randomBytes(20_000);
    long id = create(mine);
    byte[] theirs = mine.clone();
    theirs[100] ^= 1;
    scene.connect(scene.leader()).call(db -> db.write(tx -> tx.put(id, theirs)));
    mine[9000] ^= 1;
    user.call(db -> db.write(tx -> tx.overwrite(id, mine)));
    assertThat(scene.total("delta_writes")).isEqualTo(1);
    assertThat(stored(id)).isEqualTo(mine);
  }

  @Test
  void aDeltaThatDoesNotFitIsRefused() {
    byte[] value = randomBytes(20_000);
    long id = create(value);
    long number = user.call(db -> db.read(view -> view.version(id)));
    user.create(1);
    byte[] delta = Objects.requireNonNull(Delta.between(value, value));
    Write write = new Write(id, Write.Kind.BLIND, delta);
    Request.Held base = new Request.Held(id, number);

    assertThat(refusal(List.of(write), List.of(new Request.Held(id, number + 1))))
        .isEqualTo(Reason.TOO_OLD);
    assertThat(refusal(List.of(write), List.of(new Request.Held(id, number + 99))))
        .isEqualTo(Reason.INVALID);
    assertThat(refusal(List.of(write), List.of(base, base))).isEqualTo(Reason.INVALID);
    assertThat(
            refusal(List.of(new Write(id, Write.Kind.BLIND, new byte[] {9, 0, 77})), List.of(base)))
        .isEqualTo(Reason.INVALID);

    byte[] largest = new byte[Limits.OBJECT_BYTES];
    byte[] huge = Objects.requireNonNull(Delta.between(largest, largest));
    long[] ids = LongStream.range(id, id + 5).toArray();
    assertThat(
            refusal(
                Arrays.stream(ids).mapToObj(one -> new Write(one, Write.Kind.BLIND, huge)).toList(),
                Arrays.stream(ids).mapToObj(one -> new Request.Held(one, number)).toList()))
        .isEqualTo(Reason.LIMIT);
    assertThat(stored(id)).isEqualTo(value);
  }

  @Test
  void deltasCannotGrowPastTheRoomForWrites() {
    long id = create(randomBytes(20_000));
    long other = create(randomBytes(20_001));
    long number = user.call(db -> db.read(view -> view.version(id)));
    byte[] largest = new byte[Limits.OBJECT_BYTES];
    byte[] changed = largest.clone();
    changed[0] = 1;
    byte[] huge = Objects.requireNonNull(Delta.between(largest, changed));
    List<Write> writes =
        Stream.of(
                new Write(id, Write.Kind.BLIND, huge),
                new Write(other, Write.Kind.BLIND, new byte[1]))
            .sorted(Comparator.comparingLong(Write::id))
            .toList();
    // Such a commit does not wait for its base, so an ordinary delta brings that in first.
    byte[] small = Objects.requireNonNull(Delta.between(randomBytes(20_000), randomBytes(20_000)));
    Request.Held base = new Request.Held(id, number);
    assertThat(refusal(List.of(new Write(id, Write.Kind.PUT, small)), List.of(base)))
        .isEqualTo(Reason.INVALID);
    assertThat(scene.total("delta_writes")).isEqualTo(1);
    assertThat(refusal(writes, List.of(base))).isEqualTo(Reason.TOO_OLD);
  }

  private Reason refusal(List<Write> writes, List<Request.Held> bases) {
    Probe probe = scene.open(scene.leader());
    long client = ((Reply.Registered) scene.ask(probe, new Request.Register())).client();
    Request commit =
        new Request.Commit(new TxId(client, 0, 1), 0, ObjectSet.EMPTY, writes, 0, 0, new long[0])
            .with(writes, bases);
    return ((Reply.Refused) scene.ask(probe, commit)).reason();
  }

  private long create(byte[] value) {
    long id = user.call(db -> db.update(tx -> tx.createApart(value)));
    user.call(db -> db.read(view -> view.get(id)));
    return id;
  }

  private long bytesToPut(long id, byte[] value) {
    long before = user.call(Database::stats).bytesSent();
    user.call(db -> db.read(view -> view.get(id)));
    user.call(db -> db.write(tx -> tx.put(id, value)));
    return user.call(Database::stats).bytesSent() - before;
  }

  private byte[] stored(long id) {
    return scene.connect(scene.leader()).call(db -> db.read(view -> view.get(id)));
  }

  private static byte[] randomBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }
}
