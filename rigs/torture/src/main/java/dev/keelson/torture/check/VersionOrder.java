package dev.keelson.torture.check;

import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Change;
import dev.keelson.torture.history.HistoryFile;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out who read whose write, and the order of each object's versions.
 *
 * <p>A value names its writer, and that run's record names the value that it extended, so a list's
 * order follows from values alone. Blind writes leave no such trail and are put in the order of
 * their commit numbers. That trusts nothing: any order of versions that leaves the graph without a
 * cycle proves the history serializable, so a wrong number can raise an alarm but not hide one.
 */
final class VersionOrder {
  private record Absence(Run reader, long key) {}

  private final History history;
  private final Findings findings;
  private final List<Absence> absences = new ArrayList<>();

  private VersionOrder(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
  }

  /** Fills in each run's reads and each version's neighbours. */
  static void establish(History history, Findings findings) throws IOException {
    VersionOrder order = new VersionOrder(history, findings);
    for (Path file : history.files) {
      HistoryFile.read(file, order::traceReads);
    }
    order.traceAbsences();
    order.linkSuccessors();
    order.orderBlindWrites();
    order.findLostCommits();
  }

  private void traceReads(Event event) {
    if (!(event instanceof Event.Ran ran)) {
      return;
    }
    Run reader = Objects.requireNonNull(history.run(ran.run()));
    List<Version> versions = new ArrayList<>(ran.reads().size());
    for (Event.Read read : ran.reads()) {
      if (read.writer() == 0) {
        absences.add(new Absence(reader, read.key()));
        continue;
      }
      Version version = trace(reader, read);
      if (version != null) {
        versions.add(version);
        if (read.number() == Event.Read.DEFERRED) {
          reader.readDeferred(version);
        }
        Version own = reader.writeOf(read.key());
        if (own != null) {
          own.previous = version;
        }
      }
    }
    reader.reads = versions.toArray(Version[]::new);
  }

  private @Nullable Version trace(Run reader, Event.Read read) {
    Run writer = history.run(read.writer());
    Version version = writer == null ? null : writer.writeOf(read.key());
    if (writer == null || version == null || version.checksum != read.checksum()) {
      findings.add(Anomaly.CORRUPT_READ, () -> reader + " got what nobody wrote: " + read);
      return null;
    }
    writer.seen = true;
    if (!writer.tookEffect()) {
      findings.add(Anomaly.ABORTED_READ, () -> reader + " read " + read.key() + " from " + writer);
      return null;
    }
    long number = read.number() == Event.Read.DEFERRED ? 0 : read.number();
    if (writer.number == 0) {
      writer.number = number;
    } else if (number != 0 && number != writer.number) {
      findings.add(Anomaly.WRONG_NUMBER, () -> reader + " got " + read + " from " + writer);
    }
    return version;
  }

  /** A run only asks for an object once it has seen its creation, so absence means deletion. */
  private void traceAbsences() {
    Long2ObjectOpenHashMap<Version> deletions = new Long2ObjectOpenHashMap<>();
    committed(Change.DELETE).forEach(deletion -> deletions.put(deletion.key, deletion));
    for (Absence absence : absences) {
      Run reader = absence.reader;
      Version deletion = deletions.get(absence.key);
      if (deletion == null) {
        findings.add(Anomaly.CORRUPT_READ, () -> reader + " did not find " + absence.key);
      } else {
        reader.reads = Arrays.copyOf(reader.reads, reader.reads.length + 1);
        reader.reads[reader.reads.length - 1] = deletion;
      }
    }
  }

  /** Each follows the last extension of the one before it. */
  private void orderBlindWrites() {
    Long2ObjectOpenHashMap<Version> newest = new Long2ObjectOpenHashMap<>();
    committed(Change.CREATE).forEach(creation -> newest.put(creation.key, creation));
    committed(Change.OVERWRITE)
        .filter(version -> firstNumberFrom(version) != 0)
        .sorted(Comparator.comparingLong(VersionOrder::firstNumberFrom))
        .toList()
        .forEach(
            version -> {
              Version last = newest.put(version.key, version);
              while (last != null && last.next != null) {
                last = last.next;
              }
              version.previous = last;
              link(version);
            });
  }

  /**
   * A killed client's last commit has no number on record unless a reader asked for it. The next
   * known one in its list places it as well. If there is none, this gives 0.
   */
  private static long firstNumberFrom(Version first) {
    Version version = first;
    while (version.writer.number == 0 && version.next != null) {
      version = version.next;
    }
    return version.writer.number;
  }

  private void linkSuccessors() {
    committed().filter(version -> version.change != Change.OVERWRITE).forEach(this::link);
  }

  private void link(Version version) {
    Version previous = version.previous;
    if (previous == null) {
      return;
    }
    Version rival = previous.next;
    if (rival != null) {
      findings.add(
          Anomaly.LOST_UPDATE,
          () ->
              version.writer + " and " + rival.writer + " replaced one version of " + version.key);
      return;
    }
    previous.next = version;
    if (version.writer.number != 0 && version.writer.number <= previous.writer.number) {
      findings.add(Anomaly.WRONG_NUMBER, () -> version.writer + " replaced " + previous.writer);
    }
  }

  private void findLostCommits() {
    Run audit = history.finalAudit();
    if (audit == null) {
      findings.add(Anomaly.INCIDENT, () -> "no final audit is on record");
      return;
    }
    LongOpenHashSet audited = new LongOpenHashSet();
    for (Version last : audit.reads) {
      audited.add(last.key);
      for (Version version = last; version != null && !version.survived; ) {
        version.survived = true;
        version = version.previous;
      }
    }
    for (Run run : history.runs) {
      if (run.acknowledged() && run.to < audit.from - history.skewBetween(run, audit)) {
        Arrays.stream(run.writes)
            .filter(write -> !write.survived && audited.contains(write.key))
            .findFirst()
            .ifPresent(write -> findings.add(Anomaly.LOST_COMMIT, () -> run + " to " + write.key));
      }
    }
  }

  private Stream<Version> committed() {
    return history.runs.stream().filter(Run::tookEffect).flatMap(run -> Arrays.stream(run.writes));
  }

  private Stream<Version> committed(Change change) {
    return committed().filter(version -> version.change == change);
  }
}
