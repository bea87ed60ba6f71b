package dev.keelson.cli.backup;

import dev.keelson.protocol.Reply;
import java.util.List;

/** The sections of a backup that come before its objects. */
public record Preamble(
    Section.Header header, List<String> revoked, Section.Origin origin, Section.Members members) {
  /**
   * Whether the database, as this backup shows it, is in the past of the one described. The first
   * epoch bears the database's identity. Once that is forgotten, a backup from before those that
   * are remembered is taken to be.
   */
  boolean ledTo(Reply.Described ledger) {
    long end = Long.MAX_VALUE;
    for (Reply.Described.Epoch epoch : ledger.epochs().reversed()) {
      if (epoch.epoch() == origin.epoch()) {
        return header.database() == ledger.identity() && header.commitNumber() <= end;
      }
      end = epoch.startNumber();
    }
    Reply.Described.Epoch oldest = ledger.epochs().getFirst();
    return header.database() == ledger.identity()
        && origin.epoch() != 0
        && oldest.epoch() != ledger.identity()
        && header.commitNumber() <= oldest.startNumber();
  }
}
