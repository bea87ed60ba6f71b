package dev.keelson.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.console.CommandException;
import dev.keelson.client.Database;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.cache.StoredVersions;
import dev.keelson.client.internal.table.Copier;
import dev.keelson.client.internal.table.CopyJournal.Run;
import dev.keelson.client.internal.table.Dropper;
import dev.keelson.client.internal.table.LoadNotice;
import dev.keelson.client.internal.table.UndoCommits;
import dev.keelson.client.internal.table.Upkeep;
import dev.keelson.client.internal.txn.AreaChoice;
import dev.keelson.client.internal.work.ImportEntry;
import dev.keelson.objects.Document;
import dev.keelson.protocol.Ids;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists in the database the pages of an import and how far it has filled them, so that any process
 * can go on with it or delete it again.
 *
 * <p>A root names the head, which leads a chain of lists. A run changes the head only if that is as
 * the run left it. Its batches do not touch the head, and read its token instead: an empty object,
 * which is deleted when the import ends, is discarded or passes to another run. So no batch can
 * commit after that. A restore gives both new versions, and so stops the run too.
 *
 * <p>{@link ImportEntry} reads these objects too, to keep applications and undos from changing
 * them.
 */
public final class ImportJournal {
  private static final String ROOT_PREFIX = ReservedRoots.UNFINISHED_IMPORT;
  private static final String HEAD_TYPE = ImportEntry.HEAD_TYPE;
  private static final String PAGES_TYPE = ImportEntry.PAGES_TYPE;

  /** The lists of 0.4.0 and earlier, which refer to each object. */
  private static final String OBJECTS_TYPE = "ImportedBatch";

  private static final int BATCHES_PER_LIST = 4096;
  private static final int DELETIONS_AT_ONCE = 8;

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

  /**
   * The head or a list. A head has its {@code state}, the {@code latest} list, the fingerprint of
   * its {@code input}, how many batches are {@code stored} without a gap, and the number of the
   * {@code run} that has it, with that one's {@code token}.
   */
  private record Entry(long id, long version, ObjectNode fields) {
    boolean isIn(State state) {
      return fields.path("state").asText().equals(state.name());
    }

    /** The target of a reference, or 0 if it is null. */
    long target(String field) {
      JsonNode value = fields.path(field);
      return Document.isReference(value) ? Document.target(value) : 0;
    }

    PageRuns pages() {
      PageRuns pages = new PageRuns();
      fields.path("pages").forEach(run -> pages.add(run.path(0).asLong(), run.path(1).asInt()));
      return pages;
    }
  }

  private final Database database;
  private final String root;
  private final long run = ThreadLocalRandom.current().nextLong();

  /** The number of this run's last change to the head, which is its version. */
  private long lastCommit;

  private long token;
  private long tokenVersion;

  private ImportJournal(Database database, String root) {
    this.database = database;
    this.root = root;
  }

