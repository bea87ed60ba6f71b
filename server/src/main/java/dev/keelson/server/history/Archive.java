package dev.keelson.server.history;

import dev.keelson.server.history.files.FileSet;
import dev.keelson.server.history.files.HistoryFile;
import java.util.Arrays;
import java.util.List;

/**
 * What some pinned commits need of one shard, once the history around them has gone: the versions
 * that they show and that were replaced by a later commit, the <em>base</em>. Each is there once,
 * however many pins show it. So the shard can be read at those commits if it can at the base.
 */
final class Archive {
  /** As the base: it has every object, as the copies that releases up to 0.4.0 made. */
  static final long NO_BASE = -1;

  /** The commits, in ascending order. None is after the base. */
  final long[] numbers;

  final long base;
  final FileSet files;

  /** Whether a stored checkpoint lists it. Until then nothing that it replaces may go. */
  boolean saved;

  /** Whether one with a later base shares its files. Checkpoints then list only that one. */
  boolean isRebased;

  /** How many of its files came with a later base, in this run of the node. */
  int addedFiles;

  Archive(long[] numbers, long base, List<HistoryFile> files) {
    this.numbers = numbers;
    this.base = base;
    this.files = new FileSet(files);
  }

  /** Its successor on a later base, given the versions that were replaced in between. */
  Archive rebase(long laterBase, List<HistoryFile> added) {
    isRebased = true;
    files.files().forEach(file -> file.references().retain());
    Archive next = new Archive(numbers, laterBase, files.files());
    added.forEach(next.files::add);
    next.addedFiles = addedFiles + added.size();
    return next;
  }

  boolean has(long number) {
    return Arrays.binarySearch(numbers, number) >= 0;
  }

  /** Whether one of its commits is no longer pinned. */
  boolean isOutdatedBy(Pins pins) {
    return !Arrays.stream(numbers).allMatch(pins::has);
  }

  HistoryImage.ArchiveImage image() {
    return new HistoryImage.ArchiveImage(numbers, base, files.images());
  }
}
