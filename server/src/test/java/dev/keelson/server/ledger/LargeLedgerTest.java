package dev.keelson.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.TxId;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Clients that hold locks are never forgotten, and each may use many lanes. */
class LargeLedgerTest {
  private static final int LAST_LANE = Limits.LANES - 1;

  private final Ledger ledger =
      new Ledger(Ledger.Image.founded(0, new Topology(List.of(), List.of(), 0)));

  @Test
  void imageIsReadWhateverItHolds() {
    addHolders(4200);
    Output released = new Output();
    released.writeByte(0x80);
    released.writeByte(0);
    Codec.of(Feed.Image.class)
        .at(FormatVersion.V0_2)
        .write(new Feed.Image(ledger.image(), List.of(), 0), released);
    byte[] present = Feed.CODEC.encode(new Feed.Image(ledger.image(), List.of(), 0));

    for (byte[] state : List.of(released.toArray(), present)) {
      assertThat(
              new Ledger(Feed.CODEC.decode(state).ledger())
                  .clients()
                  .outcome(new TxId(4200, LAST_LANE, 1)))
          .isEqualTo(new Reply.Fenced());
    }
  }

  @Test
  void holdersLanesAreBoundedAndOneNameLeavesRoomForOthers() {
    hold(9001, "ann");
    addHolders(SequencerLimits.MAX_HOLDERS_LANES_PER_NAME / Limits.LANES);
    ledger.apply(new Command.Register(9002, "ann"));
    ledger.apply(new Command.Register(9003, "bob"));

    for (Ledger copy : List.of(ledger, ledger.copy(), new Ledger(ledger.image()))) {
      assertThat(copy.clients().checkRoomFor(new TxId(9001, LAST_LANE, 1))).isNotNull();
      assertThat(copy.clients().checkRoomFor(new TxId(9001, 3, 1))).isNull();
      assertThat(copy.clients().checkRoomFor(new TxId(1, LAST_LANE, 2))).isNull();
      assertThat(copy.locks().checkRoomForHolder(9002)).isNotNull();
      assertThat(copy.locks().checkRoomForHolder(9003)).isNull();
    }
    ledger.advanceTo(2 * Limits.LOCK_LEASE_MILLIS);
    assertThat(ledger.locks().checkRoomForHolder(9002)).isNull();
  }

  @Test
  void groupsHoldersTakeNoneOfTheOthersRoom() {
    for (long client = 1; client <= SequencerLimits.MAX_HOLDERS_LANES / Limits.LANES; client++) {
      ledger.apply(new Command.Register(client, client % 2 == 0 ? "ann" : "bob", "yard", ""));
      ledger.apply(new Command.Lock(client, 1, ObjectSet.of(128 + client)));
      ledger.apply(new Command.Fence(new TxId(client, LAST_LANE, 1)));
    }
    ledger.apply(new Command.Register(9001, "ann"));
    ledger.apply(new Command.Register(9002, "cat", "yard", ""));

    for (Ledger copy : List.of(ledger, ledger.copy(), new Ledger(ledger.image()))) {
      assertThat(copy.locks().checkRoomForHolder(9001)).isNull();
      assertThat(copy.locks().checkRoomForHolder(9002)).isNotNull();
    }
  }

  @Test
  void groupsClientsMakeTheLedgerForgetNoOutcomeOfTheOthers() {
    ledger.apply(new Command.Upgrade(FormatVersion.V0_8.folderFormat()));
    TxId inDoubt = new TxId(1, 0, 1);
    ledger.apply(new Command.Register(1, "ann"));
    ledger.apply(new Command.Fence(inDoubt));

    for (long client = 2; client <= SequencerLimits.MAX_CLIENTS + 2; client++) {
      ledger.apply(new Command.Register(client, "bob", "yard", ""));
    }
    for (long busy = 0; busy <= SequencerLimits.MAX_LANES / Limits.LANES; busy++) {
      long client = 2L * SequencerLimits.MAX_CLIENTS + busy;
      ledger.apply(new Command.Register(client, "bob", "yard", ""));
      ledger.apply(new Command.Fence(new TxId(client, LAST_LANE, 1)));
    }

    assertThat(ledger.clients().outcome(inDoubt)).isEqualTo(new Reply.Fenced());
    assertThat(ledger.clients().nameOf(2)).isNull();
  }

  @Test
  void theChecksumFollowsEveryChangeAndIsThatOfARestoredImage() {
    Set<Long> seen = new HashSet<>();
    for (Command command :
        List.of(
            new Command.Register(1, "ann"),
            new Command.Fence(new TxId(1, 3, 1)),
            new Command.Fence(new TxId(1, 3, 2)),
            new Command.Lock(1, 1, ObjectSet.of(128)),
            new Command.Unlock(1, 1),
            new Command.Revoke("bob"))) {
      ledger.apply(command);
      assertThat(seen.add(checksumOfEveryCopy())).as("%s", command).isTrue();
    }
    for (long client = 2; client <= SequencerLimits.MAX_CLIENTS + 1; client++) {
      ledger.apply(new Command.Register(client, "cat"));
    }
    assertThat(ledger.clients().nameOf(1)).isNull();
    assertThat(seen).doesNotContain(checksumOfEveryCopy());
  }

  /** Up to 0.3.0 a checkpoint sorted a client's locks, and a replay keeps the order of the log. */
  @Test
  void theChecksumIgnoresTheOrderOfAClientsLocks() {
    ledger.apply(new Command.Register(1, "ann"));
    Ledger other = ledger.copy();
    List<Command> locks =
        List.of(
            new Command.Lock(1, 1, ObjectSet.of(128)), new Command.Lock(1, 2, ObjectSet.of(129)));
    locks.forEach(ledger::apply);
    locks.reversed().forEach(other::apply);
    assertThat(other.checksum().getAsLong()).isEqualTo(checksumOfEveryCopy());
  }

  private long checksumOfEveryCopy() {
    long checksum = ledger.checksum().getAsLong();
    assertThat(ledger.copy().checksum().getAsLong()).isEqualTo(checksum);
    assertThat(new Ledger(ledger.image()).checksum().getAsLong()).isEqualTo(checksum);
    return checksum;
  }

  private void addHolders(int count) {
    for (long client = 1; client <= count; client++) {
      hold(client, "ann");
      ledger.apply(new Command.Fence(new TxId(client, LAST_LANE, 1)));
    }
  }

  private void hold(long client, String name) {
    ledger.apply(new Command.Register(client, name));
    ledger.apply(new Command.Lock(client, 1, ObjectSet.of(128 + client)));
  }
}
