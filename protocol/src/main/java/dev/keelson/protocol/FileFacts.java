package dev.keelson.protocol;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.AccessMode;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/**
 * Questions about files, with three answers: yes, no, and an exception if the file system could not
 * say. The JDK's calls of these names answer no after any error, so {@code ArchitectureTest}
 * forbids them.
 */
public final class FileFacts {
  /** One of this class's questions. */
  public interface Question {
    boolean ask() throws IOException;
  }

  private FileFacts() {}

  public static boolean exists(Path path) throws IOException {
    try {
      path.getFileSystem().provider().checkAccess(path);
      return true;
    } catch (FileSystemException e) {
      requireAbsence(path, e);
      return false;
    }
  }

  /** Whether the name is taken, if only by a symbolic link that leads to nothing. */
  public static boolean isTaken(Path path) throws IOException {
    return attributes(path, LinkOption.NOFOLLOW_LINKS).isPresent();
  }

  public static boolean isDirectory(Path path) throws IOException {
    return attributes(path).filter(BasicFileAttributes::isDirectory).isPresent();
  }

  public static boolean isRegularFile(Path path, LinkOption... options) throws IOException {
    return attributes(path, options).filter(BasicFileAttributes::isRegularFile).isPresent();
  }

  public static boolean isSymbolicLink(Path path) throws IOException {
    return attributes(path, LinkOption.NOFOLLOW_LINKS)
        .filter(BasicFileAttributes::isSymbolicLink)
        .isPresent();
  }

  /** A file's length, or 0 if there is no such file. */
  public static long sizeOrZero(Path path) throws IOException {
    return attributes(path).map(BasicFileAttributes::size).orElse(0L);
  }

  /** No if there is no such file, or this user may not. */
  public static boolean isReadable(Path path) throws IOException {
    return allows(path, AccessMode.READ);
  }

  /** No if there is no such file, or this user may not. */
  public static boolean isExecutable(Path path) throws IOException {
    return allows(path, AccessMode.EXECUTE);
  }

  /** No if there is no such file, this user may not, or it is on read-only media. */
  public static boolean isWritable(Path path) throws IOException {
    try {
      return allows(path, AccessMode.WRITE);
    } catch (FileSystemException e) {
      if (Files.getFileStore(path).isReadOnly()) {
        return false;
      }
      throw e;
    }
  }

  /** For a caller that cannot throw an {@link IOException}. */
  public static boolean unchecked(Question question) {
    try {
      return question.ask();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean allows(Path path, AccessMode mode) throws IOException {
    try {
      path.getFileSystem().provider().checkAccess(path, mode);
      return true;
    } catch (AccessDeniedException e) {
      return false;
    } catch (FileSystemException e) {
      requireAbsence(path, e);
      return false;
    }
  }

  private static Optional<BasicFileAttributes> attributes(Path path, LinkOption... options)
      throws IOException {
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class, options));
    } catch (FileSystemException e) {
      requireAbsence(path, e);
      return Optional.empty();
    }
  }

  /** Nothing lies below what is no folder, but the JDK has no exception of its own for that. */
  private static void requireAbsence(Path path, FileSystemException failure) throws IOException {
    Path parent = path.getParent();
    if (!(failure instanceof NoSuchFileException) && (parent == null || isDirectory(parent))) {
      throw failure;
    }
  }
}
