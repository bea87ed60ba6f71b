package dev.keelson.server.node.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.DurableFiles;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The right to use a data folder: its lock, and the marker that says whose it is.
 *
 * <p>A new folder's marker is first a draft, which gets its name once the folder is furnished. A
 * crash on the way thus leaves a folder that can be told from a damaged one and from a stranger's.
 */
final class DataFolder implements Closeable {
  /** Fills a new folder. */
  interface Furnisher {
    void furnish(DataFolder folder) throws IOException;
  }

  private static final String DAMAGED = "damaged";
  private static final int NEWEST_FORMAT = FormatVersion.NEWEST.folderFormat();

  /** The first release's format. Files of this and every later one are read as they are. */
  private static final int OLDEST_FORMAT = FormatVersion.V0_1.folderFormat();

  private static final Pattern VERSION =
      Pattern.compile("keelson data folder, format (\\d{1,9})\n");
  private static final Pattern OWNER =
      Pattern.compile("node (\\d{1,10})\ndatabase (\\p{XDigit}{16})\n");

  /** Closing any channel to a file drops the process's lock on it, so we never open a second. */
  private static final Set<Path> OPEN_HERE = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final int node;
  private final DiskReads reads;
  private @Nullable FileChannel lock;
  private volatile long database;
  private volatile FormatVersion version = FormatVersion.OLDEST_WRITTEN;

  private DataFolder(DiskReads reads, Path path, int node, long database) {
    this.reads = reads;
    this.path = path;
    this.node = node;
    this.database = database;
  }

  /**
   * Locks a folder, furnishes it if it is unused, and checks that it is this node's.
   *
   * @param database the identity that it must have if it has any, or 0
   */
  static DataFolder open(DiskReads reads, Path path, int node, long database, Furnisher furnisher)
      throws IOException {
    DataFolder folder =
        new DataFolder(reads, Files.createDirectories(path).toRealPath(), node, database);
    if (!OPEN_HERE.add(folder.path)) {
      throw folder.inUse();
    }
    try {
      folder.claim(furnisher);
      return folder;
    } catch (IOException | RuntimeException e) {
      folder.close();
      throw e;
    }
  }

  static boolean isUsed(Path path) throws IOException {
    return FileFacts.exists(markerIn(path));
  }

  /** Locks a used folder, whichever node's it is, and leaves it as it is. */
  static DataFolder openStopped(Path path) throws IOException {
    if (!isUsed(path)) {
      throw new UnusableFolderException(path + " is not a Keelson data folder");
    }
    DataFolder folder = new DataFolder(DiskReads.ofStoppedNode(), path.toRealPath(), 0, 0);
    if (!OPEN_HERE.add(folder.path)) {
      throw folder.inUse();
    }
    try {
      folder.shareLock();
      folder.formatIn(folder.readMarker());
      return folder;
    } catch (IOException | RuntimeException e) {
      folder.close();
      throw e;
    }
  }

