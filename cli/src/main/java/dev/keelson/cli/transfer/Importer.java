package dev.keelson.cli.transfer;

import dev.keelson.cli.CommandException;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.Outcome;
import dev.keelson.client.View;
import dev.keelson.client.internal.work.Alternatives;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the graph in a file to a database, all or nothing as far as any root can tell. */
public final class Importer {
  /** Cache enough for the client, since an import reads back little of what it writes. */
  public static final long CACHE_BYTES = 16 << 20;

  /** What was imported. */
  public record Result(long objects, int roots) {}

  private static final Logger LOG = LoggerFactory.getLogger(Importer.class);

  private final Database database;
  private final boolean replaceRoots;
  private final Reporter reporter;

  public Importer(Database database, boolean replaceRoots, Reporter reporter) {
    this.database = database;
    this.replaceRoots = replaceRoots;
    this.reporter = reporter;
  }

  /** Checks the whole input before it writes anything, keeping it in the scratch folder. */
  public Result run(InputStream input, Path scratchFolder) throws IOException {
    try (Scratch scratch = new Scratch(scratchFolder)) {
      Graph graph = Graph.read(input, scratch, reporter);
      database.write(tx -> checkRootsAreFree(tx, graph));
      checkRootsFit(graph);
      ImportJournal journal = ImportJournal.fresh(database);
      store(graph, new Loader(graph, journal, scratch, reporter), journal);
      removeAfterSuccess(journal);
      return new Result(graph.size() - graph.deletedCount(), graph.roots().size());
    }
  }

  private void store(Graph graph, Loader loader, ImportJournal journal) {
    boolean complete = false;
    try {
      journal.begin();
      loader.storeObjects();
      complete = true;
      journal.complete(
          tx -> {
            checkRootsAreFree(tx, graph);
            // The file's alternatives are of no use, so they must not displace the database's own.
            OptionalLong alternatives = tx.root(Alternatives.ROOT);
            graph.roots().forEach((name, object) -> tx.setRoot(name, loader.idOf(object)));
            alternatives.ifPresent(id -> tx.setRoot(Alternatives.ROOT, id));
          });
    } catch (InDoubtException doubt) {
      Outcome outcome = settle(doubt);
      if (outcome instanceof Outcome.Unknown) {
        String state =
            complete
                ? "All objects are stored, but the cluster did not say whether the roots were set:"
                    + " they are all there, or none is. "
                : "The cluster stopped answering. No root was set. ";
        throw new CommandException(state + journal.advice());
      }
      if (!complete || outcome instanceof Outcome.Aborted) {
        throw undo(journal, new CommandException("The cluster did not confirm a commit in time."));
      }
    } catch (RuntimeException failure) {
      throw undo(journal, failure);
    }
  }

  private Outcome settle(InDoubtException doubt) {
    try {
      return database.resolve(doubt.transactionId());
    } catch (KeelsonException stillUnreachable) {
      return new Outcome.Unknown();
    }
  }

  private static void removeAfterSuccess(ImportJournal journal) {
    try {
      if (journal.remove(Reporter.SILENT).deletedObjects() > 0) {
        throw new CommandException(
            "The database was restored from a backup just as the import ended."
                + " Nothing was imported.");
      }
    } catch (KeelsonException e) {
      LOG.warn(
          "The import is complete, but its journal stays ({}). {}",
          e.getMessage(),
          journal.advice());
    }
  }

  private static CommandException undo(ImportJournal journal, RuntimeException failure) {
    String state = "Nothing was imported.";
    try {
      journal.remove(Reporter.SILENT);
    } catch (KeelsonException e) {
      failure.addSuppressed(e);
      state = "No root was set, but some objects could not be deleted again. " + journal.advice();
    }
    String cause = String.valueOf(failure.getMessage());
    var error = new CommandException(cause + (cause.endsWith(".") ? " " : ". ") + state);
    error.initCause(failure);
    return error;
  }

  /** Tries the last step in a transaction that is never committed. */
  private void checkRootsFit(Graph graph) {
    try (var trial = database.begin()) {
      long id = trial.create(new byte[0]);
      graph.roots().keySet().forEach(name -> trial.setRoot(name, id));
    } catch (LimitExceededException e) {
      throw new CommandException(
          "The file's roots do not fit the one transaction that must set them. Nothing was imported."
              + " Keep most of the names in an index, or use a backup.");
    }
  }

  private void checkRootsAreFree(View view, Graph graph) {
    for (String name : graph.roots().keySet()) {
      if (!replaceRoots && !name.equals(Alternatives.ROOT) && view.root(name).isPresent()) {
        throw new CommandException(
            "The root \"" + name + "\" exists. Rename it in the file, or give --replace-roots.");
      }
    }
  }
}
