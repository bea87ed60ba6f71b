package dev.keelson.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.TxId;
import dev.keelson.server.wire.Claim;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Owner;
import dev.keelson.server.wire.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LedgerTest {
  private final Ledger ledger =
      new Ledger(Ledger.Image.founded(77, new Topology(List.of(), List.of(), 0)));

  @Test
  void aLaneRemembersItsLastOutcomeAndNeverCallsAnOlderOneAborted() {
    ledger.apply(new Command.Register(5, "ann"));
    commit(new TxId(5, 0, 1));
    commit(new TxId(5, 0, 2));
    ledger.apply(new Command.Fence(new TxId(5, 3, 1)));
    ClientOutcomes clients = new Ledger(ledger.image()).clients();
    assertThat(clients.outcome(new TxId(5, 0, 1))).isEqualTo(new Reply.Unknown());
    assertThat(clients.outcome(new TxId(5, 0, 2))).isEqualTo(new Reply.Committed(2));
    assertThat(clients.outcome(new TxId(5, 0, 3))).isNull();
    assertThat(clients.outcome(new TxId(5, 3, 1))).isEqualTo(new Reply.Fenced());
    assertThat(clients.outcome(new TxId(6, 0, 1))).isEqualTo(new Reply.Unknown());
  }

  @Test
  void anUpgradeGivesClaimsTheirGroupsAndEndsThoseOfWithdrawnOnes() {
    ledger.apply(new Command.Upgrade(FormatVersion.V0_7.folderFormat()));
    var yard = new Areas.Grant("yard", Areas.Right.WRITE);
    var ferry = new Areas.Area("ferry", List.of(new Areas.Shard(1, 0)), List.of(yard));
    ledger.apply(new Command.SetAreas(new Areas(List.of(ferry))));
    ledger.apply(new Command.Register(1, "bob", "yard", ""));
    ledger.apply(new Command.Register(2, "carl", "dock", ""));
    ledger.apply(new Command.Register(3, "ann", "yard", ""));
    ledger.apply(new Command.Register(4, "ann"));
    long id = Ids.firstOf(1) + 1000;
    for (String name : List.of("bob", "carl", "ann")) {
      long number = ledger.claims().nextNumber();
      ledger.apply(
          new Command.TakeClaim(
              new Claim(number, name, "job", Long.MAX_VALUE, ObjectSet.of(id++), null)));
    }

    ledger.apply(new Command.Upgrade(FormatVersion.V0_8.folderFormat()));

    assertThat(ledger.claims().after(0, null))
        .extracting(Claim::owner)
        .containsExactly(new Owner("bob", "yard"), new Owner("ann", ""));
  }

  @Test
  void aNumberIsTrustedOnlyWithinItsEpoch() {
    ledger.apply(new Command.Register(5, "ann"));
    ledger.apply(new Command.Epoch(100));
    commit(new TxId(5, 0, 1));
    ledger.apply(new Command.Epoch(200));
    commit(new TxId(5, 0, 2));
    assertThat(ledger.descendsFrom(100, 1)).isTrue();
    assertThat(ledger.descendsFrom(100, 2)).isFalse();
    assertThat(ledger.descendsFrom(200, 2)).isTrue();
    assertThat(ledger.descendsFrom(200, 3)).isFalse();
    assertThat(ledger.descendsFrom(300, 1)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 200000", "1000000, 20000"})
  void aNumberIsStillTrustedAfterManyClockStepsOrElections(long apart, int count) {
    assertThat(isTrustedAfterEpochs(apart, count)).isTrue();
  }

  /** The client then drops its cache, and its sessions compare their reads by value. */
  @Test
  void noNumberIsTrustedAfterMoreElectionsThanAreRemembered() {
    assertThat(isTrustedAfterEpochs(1_000_000, 120_000)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void anUpgradedRehearsalKnowsWhetherItsBaselinesChangedBefore(boolean drops, boolean names) {
    ledger.apply(new Command.Upgrade(FormatVersion.V0_5.folderFormat()));
    ledger.apply(new Command.Restoring(true));
    ledger.apply(new Command.RestoreFrom("a backup"));
    keepBaseline(1, "approved", -7);
    ledger.apply(new Command.Restoring(false));
    if (drops) {
      ledger.apply(new Command.DropBaseline("approved"));
    }
    if (names) {
      keepBaseline(2, "tried", 2);
    }
    Ledger restarted = new Ledger(ledger.image());
    restarted.apply(new Command.Upgrade(FormatVersion.V0_6.folderFormat()));
    assertThat(restarted.rehearsalChangedBaselines()).isEqualTo(drops || names);
  }

  private void keepBaseline(long serial, String name, long rank) {
    ledger.apply(
        new Command.KeepBaseline(new Reply.Baselines.Entry(serial, name, 0, "ann", 0, rank, 0)));
  }

  private boolean isTrustedAfterEpochs(long apart, int count) {
    long first = 5L << 20;
    ledger.apply(new Command.Upgrade(FormatVersion.V0_6.folderFormat()));
    ledger.apply(new Command.Register(5, "ann"));
    ledger.apply(new Command.Epoch(first));
    commit(new TxId(5, 0, 1));
    for (int i = 0; i < count; i++) {
      ledger.apply(new Command.Epoch((9L << 20) + i * apart));
      commit(new TxId(5, 0, 2L + i));
    }
    assertThat(ledger.descendsFrom(first, 2)).as("a commit that was rolled back").isFalse();
    assertThat(ledger.descendsFrom(7L << 20, 1)).as("a term of another history").isFalse();
    return new Ledger(ledger.image()).descendsFrom(first, 1);
  }

  @Test
  void locksExpireOnTheLogsClockUnlessRenewed() {
    ledger.apply(new Command.Register(2, "bob"));
    ledger.apply(new Command.Lock(1, 1, ObjectSet.of(128)));
    ledger.apply(new Command.Lock(2, 1, ObjectSet.of(129)));
    ledger.advanceTo(5_000);
    ledger.apply(new Command.Renew(new long[] {2}));
    ledger.advanceTo(8_000);
    assertThat(ledger.locks().holderAgainst(9, 128)).isNull();
    assertThat(ledger.locks().holderAgainst(9, 129)).isEqualTo("bob");
    assertThat(ledger.locks().holderAgainst(2, 129)).isNull();
  }

  @Test
  void anObjectStaysLockedUntilTheLastOfItsHoldersLocksEnds() {
    for (long client = 1; client <= 3; client++) {
      ledger.apply(new Command.Register(client, "user" + client));
      for (long lock = 1; lock <= 3; lock++) {
        ledger.apply(new Command.Lock(client, lock, ObjectSet.of(128 + client)));
      }
    }
    for (long client : new long[] {2, 3, 1}) {
      for (long lock = 1; lock <= 3; lock++) {
        assertThat(ledger.locks().holderAgainst(0, 128 + client)).isEqualTo("user" + client);
        ledger.apply(new Command.Unlock(client, lock));
      }
      assertThat(ledger.locks().holderAgainst(0, 128 + client)).isNull();
      assertThat(ledger.locks().pagesHeldBy(new Owner("user" + client, ""))).isZero();
    }
    assertThat(ledger.locks().pages()).isZero();
  }

  @Test
  void aLockHolderIsRememberedBesideTheBoundAlsoAfterASnapshot() {
    ledger.apply(new Command.Register(1, "ann"));
    ledger.apply(new Command.Lock(1, 1, ObjectSet.of(128)));
    Ledger restored = new Ledger(ledger.image());
    for (long client = 2; client <= 50_002; client++) {
      restored.apply(new Command.Register(client, "bob"));
    }
    assertThat(restored.clients().nameOf(1)).isEqualTo("ann");
    assertThat(restored.clients().nameOf(2)).isNull();
    assertThat(restored.clients().nameOf(3)).isEqualTo("bob");

    restored.apply(new Command.Unlock(1, 1));
    restored.apply(new Command.Register(60_000, "bob"));
    assertThat(restored.clients().nameOf(1)).isNull();
    assertThat(restored.image().clients()).hasSize(50_000);
  }

  @Test
  void clientsWithManyLanesAreForgottenSoonerOldestFirst() {
    for (long client = 1; client <= 2100; client++) {
      ledger.apply(new Command.Register(client, "ann"));
      commit(new TxId(client, Limits.LANES - 1, 1));
    }
    assertThat(ledger.image().clients()).hasSize(2048);
    assertThat(ledger.clients().outcome(new TxId(52, Limits.LANES - 1, 1)))
        .isEqualTo(new Reply.Unknown());
    assertThat(ledger.clients().outcome(new TxId(53, Limits.LANES - 1, 1)))
        .isEqualTo(new Reply.Committed(53));
  }

  private void commit(TxId id) {
    ledger.apply(new Command.Commit(id, 1, 0, new long[] {128}, new long[0]));
  }
}
