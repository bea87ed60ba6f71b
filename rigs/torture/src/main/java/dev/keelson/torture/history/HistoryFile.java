package dev.keelson.torture.history;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Output;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One process's events. Each is handed to the operating system before {@link #add} returns, so the
 * file outlives a kill -9 of its writer, though not a power cut of the writer's machine.
 */
public final class HistoryFile implements AutoCloseable {
  /** Earlier formats lack some kinds of event, and are read in the same way. */
  static final int FORMAT = 9;

  private static final String SUFFIX = ".history";
  static final Codec<Event> CODEC = Codec.of(Event.class);

  private final FileOutputStream file;
  private final Clock clock;

  /** Starts the history of a client whose name no other process has. */
  public HistoryFile(Path folder, String client, Clock clock) throws IOException {
    Files.createDirectories(folder);
    this.file = new FileOutputStream(Files.createFile(folder.resolve(client + SUFFIX)).toFile());
    this.clock = clock;
    add(new Event.Opened(FORMAT, client, clock.shiftMicros()));
  }

  public Clock clock() {
    return clock;
  }

  /** The time on this history's clock. */
  public long now() {
    return clock.micros();
  }

  public void add(Event event) {
    Output frame = new Output();
    CODEC.writeFrame(event, frame);
    synchronized (this) {
      try {
        file.write(frame.array(), 0, frame.size());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }

  /** The history files in or under these folders, each once. */
  public static List<Path> find(List<Path> folders) throws IOException {
    Set<Path> found = new TreeSet<>();
    for (Path folder : folders) {
      try (Stream<Path> files = Files.walk(folder.toRealPath())) {
        files.filter(file -> file.toString().endsWith(SUFFIX)).forEach(found::add);
      }
    }
    return List.copyOf(found);
  }

  /** Passes on a file's events, leaving out a last one that its writer did not finish. */
  public static void read(Path path, Consumer<Event> reader) throws IOException {
    try (var in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(path), 1 << 20))) {
      for (boolean first = true; ; first = false) {
        Event event = next(in);
        if (event == null) {
          return;
        }
        if (first
            && !(event instanceof Event.Opened opened
                && opened.format() >= 1
                && opened.format() <= FORMAT)) {
          throw new MalformedException("it does not begin as formats 1 to " + FORMAT + " do");
        }
        reader.accept(event);
      }
    } catch (MalformedException e) {
      throw new IOException(path + " is not a readable history: " + e.getMessage(), e);
    }
  }

  private static @Nullable Event next(DataInputStream in) throws IOException {
    try {
      int length = in.readInt();
      if (length <= 0 || length > Limits.FRAME_BYTES) {
        throw new MalformedException("an entry claims " + length + " bytes");
      }
      byte[] frame = new byte[length];
      in.readFully(frame);
      return CODEC.decode(frame);
    } catch (EOFException end) {
      return null;
    }
  }
}
