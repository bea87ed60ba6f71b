package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Undoes;
import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.ClientOutcomes;
import dev.keelson.server.ledger.Ledger;
import org.jspecify.annotations.Nullable;

/**
 * Turns away a commit that is malformed or past a limit, before it costs any other node anything.
 */
final class CommitChecks {
  private CommitChecks() {}

  static long bytesOf(Request.Commit commit) {
    long bytes = 0;
    for (Write write : commit.writes()) {
      bytes += write.value().length;
    }
    return bytes;
  }

  /** What is wrong with the commit, or null. */
  static @Nullable Refused check(Request.Commit commit, Ledger ledger) {
    if (commit.writes().size() > Limits.TRANSACTION_WRITES
        || commit.wholes().length > Limits.TRANSACTION_WRITES
        || bytesOf(commit) > Limits.TRANSACTION_BYTES) {
      return new Refused(
          Reason.LIMIT,
          "A transaction may write %d objects and %d bytes at most"
              .formatted(Limits.TRANSACTION_WRITES, Limits.TRANSACTION_BYTES));
    } else if (commit.reads().size() > Limits.TRANSACTION_READS
        || commit.locks().length > Limits.LOCKED_OBJECTS) {
      return new Refused(
          Reason.LIMIT, "A transaction may read " + Limits.TRANSACTION_READS + " objects at most");
    } else if (commit.message().length() > Limits.COMMIT_MESSAGE_CHARS) {
      return new Refused(
          Reason.LIMIT,
          "A commit's message may have " + Limits.COMMIT_MESSAGE_CHARS + " characters at most");
    } else if (commit.edits().size() > Limits.EDIT_NAMES
        || commit.edits().stream().anyMatch(name -> name.length() > Limits.EDIT_NAME_CHARS)) {
      return new Refused(Reason.LIMIT, "A commit names too many edits, or too long a one");
    } else if (commit.undoes() instanceof Undoes undoes
        && undoes.commits().length > Limits.TRANSACTION_WRITES) {
      return new Refused(
          Reason.LIMIT, "A commit takes back " + Limits.TRANSACTION_WRITES + " commits at most");
    } else if (commit.needsUndoes() && !ledger.version().includes(FormatVersion.V0_8)) {
      return new Refused(
          Reason.UNAVAILABLE, "This node has yet to learn that the upgrade is finished");
    } else if (commit.writes().isEmpty()
        || !ClientOutcomes.isWellFormed(commit.id())
        || commit.snapshot() < 0
        || commit.snapshot() > ledger.commitNumber()) {
      return new Refused(
          Reason.INVALID, "A commit needs a write, an id and a snapshot that exists");
    }
    if (!commit.deferredReads().isEmpty()
        && (!commit.defers()
            || commit.deferredReads().size() > commit.reads().size()
            || !commit.deferredReads().stream()
                .allMatch(read -> commit.reads().contains(read.id())))) {
      return new Refused(Reason.INVALID, "A deferred value is read, but not in the read set");
    }
    long previous = 0;
    for (Write write : commit.writes()) {
      if (write.value().length > Limits.OBJECT_BYTES) {
        return new Refused(
            Reason.LIMIT, "An object may hold " + Limits.OBJECT_BYTES + " bytes at most");
      } else if (write.id() <= previous || !ledger.isInUse(Ids.page(write.id()))) {
        return new Refused(
            Reason.INVALID,
            "Object " + write.id() + " is out of order, or on a page that was never handed out");
      } else if (write.kind() != Write.Kind.BLIND && !commit.reads().contains(write.id())) {
        return new Refused(
            Reason.INVALID, "Object " + write.id() + " is written but not in the read set");
      }
      previous = write.id();
    }
    return null;
  }
}
