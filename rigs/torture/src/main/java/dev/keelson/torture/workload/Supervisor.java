package dev.keelson.torture.workload;

import dev.keelson.cli.backup.Backup;
import dev.keelson.cli.backup.BackupReader;
import dev.keelson.cli.backup.Meter;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Outcome;
import dev.keelson.objects.Keelson;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Result;
import dev.keelson.torture.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The client that makes the dataset, resolves the workstations' doubts and audits at the end. */
public final class Supervisor implements AutoCloseable {
  private static final int TRIES = 5;

  final ClientOptions options;
  final String datasetName;
  final HistoryFile history;
  private final ExecutorService resolvers = Executors.newVirtualThreadPerTaskExecutor();
  private final Database database;
  private final Dataset data;
  private final List<Catalogue> catalogues;

  /** Connects, and creates the dataset with this name unless it is there. */
  public Supervisor(ClientOptions options, String datasetName, HistoryFile history) {
    this.options = options.withName("supervisor");
    this.datasetName = datasetName;
    this.history = history;
    this.database = Database.connect(this.options);
    Dataset.createIfAbsent(recorder(database), datasetName);
    this.data = Dataset.find(database, datasetName);
    this.catalogues = Catalogue.find(database, datasetName);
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
          case Outcome.Unknown _ -> new Event.Resolved(run, Result.IN_DOUBT, 0, now);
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
                  reader
                      .batches()
                      .flatMap(batch -> batch.items().stream())
                      .forEach(item -> image.put(item.id(), new Value(item.value())));
                }
              } catch (IOException e) {
                throw new KeelsonException("The backup failed: " + e.getMessage(), e);
              }
              Transactions.noteImage(attempt, data, image);
            });
    Files.deleteIfExists(file);
  }

  /** Reads everything through a new client, whose empty cache cannot stand in for the servers. */
  public void audit(List<String> addresses) {
    resolvers.close();
    try (Database fresh = Database.connect(optionsFor("auditor", addresses))) {
      transactions(fresh).audit();
      transactions(fresh).scan();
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
