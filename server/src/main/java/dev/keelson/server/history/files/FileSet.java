package dev.keelson.server.history.files;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The files of one stretch of history, oldest first, and the directories that say which of them has
 * a version. For the logic's thread.
 *
 * <p>A <em>directory</em> is a history file with empty values. Together the directories list
 * exactly the versions of {@code files[0, listed)}.
 */
public final class FileSet {
  /** A directory, and how many files it was made from. */
  public record Directory(HistoryFile file, int weight) {}

  /** What a checkpoint records of the directories. */
  public record Listing(int listed, List<HistoryFile.Image> directories, List<Integer> weights) {
    public static final Listing NONE = new Listing(0, List.of(), List.of());
  }

  private final List<HistoryFile> files;
  private final List<Directory> directories = new ArrayList<>();
  private int listed;

  public FileSet(List<HistoryFile> files) {
    this.files = new ArrayList<>(files);
  }

  public List<HistoryFile> files() {
    return Collections.unmodifiableList(files);
  }

  public List<Directory> directories() {
    return Collections.unmodifiableList(directories);
  }

  /** The files that no directory lists. */
  public List<HistoryFile> unlisted() {
    return files().subList(listed, files.size());
  }

  /** The files and the directories. */
  public Stream<HistoryFile> all() {
    return Stream.concat(files.stream(), directories.stream().map(Directory::file));
  }

  public long bytes() {
    return all().mapToLong(HistoryFile::bytes).sum();
  }

  /** Damage to a directory loses nothing, and does not count. */
  public boolean isDamaged() {
    return files.stream().anyMatch(HistoryFile::isDamaged);
  }

  public List<HistoryFile.Image> images() {
    return files.stream().map(HistoryFile::image).toList();
  }

  public Listing listing() {
    return new Listing(
        listed,
        directories.stream().map(each -> each.file.image()).toList(),
        directories.stream().map(Directory::weight).toList());
  }

  /** Where a search looks. Any thread may use the result. */
  public List<VersionFinder.Place> places() {
    List<HistoryFile> behind = List.copyOf(files.subList(0, listed));
    return Stream.concat(
            directories.stream().map(each -> new VersionFinder.Place(each.file, behind)),
            unlisted().stream().map(VersionFinder.Place::of))
        .toList();
  }

  public void add(HistoryFile file) {
    files.add(file);
  }

  /** Takes up the directories of a checkpoint. */
  public void restore(Listing listing, List<HistoryFile> opened) {
    for (int i = 0; i < opened.size(); i++) {
      directories.add(new Directory(opened.get(i), listing.weights.get(i)));
    }
    listed = listing.listed;
  }

  /** Takes over the files that follow. They are listed anew. */
  public void absorb(FileSet next) {
    files.addAll(next.files);
    next.dropDirectories();
    next.files.clear();
  }

  public void dropDirectories() {
    directories.forEach(each -> each.file.references().release());
    directories.clear();
    listed = 0;
  }

  /**
   * Puts one directory in place of the last few, which also lists the next files. Returns false if
   * the set has changed since it was made.
   */
  public boolean list(List<Directory> last, List<HistoryFile> next, Directory made) {
    int kept = directories.size() - last.size();
    if (kept < 0
        || !directories.subList(kept, directories.size()).equals(last)
        || Collections.indexOfSubList(files, next) != listed) {
      return false;
    }
    directories.subList(kept, directories.size()).clear();
    directories.add(made);
    listed += next.size();
    return true;
  }

  /** Puts one file in place of some listed neighbours. Returns false if they are that no longer. */
  public boolean replace(List<HistoryFile> neighbours, HistoryFile merged) {
    int at = Collections.indexOfSubList(files.subList(0, listed), neighbours);
    if (at >= 0) {
      files.subList(at, at + neighbours.size()).clear();
      files.add(at, merged);
      listed -= neighbours.size() - 1;
    }
    return at >= 0;
  }

  public void release() {
    dropDirectories();
    files.forEach(file -> file.references().release());
    files.clear();
  }
}
