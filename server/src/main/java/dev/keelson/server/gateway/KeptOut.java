package dev.keelson.server.gateway;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Principal;
import java.util.HashSet;
import java.util.Set;

/** The revocations and withdrawals that a take-over has announced, until the ledger has them. */
final class KeptOut {
  private final Set<String> names = new HashSet<>();
  private final Set<Areas.Withdrawal> withdrawals = new HashSet<>();

  void add(Request.Admin.KeepOut request) {
    names.addAll(request.names());
    withdrawals.addAll(request.withdrawals());
  }

  void forgetWhatIsIn(Ledger ledger) {
    if (!names.isEmpty() || !withdrawals.isEmpty()) {
      names.removeIf(ledger::isRevoked);
      withdrawals.removeIf(withdrawal -> !ledger.areas().lack(withdrawal));
    }
  }

  boolean covers(Principal client) {
    return names.contains(client.name())
        || names.contains(client.key())
        || (client.isRestricted()
            && withdrawals.stream()
                .map(withdrawal -> withdrawal.left().group())
                .anyMatch(group -> group.equals(client.group()) || group.equals(Areas.EVERYONE)));
  }
}
