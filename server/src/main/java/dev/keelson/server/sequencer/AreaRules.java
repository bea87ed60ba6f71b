package dev.keelson.server.sequencer;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Areas.Area;
import dev.keelson.protocol.Areas.Grant;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Command;
import java.util.List;

/** Decides changes to the areas and their rights. */
final class AreaRules {
  private static final Refused NOT_UPGRADED =
      new Refused(Reason.INVALID, "Areas take `keelson upgrade finish`");

  private AreaRules() {}

  static Refused unknown(String area) {
    return new Refused(
        Reason.INVALID,
        "There is no area %s. `keelson area list` shows them"
            .formatted(Areas.isValidName(area) ? area : "of that name"));
  }

  static Reply create(SpeculativeState speculative, PageAllocator pages, String name) {
    Ledger ledger = speculative.ledger();
    if (!ledger.version().includes(FormatVersion.V0_7)) {
      return NOT_UPGRADED;
    } else if (ledger.isRestoring()) {
      return new Refused(Reason.INVALID, "This database waits for a restore");
    } else if (ledger.areas().named(name).isPresent()) {
      return Reply.DONE;
    } else if (ledger.areas().all().size() >= Areas.MAX_AREAS) {
      return new Refused(Reason.LIMIT, "A database may have " + Areas.MAX_AREAS + " areas at most");
    }
    return pages.openShardIn(new Area(name, List.of(), List.of()))
        ? Reply.DONE
        : new Refused(Reason.UNAVAILABLE, "No shard can be opened. Are enough nodes up?");
  }

  static Reply grant(SpeculativeState speculative, Admin.Grant request) {
    Areas areas = speculative.ledger().areas();
    if (!(areas.named(request.area()).orElse(null) instanceof Area area)) {
      return unknown(request.area());
    }
    Area changed = area.with(numbered(request.grant(), area, speculative.ledger()));
    if (changed.grants().size() > Areas.MAX_GRANTS_AN_AREA) {
      return new Refused(
          Reason.LIMIT, "An area may have " + Areas.MAX_GRANTS_AN_AREA + " groups at most");
    }
    speculative.log(new Command.SetAreas(areas.with(changed)));
    return Reply.DONE;
  }

  /**
   * A rehearsal's grants are its original's or trials, so later withdrawals there must reach them.
   */
  private static Grant numbered(Grant asked, Area area, Ledger ledger) {
    Grant old = area.ownGrantOf(asked.group());
    long serial = old.serial();
    if (asked.right().compareTo(old.right()) > 0 && ledger.version().includes(FormatVersion.V0_8)) {
      serial = ledger.isRehearsal() ? asked.serial() : area.serialAt(ledger.commitNumber()) + 1;
    }
    return new Grant(asked.group(), asked.right(), serial);
  }

  /** Shard 0 has the roots, and is in no area. */
  static Reply restore(SpeculativeState speculative, Areas areas) {
    Ledger ledger = speculative.ledger();
    List<Integer> shards = areas.all().stream().flatMap(area -> area.shards().stream()).toList();
    if (!ledger.version().includes(FormatVersion.V0_7)) {
      return NOT_UPGRADED;
    } else if (!ledger.isRestoring()
        || areas.all().stream().anyMatch(area -> area.shards().isEmpty())
        || shards.stream().distinct().count() != shards.size()
        || !shards.stream().allMatch(shard -> shard > 0 && ledger.topology().hasShard(shard))) {
      return new Refused(Reason.INVALID, "Only a restore sets all areas, each with its own shards");
    }
    speculative.log(new Command.SetAreas(areas));
    return Reply.DONE;
  }
}
