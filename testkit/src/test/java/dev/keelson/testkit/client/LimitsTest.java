package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class LimitsTest extends ClusterTest {
  @Test
  void aLargeTransactionCommitsAcrossManyShards() {
    long[] ids = new long[12];
    for (int i = 0; i < ids.length; i++) {
      try (Database another = Database.connect(at(1 + i % 3))) {
        ids[i] = another.update(tx -> tx.createApart(bytes(0)));
      }
    }
    assertThat(Arrays.stream(ids).map(id -> Ids.shard(id)).distinct()).hasSizeGreaterThan(2);
    byte[] large = new byte[5 << 20];
    ann.write(tx -> Arrays.stream(ids).forEach(id -> tx.put(id, large)));
    assertThat(bob.<List<byte[]>>read(view -> view.getMany(ids)))
        .allMatch(value -> value.length == large.length);
  }

  @Test
  void theLargestObjectsFillTheLargestTransaction() {
    byte[] largest = new byte[Limits.OBJECT_BYTES];
    new Random(1).nextBytes(largest);
    long[] ids = new long[Limits.TRANSACTION_BYTES / Limits.OBJECT_BYTES];
    try (OpenTransaction tx = ann.begin()) {
      assertRefused(() -> tx.create(new byte[Limits.OBJECT_BYTES + 1]));
      Arrays.setAll(ids, _ -> tx.create(largest));
      assertRefused(() -> tx.create(new byte[1]));
      tx.commit();
    }
    assertThat(bob.<List<byte[]>>read(view -> view.getMany(ids)))
        .allMatch(value -> Arrays.equals(value, largest));
  }

  @Test
  void theMostWritesCommit() {
    long[] ids = new long[Limits.TRANSACTION_WRITES];
    try (OpenTransaction tx = ann.begin()) {
      Arrays.setAll(ids, i -> tx.create(bytes(i)));
      assertRefused(() -> tx.create(bytes(0)));
      tx.commit();
    }
    assertThat(read(bob, ids[ids.length - 1])).isEqualTo(ids.length - 1);
  }

  @Test
  void theMostReadsCommit() {
    long x = counter();
    long first = Ids.of(Ids.pageOf(1, 1 << 20), 0);
    long[] absent = LongStream.range(first, first + Limits.TRANSACTION_READS - 1).toArray();
    try (OpenTransaction tx = ann.begin()) {
      tx.put(x, bytes(1));
      assertThat(tx.getMany(absent)).containsOnlyNulls();
      assertRefused(() -> tx.get(first - 1));
      tx.commit();
    }
    assertThat(read(bob, x)).isEqualTo(1);
  }

  @Test
  void idsThatNoObjectCanHaveReadAsAbsentAndCannotBeWritten() {
    long x = counter();
    ann.write(tx -> IntStream.range(0, 500).forEach(i -> tx.setRoot("root " + i, x)));
    long onNoShard = Ids.of(Ids.pageOf(4000, 5), 0);
    for (long id : new long[] {0, -1, Long.MAX_VALUE, Ids.of(Ids.ROOT_PAGE, 3), onNoShard}) {
      assertThat(bob.<byte[]>read(view -> view.get(id))).isNull();
      assertThatThrownBy(() -> set(bob, id, 1)).isInstanceOf(NoSuchObjectException.class);
      assertThat(read(bob, bob.update(tx -> tx.create(bytes(4), id)))).isEqualTo(4);
    }
    assertRefused(() -> ann.write(tx -> tx.setRoot("n".repeat(Limits.NAME_CHARS + 1), x)));
  }

  @Test
  void anEmptyValueIsAnObjectAndAShortBufferGetsTheStart() {
    long empty = ann.update(tx -> tx.create(new byte[0]));
    long three = ann.update(tx -> tx.create(new byte[] {1, 2, 3}));
    byte[] into = new byte[2];
    assertThat(bob.<Integer>read(view -> view.read(empty, into))).isZero();
    assertThat(bob.<Integer>read(view -> view.read(three, into))).isEqualTo(3);
    assertThat(into).containsExactly(1, 2);
  }

  @Test
  void badAddressesAreRefusedClearly() {
    assertThatThrownBy(() -> Database.connect("no-port")).hasMessageContaining("host:7400");
  }

  private static void assertRefused(ThrowingCallable call) {
    assertThatThrownBy(call).isInstanceOf(LimitExceededException.class);
  }
}
