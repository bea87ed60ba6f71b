package dev.keelson.server.mirror;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The revocations and withdrawals that a take-over would lose, as an entry of the log. */
final class MissedWithdrawals {
  private MissedWithdrawals() {}

  /**
   * Null if the ledger has them all. It revokes no node, since the site may need that. Nor does it
   * change a rehearsal's rights, which serve nobody yet and may be trials.
   */
  static byte @Nullable [] entryFor(Admin.TakeOverAt order, Ledger ledger) {
    List<Command> commands = new ArrayList<>();
    for (String name : order.revoked()) {
      if (name.length() <= Limits.NAME_CHARS && !ledger.isRevoked(name) && !isNode(name, ledger)) {
        commands.add(new Command.Revoke(name));
      }
    }
    Areas areas = ledger.areas();
    for (Areas.Withdrawal one : order.withdrawals()) {
      if (!ledger.isRehearsal() && areas.lack(one)) {
        Areas.Area area = areas.named(one.area()).orElseThrow();
        String group = one.left().group();
        long serial = area.ownGrantOf(group).serial();
        areas = areas.with(area.with(new Areas.Grant(group, one.left().right(), serial)));
      }
    }
    if (!areas.equals(ledger.areas())) {
      commands.add(new Command.SetAreas(areas));
    }
    return commands.isEmpty()
        ? null
        : Batch.CODEC.encode(
            new Batch(ledger.timeMillis(), commands), ledger.version(), new Output());
  }

  private static boolean isNode(String name, Ledger ledger) {
    return ledger.topology().everyNode().stream()
        .anyMatch(node -> Credentials.Subject.ofNode(node.id()).name().equals(name));
  }
}
