package dev.keelson.cli.transfer;

import dev.keelson.cli.console.CommandException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.Outcome;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.protocol.ReleaseNumber;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the graph in a file to a database, all or nothing as far as any root can tell. */
public final class Importer {
  /** Cache enough for the client, since an import reads back little of what it writes. */
  public static final long CACHE_BYTES = 16 << 20;

  /** What was imported. */
  public record Result(long objects, int roots) {}

  private static final Logger LOG = LoggerFactory.getLogger(Importer.class);

  /** One gateway takes only so much, so a large import opens a connection for so many batches. */
  private static final int BATCHES_PER_CONNECTION = 16;

  /** The protocol tells a full disk from other overload only by these words. */
  private static final String DISK_IS_FULL = "is out of disk space";

  private final Database database;
  private final @Nullable ClientOptions cluster;
  private final boolean replaceRoots;
  private final Reporter reporter;
  private final Consumer<String> notes;

  /** One that has only this connection. */
  public Importer(Database database, boolean replaceRoots, Reporter reporter) {
    this(database, null, replaceRoots, reporter, _ -> {});
  }

  /**
   * One that may open more connections.
   *
   * @param notes hears of unfinished imports, and of what the file cannot bring back
   */
  public Importer(
      Database database,
      @Nullable ClientOptions cluster,
      boolean replaceRoots,
      Reporter reporter,
      Consumer<String> notes) {
    this.database = database;
    this.cluster = cluster;
    this.replaceRoots = replaceRoots;
    this.reporter = reporter;
    this.notes = notes;
  }

  /**
   * Checks the whole input before it writes anything, keeping it in the scratch folder. If an
   * import of the very same text is unfinished, it goes on with that.
   */
  public Result run(InputStream input, Path scratchFolder) throws IOException {
    try (Scratch scratch = new Scratch(scratchFolder)) {
      Graph graph = GraphReader.read(input, scratch, reporter);
      Layout layout = new Layout(graph, scratch, reporter);
      ImportJournal journal = findCompleted(graph, layout);
      if (journal == null) {
        database.write(tx -> checkRootsAreFree(tx, graph));
        checkRootsFit(graph);
        journal = store(graph, layout);
      }
      removeAfterSuccess(journal);
      Long directory = graph.roots().get(ReservedRoots.ALTERNATIVES);
      if (directory != null) {
        Omissions.ofAlternatives(graph.bytes(directory, target -> target)).forEach(notes);
      }
      return new Result(layout.liveObjects(), graph.roots().size());
    }
  }

  /** A run that was killed after it set the roots, or never heard that it had, left its journal. */
  private @Nullable ImportJournal findCompleted(Graph graph, Layout layout) {
    for (ImportJournal journal : ImportJournal.all(database)) {
      if (journal.hasCompleted(graph.fingerprint())
          && database.read(view -> rootsStand(view, journal, graph, layout))) {
        notes.accept("An earlier run has imported this file, and only had to be cleaned up.");
        return journal;
      }
    }
    return null;
  }

  /** Whether each root still leads to the object that this import gave it. */
  private boolean rootsStand(View view, ImportJournal journal, Graph graph, Layout layout) {
    PageRuns pages = journal.pages(view);
    if (pages.size() < layout.batches() || !isInArea(pages, layout)) {
      return false;
    }
    Loader loader = new Loader(graph, layout, pages, journal, reporter);
    return graph.roots().entrySet().stream()
        .filter(root -> !ImportedAlternatives.isTheirs(root.getKey()))
        .allMatch(root -> view.root(root.getKey()).orElse(0) == loader.idOf(root.getValue()));
  }

