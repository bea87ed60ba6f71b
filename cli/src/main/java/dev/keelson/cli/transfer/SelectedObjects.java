package dev.keelson.cli.transfer;

import dev.keelson.cli.console.CommandException;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.table.CopyJournal;
import dev.keelson.client.internal.table.Counterparts;
import dev.keelson.client.internal.table.LoadNotice;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.table.TableForms;
import dev.keelson.client.internal.table.UndoCommits;
import dev.keelson.client.internal.table.Upkeep;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.objects.Document;
import dev.keelson.objects.WrongTypeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What a selection picks from a snapshot. It can be gone through more than once. */
final class SelectedObjects {
  interface Visitor {
    void visit(long id, byte[] bytes) throws IOException;
  }

  private static final int TYPES_TO_SUGGEST = 20;

  private final Selection selection;
  private final Reporter reporter;
  private final Consumer<Snapshot.Visitor> candidates;
  private final LongPredicate withheld;
  private final Map<String, Long> roots;
  private final TreeSet<String> otherTypes = new TreeSet<>();
  private final Set<String> omissions = new LinkedHashSet<>();
  private long visited;

  SelectedObjects(
      Database database, Snapshot snapshot, Selection selection, Scratch scratch, Reporter reporter)
      throws IOException {
    UnfinishedRestore.refuse(snapshot);
    this.selection = selection;
    this.reporter = reporter;
    String root = selection.root();
    if (root == null) {
      roots = new LinkedHashMap<>(snapshot.roots());
      roots.values().removeIf(id -> !BaseView.mayRead(snapshot, id));
      IdSet unfinished = new IdSet(scratch);
      for (ImportJournal journal : ImportJournal.all(database, snapshot)) {
        if (journal.addUnfinished(snapshot, unfinished)) {
          roots.remove(journal.root());
        }
      }
      roots.remove(Upkeep.ROOT);
      roots.remove(ReservedRoots.SEALS);
      snapshot
          .roots()
          .forEach(
              (name, id) -> {
                if (name.startsWith(
                    ReservedRoots.COUNTERPARTS)) { // It means nothing under other ids.
                  roots.remove(name);
                  if (Counterparts.isOne(id, snapshot.get(id))) {
                    unfinished.add(id);
                  }
                }
              });
      Map<String, CopyJournal> copies = CopyJournal.all(snapshot);
      copies.forEach(
          (name, journal) -> {
            roots.remove(name);
            unfinished.add(journal.id());
            if (journal.state() != CopyJournal.State.COMPLETE
                && !UndoCommits.includes(database, snapshot.version(journal.id()))) {
              journal.runs().forEach(run -> run.ids().forEach(unfinished::add));
            }
          });
      Map<String, Long> notices = LoadNotice.all(snapshot);
      roots.keySet().removeAll(notices.keySet());
      notices.values().forEach(unfinished::add);
      // A group can change a notice, so it counts only for those who cannot read the journal.
      LongPredicate isUnfinished =
          ((BaseView) snapshot).cache.rights().isRestricted()
              ? LoadNotice.listedIn(snapshot, notices.values()).or(unfinished::contains)
              : unfinished::contains;
      boolean mayFillSets = !copies.isEmpty() || !notices.isEmpty();
      withheld = _ -> false;
      candidates =
          visitor ->
              snapshot.scan(
                  (id, bytes) -> {
                    if (!isUnfinished.test(id)
                        && (!mayFillSets || !isNodeOfSetAmong(isUnfinished, bytes))) {
                      visitor.visit(id, bytes);
                    }
                  });
    } else {
      OptionalLong id = snapshot.root(root);
      if (id.isEmpty()) {
        throw new CommandException(
            "There is no root \"" + root + "\". `keelson roots` lists the roots.");
      }
      roots = Map.of(root, id.getAsLong());
      var reachable =
          new Reachable(snapshot, id.getAsLong(), selection.followedAreas(), scratch, reporter);
      candidates = reachable::scan;
      withheld = reachable::isWithheld;
      omissions.addAll(reachable.omissions());
    }
  }

  /** See {@link Reachable#isWithheld}. */
  boolean isWithheld(long id) {
    return withheld.test(id);
  }

  boolean isAll() {
    return selection.root() == null && selection.type() == null;
  }

  /** The roots that belong in the export. That of one type has none. */
  Map<String, Long> roots() {
    return selection.type() == null ? roots : Map.of();
  }

  /**
   * Visits the objects in id order, and fails if a type was asked for that none has.
   *
   * @param verb what the reports say was done to them
   * @param passedOver is told of the ids of other types, in order
   */
  void forEach(String verb, Visitor visitor, LongConsumer passedOver) {
    visited = 0;
    candidates.accept(
        (id, bytes) -> {
          if (Membership.isInternal(bytes) && !Membership.isDefinition(bytes)) {
            return; // An import builds the indexes of tables anew.
          }
          if (hasWantedType(bytes)) {
            try {
              visitor.visit(id, asExported(id, bytes));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            visited++;
          } else {
            passedOver.accept(id);
          }
          reporter.report(() -> "%s %,d objects".formatted(verb, visited));
        });
    if (visited == 0 && selection.type() != null) {
      throw new CommandException(
          "No object%s has the type \"%s\".%s"
              .formatted(
                  selection.root() == null ? "" : " that \"" + selection.root() + "\" leads to",
                  selection.type(),
                  otherTypes.isEmpty()
                      ? ""
                      : " The types include " + String.join(", ", otherTypes) + "."));
    }
  }

  /** A set that a copy fills takes pages that its journal does not list. */
  private static boolean isNodeOfSetAmong(LongPredicate roots, byte[] bytes) {
    StoredForms forms = StoredForms.installed();
    return forms.typeOf(bytes).equals(IndexId.SET)
        && roots.test(forms.nodes(IndexId.SET).decode(bytes).root());
  }

  private byte[] asExported(long id, byte[] stored) {
    if (Membership.isDefinition(stored)) {
      TableDefinition table = TableForms.installed().definitions().decode(stored);
      omissions.addAll(Omissions.ofTable(id, table));
      return table.detached().encode();
    }
    return stored;
  }

  /** The {@link Omissions} among the objects that have been visited. */
  List<String> omissions() {
    return List.copyOf(omissions);
  }

  /** Visits the objects as they are stored, whatever their type. */
  void forEachStored(Snapshot.Visitor visitor) {
    candidates.accept(visitor);
  }

  /** How many objects the last pass visited. */
  long count() {
    return visited;
  }

  private boolean hasWantedType(byte[] bytes) {
    if (selection.type() == null) {
      return true;
    }
    Document document = documentIn(bytes);
    if (document == null) {
      return false;
    }
    boolean wanted = document.type().equals(selection.type());
    if (!wanted && otherTypes.size() < TYPES_TO_SUGGEST) {
      otherTypes.add(document.type());
    }
    return wanted;
  }

  /** The typed object in these bytes, or null if they are plain. */
  static @Nullable Document documentIn(byte[] bytes) {
    try {
      return Document.isDocument(bytes) ? Document.decode(bytes) : null;
    } catch (WrongTypeException e) {
      return null;
    }
  }
}
