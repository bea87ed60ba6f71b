package dev.keelson.server.history;

import dev.keelson.protocol.Version;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.wire.PeerMessage;
import java.util.List;
import java.util.function.Consumer;

/**
 * Moves an {@link Archive} onto the last checkpoint, so that its old base can go with all the data
 * that no pin shows. It writes only the pinned versions that were replaced between the two bases,
 * and so works on a disk that has no room for a second archive.
 */
final class RebaseFetch extends Fetch {
  private final Archive archive;

  RebaseFetch(Setting setting, Want.NewerBase want, long neededBytes, Consumer<End> then) {
    super(setting, want, neededBytes, then);
    archive = want.archive();
  }

  @Override
  void begin() {
    long base = setting.history().checkpointed(shard.shard);
    shard.nextBase = base;
    copy(
        (id, number) -> new PeerMessage.Replaced(new long[] {archive.base}, base, id, number),
        () -> finish(files -> succeed(base, files)),
        this::abandonAsGone);
  }

  @Override
  boolean isWanted(Pins pins) {
    return shard.archives.contains(archive);
  }

  @Override
  boolean keeps(Version version) {
    return version.number() <= archive.numbers[archive.numbers.length - 1];
  }

  /** The archive's last pin may have ended while the last file was written. */
  private void succeed(long base, List<HistoryFile> added) {
    int index = shard.archives.indexOf(archive);
    if (index >= 0) {
      shard.archives.add(index + 1, archive.rebase(base, added));
    } else {
      added.forEach(file -> file.references().release());
    }
  }
}
