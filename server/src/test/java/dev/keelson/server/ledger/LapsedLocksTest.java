package dev.keelson.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.TxId;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Owner;
import dev.keelson.server.wire.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ann's lease has run out in a grace period. */
class LapsedLocksTest {
  private static final long ANN = 1;
  private static final long BOB = 2;
  private static final long PART = 128;
  private static final long GRACE_MILLIS = 60_000;

  private final Ledger ledger =
      new Ledger(Ledger.Image.founded(77, new Topology(List.of(), List.of(), 0)));

  LapsedLocksTest() {
    ledger.apply(new Command.Register(ANN, "ann"));
    ledger.apply(new Command.Register(BOB, "bob"));
    ledger.apply(new Command.Lock(ANN, 1, ObjectSet.of(PART)));
    ledger.apply(new Command.LockGrace(GRACE_MILLIS));
    ledger.advanceTo(Limits.LOCK_LEASE_MILLIS + 1);
  }

  @Test
  void aRenewalRestoresTheLockInACopyAndAfterARestartToo() {
    for (Ledger each : List.of(ledger, ledger.copy(), new Ledger(ledger.image()))) {
      assertThat(each.locks().holderAgainst(BOB, PART)).isNull();
      each.advanceTo(GRACE_MILLIS);
      each.apply(new Command.Lease(new long[] {ANN}, new long[] {GRACE_MILLIS}));
      assertThat(each.locks().holderAgainst(BOB, PART)).isEqualTo("ann");
    }
  }

  @Test
  void aDeferredCommitEndsItBeforeItIsNumbered() {
    var commit = new Command.Commit(new TxId(BOB, 0, 1), 9, 1, new long[] {PART}, new long[0]);
    ledger.apply(new Command.Defer(commit, List.of(), "", List.of(), null));
    assertThat(ledger.locks().stands(ANN, 1)).isFalse();
  }

  @Test
  void aLaterGracePeriodGivesItNoMoreTime() {
    ledger.apply(new Command.LockGrace(2 * GRACE_MILLIS));
    assertThat(ledger.locks().stands(ANN, 1)).isTrue();
    ledger.advanceTo(GRACE_MILLIS + 1000);
    assertThat(ledger.locks().stands(ANN, 1)).isFalse();
  }

  @Test
  void endingTheGracePeriodFreesItsRoomAndSparesLiveLocks() {
    ledger.apply(new Command.Lock(BOB, 1, ObjectSet.of(PART + 1)));
    assertThat(ledger.locks().anyHaveLapsed()).isTrue();

    ledger.apply(new Command.LockGrace(0));

    assertThat(ledger.locks().anyHaveLapsed()).isFalse();
    assertThat(ledger.locks().pagesHeldBy(new Owner("ann", ""))).isZero();
    assertThat(ledger.locks().holderAgainst(ANN, PART + 1)).isEqualTo("bob");
  }
}
