package dev.keelson.client.internal.table;

import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.Transaction;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Changes;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.table.CopyJournal.Run;
import dev.keelson.client.internal.table.CopyJournal.State;
import dev.keelson.client.internal.txn.AreaChoice;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.txn.Writer;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a subgraph of one snapshot, over many transactions. Nothing leads to the copy until the
 * last of them gives it its name.
 *
 * <p>Each page gets a new page, in which objects keep their slots. So the copy ships as well as the
 * original, and every id is known beforehand. Tables and sets are ordered by ids, and are built
 * anew.
 */
public final class Copier {
  /**
   * What the copy refers to as the original does.
   *
   * @param ids objects, of which a table stands for its members too
   * @param types stored names
   * @param areas those of which all is shared
   * @param copies earlier ones, which are referred to in place of their originals
   */
  public record Shared(
      Set<Long> ids, Set<String> types, Set<String> areas, List<Counterparts> copies) {
    public Shared(Set<Long> ids, Set<String> types) {
      this(ids, types, Set.of(), List.of());
    }

    /** For a ship that moves: each catalogue stands for its area, and for what it is a copy of. */
    public static Shared catalogues(View view, List<Long> ids, long ship) {
      Set<String> areas = new HashSet<>();
      ids.forEach(id -> areas.add(BaseView.areaOf(view, id)));
      areas.remove(Rights.NO_AREA);
      areas.remove(BaseView.areaOf(view, ship));
      List<Counterparts> copies =
          ids.stream().flatMap(id -> Counterparts.ofCopyWith(view, id).stream()).toList();
      return new Shared(Set.copyOf(ids), Set.of(), areas, copies);
    }

    /** The shared object that stands for this one, or 0. */
    long counterpartOf(long id) {
      for (Counterparts copy : copies) {
        if (copy.of(id) != 0) {
          return copy.of(id);
        }
      }
      return 0;
    }
  }

  /** What a connection does for bulk loads. */
  public interface Loader {
    /** Takes a run of unused pages for so many bytes, and returns the first. */
    long allocate(int pages, long bytes);

    /** The area of those pages. */
    String area();
  }

  private static final int PAGES_A_RUN = 256;
  private static final int BYTES_A_COMMIT = 2 << 20;
  private static final int MEMBERS_A_COMMIT = 20_000;

  private final Job job;
  private final Loader loader;
  private final String name;
  private final TableForms forms = TableForms.installed();
  private final View source;
  private final Originals graph;
  private final Map<Long, Long> newPages = new HashMap<>();
  private long journal;

  private Copier(Job job, Loader loader, String name, View source, Originals graph) {
    this.job = job;
    this.loader = loader;
    this.name = name;
    this.source = source;
    this.graph = graph;
  }

  /** Copies what an object leads to, names the copy, and returns its id. */
  public static long copy(Database database, long start, String name, Shared shared) {
    return copy(database, start, name, shared, false);
  }

  /** The same, and if asked it records its {@link Counterparts}. */
  public static long copy(
      Database database, long start, String name, Shared shared, boolean isRecorded) {
    if (ReservedRoots.contains(name)) {
      throw ReservedRoots.refusal(name);
    }
    Job job = new Job(database);
    job.write(tx -> checkIsFree(tx, name));
    try (Snapshot source = database.snapshot()) {
      Originals graph = new Originals(source, start, shared, ((Loader) database).area());
      if (!graph.objects.contains(start)) {
        throw new NoSuchObjectException(
            "Object " + start + " was deleted, or is itself to stay shared");
      }
      return new Copier(job, (Loader) database, name, source, graph).run(start, isRecorded);
    }
  }

  /** A root that leads to an object. */
  public record Reference(String root, long object) {}

  /**
   * Another root that leads into what a copy of this one into an area would take. It may read all
   * objects that the roots lead to.
   */
  public static Optional<Reference> findReferenceInto(
      View view, String root, Shared shared, String area) {
    PageMasks copied = new Originals(view, view.root(root).orElseThrow(), shared, area).objects;
    Originals others = new Originals(view, 0, new Shared(Set.of(), Set.of()), Rights.NO_AREA);
    for (Map.Entry<String, Long> other : view.roots().entrySet()) {
      if (!other.getKey().equals(root) && !ReservedRoots.contains(other.getKey())) {
        others.addFrom(other.getValue());
        OptionalLong found = others.firstMetAmong(copied);
        if (found.isPresent()) {
          return Optional.of(new Reference(other.getKey(), found.getAsLong()));
        }
      }
    }
    return Optional.empty();
  }

