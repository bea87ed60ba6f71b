package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Admin;
import dev.keelson.client.Claim;
import dev.keelson.client.Database;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LockedException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ClaimTest extends ClusterTest {
  @AutoClose final Admin admin = Admin.connect(at(3).withName("root"));

  @AfterEach
  void releaseAll() {
    for (Database db : List.of(ann, bob)) {
      db.ownClaims().forEach(claim -> db.releaseClaim(claim.name()));
    }
  }

  @Test
  void aClaimKeepsOthersOutAndOutlivesItsConnection() {
    long x = counter();
    long y = counter();
    Claim claim = ann.claim("deck 5", x);
    ann.close();
    ann = Database.connect(at(3).withName("ann"));

    assertThat(claim.remaining()).isEqualTo(Duration.ofDays(3));
    List<Runnable> intrusions =
        List.of(
            () -> increment(bob, x),
            () -> bob.write(tx -> tx.overwrite(x, bytes(9))),
            () -> bob.write(tx -> tx.delete(x)),
            () -> bob.lock(y, x),
            () -> bob.claim("mine", y, x));
    for (Runnable intrusion : intrusions) {
      assertThatThrownBy(intrusion::run)
          .isInstanceOf(LockedException.class)
          .hasMessageContainingAll("ann", "deck 5");
    }
    bob.releaseClaim("deck 5");
    bob.write(tx -> tx.put(y, tx.get(x)));
    assertThat(bob.ownClaims()).isEmpty();
    assertThat(bob.claimOn(x).map(Claim::holder)).contains("ann");
    assertThat(bob.claimOn(y)).isEmpty();
    assertThat(bob.claimedObjects(claim.number())).containsExactly(x);
    try (var _ = ann.lock(x)) {
      increment(ann, x);
    }
    ann.releaseClaim("deck 5");
    increment(bob, x);
    assertThat(read(ann, x)).isEqualTo(2);
  }

  @Test
  void aCommitThatReliedOnABrokenClaimFails() {
    long x = counter();
    long y = counter();
    Claim claim = ann.claim("deck 5", x);
    try (OpenTransaction tx = ann.begin()) {
      tx.put(x, bytes(1));
      assertThat(admin.breakClaim(claim.number()).orElseThrow().brokenBy()).contains("root");
      assertThatThrownBy(tx::commit)
          .isInstanceOf(LockedException.class)
          .hasMessageContainingAll("deck 5", "root");
    }
    assertThatThrownBy(() -> ann.write(tx -> tx.put(y, tx.get(x))))
        .isInstanceOf(LockedException.class);
    assertThatThrownBy(() -> ann.write(tx -> tx.overwrite(x, bytes(5))))
        .isInstanceOf(LockedException.class);
    assertThatThrownBy(() -> ann.write(tx -> tx.get(x))).isInstanceOf(LockedException.class);
    ann.write(tx -> tx.get(y));
    increment(ann, y);
    increment(bob, x);

    assertThat(ann.claim("deck 5", x).number()).isNotEqualTo(claim.number());

    increment(ann, x);
    assertThat(read(bob, x)).isEqualTo(2);
    assertThat(admin.breakClaim(claim.number())).isEmpty();
  }

  @Test
  void aRefusedChangeLeavesTheClaimAsItWas() {
    long x = counter();
    long y = counter();
    Claim claim = ann.claim("deck 5", x);
    try (var _ = bob.lock(y)) {
      assertThatThrownBy(() -> ann.claim("deck 5", y))
          .isInstanceOf(LockedException.class)
          .hasMessageContaining("bob");
    }
    assertThatThrownBy(() -> ann.claim("deck 6", x)).isInstanceOf(LockedException.class);
    assertThat(ann.claimedObjects(claim.number())).containsExactly(x);
    assertThat(ann.claim("deck 5", x, y).number()).isEqualTo(claim.number());
  }

  @Test
  void badInputIsRefused() {
    long x = counter();
    assertThatThrownBy(() -> ann.claim("", x)).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> ann.claim("none")).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> ann.claim("c", Duration.ZERO, x))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> ann.claim("c".repeat(257), x))
        .isInstanceOf(LimitExceededException.class);
    assertThatThrownBy(() -> ann.claim("c", Duration.ofSeconds(Long.MAX_VALUE), x))
        .isInstanceOf(LimitExceededException.class);
    assertThatThrownBy(() -> ann.claim("c", LongStream.rangeClosed(x, x + 100_000).toArray()))
        .isInstanceOf(LimitExceededException.class);
    assertThatThrownBy(() -> ann.claim("c", x, Ids.firstOf(Ids.MAX_SHARDS) - 1))
        .hasMessageContaining("not in this database");
    assertThatThrownBy(() -> ann.write(_ -> ann.claim("c", x)))
        .isInstanceOf(IllegalStateException.class);
    assertThat(ann.claimOn(-1)).isEmpty();
    assertThat(ann.claims()).isEmpty();
  }

  @Test
  void oneNameCannotUseUpTheRoom() {
    long[] pages = new long[100_001];
    for (int i = 0; i < pages.length; ) {
      long first = admin.allocate(Limits.ALLOCATION_PAGES);
      for (int page = 0; page < Limits.ALLOCATION_PAGES && i < pages.length; page++) {
        pages[i++] = Ids.of(first + page, 0);
      }
    }
    long[] most = Arrays.copyOf(pages, 100_000);
    ann.claim("large", most);
    ann.claim("large", most);
    assertThatThrownBy(() -> ann.claim("more", pages[100_000]))
        .isInstanceOf(LimitExceededException.class);
    bob.claim("more", pages[100_000]);
  }

  @Test
  void threadsTakeClaimsAtOnceAndAllAreListed() throws InterruptedException {
    long[] ids = create(1_100, 8);
    List<Thread> threads = new ArrayList<>();
    for (int t = 0; t < 50; t++) {
      long[] some = Arrays.copyOfRange(ids, 22 * t, 22 * t + 22);
      threads.add(
          Thread.startVirtualThread(
              () -> Arrays.stream(some).forEach(id -> bob.claim("part " + id, id))));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(ann.claims()).extracting(Claim::name).doesNotHaveDuplicates().hasSize(ids.length);
  }

  @Test
  void revokingANameEndsItsClaims() {
    long x = counter();
    try (Database leaver = Database.connect(at(1).withName("leaver"))) {
      leaver.claim("deck 5", x);
    }
    admin.revoke("leaver");
    increment(bob, x);
    assertThat(bob.claims()).isEmpty();
  }
}
