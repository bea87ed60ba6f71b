package dev.keelson.server.node.disk;

import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.disk.store.ObjectStore;
import dev.keelson.server.node.disk.store.StoreLimits;
import dev.keelson.server.node.disk.wal.RecoveredLog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A stopped node's folder, open for reading whatever of it is sound. It may be a last copy, so no
 * file's contents are changed, and none is deleted. Damage to the store shows only in the reads
 * that meet it.
 */
public final class StoppedDisk implements Closeable {
  private final DataFolder folder;
  private final ObjectStore store;
  private final RecoveredLog log;
  private final HistoryFolder history;

  private StoppedDisk(DataFolder folder, ObjectStore store, Consumer<String> notes)
      throws IOException {
    this.folder = folder;
    this.store = store;
    log =
        RecoveredLog.upToDamage(
            folder.log(),
            store.cut(),
            damage ->
                notes.accept(
                    describe(damage)
                        + " The log is read up to there. What followed is LOST, unless another"
                        + " folder has it."));
    int mostOpen = StoreLimits.ofThisProcess().openTables() / 4;
    history = new HistoryFolder(folder.history(), store, HistoryLimits.DEFAULT, mostOpen);
  }

  /**
   * Returns null if the folder is too damaged to read at all.
   *
   * @param notes hears of the damage that is found at once
   */
  public static @Nullable StoppedDisk open(Path path, Consumer<String> notes) throws IOException {
    DataFolder folder = DataFolder.openStopped(path);
    ObjectStore store = null;
    try {
      store = ObjectStore.openStopped(folder.store(), StoreLimits.ofThisProcess());
      return new StoppedDisk(folder, store, notes);
    } catch (IOException e) {
      try (folder;
          var _ = store) {
        notes.accept(describe(e) + " Nothing of " + path + " can be used.");
        return null;
      }
    }
  }

  public Recovered recovered() {
    return new Recovered(store.state(), store.snapshot(), log);
  }

  public HistoryStore history() {
    return history;
  }

  @Override
  public void close() throws IOException {
    try (folder;
        store) {
      history.close();
    }
  }

  private static String describe(IOException failure) {
    String damage = failure instanceof UnusableFolderException known ? known.damage() : null;
    return Objects.requireNonNullElse(damage, failure + ".");
  }
}
