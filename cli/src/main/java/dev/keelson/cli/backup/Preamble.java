package dev.keelson.cli.backup;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Reply;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/** The sections of a backup that come before its objects. */
public record Preamble(
    Section.Header header,
    List<String> revoked,
    Section.Origin origin,
    Section.Members members,
    Section.Part part,
    Section.Past past,
    Areas areas) {
  boolean lists(long serial) {
    return past.baselines().stream().anyMatch(baseline -> baseline.serial() == serial);
  }

  /** Two baselines may have one serial, if the database went back in time between them. */
  boolean lists(long serial, long commit) {
    return past.baselines().stream()
        .anyMatch(baseline -> baseline.serial() == serial && baseline.commit() == commit);
  }

  /**
   * Tells one backup from another. Parts are taken apart from one another, and belong together if
   * they show the same commit of the same history.
   */
  String name() {
    return String.format(
        Locale.ROOT,
        "database %016x at commit %d%s %s",
        header.database(),
        header.commitNumber(),
        origin.isIncremental() ? " since " + origin.since() : "",
        taken());
  }

  /** How it was taken, in words that all its parts share. */
  String taken() {
    return part.count() == 1
        ? "at " + Instant.ofEpochMilli(header.takenAtMillis())
        : String.format(Locale.ROOT, "in %d parts (epoch %016x)", part.count(), origin.epoch());
  }

  /**
   * Whether the database, as this backup shows it, is in the past of the one described. The first
   * epoch bears the database's identity. Once that is forgotten, a backup from before those that
   * are remembered is taken to be.
   */
  boolean ledTo(Reply.Described ledger) {
    return ledTo(ledger.identity(), ledger.epochs());
  }

  /** The same for a later backup's database. Formats before 4 cannot tell, and are believed. */
  boolean ledTo(Preamble later) {
    return later.past.epochs().isEmpty() || ledTo(later.header.database(), later.past.epochs());
  }

  private boolean ledTo(long database, List<Reply.Described.Epoch> epochs) {
    long end = Long.MAX_VALUE;
    for (Reply.Described.Epoch epoch : epochs.reversed()) {
      if (epoch.epoch() == origin.epoch()) {
        return header.database() == database && header.commitNumber() <= end;
      }
      end = epoch.startNumber();
    }
    Reply.Described.Epoch oldest = epochs.getFirst();
    return header.database() == database
        && origin.epoch() != 0
        && oldest.epoch() != database
        && header.commitNumber() <= oldest.startNumber();
  }
}
