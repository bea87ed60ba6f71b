package dev.keelson.cli.backup;

import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loads a backup into a cluster in which nothing has been committed, keeping every id.
 *
 * <p>The first commit sets the root {@link #UNFINISHED}, which names the backup. The last swaps it
 * for the real roots. In between, applications can reach nothing, and a second run recognises the
 * first one's work and adds what is missing.
 */
public final class Restore {
  /** The only root while a restore is under way, or after it was interrupted. */
  public static final String UNFINISHED = "keelson.unfinished-restore";

  private static final long CACHE_BYTES = 64 << 20;

  private final Database database;
  private final Admin admin;
  private final Contents contents;

  private Restore(Database database, Admin admin, Contents contents) {
    this.database = database;
    this.admin = admin;
    this.contents = contents;
  }

  /** Restores a file, given what {@link BackupReader#verify} found in it. */
  public static void run(ClientOptions cluster, Path file, Contents contents, Meter meter)
      throws IOException {
    try (Database database = Database.connect(cluster.withCacheBytes(CACHE_BYTES));
        Admin admin = Admin.connect(cluster);
        BackupReader reader = BackupReader.open(file, meter)) {
      new Restore(database, admin, contents).from(reader);
    }
  }

  private void from(BackupReader reader) {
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

  private void finish() {
    database.write(
        transaction -> {
          transaction.root(UNFINISHED).ifPresent(transaction::delete);
          transaction.removeRoot(UNFINISHED);
          contents.end().roots().forEach(root -> transaction.setRoot(root.name(), root.id()));
        });
  }

  private byte[] mark() {
    return "A restore of database %016x at commit %d is unfinished."
        .formatted(contents.header().database(), contents.header().commitNumber())
        .getBytes(StandardCharsets.UTF_8);
  }
}