  /** Deletes what an unfinished copy has stored, and tells whether there was one. */
  public static boolean discard(Database database, String name) {
    return discard(new Job(database), name, journal -> true);
  }

  /** Leaves the copy of this name alone unless it is the chosen one. */
  private static boolean discard(Job job, String name, Predicate<CopyJournal> chosen) {
    CopyJournal journal =
        job.<@Nullable CopyJournal>update(
            tx -> {
              CopyJournal found = CopyJournal.find(tx, name);
              if (found == null || !chosen.test(found)) {
                return null;
              } else if (found.state() == State.LOADING) {
                ReservedRoots.allowIn(tx);
                boolean wasUndone = UndoCommits.includes(job.database, tx.version(found.id()));
                found = found.in(wasUndone ? State.COMPLETE : State.DISCARDED);
                found.write(tx);
                Dropper.countAsDeletion(tx);
              }
              return found;
            });
    if (journal == null) {
      return false;
    } else if (journal.state() != State.COMPLETE) {
      for (Run run : journal.runs()) {
        long[] ids = run.ids().filter(id -> id != run.guard()).toArray();
        Dropper.detachAmong(job, ids);
        Dropper.deleteTrees(
            job,
            Dropper.among(
                job, ids, value -> TableForms.installed().typeOf(value).equals(IndexId.SET)),
            IndexId.SET);
        job.write(tx -> Dropper.deleteAll(tx, tx.get(journal.id()) == null ? new long[0] : ids));
      }
    }
    job.write(
        tx -> {
          if (tx.get(journal.id()) != null) {
            Dropper.deleteAll(tx, journal.runs().stream().mapToLong(Run::guard).toArray());
            LoadNotice.remove(tx, journal.id());
            tx.delete(journal.id());
            tx.removeRoot(CopyJournal.rootFor(name));
          }
        });
    return journal.state() != State.COMPLETE;
  }

  private static void checkIsFree(View view, String name) {
    checkHasNoRoot(view, name);
    if (CopyJournal.find(view, name) != null) {
      throw new IllegalStateException(
          "A copy to \"%s\" is unfinished. Unless it is still running, call discardCopy."
              .formatted(name));
    }
  }

  private static void checkHasNoRoot(View view, String name) {
    if (view.root(name).isPresent()) {
      throw new IllegalArgumentException("The root \"" + name + "\" exists. Nothing was copied.");
    }
  }

  private long run(long start, boolean isRecorded) {
    begin();
    try {
      loadObjects();
      fillSets();
      Upkeep.Added[] sharedTargets = buildTables();
      step(
          tx -> {
            checkHasNoRoot(tx, name);
            // Until now the copy has kept nobody from deleting a shared object.
            Upkeep upkeep = new Upkeep(tx);
            Stream.of(sharedTargets).forEach(upkeep::requireTarget);
            upkeep.applyIn(tx);
            tx.setRoot(name, copyOf(start));
            if (isRecorded) {
              new Counterparts(graph.takenWhole(), newPages).write(tx, start);
            }
            LoadNotice.complete(tx, journal);
            tx.setMessage("Set the root of a copy");
            Objects.requireNonNull(CopyJournal.find(tx, name)).in(State.COMPLETE).write(tx);
          });
    } catch (UnavailableException | OverloadedException | InDoubtException e) {
      throw e; // The journal stays, for when the cluster is back.
    } catch (RuntimeException e) {
      // Whoever has begun to discard it finishes that alone.
      discard(job, name, this::isLoading);
      throw e;
    }
    try {
      discard(job, name, found -> found.id() == journal);
    } catch (KeelsonException e) {
      // The copy is complete. Its journal does no harm, and discarding it later deletes no object.
    }
    return copyOf(start);
  }

  private void begin() {
    List<Long> pages = List.copyOf(graph.bytes.keySet());
    List<Run> runs = new ArrayList<>();
    for (int from = 0; from < pages.size(); from += PAGES_A_RUN) {
      List<Long> some = pages.subList(from, Math.min(pages.size(), from + PAGES_A_RUN));
      long bytes =
          graph.bytes.subMap(some.getFirst(), true, some.getLast(), true).values().stream()
              .mapToLong(length -> length)
              .sum();
      long page = loader.allocate(some.size() + 1, bytes);
      runs.add(new Run(page, some.size()));
      for (long old : some) {
        newPages.put(old, page++);
      }
    }
    journal =
        job.update(
            tx -> {
              checkIsFree(tx, name);
              ReservedRoots.allowIn(tx);
              long id = tx.createApart(new byte[0], AreaChoice.OUTSIDE);
              new CopyJournal(id, State.LOADING, runs).write(tx);
              tx.setRoot(CopyJournal.rootFor(name), id);
              LoadNotice.post(
                  tx,
                  loader,
                  id,
                  runs.stream().map(run -> new Run(run.firstPage(), run.pages() + 1)).toList());
              Writer.load(
                  tx,
                  runs.stream()
                      .map(run -> new Write(run.guard(), Write.Kind.BLIND, new byte[0]))
                      .toList());
              return id;
            });
  }

