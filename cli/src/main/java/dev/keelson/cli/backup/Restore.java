package dev.keelson.cli.backup;

import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  private final AdminClient admin;
  private final Database database;
  private final Contents contents;

  private Restore(AdminClient admin, Contents contents) {
    this.admin = admin;
    this.database = admin.database();
    this.contents = contents;
  }

  /** Restores a file, given what {@link BackupReader#verify} found in it. */
  public static void run(ClientOptions cluster, Path file, Contents contents, Meter meter)
      throws IOException {
    try (AdminClient admin = AdminClient.connect(cluster);
        BackupReader reader = BackupReader.open(file, meter)) {
      new Restore(admin, contents).from(reader);
    }
  }

  private void from(BackupReader reader) {
    Reply.Described target = admin.describe();
    // An earlier run may have been killed just after its last commit.
    if (!(target.restoring() && database.read(this::isLoaded))) {
      load(reader, revocationsFor(target));
    }
    admin.endRestore();
  }

  private void load(BackupReader reader, List<String> revocations) {
    admin.beginRestore(database.read(this::checkTarget));
    revocations.forEach(admin::revoke);
    boolean resuming = database.read(this::isResuming);
    if (!resuming) {
      begin();
    }
    admin.restore(
        reader
            .batches()
            .flatMap(batch -> resuming ? missing(batch) : batch.stream())
            .map(item -> new Admin.Entry(item.id(), item.value()))
            .iterator());
    finish();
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

  private Stream<Section.Item> missing(List<Section.Item> batch) {
    long[] ids = batch.stream().mapToLong(Section.Item::id).toArray();
    List<byte @Nullable []> present = database.read(view -> view.getMany(ids));
    return IntStream.range(0, ids.length).filter(i -> present.get(i) == null).mapToObj(batch::get);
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
