package dev.keelson.cli.commands.recovery;

import dev.keelson.cli.backup.Leap;
import dev.keelson.cli.backup.Original;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.PromotedRestore;
import dev.keelson.cli.deploy.TakeOverNumbers;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.TakeOver;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The promoted restores that share an original with a rehearsal, whether or not they still run. */
final class Siblings {
  /** A source has room for the identities of this many. */
  private static final int MAX_NAMED = 500;

  private final Rivals rivals;
  private final List<ClusterFolder> folders;
  private final List<PromotedRestore> all = new ArrayList<>();

  Siblings(Rivals rivals, List<ClusterFolder> folders) throws IOException {
    this.rivals = rivals;
    this.folders = folders;
    for (ClusterFolder folder : folders) {
      all.addAll(folder.promotions());
    }
    all.addAll(rivals.asRestores());
    all.removeIf(one -> !rivals.isSibling(one.database(), one.originals()));
  }

  /** The identities of the latest. */
  private Stream<Long> databases() {
    return all.reversed().stream().map(PromotedRestore::database).distinct().limit(MAX_NAMED);
  }

  /** Those whose promotion is known to have succeeded. */
  Stream<Long> finished() {
    return databases().filter(this::isFinished);
  }

  /** Those that may still be rehearsals, since their promotion may have been interrupted. */
  List<Long> unfinished() {
    return databases().filter(database -> !isFinished(database)).toList();
  }

  private boolean isFinished(long database) {
    return all.stream().anyMatch(one -> one.database() == database && one.finished());
  }

  /** Those that were restored from a backup of this database, and so shut out its nodes. */
  List<Long> restoredFrom(long database) {
    return all.stream()
        .filter(one -> one.originals().contains(database))
        .map(PromotedRestore::database)
        .distinct()
        .toList();
  }

  /** Those that only a folder tells of. Any may be in use, with commits of its own. */
  List<Long> unreached() {
    return databases()
        .filter(database -> !rivals.accountsFor(database, isFinished(database)))
        .toList();
  }

  /**
   * Moves the rehearsal's commit numbers and new ids past theirs, and notes it in the folders as
   * the next of them.
   */
  void followWith(AdminClient rehearsal) throws IOException {
    leapIfBehind(rehearsal);
    int shards = rehearsal.describe().nextPages().size();
    for (int shard = 0; shard < shards && !all.isEmpty(); shard++) {
      long clear = nextPageIn(shard) + Limits.PAGES_SINCE_BACKUP;
      rehearsal.provision(shard, Math.min(clear, Ids.pageOf(1, 0) - 1));
    }
    var _ = rehearsal.database().history().newest(); // The gateway then knows the new pages.
    note(rehearsal.describe(), folders);
  }

  /** Its restore leapt only past what was known then. */
  private void leapIfBehind(AdminClient rehearsal) throws IOException {
    long own = rehearsal.describe().restoredAt();
    long noted = all.stream().mapToLong(PromotedRestore::restoredAt).reduce(0, Math::max);
    long seen =
        rivals.reached().stream().mapToLong(node -> node.log().commitNumber()).reduce(0, Math::max);
    long resumedAt = TakeOverNumbers.highestBeside(rehearsal.describe().identity(), folders);
    seen = resumedAt == 0 ? seen : Math.max(seen, resumedAt + TakeOver.FEWEST_SKIPPED);
    if ((noted > 0 && !Leap.isPast(own, noted)) || (own > 0 && own <= seen)) {
      long known = Math.max(Math.max(noted, seen), rehearsal.database().history().newest());
      try {
        rehearsal.skipForPromotion(Leap.past(known, new SecureRandom()));
      } catch (KeelsonException | IllegalArgumentException e) {
        throw new CommandException(
            ("Nothing was retired or promoted, since the rehearsal could not move its commit numbers"
                    + " past those of the databases that it replaces: %s. If an earlier release"
                    + " restored it, upgrade it and run `keelson upgrade finish --rehearsal`.")
                .formatted(e.getMessage()));
      }
    }
  }

  /** Notes a restore's promotion in the folders, as finished unless it is still a rehearsal. */
  static void note(Reply.Described restore, List<ClusterFolder> folders) throws IOException {
    for (ClusterFolder folder : folders) {
      folder.notePromotion(
          new PromotedRestore(
              restore.identity(),
              Original.databasesIn(restore.source()),
              restore.nextPages(),
              restore.restoredAt(),
              !restore.rehearsal()));
    }
  }

  private long nextPageIn(int shard) {
    return all.stream()
        .filter(one -> shard < one.nextPages().size())
        .mapToLong(one -> one.nextPages().get(shard))
        .reduce(0, Math::max);
  }
}
