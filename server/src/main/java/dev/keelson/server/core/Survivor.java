package dev.keelson.server.core;

import dev.keelson.server.history.HistoryImage;
import dev.keelson.server.history.StoppedShards;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.Elections;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.LogSnapshot;
import dev.keelson.server.wire.ShardsImage;
import dev.keelson.server.wire.SnapshotAssembler;
import dev.keelson.server.wire.SnapshotPiece;
import dev.keelson.server.wire.StageAssembler;
import dev.keelson.server.wire.Staged;
import dev.keelson.server.wire.WalRecord;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a stopped node's disk tells of the database's history, read as its next start would. */
final class Survivor {
  /** A decision, with the epoch in which it was made. */
  record Logged(long epoch, Decision decision) {}

  final StoredObjects store;
  final StoppedShards shards;
  final List<Staged> staged = new ArrayList<>();

  /** The ledger as of the log's last snapshot, all of which was committed. */
  final Ledger committed;

  /** The ledger as of the log's end, which may hold what was never committed. */
  final Ledger logged;

  /** In order: all that wrote a shard above its floor in {@link #committed}, and some more. */
  final List<Logged> decisions = new ArrayList<>();

  /** The encoded batches that follow {@link #committed}. */
  final List<byte[]> tail = new ArrayList<>();

  /** A term after {@link #committed}, its first epoch, and the state that it began with. */
  private record Reign(long term, long epoch, long epochBefore, long commitBefore) {}

  /** Those that have commits. */
  private final Set<Reign> busyTerms = new LinkedHashSet<>();

  private final Elections elections;
  private @Nullable Reign reign;

  final long lastTerm;
  final long lastIndex;

  /** Returns null for a node that never received the database. */
  static @Nullable Survivor read(Recovered disk, HistoryStore files) {
    NodeImage.WithHistory image = disk.state() == null ? null : NodeImage.decode(disk.state());
    LogSnapshot base = image == null ? null : image.node().log();
    List<LogEntry> tail = new ArrayList<>();
    List<Staged> staged = new ArrayList<>();
    SnapshotAssembler pieces = new SnapshotAssembler();
    StageAssembler stages = new StageAssembler();
    for (WalRecord record : disk.log()) {
      switch (record) {
        case WalRecord.Snapshot(LogSnapshot snapshot) -> {
          base = snapshot;
          tail.clear();
        }
        case WalRecord.Piece(SnapshotPiece piece) -> {
          if (pieces.add(piece) instanceof LogSnapshot snapshot) {
            base = snapshot;
            tail.clear();
          }
        }
        case WalRecord.Entries(long first, List<LogEntry> entries) -> {
          int kept = (int) (first - 1 - Objects.requireNonNull(base).index());
          tail.subList(kept, tail.size()).clear();
          tail.addAll(entries);
          for (LogEntry entry : entries) {
            if (entry.body() instanceof LogEntry.Data data) {
              Feed.writesIn(data.bytes()).forEach(staged::add);
            }
          }
        }
        case WalRecord.Stage _, WalRecord.StagedPiece _ -> stages.replay(record, staged::add);
        case WalRecord.Term _ -> {}
      }
    }
    if (base == null) {
      return null;
    }
    StoppedShards shards =
        image == null
            ? new StoppedShards(disk.objects(), ShardsImage.EMPTY, files, HistoryImage.EMPTY)
            : new StoppedShards(disk.objects(), image.node().shards(), files, image.history());
    Survivor survivor = new Survivor(disk.objects(), shards, base, tail);
    survivor.staged.addAll(staged);
    return survivor;
  }

  private Survivor(
      StoredObjects store, StoppedShards shards, LogSnapshot base, List<LogEntry> tail) {
    this.store = store;
    this.shards = shards;
    lastTerm = tail.isEmpty() ? base.term() : tail.getLast().term();
    lastIndex = base.index() + tail.size();
    Feed.Image image = Feed.CODEC.decode(base.state());
    committed = new Ledger(image.ledger());
    logged = new Ledger(image.ledger());
    for (Feed.Unsettled unsettled : image.unsettled()) {
      unsettled.decisions().forEach(this::note);
    }
    elections = new Elections(image.terms());
    if (image.terms().isEmpty()) {
      elections.add(base.term(), true);
    }
    for (LogEntry entry : tail) {
      elections.add(entry.term(), entry.body() instanceof LogEntry.Data);
      if (entry.body() instanceof LogEntry.Data data) {
        this.tail.add(data.bytes());
        apply(Batch.CODEC.decode(data.bytes()), entry.term());
      }
    }
  }

  private void apply(Batch batch, long term) {
    logged.advanceTo(batch.timeMillis());
    Iterator<Decision> inBatch = Decision.allIn(batch, logged.commitNumber()).iterator();
    for (Command command : batch.commands()) {
      if (command instanceof Command.Epoch(long epoch) && epoch != logged.epoch() + 1) {
        // Those within a term count up.
        reign = new Reign(term, epoch, logged.epoch(), logged.commitNumber());
      }
      logged.apply(command);
      if (command instanceof Command.Commit) {
        note(inBatch.next());
        if (reign != null) {
          busyTerms.add(reign);
        }
      }
    }
  }

  private void note(Decision decision) {
    decisions.add(new Logged(logged.epoch(), decision));
    if (decision.isKept()) {
      staged.addAll(decision.loggedParts());
    }
  }

  /** The number after which this node knows every decision that wrote the shard. */
  long knowsAfter(int shard) {
    return committed.topology().hasShard(shard) ? committed.shard(shard).floor() : 0;
  }

  /**
   * Whether a log that is at least as advanced has all that this node knows to be committed. That
   * includes the election of each leader that it has commits of, since those come only after it.
   */
  boolean agreesWith(Survivor newest) {
    return newest.logged.descendsFrom(committed.epoch(), committed.commitNumber())
        && termsMissingIn(newest).allMatch(newest::mayHaveElected);
  }

  /** Whether it has commits that the other lacks, of a leader that the other has forgotten. */
  boolean mayHaveForkedFrom(Survivor newest) {
    return termsMissingIn(newest)
        .anyMatch(missing -> newest.elections.find(missing.term) == Elections.Finding.UNKNOWN);
  }

  private Stream<Reign> termsMissingIn(Survivor newest) {
    return busyTerms.stream().filter(busy -> !newest.logged.descendsFrom(busy.epoch, 0));
  }

  /** A leader whose election is in this history began from the last commit of an epoch. */
  private boolean mayHaveElected(Reign other) {
    return elections.find(other.term) != Elections.Finding.NOT_IDLE
        && logged.descendsFrom(other.epochBefore, other.commitBefore)
        && !logged.descendsFrom(other.epochBefore, other.commitBefore + 1);
  }
}