  private long copyOf(long id) {
    return Ids.isValid(id) && graph.objects.contains(id)
        ? Ids.of(Objects.requireNonNull(newPages.get(Ids.page(id))), Ids.slot(id))
        : graph.keptFor(id);
  }

  private LongStream originalsOn(Collection<Long> pages) {
    return pages.stream()
        .flatMapToLong(page -> IntStream.range(0, Ids.SLOTS).mapToLong(slot -> Ids.of(page, slot)))
        .filter(graph.objects::contains);
  }

  private void loadObjects() {
    List<Long> pages = new ArrayList<>();
    long bytes = 0;
    for (Map.Entry<Long, Long> page : graph.bytes.entrySet()) {
      pages.add(page.getKey());
      bytes += page.getValue();
      if (bytes >= BYTES_A_COMMIT || pages.size() == PAGES_A_RUN) {
        load(originalsOn(pages).toArray());
        pages.clear();
        bytes = 0;
      }
    }
    load(originalsOn(pages).toArray());
  }

  /** One page can hold more than a transaction. */
  private void load(long[] ids) {
    source.prefetch(ids);
    List<Write> writes = new ArrayList<>();
    long bytes = 0;
    for (long id : ids) {
      writes.add(new Write(copyOf(id), Write.Kind.BLIND, valueOfCopy(id)));
      bytes += writes.getLast().value().length;
      if (bytes >= 2L * BYTES_A_COMMIT || id == ids[ids.length - 1]) {
        step(tx -> Writer.load(tx, writes));
        writes.clear();
        bytes = 0;
      }
    }
  }

  private byte[] valueOfCopy(long id) {
    byte[] value = Objects.requireNonNull(source.get(id));
    if (Membership.isDefinition(value)) {
      return forms.definitions().decode(value).detached().encode();
    }
    if (graph.sets.contains(id)) {
      return forms.nodes(IndexId.SET).encode(Node.EMPTY, 0);
    } else if (graph.hasReplacedAny() && forms.joinsKeys(value, this::copyOf)) {
      throw new IllegalArgumentException(
          "%s#%d has a set or a map with both an object of a shared catalogue and its original, which would become one. Keep only one of them there, and copy again."
              .formatted(forms.typeOf(value), id));
    }
    return forms.relink(value, this::copyOf);
  }

  private void fillSets() {
    Changes changes = new Changes();
    int members = 0;
    for (long set : graph.sets) {
      IndexId copy = new IndexId(copyOf(set), IndexId.SET);
      for (long member : graph.membersOf(set).map(this::copyOf).sorted().toArray()) {
        changes.of(copy).put(member, member);
        if (++members % MEMBERS_A_COMMIT == 0) {
          step(changes::applyIn);
          changes.entries().clear();
        }
      }
    }
    step(changes::applyIn);
  }

  /** Returns an entry for each table and each shared object that it has declared references to. */
  private Upkeep.Added[] buildTables() {
    Set<Long> ownPages = new HashSet<>(newPages.values());
    Map<List<Long>, Upkeep.Added> shared = new LinkedHashMap<>();
    IndexBuilder.complete(
        job,
        originalsOn(graph.bytes.keySet()).map(this::copyOf).iterator(),
        this::checkIsLoading,
        entry -> {
          boolean isShared = !ownPages.contains(Ids.page(entry.target()));
          if (isShared) {
            shared.putIfAbsent(List.of(entry.table(), entry.target()), entry);
          }
          return isShared;
        });
    return shared.values().toArray(Upkeep.Added[]::new);
  }

  private boolean isLoading(@Nullable CopyJournal found) {
    return found != null && found.id() == journal && found.state() == State.LOADING;
  }

  private void checkIsLoading(View view) {
    if (!isLoading(CopyJournal.find(view, name))) {
      throw new KeelsonException("The copy to \"" + name + "\" has been discarded");
    }
  }

  private void step(Consumer<Transaction> body) {
    job.write(
        tx -> {
          checkIsLoading(tx);
          Tx.markAsLoadStep(tx);
          Upkeep.bypass(tx);
          body.accept(tx);
        });
  }
}
