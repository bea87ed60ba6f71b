package dev.keelson.cli.backup;

import dev.keelson.protocol.Reply;
import java.util.List;

/** The sections of a backup that come before its objects. */
public record Preamble(Section.Header header, List<String> revoked, Section.Origin origin) {
  /** Whether the database, as this backup shows it, is in the past of the one described. */
  boolean ledTo(Reply.Described ledger) {
    long end = Long.MAX_VALUE;
    for (Reply.Described.Epoch epoch : ledger.epochs().reversed()) {
      if (epoch.epoch() == origin.epoch()) {
        return header.database() == ledger.identity() && header.commitNumber() <= end;
      }
      end = epoch.startNumber();
    }
    return false;
  }
}