  /** For a new import. Nothing is stored before {@link #begin}. */
  static ImportJournal fresh(Database database) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    int unique = ThreadLocalRandom.current().nextInt();
    return new ImportJournal(database, ROOT_PREFIX + "%s.%08x".formatted(now, unique));
  }

  /** Those of the imports that are running, or that ended without cleaning up. */
  public static List<ImportJournal> all(Database database) {
    return database.read(view -> all(database, view));
  }

  static List<ImportJournal> all(Database database, View view) {
    return view.roots().keySet().stream()
        .filter(root -> root.startsWith(ROOT_PREFIX))
        .map(root -> new ImportJournal(database, root))
        .toList();
  }

  /** A list's page numbers would name other objects in a copy, and its removal delete those. */
  static void checkMayCopy(Document document) {
    if (document.type().equals(PAGES_TYPE)) {
      throw new IllegalArgumentException(
          "the type " + PAGES_TYPE + " is reserved for an import's own journal");
    }
  }

  public String root() {
    return root;
  }

  /** Tells a person how to remove it. */
  String advice() {
    return "To clean up, run `keelson discard-import " + root + "`.";
  }

  /** Whether it has not set its roots, and has an input that passes. */
  boolean isLoading(Predicate<String> input) {
    return database.read(
        view -> {
          Entry head = head(view);
          return head != null
              && head.isIn(State.LOADING)
              && input.test(head.fields.path("input").asText())
              && !isComplete(head);
        });
  }

  /** Whether it has set its roots, and its input begins so. */
  boolean hasCompleted(String inputStart) {
    return database.read(
        view -> {
          Entry head = head(view);
          return head != null
              && head.isIn(State.COMPLETE)
              && head.fields.path("input").asText().startsWith(inputStart);
        });
  }

  /** Lists the pages of a new import. */
  void begin(String input, PageRuns pages) {
    ObjectNode first = JsonNodeFactory.instance.objectNode().put("state", State.LOADING.name());
    first.putNull("latest").put("input", input).put("stored", 0).put("run", run);
    List<Run> runs =
        IntStream.range(0, pages.size())
            .mapToObj(i -> new Run(pages.firsts().getLong(i), pages.counts().getInt(i)))
            .toList();
    lastCommit =
        database.write(
            tx -> {
              ReservedRoots.allowIn(tx);
              long head =
                  tx.createApart(new Document(HEAD_TYPE, first).encode(), AreaChoice.OUTSIDE);
              tx.setRoot(root, head);
              LoadNotice.post(tx, (Copier.Loader) database, head, runs);
            });
    for (int from = 0; from < pages.size(); from += BATCHES_PER_LIST) {
      ObjectNode list = JsonNodeFactory.instance.objectNode();
      ArrayNode listed = list.putArray("pages");
      for (int i = from; i < Math.min(pages.size(), from + BATCHES_PER_LIST); i++) {
        listed.addArray().add(pages.firsts().getLong(i)).add(pages.counts().getInt(i));
      }
      step((tx, head) -> append(tx, head, list));
    }
  }

  /** Creates an object, which must be alone on its page, and lists that page after all others. */
  long createListed(ToLongFunction<Transaction> create) {
    AtomicLong id = new AtomicLong();
    step(
        (tx, head) -> {
          id.set(create.applyAsLong(tx));
          ObjectNode list = JsonNodeFactory.instance.objectNode();
          list.putArray("pages").addArray().add(Ids.page(id.get())).add(1);
          append(tx, head, list);
        });
    return id.get();
  }

  private static void append(Transaction tx, Entry head, ObjectNode list) {
    list.set("earlier", head.fields.path("latest"));
    long id = tx.create(new Document(PAGES_TYPE, list).encode(), head.id);
    head.fields.set("latest", Document.reference(id));
  }

  /** The pages that are listed, in the order of their batches. */
  PageRuns pages(View view) {
    return pages(view, _ -> {});
  }

  /** The same, and tells of the journal's own objects. */
  private PageRuns pages(View view, LongConsumer own) {
    List<PageRuns> lists = new ArrayList<>();
    Entry head = head(view);
    if (head != null) {
      own.accept(head.id);
      own.accept(head.target("token"));
      for (long id = head.target("latest"); id != 0; ) {
        Entry list = entry(view, id, PAGES_TYPE);
        own.accept(id);
        lists.add(list.pages());
        id = list.target("earlier");
      }
    }
    PageRuns pages = new PageRuns();
    lists.reversed().forEach(pages::addAll);
    return pages;
  }

  /**
   * Adds what an export leaves out: the journal, and the objects of an import that is not complete.
   * Returns false for an earlier release's journal, whose references stay true in a copy.
   */
  boolean addUnfinished(View view, IdSet ids) {
    OptionalLong id = view.root(root);
    byte[] bytes = id.isPresent() ? view.get(id.getAsLong()) : null;
    Document head = bytes == null ? null : SelectedObjects.documentIn(bytes);
    if (head == null || !head.type().equals(HEAD_TYPE) || !head.fields().has("input")) {
      return false;
    }
    PageRuns pages = pages(view, ids::add);
    if (!isComplete(entry(view, id.getAsLong(), HEAD_TYPE))) {
      for (int i = 0; i < pages.size(); i++) {
        long first = pages.firsts().getLong(i);
        LongStream.range(first, first + pages.counts().getInt(i)).forEach(ids::addPage);
      }
    }
    return true;
  }

  /** Makes this the import's only run, and returns how many batches are stored. */
  int takeOver() {
    AtomicInteger stored = new AtomicInteger();
    lastCommit =
        database.write(
            tx -> {
              Entry head = headToChange(tx);
              if (head == null
                  || !head.isIn(State.LOADING)
                  || (lastCommit != 0 && head.version != lastCommit)) {
                throw stopped();
              }
              stored.set(head.fields.path("stored").asInt());
              deleteToken(tx, head);
              token = tx.createApart(new byte[0], AreaChoice.OUTSIDE);
              head.fields.put("run", run).set("token", Document.reference(token));
              put(tx, head);
            });
    tokenVersion = lastCommit;
    return stored.get();
  }

  /** Every batch calls this, on any thread and connection. */
  void checkToken(View view) {
    if (view.version(token) != tokenVersion) {
      throw stopped();
    }
  }

  /**
   * Notes that so many batches are stored.
   *
   * @param samples an object of each new one, which is gone if all disks were rolled back since
   */
  void noteStored(int batches, long[] samples) {
    step(
        (tx, head) -> {
          tx.prefetch(samples);
          if (LongStream.of(samples).anyMatch(id -> StoredVersions.of(tx, id) == 0)) {
            throw stopped();
          }
          head.fields.put("stored", batches);
        });
  }

  /** Runs a transaction that changes objects on the listed pages. */
  void change(Consumer<Transaction> body) {
    step((tx, _) -> body.accept(tx));
  }

  /** Runs the last transaction. Once it commits, no removal deletes the import's objects. */
  void complete(Consumer<Transaction> body) {
    step(
        (tx, head) -> {
          body.accept(tx);
          deleteToken(tx, head);
          LoadNotice.complete(tx, head.id);
          head.fields.put("state", State.COMPLETE.name());
        });
  }

  /** The body may change the head's fields. */
  private void step(BiConsumer<Transaction, Entry> body) {
    lastCommit =
        database.write(
            tx -> {
              Entry head = headToChange(tx);
              if (head == null || head.version != lastCommit) {
                throw stopped();
              }
              body.accept(tx, head);
              put(tx, head);
            });
  }

  private static CommandException stopped() {
    return new CommandException(
        "Someone has discarded this import, or restored the database from a backup.");
  }

  /**
   * Removes the import of a run that has failed. Whoever has begun to discard it finishes that
   * alone.
   *
   * @param isStored tells a finished import from a discarded one, once the journal is gone
   * @return false if another run has it now, or has finished it
   */
  boolean abandon(Predicate<View> isStored) {
    Fate fate =
        database.update(
            tx -> {
              Entry head = headToChange(tx);
              if (head == null) {
                return isStored.test(tx) ? Fate.TAKEN_OVER : Fate.DISCARDED;
              } else if (head.fields.path("run").asLong() != run) {
                return Fate.TAKEN_OVER;
              } else if (head.isIn(State.DISCARDED)) {
                return Fate.DISCARDED;
              }
              var _ = stop(tx);
              return Fate.OWN;
            });
    if (fate == Fate.OWN) {
      remove(Reporter.SILENT);
    }
    return fate != Fate.TAKEN_OVER;
  }

  private enum Fate {
    OWN,
    TAKEN_OVER,
    DISCARDED
  }

  /**
   * Deletes the journal and, unless the import is complete, the objects that it lists. A list goes
   * after its objects, so a removal that is interrupted can be run again.
   */
  public Removal remove(Reporter reporter) {
    boolean complete = false;
    AtomicLong deleted = new AtomicLong();
    Consumer<Integer> count =
        more -> {
          long total = deleted.addAndGet(more);
          reporter.report(() -> "Deleted %,d objects".formatted(total));
        };
    for (Stopped next; (next = database.update(this::stop)) != null; ) {
      complete = next.head.isIn(State.COMPLETE);
      Entry list = next.latest;
      if (list != null) {
        if (!complete) {
          deleteListed(list, count);
        }
        database.write(tx -> dropList(tx, list));
      }
    }
    return new Removal(complete, deleted.get());
  }

  private boolean isComplete(Entry head) {
    return head.isIn(State.COMPLETE) || UndoCommits.includes(database, head.version);
  }

  private record Stopped(Entry head, @Nullable Entry latest) {}

  /** Ends the loading, and removes a head that has no lists. Returns null if nothing was left. */
  private @Nullable Stopped stop(Transaction tx) {
    Entry head = headToChange(tx);
    if (head == null) {
      return null;
    } else if (head.isIn(State.LOADING)) {
      deleteToken(tx, head);
      head.fields.put("state", (isComplete(head) ? State.COMPLETE : State.DISCARDED).name());
      put(tx, head);
    }
    if (head.target("latest") == 0) {
      LoadNotice.remove(tx, head.id);
      tx.delete(head.id);
      tx.removeRoot(root);
      return new Stopped(head, null);
    }
    String type = head.fields.has("input") ? PAGES_TYPE : OBJECTS_TYPE;
    return new Stopped(head, entry(tx, head.target("latest"), type));
  }

  private void deleteListed(Entry list, Consumer<Integer> count) {
    int threads = Pipeline.affordable(DELETIONS_AT_ONCE);
    try (Pipeline<Integer> deletions = new Pipeline<>(threads, 2 * threads, count)) {
      PageRuns pages = list.pages();
      for (int i = 0; i < pages.size(); i++) {
        long first = Ids.of(pages.firsts().getLong(i), 0);
        long end = first + (long) Ids.SLOTS * pages.counts().getInt(i);
        deletions.submit(() -> delete(list, LongStream.range(first, end).toArray()));
      }
      long[] named =
          list.fields.path("objects").valueStream().mapToLong(Document::target).toArray();
      deletions.submit(() -> delete(list, named));
      deletions.drain();
    }
  }

  /** Does nothing once another removal or a restore has come between. */
  private int delete(Entry list, long[] ids) {
    if (database.<Boolean>read(
        view -> view.root(Upkeep.ROOT).isPresent() && view.version(list.id) == list.version)) {
      Dropper.detachAmong(database, ids);
    }
    return database.update(
        tx -> tx.version(list.id) == list.version ? Dropper.deleteAll(tx, ids) : 0);
  }

  private void dropList(Transaction tx, Entry list) {
    Entry head = headToChange(tx);
    if (head != null && !head.isIn(State.LOADING) && tx.version(list.id) == list.version) {
      tx.delete(list.id);
      head.fields.set("latest", list.fields.path("earlier"));
      put(tx, head);
    }
  }

  private static void deleteToken(Transaction tx, Entry head) {
    if (head.target("token") != 0) {
      tx.delete(head.target("token"));
      head.fields.remove("token");
    }
  }

  private static void put(Transaction tx, Entry head) {
    tx.put(head.id, new Document(HEAD_TYPE, head.fields).encode());
  }

  private @Nullable Entry headToChange(Transaction tx) {
    ReservedRoots.allowIn(tx);
    return head(tx);
  }

  private @Nullable Entry head(View view) {
    OptionalLong id = view.root(root);
    return id.isEmpty() ? null : entry(view, id.getAsLong(), HEAD_TYPE);
  }

  private Entry entry(View view, long id, String type) {
    byte[] bytes = view.get(id);
    Document document = bytes == null ? null : SelectedObjects.documentIn(bytes);
    if (document == null || !document.type().equals(type)) {
      throw new CommandException(root + " is damaged: object " + id + " is no " + type + ".");
    }
    return new Entry(id, view.version(id), document.fields());
  }
}
