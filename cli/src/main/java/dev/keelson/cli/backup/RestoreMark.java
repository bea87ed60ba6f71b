package dev.keelson.cli.backup;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.txn.Tx;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * What an unfinished restore keeps in its target, under the root {@link Restore#UNFINISHED}. All
 * its runs share it: a transaction reads it, changes its collections, and stores it again. It is
 * JSON, for the operator who finds it.
 *
 * @param backups the names of the full backup and of its increments
 * @param partsToLoad the full backup's parts whose shards do not have all those backups yet
 * @param runs by part, the token of the run that took it last. See {@link Loading}.
 * @param shards by shard, how far it is loaded without a gap
 */
record RestoreMark(
    List<String> backups,
    SortedSet<Integer> partsToLoad,
    SortedMap<Integer, Long> runs,
    SortedMap<Integer, Position> shards) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String OF_ANOTHER_BACKUP =
      "This cluster holds part of another backup. Finish that restore, or use a new cluster.";

  /** An id within one backup of the chain. It stays true if a damaged part is taken again. */
  record Position(int backup, long id) implements Comparable<Position> {
    private static final Comparator<Position> ORDER =
        Comparator.comparingInt(Position::backup).thenComparingLong(Position::id);

    @Override
    public int compareTo(Position other) {
      return ORDER.compare(this, other);
    }
  }

  /** The mark of this chain's restore, which is a new one if the target has had no commit. */
  static RestoreMark in(View view, List<BackupSet> chain) {
    List<String> backups = chain.stream().map(backup -> backup.preamble().name()).toList();
    OptionalLong id = view.root(Restore.UNFINISHED);
    if (id.isPresent()) {
      RestoreMark stored = decode(Objects.requireNonNull(view.get(id.getAsLong())));
      if (!stored.backups.equals(backups)) {
        throw new IllegalArgumentException(
            "%s It is loading %s, and these files are of %s."
                .formatted(OF_ANOTHER_BACKUP, stored.backups, backups));
      }
      return stored;
    } else if (view.commitNumber() > 0) {
      throw new IllegalArgumentException(
          "This cluster is not empty: it has had commits. Restore into a new one, from `keelson init`.");
    }
    List<Integer> parts = IntStream.rangeClosed(1, chain.getFirst().partCount()).boxed().toList();
    return new RestoreMark(backups, new TreeSet<>(parts), new TreeMap<>(), new TreeMap<>());
  }

  private static RestoreMark decode(byte[] stored) {
    try {
      return JSON.readValue(stored, RestoreMark.class);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "An earlier release began a restore into this cluster. Use a new cluster.", e);
    }
  }

  boolean hasLoaded(int shard, Position position) {
    Position loaded = shards.get(shard);
    return loaded != null && position.compareTo(loaded) <= 0;
  }

  void advance(int shard, Position position) {
    if (!hasLoaded(shard, position)) {
      shards.put(shard, position);
    }
  }

  void storeIn(Transaction transaction) {
    byte[] bytes;
    try {
      bytes = JSON.writeValueAsBytes(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    OptionalLong id = transaction.root(Restore.UNFINISHED);
    if (id.isPresent()) {
      transaction.put(id.getAsLong(), bytes);
    } else {
      ((Tx) transaction).markUnfinishedRestore(transaction.createApart(bytes));
    }
  }
}
