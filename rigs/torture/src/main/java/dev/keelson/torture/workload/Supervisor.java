package dev.keelson.torture.workload;

import dev.keelson.cli.backup.Backup;
import dev.keelson.cli.backup.BackupReader;
import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.backup.Section;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Outcome;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.objects.Keelson;
import dev.keelson.torture.history.Clock;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Result;
import dev.keelson.torture.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;

/** The client that makes the dataset, resolves the workstations' doubts and audits at the end. */
public final class Supervisor implements AutoCloseable {
  /** How much room the nodes have had for their history. */
  public enum Room {
    /** None of it may go. */
    AMPLE,
    /** It has reached its share, so its older half may go. */
    SHORT,
    /** Most of a shard's disks were too small, or one was full and another lost, so all may go. */
    NONE
  }

  private static final int TRIES = 5;
  private static final int SAMPLED_COMMITS = 8;
  private static final Duration LOADING_TIMEOUT = Duration.ofSeconds(3);

  final ClientOptions options;
  final String datasetName;
  final HistoryFile history;
  private final ExecutorService resolvers = Executors.newVirtualThreadPerTaskExecutor();
  private final Database database;
  private final Dataset data;
  private final List<Catalogue> catalogues;
  private final Past past;
  private final Baselines baselines;

  /** The commit from which on the history must be there. */
  private long keptFrom;

  /** Connects, and creates the dataset with this name unless it is there. */
  public Supervisor(ClientOptions options, String datasetName, HistoryFile history) {
    this.options = options.withName("supervisor");
    this.datasetName = datasetName;
    this.history = history;
    this.database = Database.connect(this.options);
    Dataset.createIfAbsent(recorder(database), datasetName);
    this.data = Dataset.find(database, datasetName);
    this.catalogues = Catalogue.find(database, datasetName);
    this.past = new Past(recorder(database), data, Dataset.birth(database, datasetName));
    this.baselines = new Baselines(database.history(), past);
  }

  void resolve(long run, String transactionId) {
    resolvers.execute(
        () -> {
          for (int tries = 0; tries < TRIES; tries++) {
            try {
              record(run, database.resolve(transactionId));
              return;
            } catch (KeelsonException e) {
              System.err.println("Resolving " + transactionId + ": " + e.getMessage());
            }
          }
          history.add(new Event.Incident(transactionId + " could not be resolved"));
        });
  }

  private void record(long run, Outcome outcome) {
    long now = history.now();
    history.add(
        switch (outcome) {
          case Outcome.Committed(long number) ->
              new Event.Resolved(run, Result.COMMITTED, number, now);
          case Outcome.Aborted _ -> new Event.Resolved(run, Result.ABORTED, 0, now);
          case Outcome.Unknown _ -> new Event.Incident("Run " + run + " resolves to unknown");
        });
  }

  /** Takes a backup, and records what the file holds as the reads of one transaction. */
  public void backUp(List<String> addresses, Path file) throws IOException {
    Meter silent = (_, _) -> {};
    recorder(database)
        .copy(
            attempt -> {
              Map<Long, Value> image = new HashMap<>();
              try {
                Backup.take(optionsFor("backup", addresses), file, null, silent, _ -> {});
                try (BackupReader reader = BackupReader.open(file, silent)) {
                  reader.batches().forEach(batch -> apply(batch, image));
                }
              } catch (IOException e) {
                throw new KeelsonException("The backup failed: " + e.getMessage(), e);
              }
              Transactions.noteImage(attempt, data, image);
            });
    Files.deleteIfExists(file);
  }

  /** A backup holds each baseline first, and then what has changed or been deleted since. */
  private static void apply(Section.Changes batch, Map<Long, Value> image) {
    batch.items().forEach(item -> image.put(item.id(), new Value(item.value())));
    for (long id : batch.deleted()) {
      image.remove(id);
    }
  }

  /** Objects to fill disks with, none of which is written yet. */
  public Cargo cargo(List<String> addresses, RandomGenerator random) {
    return new Cargo(
        optionsFor("loader", addresses).withTimeout(LOADING_TIMEOUT), database, history, random);
  }

  /** Lets the history begin as late as this commit. */
  public void excuseHistoryUntil(long commit) {
    keptFrom = Math.max(keptFrom, commit);
  }

  /** Keeps the present as a baseline, which later audits of the history read. */
  public void keepBaseline() {
    try {
      baselines.keepPresent();
    } catch (KeelsonException e) {
      history.add(new Event.Incident("No baseline could be kept: " + e));
    }
  }

  /** Checks, on a whole cluster, how far back the history goes, and reads it from end to end. */
  public void auditHistory(Room room) {
    History kept = database.history();
    try {
      long oldest = kept.oldest();
      long newest = kept.newest();
      history.add(new Event.HistoryBegins(oldest, history.now()));
      long allowed =
          switch (room) {
            case AMPLE -> keptFrom;
            case SHORT -> (keptFrom + newest) / 2;
            case NONE -> newest;
          };
      if (oldest > allowed) {
        missing(
            "It begins after commit %d of %d, and not by %d".formatted(oldest, newest, allowed));
      }
      keptFrom = room == Room.NONE ? newest : Math.max(keptFrom, oldest);
      long first = Math.max(oldest + 1, past.birth);
      for (int i = 0; i <= SAMPLED_COMMITS && first <= newest; i++) {
        sample(first + (newest - first) * i / SAMPLED_COMMITS);
      }
      baselines.audit(this::missing);
    } catch (KeelsonException e) {
      history.add(new Event.Incident("The audit of the history failed: " + e));
    }
  }

  private void sample(long commit) {
    try {
      past.readCommit(commit);
    } catch (SnapshotTooOldException e) {
      long oldest = database.history().oldest();
      if (oldest < commit) {
        missing("It begins after commit %d, but for %d: %s".formatted(oldest, commit, e));
      }
    }
  }

  private void missing(String description) {
    history.add(new Event.PastMissing(Clock.format(history.now()) + " " + description));
  }

  /** Reads everything through a new client, whose empty cache cannot stand in for the servers. */
  public void audit(List<String> addresses) {
    resolvers.close();
    try (Database fresh = Database.connect(optionsFor("auditor", addresses))) {
      transactions(fresh).audit();
      transactions(fresh).scan();
      history.add(new Event.HistoryBegins(fresh.history().oldest(), history.now()));
      Keelson.of(fresh)
          .read(
              view -> {
                catalogues.forEach(catalogue -> catalogue.check(view));
                return true;
              });
    } catch (KeelsonException | IllegalStateException e) {
      history.add(new Event.Incident("The audit failed: " + e.getMessage()));
    }
  }

  private ClientOptions optionsFor(String name, List<String> addresses) {
    return new ClientOptions(
        addresses, name, options.cacheBytes(), null, options.timeout(), options.credentials());
  }

  private Recorder recorder(Database client) {
    return new Recorder(client, history, this::resolve);
  }

  private Transactions transactions(Database client) {
    return new Transactions(recorder(client), data, datasetName, new SplittableRandom(0));
  }

  @Override
  public void close() {
    resolvers.shutdownNow();
    database.close();
  }
}
