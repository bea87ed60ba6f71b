package dev.keelson.client.internal.editing;

import dev.keelson.client.Commit;
import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.History;
import dev.keelson.client.IndexOfTable;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.editing.log.EditRevision;
import dev.keelson.client.internal.editing.log.IndexUse;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.CommitLogReader;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.view.Roots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks up in the history what a clash or a conflict is about, and who made the change. A failure
 * leaves the names out, since the caller must hear of the clash all the same.
 */
public final class ConflictAuthors implements AutoCloseable {
  /** How many keys are searched for together. Each snapshot narrows all their searches. */
  private static final int KEYS = 4096;

  /** The same far from the cluster, where their leaves must fit even a small cache. */
  private static final int DISTANT_KEYS = 16;

  private final History history;
  private final Past past;
  private final Map<Long, Optional<String>> authors = new HashMap<>();

  /** By the roots of their trees. */
  private final Map<Long, IndexOfTable> indexes = new HashMap<>();

  private boolean isCutOff;

  private ConflictAuthors(History history) {
    this.history = history;
    past = new Past(history);
  }

  /** The same clashes with their types and authors. */
  static List<Clash> name(SessionState state, List<Clash> clashes) {
    try (ConflictAuthors finder = new ConflictAuthors(state.history)) {
      long[] objects =
          clashes.stream()
              .filter(clash -> clash.entry().isEmpty())
              .mapToLong(Clash::id)
              .filter(BaseView::isObject)
              .distinct()
              .toArray();
      Map<Long, String> types =
          finder.attempt(() -> finder.presentTypes(objects, state)).orElse(Map.of());
      Map<Clash, EntrySearch> searches = new LinkedHashMap<>();
      clashes.forEach(
          clash ->
              clash.entry().ifPresent(entry -> searches.put(clash, new EntrySearch(clash, entry))));
      finder.findAuthors(clashes, List.copyOf(searches.values()), state);
      return clashes.stream().map(clash -> finder.name(clash, types, searches.get(clash))).toList();
    }
  }

  /** The conflict of an ordinary transaction, with its type, its author, its table and its key. */
  public static ConflictException name(History history, ConflictException conflict) {
    if (conflict.author().isPresent()
        || conflict.currentVersion() <= 0
        || conflict.versionRead() == EditRevision.LOST) {
      return conflict;
    }
    try (ConflictAuthors finder = new ConflictAuthors(history)) {
      long id = conflict.id();
      long commit = conflict.currentVersion();
      String type = finder.typeAround(id, commit);
      Optional<Object> key = finder.attempt(() -> finder.changedKey(id, type, commit));
      Optional<String> author = finder.authorOf(commit);
      return type.isEmpty() && author.isEmpty()
          ? conflict
          : conflict.naming(type, finder.indexOf(id, type, commit), key, author);
    }
  }

  private Clash name(Clash clash, Map<Long, String> types, @Nullable EntrySearch search) {
    String type = clash.type();
    long commit = clash.currentVersion();
    Optional<String> author;
    if (search != null && isOverCandidate(clash)) {
      author = authorOf(commit);
    } else if (search != null) {
      commit = search.found() == 0 ? commit : search.found();
      author = search.found() == 0 ? Optional.empty() : authorOf(commit);
    } else if (type.equals(Clash.UNVERIFIED)) {
      author = Optional.empty();
    } else if (clash.isSavedCopy() || type.equals(Clash.TAKEN_ID)) {
      author = authorOf(commit);
    } else {
      type = types.get(clash.id()) instanceof String known ? known : typeAround(clash.id(), commit);
      author = clash.versionRead() == EditRevision.LOST ? Optional.empty() : authorOf(commit);
    }
    return new Clash(
        clash.edit(),
        clash.id(),
        type,
        clash.entry(),
        clash.versionRead(),
        commit,
        author,
        indexOf(clash.id(), type, commit));
  }

  /** Such a clash names the last change of the member, and not of its entry. */
  private static boolean isOverCandidate(Clash clash) {
    return IndexUse.gaveCandidates(
        new IndexId(clash.id(), clash.type()), List.of((RecordedEdit) clash.edit()));
  }

  /** The stored type of each of these objects that still exists. */
  private Map<Long, String> presentTypes(long[] all, SessionState state) {
    Map<Long, String> types = new HashMap<>();
    if (StoredForms.ifInstalled().isEmpty()) {
      return types;
    }
    Cache cache = state.log.cache;
    for (long id : all) {
      state
          .shared
          .session
          .callInOrder(
              () ->
                  Optional.ofNullable(cache.find(id, cache.through()))
                      .flatMap(copy -> Optional.ofNullable(copy.value())))
          .ifPresent(value -> types.put(id, StoredForms.installed().typeOf(value)));
    }
    long[] ids = LongStream.of(all).filter(id -> !types.containsKey(id)).toArray();
    if (ids.length > 0) {
      View present = past.asOf(history.newest());
      present.prefetch(ids);
      for (long id : ids) {
        if (present.get(id) instanceof byte[] value) {
          types.put(id, StoredForms.installed().typeOf(value));
        }
      }
    }
    return types;
  }

