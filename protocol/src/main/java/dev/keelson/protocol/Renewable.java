package dev.keelson.protocol;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** What is made from a folder of {@link Credentials}, and made again when its files change. */
public final class Renewable<T> {
  /** Reads the folder, or throws to reject its files. */
  public interface Loader<T> {
    T load(Path folder) throws IOException;
  }

  private final Path folder;
  private final Loader<T> loader;
  private List<ByteBuffer> files;
  private T loaded;

  /** Why the files were last rejected, so that each reason is logged once. */
  private String rejection = "";

  public Renewable(Path folder, Loader<T> loader) throws IOException {
    this.folder = folder;
    this.loader = loader;
    files = read(folder);
    loaded = loader.load(folder);
  }

  /**
   * The newest that could be loaded. Rejected files leave the last in use, and are tried again each
   * time, since a new mode or a later date can mend them.
   */
  public synchronized T get() {
    try {
      List<ByteBuffer> now = read(folder);
      if (!now.equals(files)) {
        loaded = loader.load(folder);
        files = now;
        rejection = "";
      }
    } catch (IOException e) {
      String why = String.valueOf(e.getMessage());
      if (!why.equals(rejection)) {
        rejection = why;
        System.getLogger(Renewable.class.getName())
            .log(System.Logger.Level.WARNING, "Keeping the earlier credentials: " + why);
      }
    }
    return loaded;
  }

  /** Contents, because copying and unpacking may keep a file's size and time. */
  private static List<ByteBuffer> read(Path folder) throws IOException {
    List<ByteBuffer> contents = new ArrayList<>();
    for (String name : List.of("ca.pem", "cert.pem", "key.pem", Credentials.REVOKED_FILE)) {
      Path file = folder.resolve(name);
      contents.add(
          ByteBuffer.wrap(FileFacts.isReadable(file) ? Files.readAllBytes(file) : new byte[0]));
    }
    return contents;
  }
}
