package dev.keelson.torture.workload;

import static dev.keelson.torture.workload.Expectations.require;

import dev.keelson.client.Database;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.RefSet;
import dev.keelson.objects.Root;
import dev.keelson.objects.Sum;
import dev.keelson.objects.Table;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An index, and an object that counts its entries. Each key ends with the name of the one {@link
 * Clerk} that may add or remove it, and some keys are never touched.
 *
 * <p>An undo brings old bytes back, and an index chooses its own, so neither can name its writer as
 * a {@link Value} does. They are checked by what must hold of every snapshot instead.
 *
 * @param hot whether the clerks change it all the time
 * @param tally if there is one, it takes the count's place, so that clerks share no object or key
 */
record Catalogue(Index<String, Count> index, Ref<Count> count, boolean hot, @Nullable Tally tally) {
  /** How many entries the index has, and the object that each of them has to itself. */
  record Tally(Sum entries, RefSet<Count> members, Table<Count> counts, Table<Label> labels) {}

  /** Stands for an entry again, in a table. */
  record Label(String key, Ref<Count> member) {}

  private static final KeyIndex<Label, String> BY_KEY =
      KeyIndex.of(Label.class, "key", String.class).unique();
  private static final KeyIndex<Label, Ref<Count>> BY_MEMBER =
      KeyIndex.ofRef(Label.class, "member", Count.class).restrict();

  /** How many entries the index has. */
  record Count(int entries) {}

  /** What a root leads to. */
  record Stored(Index<String, Count> index, Ref<Count> count) {}

  static final int PLACES = 1000;
  private static final String NOBODY = "nobody";
  private static final Set<String> UNTOUCHED =
      IntStream.range(0, PLACES / 10)
          .mapToObj(i -> key(10 * i, NOBODY))
          .collect(Collectors.toSet());

  /** A dataset's hot catalogue, its ordinary one and its tallied one, which are made if absent. */
  static List<Catalogue> find(Database database, String dataset) {
    var tallyRoot = Root.of(dataset + "/tally", Tally.class);
    return Keelson.of(database)
        .update(
            tx -> {
              Tally tally =
                  tx.get(
                      tx.root(
                          tallyRoot,
                          () ->
                              tx.createApart(
                                  new Tally(
                                      tx.createSum(),
                                      tx.createSet(Count.class),
                                      tx.createTable(Count.class),
                                      tx.createTable(Label.class, BY_KEY, BY_MEMBER)))));
              return List.of(
                  find(tx, dataset + "/hot-catalogue", true, null),
                  find(tx, dataset + "/catalogue", false, null),
                  find(tx, dataset + "/tallied-catalogue", true, tally));
            });
  }

  private static Catalogue find(
      ObjectTransaction tx, String name, boolean hot, @Nullable Tally tally) {
    Stored stored = tx.get(tx.root(Root.of(name, Stored.class), () -> create(tx, tally)));
    return new Catalogue(stored.index, stored.count, hot, tally);
  }

  private static Ref<Stored> create(ObjectTransaction tx, @Nullable Tally tally) {
    var stored =
        new Stored(tx.createIndex(String.class, Count.class), tx.createApart(new Count(0)));
    new Catalogue(stored.index, stored.count, false, tally).change(tx, Set.of(), UNTOUCHED);
    return tx.createApart(stored);
  }

  static String key(int place, String owner) {
    return "%03d %s".formatted(place, owner);
  }

  /** Replaces one owner's keys. */
  void change(ObjectTransaction tx, Set<String> from, Set<String> to) {
    if (tally != null) {
      changeTallied(tx, tally, from, to);
      return;
    }
    tx.modify(count, old -> new Count(old.entries + to.size() - from.size()));
    from.stream().filter(key -> !to.contains(key)).forEach(key -> index.remove(tx, key));
    to.stream().filter(key -> !from.contains(key)).forEach(key -> index.put(tx, key, count));
  }

  private void changeTallied(ObjectTransaction tx, Tally tally, Set<String> from, Set<String> to) {
    tally.entries.add(tx, to.size() - from.size());
    for (String key : from.stream().filter(key -> !to.contains(key)).toList()) {
      Ref<Count> member = index.remove(tx, key).orElseThrow();
      tally.members.remove(tx, member);
      tx.delete(member);
      tx.delete(tally.labels.find(tx, BY_KEY, key).orElseThrow());
    }
    for (String key : to.stream().filter(key -> !from.contains(key)).toList()) {
      Ref<Count> member = tally.counts.create(tx, new Count(1));
      tally.labels.create(tx, new Label(key, member));
      index.put(tx, key, member);
      tally.members.add(tx, member);
    }
  }

  /** Checks that the index has what was counted, and the untouched keys. */
  void check(ObjectView view) {
    checkCount(view, checkKeys(view, NOBODY, UNTOUCHED));
  }

  void checkCount(ObjectView view, int entries) {
    if (tally != null) {
      require(
          tally.members.stream(view)
              .collect(Collectors.toSet())
              .equals(index.entries(view).map(Map.Entry::getValue).collect(Collectors.toSet())),
          tally.members + " has other members than " + index);
      require(
          view.getAll(tally.labels.range(view, BY_KEY, null, null).toList()).stream()
                  .map(label -> Map.entry(label.key, label.member))
                  .toList()
                  .equals(index.entries(view).toList())
              && tally.labels.range(view, BY_MEMBER, null, null).count() == entries,
          tally.labels + " has other entries than " + index);
    }
    long counted = tally == null ? view.get(count).entries : tally.entries.get(view);
    require(entries == counted, index + " has " + entries + " entries, and counts " + counted);
  }

  /** Checks the order, the untouched keys and one owner's, and returns the number of entries. */
  int checkKeys(ObjectView view, String owner, Set<String> owned) {
    List<String> keys = index.entries(view).map(Map.Entry::getKey).toList();
    require(
        keys.equals(keys.stream().distinct().sorted().toList()),
        index + " lists keys twice or out of order");
    requireKeys(keys, NOBODY, UNTOUCHED);
    requireKeys(keys, owner, owned);
    return keys.size();
  }

  private void requireKeys(List<String> keys, String owner, Set<String> expected) {
    Set<String> found =
        keys.stream().filter(key -> key.endsWith(" " + owner)).collect(Collectors.toSet());
    require(
        found.equals(expected),
        "%s lists %d keys of %s, which are not the %d committed"
            .formatted(index, found.size(), owner, expected.size()));
  }
}
