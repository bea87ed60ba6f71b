package dev.keelson.server.node.disk.wal;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Output;
import dev.keelson.server.node.disk.io.FullDisk;
import dev.keelson.server.node.disk.io.Worker;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.WalRecord;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The write-ahead log, with group commit. The logic's thread appends records and submits them in
 * batches. The log's thread encodes all that has been submitted into one batch, and syncs it.
 */
public final class WriteAheadLog implements Closeable {
  /** The size of the log's files, and how many discarded ones are kept for reuse. */
  public record Layout(int segmentBytes, int maxSpares) {}

  /** Records with the totals up to their end, and perhaps a wish to know where that end is. */
  private record Group(
      List<WalRecord> records,
      long ticket,
      long weight,
      @Nullable CompletableFuture<LogPosition> cut) {}

  /**
   * A step's records are cut into groups of about this size, so that a batch can end among them.
   */
  private static final int GROUP_BYTES = 512 << 10;

  /** How far a segment may outgrow its size while the next is not ready. */
  private static final int OVERRUN_BYTES = 256 << 20;

  private static final long SLOW_NANOS = 10_000_000;

  private final int segmentBytes;

  /**
   * A batch takes no more groups past this. It is far more than gathers during a slow sync, or the
   * log would fall behind on a disk that has bandwidth to spare.
   */
  private final int batchBytes;

  private final SegmentSupply supply;
  private final SegmentWriter writer;
  private final LogMark mark;
  private final LongConsumer onDurable;
  private final Worker writing;
  private final Worker supplying;

  /** The logic bounds this, by {@link #backlogBytes}. */
  private final BlockingQueue<Group> submitted = new LinkedBlockingQueue<>();

  // Of the logic's thread.
  private final List<Group> unsubmitted = new ArrayList<>();
  private List<WalRecord> appended = new ArrayList<>();
  private long lastTicket;
  private long appendedWeight;
  private long groupedWeight;
  private volatile boolean isOnlyCopy = true;
  private volatile FormatVersion version = FormatVersion.OLDEST_WRITTEN;

  // Written by the log's thread.
  private volatile long durableWeight;
  private volatile Totals totals = new Totals(0, 0, 0, 0);

  /** What has been written since the start. */
  public record Totals(long syncs, long slowSyncs, long bytes, long nanos) {}

  /** Goes on from the end of a recovered log. {@code onDurable} runs on the log's thread. */
  public WriteAheadLog(
      Path folder,
      RecoveredLog log,
      Layout layout,
      LongConsumer onDurable,
      Consumer<Throwable> halt)
      throws IOException {
    this.onDurable = onDurable;
    segmentBytes = layout.segmentBytes();
    batchBytes = Math.max(GROUP_BYTES, segmentBytes / 2);
    supply = new SegmentSupply(folder, log, segmentBytes, layout.maxSpares());
    byte[] tail = log.tail();
    mark = new LogMark(folder, log.end());
    writer = new SegmentWriter(log.unfilled().getFirst(), log.end(), tail);
    writing = new Worker("keelson-log", this::writeBatches, halt);
    supplying = new Worker("keelson-log-supply", supply::run, halt);
    writing.start();
    supplying.start();
  }

  /** Makes a new log in an empty folder, which durably holds these records. */
  public static void create(Path folder, Layout layout, List<WalRecord> records)
      throws IOException {
    Segment first = SegmentSupply.begin(folder, layout.segmentBytes());
    Output batch = new Output();
    records.forEach(
        record -> WalRecord.CODEC.writeFrame(record, FormatVersion.OLDEST_WRITTEN, batch));
    try (SegmentWriter writer = new SegmentWriter(first, LogPosition.START, new byte[0])) {
      writer.write(batch.array(), batch.size());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("Interrupted while waiting for disk space", e);
    }
  }

  /** Returns the record's ticket. It is not written before {@link #submit}. */
  public long append(WalRecord record) {
    appended.add(record);
    appendedWeight += weight(record);
    lastTicket++;
    // A checkpoint logs all staged writes again in one step, which must not become one buffer.
    if (appendedWeight - groupedWeight >= GROUP_BYTES) {
      endGroup(null);
    }
    return lastTicket;
  }

