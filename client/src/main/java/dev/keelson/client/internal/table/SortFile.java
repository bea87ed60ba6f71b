package dev.keelson.client.internal.table;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.client.KeelsonException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of sorted runs, which is created for the first. Only its owner can read it, and
 * it does not outlast the program.
 */
final class SortFile implements AutoCloseable {
  private static final int LEAST_BUFFER_BYTES = 512;
  private static final int MOST_BUFFER_BYTES = 64 << 10;

  /** A key, and the number of its tree. */
  record Item(int tree, TableKey key) implements Comparable<Item> {
    @Override
    public int compareTo(Item other) {
      return tree != other.tree ? Integer.compare(tree, other.tree) : key.compareTo(other.key);
    }

    private int checksum() {
      CRC32C crc = new CRC32C();
      crc.update(key.bytes());
      return (int) crc.getValue() ^ tree;
    }
  }

  private record Run(FileChannel file, long start, long items) {}

  private final Path folder;
  private final List<Run> runs = new ArrayList<>();
  private @Nullable FileChannel channel;

  SortFile(Path folder) {
    this.folder = folder;
  }

  /** Adds a run. If that throws, the earlier ones are still there. */
  void append(Iterator<Item> sorted) throws IOException {
    if (channel == null) {
      Path path = Files.createTempFile(folder, "keelson-index-", ".tmp");
      channel = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    }
    long start = channel.position();
    long items = 0;
    var out =
        new DataOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(channel), MOST_BUFFER_BYTES));
    for (; sorted.hasNext(); items++) {
      Item item = sorted.next();
      out.writeInt(item.tree);
      out.writeInt(item.key.bytes().length);
      out.write(item.key.bytes());
      out.writeInt(item.checksum());
    }
    out.flush();
    runs.add(new Run(channel, start, items));
  }

  /** Reads the runs side by side, with buffers of about this size in all. */
  List<Iterator<Item>> runs(long bufferBytes) {
    int each =
        Math.clamp(bufferBytes / Math.max(1, runs.size()), LEAST_BUFFER_BYTES, MOST_BUFFER_BYTES);
    return runs.stream().map(run -> read(run, each)).toList();
  }

  /** Deletes the file. A later run begins another. */
  @Override
  public void close() {
    runs.clear();
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      // Nothing in it is needed.
    }
    channel = null;
  }

  private static Iterator<Item> read(Run run, int bufferBytes) {
    var in = new DataInputStream(new BufferedInputStream(new RunInput(run), bufferBytes));
    return Stream.generate(() -> readItem(in)).limit(run.items).iterator();
  }

  private static Item readItem(DataInputStream in) {
    try {
      Item item = new Item(in.readInt(), new TableKey(in.readNBytes(Math.max(0, in.readInt()))));
      if (in.readInt() != item.checksum()) {
        throw new IOException("it is damaged");
      }
      return item;
    } catch (IOException e) {
      throw new KeelsonException(
          "The temporary file with an index's keys cannot be read. Repeat the call.", e);
    }
  }

  /** The file from a run's start on, with a position of its own. */
  private static final class RunInput extends InputStream {
    private final FileChannel file;
    private long position;

    RunInput(Run run) {
      file = run.file;
      position = run.start;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = file.read(ByteBuffer.wrap(into, offset, length), position);
      position += Math.max(0, count);
      return count;
    }
  }
}
