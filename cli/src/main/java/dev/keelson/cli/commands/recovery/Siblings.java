package dev.keelson.cli.commands.recovery;

import dev.keelson.cli.backup.Original;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.PromotedRestore;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import java.io.IOException;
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
  Stream<Long> databases() {
    return all.reversed().stream().map(PromotedRestore::database).distinct().limit(MAX_NAMED);
  }

  /** Those that only a folder tells of. Any may be in use, with commits of its own. */
  List<Long> unreached() {
    return databases().filter(database -> !rivals.accountsFor(database)).toList();
  }

  /** Moves the rehearsal's new ids past theirs, and notes it in the folders as the next of them. */
  void followWith(AdminClient rehearsal) throws IOException {
    int shards = rehearsal.describe().nextPages().size();
    for (int shard = 0; shard < shards && !all.isEmpty(); shard++) {
      long clear = nextPageIn(shard) + Limits.PAGES_SINCE_BACKUP;
      rehearsal.provision(shard, Math.min(clear, Ids.pageOf(1, 0) - 1));
    }
    var _ = rehearsal.database().history().newest(); // The gateway then knows the new pages.
    Reply.Described own = rehearsal.describe();
    for (ClusterFolder folder : folders) {
      folder.notePromotion(
          new PromotedRestore(own.identity(), Original.databasesIn(own.source()), own.nextPages()));
    }
  }

  private long nextPageIn(int shard) {
    return all.stream()
        .filter(one -> shard < one.nextPages().size())
        .mapToLong(one -> one.nextPages().get(shard))
        .reduce(0, Math::max);
  }
}
