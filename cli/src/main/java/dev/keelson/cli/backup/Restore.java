package dev.keelson.cli.backup;

import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Loads a backup into a cluster in which nothing has been committed, keeping every id.
 *
 * <p>The cluster serves only operators from the restore's first step to its last. The first commit
 * sets the root {@link #UNFINISHED} to a {@link RestoreMark}, from which a second run goes on. The
 * last commit removes it, and sets the last of the real roots. The database is then a rehearsal
 * until it is promoted.
 */
public final class Restore {
  public static final String UNFINISHED = Roots.UNFINISHED_RESTORE;

  /** Enough to spread the load evenly over the nodes. More would make their stores merge. */
  private static final int SHARDS_PER_NODE = 2;

  /** More commits than the original can plausibly have made since its backup. */
  private static final long SKIPPED_COMMITS = 1_000_000_000;

  /** A restore's random leap is at most this fraction of the numbers that are left to skip. */
  private static final int LEAP_DIVISOR = 16;

  /** With the longest names these take under 16 MiB, and so does the bucket that comes on top. */
  private static final int BATCH_ROOTS = 16_384;

  private final List<Contents> chain = new ArrayList<>();
  private final List<BackupIndex> indexes = new ArrayList<>();

  private Restore() {}

  /**
   * Checks every byte of a full backup and the incremental ones after it. Damage that turned up
   * half way would leave a cluster neither empty nor restored.
   */
  public static Restore of(List<Path> files, Meter meter) throws IOException {
    Restore restore = new Restore();
    for (Path file : files) {
      try (BackupReader reader = BackupReader.open(file, meter)) {
        restore.checkFollows(file, reader.preamble());
        restore.chain.add(reader.verify());
        restore.indexes.add(reader.index());
      }
    }
    if (restore.contents().end().roots().stream()
        .anyMatch(root -> root.name().equals(UNFINISHED))) {
      throw new IOException(
          files.getLast()
              + " was salvaged from an unfinished restore, and lacks objects. Use that restore's backup.");
    }
    return restore;
  }

  /** What each backup holds, in order. */
  public List<Contents> chain() {
    return List.copyOf(chain);
  }

  /** The highest number among the nodes that the last backup names as members, or 0. */
  public int highestNode() {
    return contents().preamble().members().nodes().stream().reduce(0, Math::max);
  }

  private Contents contents() {
    return chain.getLast();
  }

  /**
   * Restores the backups, or does what an earlier run has left undone.
   *
   * @return whether the database is a rehearsal, as it is unless it was promoted after such a run
   */
  public boolean into(ClientOptions cluster, Meter meter) throws IOException {
    return into(cluster, null, meter);
  }

  /** Does the same, and first shuts out the names that the original's folder has revoked. */
  public boolean into(ClientOptions cluster, @Nullable ClusterFolder original, Meter meter)
      throws IOException {
    try (AdminClient admin = AdminClient.connect(cluster).ofEitherKind().inOneDatabase()) {
      Database database = admin.database();
      Reply.Described target = admin.describe();
      if (!database.read(view -> isLoaded(view, target))) {
        RestoreMark start = RestoreMark.atStart(chain, SHARDS_PER_NODE * target.nodes().size());
        Set<String> revocations =
            new LinkedHashSet<>(revocationsFor(target, cluster.credentials()));
        revocations.addAll(NameClashes.toRevokeFrom(original, target, cluster.credentials()));
        admin.beginRestore(database.read(view -> checkTarget(view, start)), source());
        revocations.forEach(admin::revoke);
        if (database.read(view -> view.root(UNFINISHED).isEmpty())) {
          provision(admin);
        }
        Loading loading = takeOver(database, start, meter);
        leap(admin);
        loading.run(cluster.withRehearsal(true), target);
        finish(database, loading);
      }
      admin.endRestore();
      return admin.describe().rehearsal();
    }
  }

  private String source() {
    return Original.sourceOf(contents().preamble());
  }

  /**
   * Moves the commit numbers past the original's before any object gets one as its version. A
   * number that somebody kept from the original is then older than the history. The random part
   * keeps two restores of one backup apart.
   */
  private void leap(AdminClient admin) {
    long highest = Limits.HIGHEST_SKIPPED_COMMIT;
    long lowest = lowestLeap();
    if (admin.database().read(View::commitNumber) < lowest) {
      admin.skipTo(lowest + new SecureRandom().nextLong((highest - lowest) / LEAP_DIVISOR + 1));
    }
  }

  private long lowestLeap() {
    return Math.min(
        contents().header().commitNumber() + SKIPPED_COMMITS, Limits.HIGHEST_SKIPPED_COMMIT);
  }

  private void checkFollows(Path file, Preamble next) throws IOException {
    Section.Origin origin = next.origin();
    if (chain.isEmpty()) {
      if (origin.isIncremental()) {
        throw new IOException(
            "%s holds only the changes since commit %d. Name the backups that it builds on first."
                .formatted(file, origin.since()));
      }
    } else if (next.header().database() != contents().header().database()
        || origin.since() != contents().header().commitNumber()) {
      throw new IOException(
          "%s does not build on the backup named before it, which is of commit %d."
              .formatted(file, contents().header().commitNumber()));
    }
  }

  /** The backup's names mean nothing to another authority. Only a new one starts with node 1. */
  private List<String> revocationsFor(Reply.Described target, @Nullable Path credentials)
      throws IOException {
    int firstNode = Collections.min(target.nodes());
    Section.Members members = contents().preamble().members();
    if (firstNode == 1
        || !List.of("", Section.Members.authorityOf(credentials)).contains(members.authority())) {
      return List.of();
    }
    List<String> names = new ArrayList<>(contents().revoked());
    names.removeAll(target.revoked());
    List<Integer> taken = credentials == null ? List.of() : members.nodes();
    if (members.nodes().isEmpty()) {
      // An older backup names no members, and they may have had any number below a revoked one.
      int highestRevoked = ClusterFolder.nodeNumbers(names.stream()).reduce(0, Math::max);
      taken = target.nodes().stream().filter(node -> node <= highestRevoked).toList();
    }
    NameClashes.check("The backup", names, taken, highestNode(), target, credentials);
    return names;
  }

  /** Returns the commit number at which the target is empty or holds part of these backups. */
  private static long checkTarget(View view, RestoreMark start) {
    var _ = markIn(view, start);
    return view.commitNumber();
  }

  /**
   * Whether an earlier run made the last commit of this restore, and no commit has followed. The
   * leap comes after the mark is set, so it tells a mark that is gone from one that never was.
   */
  private boolean isLoaded(View view, Reply.Described target) {
    return target.source().equals(source())
        && (target.restoring()
            ? view.commitNumber() >= lowestLeap() && view.root(UNFINISHED).isEmpty()
            : view.commitNumber() == target.restoredAt());
  }

  private static RestoreMark markIn(View view, RestoreMark start) {
    OptionalLong id = view.root(UNFINISHED);
    if (id.isPresent()) {
      return start.resumedFrom(Objects.requireNonNull(view.get(id.getAsLong())));
    } else if (view.commitNumber() > 0) {
      throw new IllegalArgumentException(
          "This cluster is not empty: it has had commits. Restore into a new one, from `keelson init`.");
    }
    return start;
  }

  /** Pages come first, so that the mark cannot take an id that the backup needs. */
  private void provision(AdminClient admin) {
    List<Long> nextPages = contents().header().nextPages();
    for (int shard = 0; shard < nextPages.size(); shard++) {
      admin.provision(shard, nextPages.get(shard));
    }
  }

  private Loading takeOver(Database database, RestoreMark start, Meter meter) {
    record Taken(long id, RestoreMark mark) {}
    Taken taken =
        database.update(
            transaction -> {
              RestoreMark mark = markIn(transaction, start);
              transaction.root(UNFINISHED).ifPresent(transaction::delete);
              long id = transaction.create(mark.encode());
              ((Tx) transaction).markUnfinishedRestore(id);
              return new Taken(id, mark);
            });
    return new Loading(indexes, taken.id, taken.mark, meter);
  }

  /**
   * Sets the roots by whole buckets, as many at a time as surely fit one transaction. The mark's
   * bucket goes last, since it may have no room for the mark beside the backup's roots.
   */
  private void finish(Database database, Loading loading) {
    Map<Long, List<Section.Root>> buckets =
        new TreeMap<>(
            contents().end().roots().stream()
                .collect(Collectors.groupingBy(root -> Roots.bucketOf(root.name()))));
    List<Section.Root> last =
        Objects.requireNonNullElse(buckets.remove(Roots.bucketOf(UNFINISHED)), List.of());
    List<Section.Root> batch = new ArrayList<>();
    for (List<Section.Root> bucket : buckets.values()) {
      batch.addAll(bucket);
      if (batch.size() >= BATCH_ROOTS) {
        database.write(
            transaction -> {
              loading.checkOwnership(transaction);
              set(transaction, batch);
            });
        batch.clear();
      }
    }
    batch.addAll(last);
    database.write(
        transaction -> {
          loading.checkOwnership(transaction);
          transaction.root(UNFINISHED).ifPresent(transaction::delete);
          transaction.removeRoot(UNFINISHED);
          set(transaction, batch);
        });
  }

  private static void set(Transaction transaction, List<Section.Root> roots) {
    roots.forEach(root -> transaction.setRoot(root.name(), root.id()));
  }
}
