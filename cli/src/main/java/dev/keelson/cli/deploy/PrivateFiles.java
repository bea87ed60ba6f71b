package dev.keelson.cli.deploy;

import dev.keelson.protocol.FileFacts;
import dev.keelson.server.node.disk.io.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.AclEntry;
import java.nio.file.attribute.AclEntryFlag;
import java.nio.file.attribute.AclEntryPermission;
import java.nio.file.attribute.AclEntryType;
import java.nio.file.attribute.AclFileAttributeView;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Creates files and folders that only their owner can read, before anything is put in them: by
 * POSIX modes, or else by an access control list. A file system with neither protects nothing. What
 * is written or made here is on the disk when the call returns.
 */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Creates a folder that does not exist yet, and any missing parents. */
  public static Path newFolder(Path folder) throws IOException {
    createParents(folder.toAbsolutePath());
    Files.createDirectory(folder, modes(folder, "rwx------"));
    restrictAcl(folder, EnumSet.of(AclEntryFlag.DIRECTORY_INHERIT, AclEntryFlag.FILE_INHERIT));
    syncFolderOf(folder);
    return folder;
  }

  private static void createParents(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent != null && !FileFacts.isDirectory(parent)) {
      createParents(parent);
      Files.createDirectories(parent);
      syncFolderOf(parent);
    }
  }

  /** Opens a file that does not exist yet. */
  public static FileChannel newFile(Path file) throws IOException {
    FileChannel channel =
        FileChannel.open(
            file,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            modes(file, "rw-------"));
    try {
      restrictAcl(file, EnumSet.noneOf(AclEntryFlag.class));
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /**
   * Whether a file has the owner and the access of one that {@link #newFile} makes beside it. That
   * is also the best to be had on a mount that sets them itself.
   */
  public static boolean isPrivate(Path file) throws IOException {
    Path model = file.resolveSibling("." + UUID.randomUUID());
    newFile(model).close();
    try {
      return accessTo(file).equals(accessTo(model));
    } finally {
      Files.delete(model);
    }
  }

  private static Map<String, Object> accessTo(Path file) throws IOException {
    if (hasModes(file)) {
      return Files.readAttributes(file, "posix:owner,permissions", LinkOption.NOFOLLOW_LINKS);
    }
    return hasAcl(file) ? Files.readAttributes(file, "acl:*", LinkOption.NOFOLLOW_LINKS) : Map.of();
  }

  private static boolean hasAcl(Path path) throws IOException {
    return Files.getFileStore(path).supportsFileAttributeView("acl");
  }

  private static FileAttribute<?>[] modes(Path path, String modes) {
    return hasModes(path)
        ? new FileAttribute<?>[] {
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(modes))
        }
        : new FileAttribute<?>[0];
  }

  private static boolean hasModes(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }

  private static void restrictAcl(Path path, Set<AclEntryFlag> flags) throws IOException {
    if (!hasModes(path) && hasAcl(path)) {
      AclFileAttributeView view = Files.getFileAttributeView(path, AclFileAttributeView.class);
      view.setAcl(
          List.of(
              AclEntry.newBuilder()
                  .setType(AclEntryType.ALLOW)
                  .setPrincipal(view.getOwner())
                  .setPermissions(EnumSet.allOf(AclEntryPermission.class))
                  .setFlags(flags)
                  .build()));
    }
  }

  static void write(Path file, byte[] bytes) throws IOException {
    newFile(file).close();
    Files.write(file, bytes, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    syncFolderOf(file);
  }

  /** Replaces a file in one step. It keeps its owner and modes, since a service may read it. */
  public static void replace(Path file, byte[] bytes) throws IOException {
    Path target = file.toRealPath();
    Path next = target.resolveSibling("." + UUID.randomUUID());
    try {
      write(next, bytes);
      if (hasModes(target)) {
        PosixFileAttributes old = Files.readAttributes(target, PosixFileAttributes.class);
        Files.setAttribute(next, "posix:group", old.group());
        Files.setOwner(next, old.owner());
        Files.setPosixFilePermissions(next, old.permissions());
      }
      syncFolderOf(Files.move(next, target, StandardCopyOption.ATOMIC_MOVE));
    } finally {
      Files.deleteIfExists(next);
    }
  }

  /** Adds lines to a file, which it creates if need be. A torn last line does not swallow them. */
  static void append(Path file, List<String> lines) throws IOException {
    if (!FileFacts.exists(file)) {
      newFile(file).close();
    }
    byte[] before = Files.readAllBytes(file);
    String start = before.length == 0 || before[before.length - 1] == '\n' ? "" : "\n";
    String text =
        lines.stream().map(line -> line + "\n").collect(Collectors.joining("", start, ""));
    Files.writeString(file, text, StandardOpenOption.APPEND, StandardOpenOption.SYNC);
    syncFolderOf(file);
  }

  public static void write(Path file, String text) throws IOException {
    write(file, text.getBytes(StandardCharsets.UTF_8));
  }

  /** Makes the creation, renaming or deletion of this file durable. */
  public static void syncFolderOf(Path file) throws IOException {
    DurableFiles.syncFolderOf(file);
  }
}