  /** The type of an object that this commit replaced or deleted. */
  private String typeAround(long id, long commit) {
    if (!BaseView.isObject(id)) {
      return Roots.TYPE;
    } else if (StoredForms.ifInstalled().isEmpty()) {
      return "";
    }
    return attempt(() -> past.asOf(commit).get(id))
        .or(() -> attempt(() -> past.asOf(commit - 1).get(id)))
        .map(StoredForms.installed()::typeOf)
        .orElse("");
  }

  /** Goes batch by batch, so that what is found before the call's timeout has its authors. */
  private void findAuthors(List<Clash> clashes, List<EntrySearch> searches, SessionState state) {
    Session session = state.shared.session;
    var log = new CommitLogReader(new PastReads(session, state.shared.fetcher, state.log.cache));
    fetchAuthors(
        log, clashes.stream().filter(clash -> clash.entry().isEmpty()).map(Clash::currentVersion));
    int size = session.roundTrips.isDistant() ? DISTANT_KEYS : KEYS;
    for (int from = 0; from < searches.size(); from += size) {
      List<EntrySearch> batch = searches.subList(from, Math.min(searches.size(), from + size));
      run(batch);
      fetchAuthors(log, batch.stream().map(EntrySearch::found));
    }
  }

  /** Asks for the newest first, since an answer ends where the history does. */
  private void fetchAuthors(CommitLogReader log, Stream<Long> commits) {
    NavigableSet<Long> rest =
        commits
            .filter(commit -> commit > 0 && !authors.containsKey(commit))
            .collect(Collectors.toCollection(TreeSet::new));
    rest.forEach(commit -> authors.put(commit, Optional.empty()));
    while (!rest.isEmpty()) {
      long[] numbers = rest.descendingSet().stream().mapToLong(number -> number).toArray();
      List<Commit> some = attempt(() -> log.some(numbers)).orElse(List.of());
      some.forEach(commit -> authors.put(commit.number(), Optional.of(commit.author())));
      rest.tailSet(some.isEmpty() ? 0 : some.getLast().number()).clear();
    }
  }

  private void run(List<EntrySearch> searches) {
    List<EntrySearch> open = new ArrayList<>(searches);
    open.removeIf(EntrySearch::isOver);
    while (!open.isEmpty() && !isCutOff) {
      long commit = open.getFirst().nextProbe();
      Optional<Boolean> done =
          attempt(
              () -> {
                EntrySearch.probe(open, commit, past.asOf(commit));
                return true;
              });
      if (done.isEmpty()) {
        open.removeFirst();
      }
      open.removeIf(EntrySearch::isOver);
    }
  }

  /** The table's index of a node that this commit changed. */
  private Optional<IndexOfTable> indexOf(long node, String type, long commit) {
    return type.equals(Membership.NODE)
        ? Optional.ofNullable(indexes.get(node))
            .or(() -> attempt(() -> indexAt(node, past.asOf(commit))))
            .or(() -> attempt(() -> indexAt(node, past.asOf(commit - 1))))
        : Optional.empty();
  }

  /** A node does not name its table, but the members in its tree do. */
  private @Nullable IndexOfTable indexAt(long id, View view) {
    if (!(view.get(id, StoredForms.installed().nodes(Membership.NODE)) instanceof Node node)) {
      return null;
    }
    long root = node.root() == 0 ? id : node.root();
    Tree tree = new Tree(view, new IndexId(root, Membership.NODE));
    if (tree.scan(KeyRange.ALL, true).next() instanceof Entry first
        && view.get(first.id()) instanceof byte[] member
        && Membership.tableOf(member) != 0) {
      long table = Membership.tableOf(member);
      String type = StoredForms.installed().typeOf(member);
      for (StoredIndex index : TableDefinition.read(view, table).indexes()) {
        var name = new IndexOfTable(table, type, index.spec().toString());
        index.roots().forEach(each -> indexes.put(each, name));
      }
    }
    return indexes.get(root);
  }

  /** The first key that a commit added to a leaf, or else changed in it or took from it. */
  private @Nullable Object changedKey(long id, String type, long commit) {
    if (!type.startsWith("Index<")) {
      return null;
    }
    StoredForms.Nodes form = StoredForms.installed().nodes(type);
    Node before = Objects.requireNonNullElse(past.asOf(commit - 1).get(id, form), Node.EMPTY);
    Node after = past.asOf(commit).get(id, form);
    if (after == null || after.root() == 0 || !after.isLeaf() || !before.isLeaf()) {
      return null;
    }
    // A split or a join moves entries between leaves without changing them.
    IndexId index = new IndexId(after.root(), type);
    Tree earlier = past.tree(index, commit - 1);
    Tree later = past.tree(index, commit);
    return Stream.of(after, before)
        .flatMap(leaf -> IntStream.range(0, leaf.size()).mapToObj(leaf::key))
        .filter(key -> before.idOf(key) != after.idOf(key) && earlier.get(key) != later.get(key))
        .findFirst()
        .orElse(null);
  }

  private Optional<String> authorOf(long commit) {
    return authors.computeIfAbsent(
        commit, number -> attempt(() -> history.commit(number).author()));
  }

  private <T> Optional<T> attempt(Supplier<@Nullable T> lookUp) {
    try {
      return isCutOff ? Optional.empty() : Optional.ofNullable(lookUp.get());
    } catch (SnapshotTooOldException | NoSuchObjectException e) {
      return Optional.empty();
    } catch (KeelsonException | IllegalArgumentException e) {
      isCutOff = true; // Each further try might take a whole timeout.
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    past.close();
  }
}
