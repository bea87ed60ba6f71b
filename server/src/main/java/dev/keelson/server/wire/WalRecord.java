package dev.keelson.server.wire;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.StoredCodec;
import dev.keelson.protocol.Tag;
import java.util.List;

/** A record of a node's one write-ahead log, which its shards and its sequencer replica share. */
public sealed interface WalRecord {
  StoredCodec<WalRecord> CODEC = StoredCodec.of(WalRecord.class, FormatVersion.V0_4);

  /** The node has seen this term, and so will not vote in it again. */
  @Tag(1)
  record Term(long term) implements WalRecord {}

  /** Log entries from an index on, which replace any there and after. */
  @Tag(2)
  record Entries(long firstIndex, List<LogEntry> entries) implements WalRecord {}

  /** A snapshot that replaces the whole log. */
  @Tag(3)
  record Snapshot(LogSnapshot snapshot) implements WalRecord {}

  @Tag(4)
  record Stage(Staged staged) implements WalRecord {}

  /** Part of a snapshot. With its last piece it acts as a {@link Snapshot}, and not before. */
  @Tag(5)
  record Piece(SnapshotPiece piece) implements WalRecord {}

  /** Part of bulk writes. With its last piece it acts as a {@link Stage}, and not before. */
  @Tag(10)
  record StagedPiece(StagePiece piece) implements WalRecord {}
}
