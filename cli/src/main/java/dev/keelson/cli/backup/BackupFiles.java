package dev.keelson.cli.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Sorts the files of a command into a chain of backups, and checks them side by side. */
public final class BackupFiles implements AutoCloseable {
  /** Whether the files must be all that their backups have. */
  public enum Scope {
    ALL_PARTS,
    /** Other machines have the rest. */
    SOME_PARTS
  }

  /** What the check of one file may hold in memory. */
  private static final long CHECK_HEAP_BYTES = 128 << 20;

  private final List<BackupReader> readers = new ArrayList<>();
  private final List<BackupSet> chain = new ArrayList<>();
  private final Meter meter;
  private long objects;
  private long bytes;

  private BackupFiles(Meter meter) {
    this.meter = meter;
  }

  /** Checks every byte of a backup, and of any that build on it. The first may be incremental. */
  public static RestorePlan verify(List<Path> files, Scope scope, Meter meter) throws IOException {
    return verify(files, scope, false, meter);
  }

  /** The files' beginnings are compared first, so that a wrong file is refused at once. */
  static RestorePlan verify(List<Path> files, Scope scope, boolean needsFull, Meter meter)
      throws IOException {
    try (BackupFiles checked = new BackupFiles(meter)) {
      for (Path file : files) {
        checked.add(file, needsFull);
      }
      for (BackupSet backup : checked.chain) {
        checked.checkParts(backup, scope);
      }
      checked.checkBytes();
      return new RestorePlan(List.copyOf(checked.chain));
    }
  }

  private void add(Path file, boolean needsFull) throws IOException {
    BackupReader reader = BackupReader.open(file, new Share());
    readers.add(reader);
    Section.Origin origin = reader.preamble().origin();
    if (chain.isEmpty()) {
      if (needsFull && origin.isIncremental()) {
        throw new IOException(
            "%s holds only the changes since commit %d. Name the backups that it builds on first."
                .formatted(file, origin.since()));
      }
    } else if (chain.getLast().offer(reader)) {
      return;
    } else {
      checkFollows(chain.getLast(), reader);
    }
    chain.add(new BackupSet(reader));
  }

  private static void checkFollows(BackupSet last, BackupReader next) throws IOException {
    Section.Header base = last.preamble().header();
    Preamble preamble = next.preamble();
    if (preamble.header().database() == base.database()
        && preamble.origin().since() == base.commitNumber()
        && last.preamble().ledTo(preamble)) {
      for (Section.Baseline baseline : preamble.past().baselines()) {
        if (baseline.inherited() && !last.preamble().lists(baseline.serial())) {
          throw new IOException(
              "%s builds on another backup of commit %d, which has baselines that %s lacks."
                  .formatted(next.file(), base.commitNumber(), last.file()));
        }
      }
      return;
    } else if (last.missingParts().isEmpty()) {
      throw new IOException(
          "%s does not build on the backup named before it, which is of commit %d."
              .formatted(next.file(), base.commitNumber()));
    }
    throw new IOException(
        "%s and %s belong to different backups: that of %s, and that of %s."
            .formatted(last.file(), next.file(), last.preamble().name(), preamble.name()));
  }

  /** With some parts only, each increment must still have the shards of the first backup's. */
  private void checkParts(BackupSet backup, Scope scope) throws IOException {
    List<Integer> missing =
        scope == Scope.ALL_PARTS
            ? backup.missingParts()
            : IntStream.range(0, backup.preamble().header().nextPages().size())
                .filter(shard -> chain.getFirst().hasShard(shard) && !backup.hasShard(shard))
                .mapToObj(backup::partOf)
                .distinct()
                .sorted()
                .toList();
    if (!missing.isEmpty()) {
      throw new IOException(
          "The backup that %s belongs to lacks %s. %s"
              .formatted(
                  backup.file(),
                  BackupSet.nameParts(missing, backup.partCount()),
                  scope == Scope.ALL_PARTS
                      ? "Name every part, or give --some-parts if other machines have the rest."
                      : "That holds changes to the parts of the first backup that are named."));
    }
  }

  /** Goes on past a damaged file, so that one run names them all. */
  private void checkBytes() throws IOException {
    Runtime runtime = Runtime.getRuntime();
    int count =
        Math.clamp(runtime.maxMemory() / CHECK_HEAP_BYTES, 1, runtime.availableProcessors());
    List<String> damage = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(count)) {
      List<Future<Contents>> checks =
          readers.stream().map(reader -> threads.submit(() -> reader.verify())).toList();
      for (int i = 0; i < checks.size(); i++) {
        try {
          checks.get(i).get();
        } catch (ExecutionException e) {
          String file = readers.get(i).file().toString();
          String cause = String.valueOf(Objects.requireNonNull(e.getCause()).getMessage());
          damage.add(cause.startsWith(file) ? cause : file + " cannot be read: " + cause);
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException("Interrupted");
        }
      }
    }
    if (!damage.isEmpty()) {
      throw new IOException(String.join(". ", damage));
    }
  }

  /** Adds one file's running totals to those of all. */
  private final class Share implements Meter {
    private long ownObjects;
    private long ownBytes;

    @Override
    public void passed(long fileObjects, long fileBytes) {
      synchronized (BackupFiles.this) {
        objects += fileObjects - ownObjects;
        bytes += fileBytes - ownBytes;
        ownObjects = fileObjects;
        ownBytes = fileBytes;
        meter.passed(objects, bytes);
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (BackupReader reader : readers) {
      reader.close();
    }
  }
}
