package dev.keelson.server.sequencer;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Command;

/** Decides whether a site node may be added. */
final class SiteRules {
  private SiteRules() {}

  static Reply add(SpeculativeState speculative, SiteAddress site) {
    Ledger ledger = speculative.ledger();
    if (!SiteAddress.isValidName(site.name())
        || site.address().isEmpty()
        || site.address().length() > Limits.NAME_CHARS) {
      return new Refused(
          Reason.INVALID, "A site node needs a name like site-busan, and an address");
    } else if (!site.group().isEmpty()
        && !(Areas.isValidName(site.group()) && ledger.version().includes(FormatVersion.V0_7))) {
      return new Refused(
          Reason.INVALID,
          "A group's site node takes `keelson upgrade finish`, and a group's name has "
              + Areas.NAME_RULE);
    } else if (ledger.sites().stream()
        .anyMatch(old -> old.name().equals(site.name()) && !old.group().equals(site.group()))) {
      return new Refused(
          Reason.INVALID, site.name() + " cannot change its group. Add another site node");
    } else if (ledger.isRevoked(site.name())) {
      return new Refused(
          Reason.INVALID, site.name() + " was removed, which is for ever. Choose another name");
    } else if (ledger.sites().stream().filter(other -> !other.name().equals(site.name())).count()
        >= SiteAddress.MAX_SITES) {
      return new Refused(
          Reason.LIMIT, "A cluster may have " + SiteAddress.MAX_SITES + " site nodes at most");
    }
    speculative.log(new Command.AddSite(site));
    return Reply.DONE;
  }
}