  /** Hands what has been appended to the log's thread. */
  public void submit() {
    if (!appended.isEmpty()) {
      endGroup(null);
    }
    submitted.addAll(unsubmitted);
    unsubmitted.clear();
  }

  /** About how many bytes have been appended and are not durable yet. */
  public long backlogBytes() {
    return appendedWeight - durableWeight;
  }

  /** The place after what has been appended so far, known once all of that is durable. */
  public CompletableFuture<LogPosition> cut() {
    CompletableFuture<LogPosition> cut = new CompletableFuture<>();
    endGroup(cut);
    return cut;
  }

  /**
   * Says whether some commits are on no other node. The mark is then synced before a batch is
   * confirmed. Otherwise a log that loses its end along with its mark is merely an old disk, which
   * the other nodes bring up to date (I9).
   */
  public void setOnlyCopy(boolean isOnlyCopy) {
    this.isOnlyCopy = isOnlyCopy;
  }

  /** The version in which records are written from now on. */
  public void useVersion(FormatVersion version) {
    this.version = version;
  }

  public void discardBefore(LogPosition cut) throws IOException {
    supply.discardBefore(cut.segment());
  }

  public Totals totals() {
    return totals;
  }

  /** Stops as a crash would: what is not durable yet may be lost. */
  @Override
  public void close() throws IOException {
    writing.close();
    supplying.close();
    try (mark) {
      writer.close();
    }
  }

  private void endGroup(@Nullable CompletableFuture<LogPosition> cut) {
    unsubmitted.add(new Group(appended, lastTicket, appendedWeight, cut));
    appended = new ArrayList<>();
    groupedWeight = appendedWeight;
  }

  private void writeBatches() throws IOException, InterruptedException {
    Output batch = new Output();

    while (true) {
      Group last = encodeSubmitted(batch);
      if (batch.size() > 0) {
        write(batch);
        batch.clear();
        durableWeight = last.weight();
        onDurable.accept(last.ticket());
      }
      if (last.cut() != null) {
        last.cut().complete(writer.end());
      }
    }
  }

  /** Waits for a group, encodes it and those behind it up to any cut, and returns the last. */
  private Group encodeSubmitted(Output batch) throws InterruptedException {
    while (true) {
      Group group = submitted.take();
      group.records().forEach(record -> WalRecord.CODEC.writeFrame(record, version, batch));
      if (group.cut() != null || batch.size() >= batchBytes || submitted.isEmpty()) {
        return group;
      }
    }
  }

  private void write(Output batch) throws IOException, InterruptedException {
    long start = System.nanoTime();
    int offset = writer.end().offset();
    boolean fits = offset + Segment.batchBytes(batch.size()) <= segmentBytes;
    if (!fits && offset > Segment.FIRST_OFFSET && (supply.hasNext() || offset > OVERRUN_BYTES)) {
      writer.moveTo(supply.next());
    }
    writer.write(batch.array(), batch.size());
    FullDisk.outlast("the log's mark", () -> mark.write(writer.end()));
    if (isOnlyCopy) {
      mark.sync();
    }
    Totals before = totals;
    long nanos = System.nanoTime() - start;

    totals =
        new Totals(
            before.syncs + 1,
            before.slowSyncs + (nanos > SLOW_NANOS ? 1 : 0),
            before.bytes + batch.size(),
            before.nanos + nanos);
  }

  private static long weight(WalRecord record) {
    return switch (record) {
      case WalRecord.Term _ -> 16;
      case WalRecord.Entries entries -> {
        long weight = 0;
        for (LogEntry entry : entries.entries()) {
          weight += entry.weight();
        }
        yield weight;
      }
      case WalRecord.Snapshot snapshot -> snapshot.snapshot().state().length;
      case WalRecord.Piece piece -> piece.piece().bytes().length;
      case WalRecord.Stage stage -> stage.staged().weight();
      case WalRecord.StagedPiece part -> part.piece().staged().weight();
    };
  }
}
