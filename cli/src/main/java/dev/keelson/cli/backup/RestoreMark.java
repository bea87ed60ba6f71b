package dev.keelson.cli.backup;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.Roots;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * What an unfinished restore keeps in its target, under the root {@link Restore#UNFINISHED}. All
 * its runs share it: a transaction reads it, changes its collections, and stores it again. It is
 * JSON, for the operator who finds it.
 *
 * <p>All parts must stand at a baseline together. The commit that it then names must not show the
 * mark, which is therefore <em>folded</em> into a {@linkplain Roots#HIDDEN hidden} root's name
 * until it is kept.
 *
 * @param backups the names of the full backup and of its increments
 * @param parts by number, those of the full backup
 * @param stages by file, a checksum of the commits of its stages
 * @param shards by shard, how far it is loaded without a gap, while its part is on its way
 */
record RestoreMark(
    List<String> backups,
    SortedMap<Integer, Part> parts,
    SortedMap<String, Long> stages,
    SortedMap<Integer, Position> shards) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String OF_ANOTHER_BACKUP =
      "This cluster holds part of another backup. Finish that restore, or use a new cluster.";

  enum State {
    /** On its way to its step. */
    LOADING,
    /** At its step, until all parts have come to theirs. */
    WAITING,
    /** At its step, and free to go on. */
    RELEASED
  }

  /**
   * Where a part is. Its shards have all up to {@code loaded}, and nothing from after {@code step}.
   *
   * @param token that of the run which took it last, or 0. See {@link Loading}.
   */
  record Part(State state, ChainStage loaded, ChainStage step, long token) {
    static Part at(ChainStage step, State state) {
      return new Part(state, step, step, 0);
    }
  }

  /** An id within one step. It stays true if a damaged part is taken again. */
  record Position(ChainStage step, long id) implements Comparable<Position> {
    private static final Comparator<Position> ORDER =
        Comparator.comparing(Position::step).thenComparingLong(Position::id);

    @Override
    public int compareTo(Position other) {
      return ORDER.compare(this, other);
    }
  }

  /** The mark of this chain's restore, which is a new one if the target has had no commit. */
  static RestoreMark in(View view, List<BackupSet> chain) {
    List<String> backups = chain.stream().map(backup -> backup.preamble().name()).toList();
    OptionalLong id = view.root(Restore.UNFINISHED);
    byte[] bytes =
        id.isPresent()
            ? view.get(id.getAsLong())
            : foldedIn(view).map(RestoreMark::unfold).orElse(null);
    if (bytes != null) {
      RestoreMark stored = decode(bytes);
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
    Part each = Part.at(ChainStage.START, State.RELEASED);
    RestoreMark mark = new RestoreMark(backups, new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    IntStream.rangeClosed(1, chain.getFirst().partCount())
        .forEach(part -> mark.parts.put(part, each));
    return mark;
  }

  static boolean isIn(View view) {
    return view.root(Restore.UNFINISHED).isPresent() || foldedIn(view).isPresent();
  }

  /** The name that holds the mark, if it is folded. */
  private static Optional<String> foldedIn(View view) {
    return ((BaseView) view).allRoots().keySet().stream().filter(Roots::isHidden).findAny();
  }

  private static byte[] unfold(String name) {
    return name.substring(Roots.HIDDEN.length()).getBytes(StandardCharsets.UTF_8);
  }

  private static long checksumOf(List<?> values) {
    CRC32C checksum = new CRC32C();
    checksum.update(values.toString().getBytes(StandardCharsets.UTF_8));
    return checksum.getValue();
  }

  /** A file's changes lead on only from its own stages, so one that has begun must keep them. */
  void noteStagesOf(List<BackupSet> chain) {
    for (int backup = 0; backup < chain.size(); backup++) {
      for (BackupReader file : chain.get(backup).files()) {
        long checksum = checksumOf(List.copyOf(file.index().baselines()));
        if (stages.computeIfAbsent(backup + "/" + file.preamble().part().number(), _ -> checksum)
            != checksum) {
          throw new IllegalArgumentException(
              file.file()
                  + " has other baselines than the file that this restore began with. Use that one, or a new cluster.");
        }
      }
    }
  }

  /** The parts that must still be loaded to their next step. */
  List<Integer> partsToLoad() {
    return parts.entrySet().stream()
        .filter(part -> part.getValue().state != State.WAITING)
        .map(Map.Entry::getKey)
        .toList();
  }

  ChainStage lowestStep() {
    return Collections.min(parts.values().stream().map(Part::step).toList());
  }

  boolean allWaitAt(ChainStage step) {
    return partsNotAt(step).isEmpty();
  }

  List<Integer> partsNotAt(ChainStage step) {
    Part waiting = Part.at(step, State.WAITING);
    return parts.keySet().stream().filter(part -> !waiting.equals(parts.get(part))).toList();
  }

  /** Lets the parts that wait at this step go on. Returns false if there are none. */
  boolean release(ChainStage step) {
    Part waiting = Part.at(step, State.WAITING);
    boolean any = parts.containsValue(waiting);
    parts.replaceAll((_, part) -> part.equals(waiting) ? Part.at(step, State.RELEASED) : part);
    return any;
  }

  private static RestoreMark decode(byte[] stored) {
    try {
      return JSON.readValue(stored, RestoreMark.class);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "An earlier release began a restore into this cluster. Use a new cluster.", e);
    }
  }

  boolean hasLoaded(int part, int shard, Position position) {
    return !position.step.isAfter(Objects.requireNonNull(parts.get(part)).loaded)
        || hasLoaded(shard, position);
  }

  private boolean hasLoaded(int shard, Position position) {
    Position loaded = shards.get(shard);
    return loaded != null && position.compareTo(loaded) <= 0;
  }

  void advance(int shard, Position position) {
    if (!hasLoaded(shard, position)) {
      shards.put(shard, position);
    }
  }

  void storeIn(Transaction transaction) {
    Tx tx = (Tx) transaction;
    tx.allowReserved();
    byte[] bytes = toJson().getBytes(StandardCharsets.UTF_8);
    OptionalLong id = tx.root(Restore.UNFINISHED);
    if (id.isPresent()) {
      tx.put(id.getAsLong(), bytes);
    } else {
      foldedIn(tx).ifPresent(name -> tx.restoreRoot(name, null));
      tx.restoreRoot(Restore.UNFINISHED, tx.createApart(bytes));
    }
  }

  static void removeFrom(Transaction transaction) {
    ((Tx) transaction).allowReserved();
    transaction.delete(transaction.root(Restore.UNFINISHED).orElseThrow());
    transaction.removeRoot(Restore.UNFINISHED);
  }

  /** For the transaction that removes it. */
  void foldInto(Transaction transaction) {
    ((Tx) transaction).restoreRoot(Roots.HIDDEN + toJson(), 0L);
  }

  private String toJson() {
    try {
      return JSON.writeValueAsString(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