  /**
   * Moves a stopped node's files into {@link #damagedIn}, and so leaves its folder unused. The
   * store goes first and the marker last, so no node starts on what a crash leaves, and this can go
   * on.
   */
  static void setAside(Path path) throws IOException {
    DataFolder folder = new DataFolder(DiskReads.ofStoppedNode(), path.toRealPath(), 0, 0);
    if (!OPEN_HERE.add(folder.path)) {
      throw folder.inUse();
    }
    try (folder) {
      folder.takeLock();
      if (FileFacts.exists(folder.retiredNote()) || FileFacts.exists(folder.quarantineNote())) {
        throw new UnusableFolderException(path + " must not be used again");
      }
      Path aside = Files.createDirectories(damagedIn(folder.path));
      List<Path> inOrder = new ArrayList<>(DurableFiles.list(folder.path));
      inOrder.removeIf(DataFolder::mayBeInUnused);
      inOrder.sort(
          Comparator.comparing((Path entry) -> !entry.equals(folder.store()))
              .thenComparing(markerIn(folder.path)::equals));
      for (Path entry : inOrder) {
        Files.move(entry, aside.resolve(entry.getFileName()), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(aside);
        DurableFiles.sync(folder.path);
      }
    }
  }

  static Path damagedIn(Path path) {
    return path.resolve(DAMAGED);
  }

  Path path() {
    return path;
  }

  Path log() {
    return path.resolve("log");
  }

  Path history() {
    return path.resolve("history");
  }

  Path store() {
    return path.resolve("store");
  }

  /** The newest version whose formats may be written here. */
  FormatVersion version() {
    return version;
  }

  /** Older releases must refuse the folder before it holds anything that they cannot read. */
  synchronized void raiseTo(FormatVersion cluster) throws IOException {
    if (!version.includes(cluster)) {
      DurableFiles.replace(markerIn(path), marker(database, cluster));
      version = cluster;
    }
  }

  /** Ties the folder to a database for good. */
  synchronized void belongTo(long identity) throws IOException {
    if (database == 0) {
      DurableFiles.replace(markerIn(path), marker(identity, version));
      database = identity;
    } else if (database != identity) {
      throw new UnusableFolderException(
          "%s belongs to database %016x, not to %016x".formatted(path, database, identity));
    }
  }

  /** Writes the note of its retirement under a name that has no effect. */
  void prepareToRetire(long successor) throws IOException {
    if (FileFacts.isDirectory(retiredNote())) {
      throw new FileAlreadyExistsException(retiredNote().toString());
    }
    DurableFiles.replace(
        preparedNote(),
        "replaced by database %016x\n".formatted(successor).getBytes(StandardCharsets.ISO_8859_1));
  }

  /**
   * Keeps nodes from opening the folder again, and returns what they are told. Salvage still can.
   */
  UnusableFolderException retire() throws IOException {
    if (!FileFacts.isRegularFile(retiredNote())) {
      Files.move(preparedNote(), retiredNote(), StandardCopyOption.ATOMIC_MOVE);
    }
    DurableFiles.syncFolderOf(retiredNote());
    return retired();
  }

  /** Keeps nodes from opening the folder again, and has them told why. Salvage still can. */
  void quarantine(String why) throws IOException {
    DurableFiles.replace(quarantineNote(), why.getBytes(StandardCharsets.UTF_8));
  }

  private Path quarantineNote() {
    return path.resolve("quarantined");
  }

  private Path preparedNote() {
    return path.resolve("retired.prepared");
  }

  private Path retiredNote() {
    return path.resolve("retired");
  }

  private UnusableFolderException retired() {
    return new UnusableFolderException(
        path
            + " is retired: `keelson promote` has replaced its database with a restored one."
            + " No node runs on it again. `keelson salvage` can still read it");
  }

  @Override
  public void close() throws IOException {
    try {
      if (lock != null) {
        lock.close();
      }
    } finally {
      OPEN_HERE.remove(path);
    }
  }

  private void claim(Furnisher furnisher) throws IOException {
    Path draft = DurableFiles.draftOf(markerIn(path));
    if (!isUsed(path) && !FileFacts.exists(draft)) {
      checkEmpty();
    }
    if (path.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      try {
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
      } catch (FileSystemException e) { // A mount may set its files' modes itself.
        LoggerFactory.getLogger(DataFolder.class)
            .warn("Cannot make {} private to this user: {}", path, e.getReason());
      }
    }
    takeLock();
    if (FileFacts.exists(retiredNote())) {
      throw retired();
    } else if (FileFacts.exists(quarantineNote())) {
      throw new UnusableFolderException(
          path
              + " must not be used. "
              + new String(reads.readAll(quarantineNote()), StandardCharsets.UTF_8));
    } else if (isUsed(path)) {
      DurableFiles.sync(path); // The marker's name, if only the process crashed.
      checkMarker();
      return;
    }
    DurableFiles.write(draft, marker(database, version));
    DurableFiles.syncFolderOf(draft);
    emptyOut(log());
    emptyOut(store());
    furnisher.furnish(this);
    DurableFiles.sync(path);
    DurableFiles.publish(draft, markerIn(path));
    DurableFiles.syncFolderOf(path);
  }

  private void takeLock() throws IOException {
    lock = DurableFiles.open(path.resolve("lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      throw inUse();
    }
  }

  /** Keeps nodes out without writing, for the disk may be full or mounted read-only. */
  private void shareLock() throws IOException {
    if (FileFacts.exists(path.resolve("lock"))) { // A running node has made it.
      lock = DurableFiles.open(path.resolve("lock"), READ);
      if (lock.tryLock(0, Long.MAX_VALUE, true) == null) {
        throw inUse();
      }
    }
  }

  private void checkEmpty() throws IOException {
    for (Path entry : DurableFiles.list(path)) {
      if (!mayBeInUnused(entry)) {
        throw new UnusableFolderException(
            "%s is not a Keelson data folder, and holds %s. Set `data` to an empty folder"
                .formatted(path, entry.getFileName()));
      }
    }
  }

  private static boolean mayBeInUnused(Path entry) {
    return Stream.of("lock", "lost+found", DAMAGED, PeersFile.NAME).anyMatch(entry::endsWith);
  }

  /** The format that a marker names, which must be one that this version reads. */
  private int formatIn(String marker) throws IOException {
    Matcher named = VERSION.matcher(marker);
    int format = named.lookingAt() ? Integer.parseInt(named.group(1)) : OLDEST_FORMAT;
    if (format < OLDEST_FORMAT || format > NEWEST_FORMAT) {
      throw new UnusableFolderException(
          "%s has format %s, and Keelson %s reads only formats %d to %d.%s"
              .formatted(
                  path,
                  format,
                  ReleaseNumber.CURRENT,
                  OLDEST_FORMAT,
                  NEWEST_FORMAT,
                  format < OLDEST_FORMAT
                      ? ""
                      : " A node cannot go back once the upgrade is finished: run the newer release"));
    }
    return format;
  }

  private void checkMarker() throws IOException {
    String text = readMarker();
    int format = formatIn(text);
    version = version.orLater(FormatVersion.ofFolderFormat(format));
    Matcher named = VERSION.matcher(text);
    Matcher owner = OWNER.matcher(named.lookingAt() ? text.substring(named.end()) : "");
    if (!owner.matches()) {
      throw UnusableFolderException.damaged(markerIn(path), "it does not name its node");
    } else if (Long.parseLong(owner.group(1)) != node) {
      throw new UnusableFolderException(
          "%s belongs to node %s, not to node %d".formatted(path, owner.group(1), node));
    }
    long expected = database;
    database = HexFormat.fromHexDigitsToLong(owner.group(2));
    if (expected != 0) {
      belongTo(expected);
    }
    if (format < version.folderFormat()) {
      DurableFiles.replace(markerIn(path), marker(database, version));
    }
  }

  private String readMarker() throws IOException {
    return new String(reads.readAll(markerIn(path)), StandardCharsets.ISO_8859_1);
  }

  private byte[] marker(long identity, FormatVersion written) {
    return "keelson data folder, format %s\nnode %s\ndatabase %016x\n"
        .formatted(written.folderFormat(), node, identity)
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  private UnusableFolderException inUse() {
    return new UnusableFolderException(path + " is in use by a running node");
  }

  private static Path markerIn(Path path) {
    return path.resolve("keelson-node");
  }

  private static void emptyOut(Path folder) throws IOException {
    for (Path leftover : DurableFiles.list(Files.createDirectories(folder))) {
      Files.delete(leftover);
    }
  }
}
