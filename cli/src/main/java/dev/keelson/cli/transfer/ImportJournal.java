package dev.keelson.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.CommandException;
import dev.keelson.client.Database;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.objects.Document;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists in the database what an import has created, so that any process can delete it again.
 *
 * <p>A root names the head, which leads a chain of lists, one for each batch. Every transaction of
 * the import writes the head, and requires that it is as the last one left it. So a removal stops
 * an import that is still running, and so does a restore, which may lack any of the earlier
 * batches. The lists hold references and not numbers, so they stay true through an export and an
 * import.
 */
public final class ImportJournal {
  private static final String ROOT_PREFIX = "keelson.unfinished-import.";
  private static final String HEAD_TYPE = "UnfinishedImport";
  private static final String BATCH_TYPE = "ImportedBatch";

  /**
   * What a removal did.
   *
   * @param wasComplete whether the import had set its roots, so that its objects stay
   */
  public record Removal(boolean wasComplete, long deletedObjects) {}

  /** Loading comes first, and ends in one of the others. */
  private enum State {
    LOADING,
    COMPLETE,
    DISCARDED
  }

  /** The latest batch is a reference, or null. */
  private record Head(long id, State state, JsonNode latest) {}

  private final Database database;
  private final String root;

  /** The number of the import's last commit, which is the version of the head. */
  private long lastCommit;

  private ImportJournal(Database database, String root, long lastCommit) {
    this.lastCommit = lastCommit;
    this.database = database;
    this.root = root;
  }

  /** For a new import. Nothing is stored before {@link #begin}. */
  static ImportJournal fresh(Database database) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    int unique = ThreadLocalRandom.current().nextInt();
    return new ImportJournal(database, ROOT_PREFIX + "%s.%08x".formatted(now, unique), 0);
  }

  /** Those of the imports that are running, or that ended without cleaning up. */
  public static List<ImportJournal> all(Database database) {
    return database.read(
        view ->
            view.roots().entrySet().stream()
                .filter(root -> root.getKey().startsWith(ROOT_PREFIX))
                .map(
                    root ->
                        new ImportJournal(database, root.getKey(), view.version(root.getValue())))
                .toList());
  }

  public String root() {
    return root;
  }

  /** Tells a person how to remove it. */
  String advice() {
    return "To clean up, run `keelson discard-import " + root + "`.";
  }

  void begin() {
    byte[] head = encodeHead(State.LOADING, NullNode.getInstance());
    lastCommit = database.write(tx -> tx.setRoot(root, tx.createApart(head)));
  }

  /** Runs a transaction that creates objects, and lists the ids that it returns. */
  void create(Function<Transaction, LongStream> body) {
    step(
        (tx, head) -> {
          ObjectNode batch = JsonNodeFactory.instance.objectNode().set("earlier", head.latest);
          ArrayNode objects = batch.putArray("objects");
          body.apply(tx).forEach(id -> objects.add(Document.reference(id)));
          long latest = tx.create(new Document(BATCH_TYPE, batch).encode(), head.id);
          return encodeHead(State.LOADING, Document.reference(latest));
        });
  }

  /** Runs a transaction that changes objects which are listed already. */
  void change(Consumer<Transaction> body) {
    step(State.LOADING, body);
  }

  /** Runs the last transaction. Once it commits, no removal deletes the import's objects. */
  void complete(Consumer<Transaction> body) {
    step(State.COMPLETE, body);
  }

  private void step(State next, Consumer<Transaction> body) {
    step(
        (tx, head) -> {
          body.accept(tx);
          return encodeHead(next, head.latest);
        });
  }

  /** The body returns the next head. */
  private void step(BiFunction<Transaction, Head, byte[]> body) {
    lastCommit =
        database.write(
            tx -> {
              Head head = loadingHead(tx);
              tx.put(head.id, body.apply(tx, head));
            });
  }

  /**
   * Deletes the journal and, unless the import is complete, the objects that it lists. It goes a
   * batch at a time, so a removal that is interrupted can be run again.
   */
  public Removal remove(Reporter reporter) {
    Removal total = new Removal(false, 0);
    for (Removal step; (step = database.update(this::removeNewest)) != null; ) {
      long deleted = total.deletedObjects + step.deletedObjects;
      total = new Removal(step.wasComplete, deleted);
      reporter.report(() -> "Deleted %,d objects".formatted(deleted));
    }
    return total;
  }

  /** Removes the latest batch, or else the head. Returns null if nothing was left. */
  private @Nullable Removal removeNewest(Transaction tx) {
    Head head = head(tx);
    if (head == null) {
      return null;
    }
    boolean complete = head.state == State.COMPLETE;
    if (head.latest.isNull()) {
      tx.delete(head.id);
      tx.removeRoot(root);
      return new Removal(complete, 0);
    }
    long latest = Document.target(head.latest);
    JsonNode batch = fields(tx, latest, BATCH_TYPE);
    tx.delete(latest);
    tx.put(head.id, encodeHead(complete ? State.COMPLETE : State.DISCARDED, batch.path("earlier")));
    return new Removal(complete, complete ? 0 : deleteAll(tx, batch.path("objects")));
  }

  private static int deleteAll(Transaction tx, JsonNode references) {
    long[] ids = references.valueStream().mapToLong(Document::target).toArray();
    tx.prefetch(ids);
    long[] live = LongStream.of(ids).filter(id -> tx.read(id, new byte[0]) >= 0).toArray();
    LongStream.of(live).forEach(tx::delete);
    return live.length;
  }

  private Head loadingHead(View view) {
    Head head = head(view);
    if (head == null || view.version(head.id) != lastCommit) {
      throw new CommandException(
          "Someone has discarded this import, or restored the database from a backup.");
    }
    return head;
  }

  private @Nullable Head head(View view) {
    OptionalLong id = view.root(root);
    if (id.isEmpty()) {
      return null;
    }
    JsonNode head = fields(view, id.getAsLong(), HEAD_TYPE);
    State state = State.valueOf(head.path("state").asText());
    return new Head(id.getAsLong(), state, head.path("latest"));
  }

  private JsonNode fields(View view, long id, String type) {
    byte[] bytes = view.get(id);
    Document document = bytes == null ? null : Document.decode(bytes);
    if (document == null || !document.type().equals(type)) {
      throw new CommandException(root + " is damaged: object " + id + " is no " + type + ".");
    }
    return document.fields();
  }

  private static byte[] encodeHead(State state, JsonNode latest) {
    ObjectNode head = JsonNodeFactory.instance.objectNode().put("state", state.name());
    return new Document(HEAD_TYPE, head.set("latest", latest)).encode();
  }
}
