package dev.keelson.cli.backup;

import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Write;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/**
 * Loads a backup into a cluster in which nothing has been committed, keeping every id.
 *
 * <p>The cluster serves only operators from the restore's first step to its last. The first commit
 * sets the root {@link #UNFINISHED}, which names the backup, so that a second run recognises the
 * first one's work and adds what is missing. The last commit swaps it for the real roots.
 */
public final class Restore {
  /** The only root while a restore is under way, or after it was interrupted. */
  public static final String UNFINISHED = "keelson.unfinished-restore";

  private static final int CONNECTIONS_PER_NODE = 2;

  private final ClientOptions cluster;
  private final AdminClient admin;
  private final Database database;

  /** Of the last backup. */
  private final Contents contents;

  private Restore(ClientOptions cluster, AdminClient admin, Contents contents) {
    this.cluster = cluster;
    this.admin = admin;
    this.database = admin.database();
    this.contents = contents;
  }

  /** Checks every byte of a full backup and the incremental ones after it. Returns the last. */
  public static Contents verify(List<Path> files, Meter meter) throws IOException {
    Contents last = null;
    for (Path file : files) {
      Contents next = BackupReader.verify(file, meter);
      Section.Origin origin = next.preamble().origin();
      if (last == null && origin.isIncremental()) {
        throw new IOException(
            "%s holds only the changes since commit %d. Name the backups that it builds on first."
                .formatted(file, origin.since()));
      } else if (last != null
          && (next.header().database() != last.header().database()
              || origin.since() != last.header().commitNumber())) {
        throw new IOException(
            "%s does not build on the backup named before it, which is of commit %d."
                .formatted(file, last.header().commitNumber()));
      }
      last = next;
    }
    return Objects.requireNonNull(last);
  }

  /** Restores files, given what {@link #verify} found in them. */
  public static void run(ClientOptions cluster, List<Path> files, Contents contents, Meter meter)
      throws IOException {
    try (AdminClient admin = AdminClient.connect(cluster)) {
      new Restore(cluster, admin, contents).from(files, meter);
    }
  }

  private void from(List<Path> files, Meter meter) throws IOException {
    Reply.Described target = admin.describe();
    // An earlier run may have been killed just after its last commit.
    if (!(target.restoring() && database.read(this::isLoaded))) {
      List<String> revocations = revocationsFor(target);
      admin.beginRestore(database.read(this::checkTarget));
      revocations.forEach(admin::revoke);
      if (!database.read(this::isResuming)) {
        begin();
      }
      for (Path file : files) {
        try (BackupReader reader = BackupReader.open(file, meter)) {
          Workers.run(
              cluster,
              target.identity(),
              CONNECTIONS_PER_NODE * target.nodes().size(),
              reader.batches().iterator(),
              Restore::load);
        }
      }
      finish();
    }
    admin.endRestore();
  }

  /** Does nothing if a run beside this one has finished, since the objects may be in use by now. */
  private static void load(AdminClient worker, Section.Changes changes) {
    List<Write> writes = new ArrayList<>();
    changes.items().forEach(item -> writes.add(new Write(item.id(), Write.Kind.PUT, item.value())));
    Arrays.stream(changes.deleted())
        .forEach(id -> writes.add(new Write(id, Write.Kind.DELETE, new byte[0])));
    worker.loadWhile(UNFINISHED, writes);
  }

  /** Only a new authority starts with node 1, and the old one's revocations mean nothing to it. */
  private List<String> revocationsFor(Reply.Described target) {
    int firstNode = Collections.min(target.nodes());
    if (firstNode == 1) {
      return List.of();
    }
    List<String> names = new ArrayList<>(contents.revoked());
    names.removeAll(target.revoked());
    int highest = ClusterFolder.nodeNumbers(names.stream()).reduce(0, Math::max);
    if (highest >= firstNode) {
      throw new IllegalArgumentException(
          "The backup has revoked node %d, and this cluster numbers its nodes from %d. Make it again with `keelson init --first-node %d`."
              .formatted(highest, firstNode, highest + 1));
    }
    return names;
  }

  /** Returns the commit number at which the target is empty or holds part of this backup. */
  private long checkTarget(View view) {
    var _ = isResuming(view);
    return view.commitNumber();
  }

  private boolean isLoaded(View view) {
    return view.commitNumber() > 0 && view.roots().equals(roots());
  }

  private boolean isResuming(View view) {
    OptionalLong mark = view.root(UNFINISHED);
    if (mark.isEmpty() && view.commitNumber() > 0) {
      throw new IllegalArgumentException(
          "This cluster is not empty: it has had commits. Restore into a new one, from `keelson init`.");
    } else if (mark.isPresent() && !Arrays.equals(view.get(mark.getAsLong()), mark())) {
      throw new IllegalArgumentException(
          "This cluster holds part of another backup. Finish that restore, or use a new cluster.");
    }
    return mark.isPresent();
  }

  /** Pages come first, so that the mark cannot take an id that the backup needs. */
  private void begin() {
    List<Long> nextPages = contents.header().nextPages();
    for (int shard = 0; shard < nextPages.size(); shard++) {
      admin.provision(shard, nextPages.get(shard));
    }
    database.write(
        transaction -> {
          if (!isResuming(transaction)) {
            transaction.setRoot(UNFINISHED, transaction.create(mark()));
          }
        });
  }

  /** Does nothing if a run beside this one has finished, since the roots may be in use by now. */
  private void finish() {
    database.write(
        transaction -> {
          OptionalLong mark = transaction.root(UNFINISHED);
          if (mark.isPresent()) {
            transaction.delete(mark.getAsLong());
            transaction.removeRoot(UNFINISHED);
            roots().forEach(transaction::setRoot);
          }
        });
  }

  private Map<String, Long> roots() {
    return contents.end().roots().stream()
        .collect(Collectors.toMap(Section.Root::name, Section.Root::id));
  }

  private byte[] mark() {
    return "A restore of database %016x at commit %d is unfinished."
        .formatted(contents.header().database(), contents.header().commitNumber())
        .getBytes(StandardCharsets.UTF_8);
  }
}
