package dev.keelson.torture.workload;

import static dev.keelson.torture.workload.Expectations.require;

import dev.keelson.client.Database;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An index, and an object that counts its entries. Each key ends with the name of the one {@link
 * Clerk} that may add or remove it, and some keys are never touched.
 *
 * <p>An undo brings old bytes back, and an index chooses its own, so neither can name its writer as
 * a {@link Value} does. They are checked by what must hold of every snapshot instead.
 *
 * @param hot whether the clerks change it all the time
 */
record Catalogue(Index<String, Count> index, Ref<Count> count, boolean hot) {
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

  /** A dataset's hot catalogue and its ordinary one, which are made if they are absent. */
  static List<Catalogue> find(Database database, String dataset) {
    return Keelson.of(database)
        .update(tx -> Stream.of(true, false).map(hot -> find(tx, dataset, hot)).toList());
  }

  private static Catalogue find(ObjectTransaction tx, String dataset, boolean hot) {
    var root = Root.of(dataset + (hot ? "/hot-catalogue" : "/catalogue"), Stored.class);
    Stored stored = tx.get(tx.root(root, () -> create(tx)));
    return new Catalogue(stored.index, stored.count, hot);
  }

  private static Ref<Stored> create(ObjectTransaction tx) {
    var stored =
        new Stored(tx.createIndex(String.class, Count.class), tx.createApart(new Count(0)));
    new Catalogue(stored.index, stored.count, false).change(tx, Set.of(), UNTOUCHED);
    return tx.createApart(stored);
  }

  static String key(int place, String owner) {
    return "%03d %s".formatted(place, owner);
  }

  /** Replaces one owner's keys. */
  void change(ObjectTransaction tx, Set<String> from, Set<String> to) {
    tx.modify(count, old -> new Count(old.entries + to.size() - from.size()));
    from.stream().filter(key -> !to.contains(key)).forEach(key -> index.remove(tx, key));
    to.stream().filter(key -> !from.contains(key)).forEach(key -> index.put(tx, key, count));
  }

  /** Checks that the index has what was counted, and the untouched keys. */
  void check(ObjectView view) {
    checkCount(view, checkKeys(view, NOBODY, UNTOUCHED));
  }

  void checkCount(ObjectView view, int entries) {
    int counted = view.get(count).entries;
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