  private ImportJournal store(Graph graph, Layout layout) {
    // Another release may make other bytes of the same text, even in the same layout.
    String input = graph.fingerprint() + "/" + layout.fingerprint() + "/" + ReleaseNumber.CURRENT;
    ImportJournal earlier = findUnfinished(graph, input, layout);
    ImportJournal journal = earlier == null ? ImportJournal.fresh(database) : earlier;
    PageRuns pages =
        earlier == null
            ? Loader.allocate(database, layout, reporter)
            : database.read(earlier::pages);
    Loader loader = new Loader(graph, layout, pages, journal, reporter);
    boolean complete = false;
    try {
      if (earlier == null) {
        journal.begin(input, pages);
      }
      int stored = journal.takeOver();
      if (earlier != null) {
        notes.accept(
            "Resuming the unfinished import of this file after %,d objects."
                .formatted(layout.startOf(stored)));
      }
      var carried = new ImportedAlternatives((Client) database, graph, loader::idOf, journal);
      loader.leaveOut(carried.objects());
      load(loader, stored, layout.batches());
      carried.store(layout.batches(), reporter);
      complete = true;
      journal.complete(
          tx -> {
            checkRootsAreFree(tx, graph);
            graph
                .roots()
                .forEach(
                    (name, object) -> {
                      if (!ImportedAlternatives.isTheirs(name)) {
                        tx.setRoot(name, loader.idOf(object));
                      }
                    });
            carried.addIn(tx);
            tx.setMessage("Set the roots of an import");
          });
      carried.renamed().forEach(notes);
    } catch (InDoubtException doubt) {
      Outcome outcome = complete ? settle(doubt) : new Outcome.Aborted();
      if (outcome instanceof Outcome.Unknown) {
        throw new CommandException(
            "All objects are stored, but the cluster did not say whether the roots were set:"
                + " they are all there, or none is. "
                + journal.advice());
      } else if (outcome instanceof Outcome.Aborted) {
        throw keep(journal, doubt, "The cluster did not confirm a commit in time.");
      }
    } catch (UnavailableException | OverloadedException failure) {
      // An outage or a busy spell passes. A disk that the import has filled stays full for
      // everyone.
      String cause = String.valueOf(failure.getMessage());
      throw cause.contains(DISK_IS_FULL)
          ? undo(journal, loader, failure)
          : keep(journal, failure, cause);
    } catch (RuntimeException failure) {
      throw undo(journal, loader, failure);
    }
    return journal;
  }

  /** One that was killed before it had listed its pages has stored nothing, and is removed. */
  private @Nullable ImportJournal findUnfinished(Graph graph, String input, Layout layout) {
    ImportJournal found = null;
    for (ImportJournal other : ImportJournal.all(database)) {
      if (other.isLoading(its -> its.startsWith(graph.fingerprint() + "/") && !its.equals(input))) {
        notes.accept("Another release began to import this file. Deleting that, to start again.");
        other.remove(reporter);
      } else if (found != null || !other.isLoading(input::equals)) {
        notes.accept(
            "Another import is unfinished. Unless it is still running, run it again, or run `keelson discard-import %s`."
                .formatted(other.root()));
      } else if (database.<PageRuns>read(other::pages).size() < layout.batches()) {
        other.remove(reporter);
      } else if (isInArea(database.read(other::pages), layout)) {
        found = other;
      } else {
        notes.accept(
            "This file's unfinished import is in another area. Deleting that, to start again.");
        other.remove(reporter);
      }
    }
    return found;
  }

  private boolean isInArea(PageRuns pages, Layout layout) {
    return pages
        .firsts()
        .longStream()
        .limit(layout.batches())
        .allMatch(((Client) database)::isInItsArea);
  }

  private void load(Loader loader, int first, int end) {
    int wanted =
        Math.min(
            (end - first) / BATCHES_PER_CONNECTION, Runtime.getRuntime().availableProcessors() / 2);
    List<Database> connections = new ArrayList<>(List.of(database));
    try {
      while (cluster != null && connections.size() < wanted) {
        connections.add(Client.connectAsOperator(cluster));
      }
      loader.storeFrom(first, connections);
    } finally {
      connections.stream().skip(1).forEach(Database::close);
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

  /** For a failure of the cluster's, which may pass. */
  private static CommandException keep(
      ImportJournal journal, KeelsonException failure, String cause) {
    return error(
        failure,
        cause,
        "No root was set. To go on, import the same file again. " + journal.advice());
  }

  private static CommandException undo(
      ImportJournal journal, Loader loader, RuntimeException failure) {
    String cause = String.valueOf(failure.getMessage());
    try {
      return journal.abandon(loader::isStoredIn)
          ? error(failure, cause, "Nothing was imported.")
          : error(failure, "Another run has taken over this import.", "This one has stopped.");
    } catch (KeelsonException e) {
      failure.addSuppressed(e);
      return error(
          failure,
          cause,
          "No root was set, but some objects could not be deleted again. " + journal.advice());
    }
  }

  private static CommandException error(RuntimeException failure, String cause, String state) {
    var error = new CommandException(cause + (cause.endsWith(".") ? " " : ". ") + state);
    error.initCause(failure);
    return error;
  }

  /** Tries the last step in a transaction that is never committed. */
  private void checkRootsFit(Graph graph) {
    try (var trial = database.begin()) {
      ReservedRoots.allowIn(trial);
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
      if (!replaceRoots && !ImportedAlternatives.isTheirs(name) && view.root(name).isPresent()) {
        throw new CommandException(
            "The root \"" + name + "\" exists. Rename it in the file, or give --replace-roots.");
      }
    }
  }
}
