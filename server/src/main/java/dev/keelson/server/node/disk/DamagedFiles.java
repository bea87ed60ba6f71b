package dev.keelson.server.node.disk;

import dev.keelson.server.node.disk.io.Device;
import dev.keelson.server.node.disk.io.Space;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps the files of a damaged data folder whose node has copied everything anew. They lie inside
 * the folder, which may be a mount point, and form a folder that {@code keelson salvage} can read.
 */
public final class DamagedFiles {
  private final Disk.Settings settings;
  private final Path path;

  public DamagedFiles(Disk.Settings settings) {
    this.settings = settings;
    path = DataFolder.damagedIn(settings.folder());
  }

  public Path path() {
    return path;
  }

  public boolean areKept() throws IOException {
    return DataFolder.isUsed(path);
  }

  /** The other nodes, as the data folder last knew them. */
  public PeersFile.Peers peers() {
    return new PeersFile(settings.folder(), settings.node()).read();
  }

  /** Why the data folder's files should stay where they are. */
  public Optional<String> objection() throws IOException {
    if (areKept()) {
      return Optional.of(path + " still holds the files of an earlier repair");
    }
    Device device = new Device(settings.folder());
    long usedBytes = Space.sizeOf(settings.folder(), Set.of());
    long freeBytes = Math.min(device.usableBytes(), settings.limitBytes() - usedBytes);
    long reserveBytes = Space.leastReserve(Math.min(device.totalBytes(), settings.limitBytes()));
    return freeBytes < usedBytes + 2 * reserveBytes
        ? Optional.of("the disk has no room for a new copy beside the damaged one")
        : Optional.empty();
  }

  /** Leaves the data folder unused. Its node must have stopped. */
  public void setAside() throws IOException {
    DataFolder.setAside(settings.folder());
  }
}
