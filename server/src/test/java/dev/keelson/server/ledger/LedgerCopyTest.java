package dev.keelson.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.server.wire.Claim;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A new leader's copy of the ledger, and the locks and claims that the two share. */
class LedgerCopyTest {
  private static final long FIRST = 128;
  private static final int OBJECTS = 150;

  private Ledger ledger =
      new Ledger(Ledger.Image.founded(77, new Topology(List.of(), List.of(), 0)));

  @Test
  void copyBuildsNothingForEachLockedObject() {
    int pages = 10_000;
    for (int slot = 0; slot < 64; slot++) {
      int own = slot;
      long[] ids = LongStream.range(2, 2 + pages).map(page -> Ids.of(page, own)).toArray();
      ledger.apply(new Command.Lock(1 + slot, 1, ObjectSet.of(ids)));
    }
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Ledger copy = ledger.copy();

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(64L * pages * 8);
    assertThat(copy.locks().pages()).isEqualTo(64 * pages);
  }

  @Test
  void copiesGoTheirOwnWaysAndHoldWhatTheirImagesSay() {
    SplittableRandom random = new SplittableRandom(1);
    for (long client = 1; client <= 4; client++) {
      ledger.apply(new Command.Register(client, "user" + client));
    }
    for (int round = 0; round < 300; round++) {
      Ledger left = ledger;
      byte[] was = encode(left);
      ledger = left.copy();
      Ledger restarted = new Ledger(Feed.CODEC.decode(was).ledger());
      assertThat(encode(ledger)).isEqualTo(was);
      for (int step = 0; step < 10; step++) {
        long seed = random.nextLong();
        change(ledger, new SplittableRandom(seed), 1 + 10L * round + step);
        change(restarted, new SplittableRandom(seed), 1 + 10L * round + step);
        assertThat(restarted.checksum().getAsLong()).isEqualTo(ledger.checksum().getAsLong());
        assertHoldsWhatItsImageSays(ledger);
      }
      assertThat(encode(left)).isEqualTo(was);
      assertHoldsWhatItsImageSays(left);
    }
  }

  private static void change(Ledger ledger, SplittableRandom random, long number) {
    long client = random.nextLong(1, 5);
    LongStream some = random.longs(20, FIRST, FIRST + OBJECTS);
    switch (random.nextInt(5)) {
      case 0 -> ledger.advanceTo(ledger.timeMillis() + random.nextLong(Limits.LOCK_LEASE_MILLIS));
      case 1 -> ledger.apply(new Command.Unlock(client, number - random.nextInt(10)));
      case 2 -> {
        var free = ObjectSet.of(some.filter(id -> ledger.claims().on(id) == null).toArray());
        long expiry = ledger.timeMillis() + 5000;
        ledger.apply(
            new Command.TakeClaim(new Claim(number, "ann", "job" + client, expiry, free, null)));
      }
      default -> {
        long[] free = some.filter(id -> ledger.locks().holderAgainst(client, id) == null).toArray();
        ledger.apply(new Command.Lock(client, number, ObjectSet.of(free)));
      }
    }
  }

  private static void assertHoldsWhatItsImageSays(Ledger ledger) {
    Ledger.Image image = ledger.image();
    String[] holders = new String[OBJECTS];
    Claim[] claims = new Claim[OBJECTS];
    int pages = 0;
    for (Locks.Image holder : image.locks()) {
      for (Command.Lock lock : holder.locks()) {
        lock.objects().forEach(id -> holders[(int) (id - FIRST)] = "user" + lock.client());
        pages += lock.objects().pageCount();
      }
    }
    for (Claim claim : image.claims().claims()) {
      claim.objects().forEach(id -> claims[(int) (id - FIRST)] = claim);
    }
    assertThat(objects().mapToObj(id -> ledger.locks().holderAgainst(0, id)).toList())
        .isEqualTo(Arrays.asList(holders));
    assertThat(objects().mapToObj(ledger.claims()::on).toList()).isEqualTo(Arrays.asList(claims));
    assertThat(ledger.locks().pages()).isEqualTo(pages);
  }

  private static LongStream objects() {
    return LongStream.range(FIRST, FIRST + OBJECTS);
  }

  private static byte[] encode(Ledger ledger) {
    return Feed.CODEC.encode(new Feed.Image(ledger.image(), List.of(), 0));
  }
}
