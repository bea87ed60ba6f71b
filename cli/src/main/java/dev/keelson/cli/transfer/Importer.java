package dev.keelson.cli.transfer;

import dev.keelson.cli.CommandException;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Outcome;
import dev.keelson.client.View;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;

/** Adds the graph in a file to a database, all or nothing as far as any root can tell. */
public final class Importer {
  /** Cache enough for the client, since an import reads back little of what it writes. */
  public static final long CACHE_BYTES = 16 << 20;

  /** What was imported. */
  public record Result(long objects, int roots) {}

  private final Database database;
  private final boolean replaceRoots;
  private final Reporter reporter;

  public Importer(Database database, boolean replaceRoots, Reporter reporter) {
    this.database = database;
    this.replaceRoots = replaceRoots;
    this.reporter = reporter;
  }

  /** Checks the whole input before it writes anything, keeping it in a folder under this one. */
  public Result run(InputStream input, Path scratchParent) throws IOException {
    try (Scratch scratch = new Scratch(scratchParent)) {
      Graph graph = Graph.read(input, scratch, reporter);
      database.write(tx -> checkRootsAreFree(tx, graph));
      store(graph, new Loader(database, graph, scratch, reporter));
      return new Result(graph.size() - graph.deletedCount(), graph.roots().size());
    }
  }

  private void store(Graph graph, Loader loader) {
    boolean complete = false;
    try {
      loader.storeObjects();
      complete = true;
      database.write(
          tx -> {
            checkRootsAreFree(tx, graph);
            graph.roots().forEach((name, object) -> tx.setRoot(name, loader.idOf(object)));
          });
    } catch (InDoubtException doubt) {
      Outcome outcome = settle(doubt);
      if (outcome instanceof Outcome.Unknown) {
        throw new CommandException(
            complete
                ? "All objects are stored, but the cluster did not say whether the roots were set."
                    + " See `keelson roots` once it answers: they are all there, or none is."
                : "The cluster stopped answering. No root was set, so the objects stored so far"
                    + " are unreachable. Import the file again once it answers.");
      }
      if (!complete || outcome instanceof Outcome.Aborted) {
        throw undo(loader, new CommandException("The cluster did not confirm a commit in time."));
      }
    } catch (RuntimeException failure) {
      throw undo(loader, failure);
    }
  }

  private Outcome settle(InDoubtException doubt) {
    try {
      return database.resolve(doubt.transactionId());
    } catch (KeelsonException stillUnreachable) {
      return new Outcome.Unknown();
    }
  }

  private static CommandException undo(Loader loader, RuntimeException failure) {
    String state = "Nothing was imported.";
    try {
      loader.undo();
    } catch (KeelsonException e) {
      failure.addSuppressed(e);
      state = "No root was set, but some unreachable objects could not be deleted again.";
    }
    String cause = String.valueOf(failure.getMessage());
    var error = new CommandException(cause + (cause.endsWith(".") ? " " : ". ") + state);
    error.initCause(failure);
    return error;
  }

  private void checkRootsAreFree(View view, Graph graph) {
    for (String name : graph.roots().keySet()) {
      if (!replaceRoots && view.root(name).isPresent()) {
        throw new CommandException(
            "The root \"" + name + "\" exists. Rename it in the file, or give --replace-roots.");
      }
    }
  }
}
