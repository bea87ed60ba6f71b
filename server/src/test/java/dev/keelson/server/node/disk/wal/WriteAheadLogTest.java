package dev.keelson.server.node.disk.wal;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.server.node.disk.InterceptedFiles;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.wire.LogSnapshot;
import dev.keelson.server.wire.WalRecord;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class WriteAheadLogTest {
  private static final WriteAheadLog.Layout LAYOUT = new WriteAheadLog.Layout(64 << 10, 8);

  @TempDir Path folder;
  private final BlockingQueue<Long> durable = new LinkedBlockingQueue<>();
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<String> written = new ArrayList<>();
  private WriteAheadLog log;

  @BeforeEach
  void create() throws IOException {
    WriteAheadLog.create(folder, LAYOUT, List.of());
    reopen(LogPosition.START);
  }

  @AfterEach
  void close() throws IOException {
    log.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void recordsOfAnySizeSurviveManyRestarts() throws Exception {
    for (int run = 0; run < 8; run++) {
      for (int batch = 0; batch < 20; batch++) {
        write(random.nextInt(10), random.nextInt(9000));
      }
      write(run == 3 ? 3 << 20 : 0);
      assertThat(log.backlogBytes()).isZero();
      assertThat(reopen(LogPosition.START)).isEqualTo(written);
    }
  }

  @Test
  void onlyCheckedBytesAreWrittenAgain() throws Exception {
    write(700);
    log.close();
    RecoveredLog recovered = new RecoveredLog(new DiskReads(), folder, LogPosition.START);
    overwrite(1, Segment.FIRST_OFFSET + 100, new byte[50]); // As if a second read went wrong.
    log = new WriteAheadLog(folder, recovered, LAYOUT, durable::add, failures::add);
    write(10);
    assertThat(reopen(LogPosition.START)).isEqualTo(written);
  }

  @Test
  void aBatchWhoseSyncMayHaveFailedIsWrittenAgainAtAStart() throws Exception {
    write(700);
    byte[] markBeforeTheSync = Files.readAllBytes(LogMark.fileIn(folder));
    write(9000);
    log.close();
    Files.write(LogMark.fileIn(folder), markBeforeTheSync);
    // The cache gives the batch to the first read, and the disk does not have it.
    AtomicInteger opens = new AtomicInteger();
    InterceptedFiles forgetful =
        new InterceptedFiles(
            (call, path) -> {
              if (call == InterceptedFiles.Call.OPEN
                  && path.endsWith(Segment.fileOf(folder, 1))
                  && opens.incrementAndGet() == 2) {
                overwrite(1, Segment.FIRST_OFFSET + 1000, new byte[8000]);
              }
            });
    var _ = new RecoveredLog(new DiskReads(), forgetful.wrap(folder), LogPosition.START);
    assertThat(reopen(LogPosition.START)).isEqualTo(written);
  }

  @Test
  void nothingIsWrittenBeforeItIsSubmittedAndThenInOneSync() throws Exception {
    for (int i = 1; i <= 100; i++) {
      assertThat(log.append(record(100))).isEqualTo(i);
    }
    assertThat(log.backlogBytes()).isEqualTo(10_000);
    assertThat(log.totals().syncs()).isZero();
    log.submit();
    assertThat(durable.take()).isEqualTo(100);
    assertThat(log.totals().syncs()).isOne();
  }

  @Test
  void whatGathersDuringASlowSyncTakesOnlyOneMore() throws Exception {
    log.close();
    RecoveredLog recovered = new RecoveredLog(new DiskReads(), folder, LogPosition.START);
    Semaphore slowSync = new Semaphore(0);
    LongConsumer onDurable =
        ticket -> {
          durable.add(ticket);
          slowSync.acquireUninterruptibly();
        };
    var usual = new WriteAheadLog.Layout(16 << 20, 1);
    log = new WriteAheadLog(folder, recovered, usual, onDurable, failures::add);
    log.append(record(100));
    log.submit();
    assertThat(durable.take()).isOne();

    long last = 0;
    for (int i = 0; i < 50; i++) {
      last = log.append(record(100_000));
      log.submit();
    }
    slowSync.release(Integer.MAX_VALUE);

    assertThat(durable.take()).isEqualTo(last);
    assertThat(reopen(LogPosition.START)).isEqualTo(written);
  }

  @Test
  void aLargeStepIsNotEncodedIntoOneBuffer() throws Exception {
    long last = 0;
    for (int i = 0; i < 8; i++) {
      last = log.append(record(1 << 20));
    }
    log.submit();
    for (long ticket = 1; ticket <= last; ticket++) {
      assertThat(durable.take()).isEqualTo(ticket);
    }
  }

  @Test
  void aTornLastBatchIsDroppedWhicheverSectorWasLost() throws Exception {
    LogPosition start = write(700);
    List<String> kept = List.copyOf(written);
    for (int lost = 0; lost < 5000; lost += 512) {
      byte[] markBeforeTheSync = Files.readAllBytes(LogMark.fileIn(folder));
      write(5000);
      log.close();
      Files.write(LogMark.fileIn(folder), markBeforeTheSync);
      overwrite(start.segment(), start.offset() + lost, new byte[512]);
      assertThat(reopen(LogPosition.START)).isEqualTo(kept);
    }
    written.retainAll(kept);
    write(10);
    assertThat(reopen(LogPosition.START)).isEqualTo(written);
  }

  @Test
  void anyFlippedByteBeforeTheLastBatchIsDamage() throws Exception {
    LogPosition start = write(1);
    LogPosition end = write(53); // A batch that needs no padding.
    write(1);
    log.close();
    byte[] good = Files.readAllBytes(Segment.fileOf(folder, 1));
    IntStream batch = IntStream.range(start.offset(), end.offset());
    for (int at : IntStream.concat(IntStream.range(0, 40), batch).toArray()) {
      overwrite(1, at, new byte[] {(byte) (good[at] ^ 0x10)});
      assertRefused("is damaged");
      overwrite(1, at, new byte[] {good[at]});
    }
    assertThat(reopen(LogPosition.START)).isEqualTo(written);
  }

  @Test
  void anyFlippedByteInTheLastConfirmedBatchIsDamage() throws Exception {
    LogPosition start = write(1);
    LogPosition end = write(53); // A batch that needs no padding.
    log.close();
    byte[] good = Files.readAllBytes(Segment.fileOf(folder, 1));
    for (int at = start.offset(); at < end.offset(); at++) {
      overwrite(1, at, new byte[] {(byte) (good[at] ^ 0x10)});
      assertRefused("1.log is damaged");
      overwrite(1, at, new byte[] {good[at]});
    }
    assertThat(reopen(LogPosition.START)).isEqualTo(written);
  }

  @Test
  void aLogThatIsCutShortAnywhereIsDamage() throws Exception {
    write(3000);
    LogPosition between = write(3000);
    LogPosition end = write(53);
    log.close();
    for (int length : List.of(end.offset() - 1, between.offset(), 8192, Segment.FIRST_OFFSET)) {
      try (RandomAccessFile file = new RandomAccessFile(Segment.fileOf(folder, 1).toFile(), "rw")) {
        file.setLength(length);
      }
      assertRefused("1.log is damaged");
    }
  }

  @Test
  void missingLastSegmentsAreDamage() throws Exception {
    fillUpTo(2);
    log.close();
    Files.delete(Segment.fileOf(folder, 2));
    Files.deleteIfExists(Segment.fileOf(folder, 3));
    assertRefused("2.log is damaged");
  }

  /** The node acts on what it recovers, whether or not that was confirmed before. */
  @Test
  void aLogWithoutASoundMarkOpensAndIsMarkedAgain() throws Exception {
    LogPosition end = write(53);
    for (byte[] mark : List.of(new byte[0], new byte[24], "x".repeat(99).getBytes(US_ASCII))) {
      log.close();
      Files.write(LogMark.fileIn(folder), mark);
      assertThat(reopen(LogPosition.START)).isEqualTo(written);
    }
    log.close();
    overwrite(1, end.offset() - 8, new byte[8]);
    assertRefused("1.log is damaged");
  }

  @Test
  void theMarkIsSyncedUnlessOtherNodesHaveCopies(@TempDir Path scratch) throws Exception {
    String mark = LogMark.fileIn(folder).toString();
    assertThat(syncedBy(() -> write(10), scratch)).contains(mark);
    log.setOnlyCopy(false);
    assertThat(syncedBy(() -> write(10), scratch)).isNotEmpty().doesNotContain(mark);
  }

  @Test
  void aBadLastBatchOfAnEarlierSegmentIsDamage() throws Exception {
    LogPosition endOfFirst = write(100);
    for (LogPosition end = write(9000); end.segment() == 1; end = write(9000)) {
      endOfFirst = end;
    }
    log.close();
    overwrite(1, endOfFirst.offset() - 50, new byte[20]);
    assertRefused("is lost");
  }

  @Test
  void aMissingSegmentIsDamage() throws Exception {
    fillUpTo(3);
    log.close();
    Files.delete(Segment.fileOf(folder, 2));
    assertRefused("2.log is damaged: it is missing");
  }

  @Test
  void aMissingFolderIsDamage() {
    assertThatThrownBy(
            () -> new RecoveredLog(new DiskReads(), folder.resolve("gone"), LogPosition.START))
        .hasMessageContaining("gone is damaged: it is missing");
  }

  @Test
  void aSegmentThatEndsBeforeTheCutIsDamage() throws Exception {
    LogPosition cut = write(9000);
    log.close();
    try (RandomAccessFile file = new RandomAccessFile(Segment.fileOf(folder, 1).toFile(), "rw")) {
      file.setLength(cut.offset() - 8L);
    }
    assertThatThrownBy(() -> new RecoveredLog(new DiskReads(), folder, cut))
        .hasMessageContaining("cut short");
  }

  @Test
  void replayLeavesOutWhatIsWrittenAfterRecovery() throws Exception {
    write(10);
    RecoveredLog recovered = new RecoveredLog(new DiskReads(), folder, LogPosition.START);
    write(20);
    assertThat(recovered).hasSize(1);
  }

  /** After a crash of the process alone, the last batch may be only in the page cache. */
  @Test
  void recoveryMakesWhatItFindsDurable(@TempDir Path scratch) throws Exception {
    write(10);
    log.close();
    assertThat(
            syncedBy(
                () ->
                    assertThat(new RecoveredLog(new DiskReads(), folder, LogPosition.START))
                        .hasSize(1),
                scratch))
        .contains(Segment.fileOf(folder, 1).toString(), folder.toString());
  }

  @Test
  void aCutInTheMiddleOfAStepKeepsOnlyWhatFollows() throws Exception {
    log.append(record(10));
    CompletableFuture<LogPosition> cut = log.cut();
    written.clear();
    write(20, 30);
    assertThat(reopen(cut.get())).hasSize(2).isEqualTo(written);
  }

  @Test
  void reusedSegmentsNeverBringOldRecordsBack() throws Exception {
    Object firstFile = identityOf(1);
    LogPosition cut = fillUpTo(4);
    log.discardBefore(cut);
    written.clear();
    LogPosition end = fillUpTo(7);

    assertThat(List.of(identityOf(5), identityOf(6))).contains(firstFile);
    assertThat(reopen(cut)).isEqualTo(written);
    assertThat(reopen(end)).isEmpty();
  }

  private static List<String> syncedBy(Callable<?> work, Path scratch) throws Exception {
    try (Recording fsyncs = new Recording()) {
      fsyncs.enable("jdk.FileForce").withoutThreshold();
      fsyncs.start();
      work.call();
      fsyncs.stop();
      fsyncs.dump(scratch.resolve("fsyncs.jfr"));
    }
    return RecordingFile.readAllEvents(scratch.resolve("fsyncs.jfr")).stream()
        .map(event -> event.getString("path"))
        .toList();
  }

  private LogPosition fillUpTo(long segment) throws Exception {
    while (true) {
      LogPosition end = write(9000);
      if (end.segment() == segment) {
        return end;
      }
    }
  }

  /** Writes one batch with records of these sizes, and returns its end. */
  private LogPosition write(int... sizes) throws Exception {
    for (int size : sizes) {
      log.append(record(size));
    }
    CompletableFuture<LogPosition> end = log.cut();
    log.submit();
    return end.get();
  }

  private WalRecord record(int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    WalRecord record = new WalRecord.Snapshot(new LogSnapshot(written.size(), 1, List.of(), bytes));
    written.add(digest(record));
    return record;
  }

  private static String digest(WalRecord record) {
    byte[] bytes = WalRecord.CODEC.encode(record);
    return bytes.length + ":" + Arrays.hashCode(bytes);
  }

  private List<String> reopen(LogPosition cut) throws IOException {
    if (log != null) {
      log.close();
    }
    RecoveredLog recovered = new RecoveredLog(new DiskReads(), folder, cut);
    log = new WriteAheadLog(folder, recovered, LAYOUT, durable::add, failures::add);
    List<String> records = new ArrayList<>();
    recovered.forEach(record -> records.add(digest(record)));
    return records;
  }

  private void assertRefused(String problem) {
    assertThatThrownBy(() -> new RecoveredLog(new DiskReads(), folder, LogPosition.START))
        .isInstanceOf(UnusableFolderException.class)
        .hasMessageContainingAll(problem, "keep it");
  }

  private void overwrite(long segment, int offset, byte[] bytes) throws IOException {
    try (RandomAccessFile file =
        new RandomAccessFile(Segment.fileOf(folder, segment).toFile(), "rw")) {
      file.seek(offset);
      file.write(bytes);
    }
  }

  private Object identityOf(long segment) throws IOException {
    return Files.readAttributes(Segment.fileOf(folder, segment), BasicFileAttributes.class)
        .fileKey();
  }
}
