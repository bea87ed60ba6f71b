package dev.keelson.cli.backup;

import dev.keelson.cli.deploy.PrivateFiles;
import dev.keelson.protocol.Output;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;

/** Writes a backup file, which appears under its name only once it is whole and durable. */
public final class BackupWriter implements AutoCloseable {
  private static final int BATCH_BYTES = 1 << 20;

  /** What an object counts for beside its value, so that a batch of empty ones is bounded too. */
  private static final int ITEM_BYTES = 16;

  private final Path file;
  private final Path partial;
  private final FileChannel channel;
  private final Section.Header header;
  private final List<String> revoked;
  private final Meter meter;
  private final Output encoded = new Output();
  private final List<Section.Item> batch = new ArrayList<>();
  private long batchBytes;
  private long objects;
  private long bytes;

  /** Starts a file that does not exist yet. */
  public BackupWriter(Path file, Section.Header header, List<String> revoked, Meter meter)
      throws IOException {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    this.file = file;
    this.header = header;
    this.revoked = revoked;
    this.meter = meter;
    String unique = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent()).toRealPath();
    partial = folder.resolve(file.getFileName() + "." + unique + ".partial");
    channel = PrivateFiles.newFile(partial);
    partial.toFile().deleteOnExit();
    write(ByteBuffer.wrap(Section.MAGIC.getBytes(StandardCharsets.US_ASCII)));
    write(ByteBuffer.allocate(Integer.BYTES).putInt(Section.FORMAT).flip());
    write(header);
    write(new Section.Revocations(revoked));
  }

  /** Adds an object, whose id is above all before it. */
  public void add(long id, byte[] value) {
    batch.add(new Section.Item(id, value));
    batchBytes += ITEM_BYTES + value.length;
    objects++;
    bytes += value.length;
    if (batchBytes >= BATCH_BYTES) {
      try {
        flush();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Ends the file and gives it its name. */
  public Contents finish(Map<String, Long> roots) throws IOException {
    flush();
    Section.End end =
        new Section.End(
            objects,
            bytes,
            roots.entrySet().stream()
                .map(root -> new Section.Root(root.getKey(), root.getValue()))
                .toList());
    write(end);
    channel.force(true);
    Files.move(partial, file);
    PrivateFiles.syncFolderOf(file);
    return new Contents(header, revoked, end);
  }

  /** Removes what was written, unless it was finished. */
  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(partial);
  }

  private void flush() throws IOException {
    if (!batch.isEmpty()) {
      write(new Section.Batch(batch));
      batch.clear();
      batchBytes = 0;
      meter.passed(objects, bytes);
    }
  }

  private void write(Section section) throws IOException {
    encoded.clear();
    Section.CODEC.write(section, encoded);
    CRC32C checksum = new CRC32C();
    checksum.update(encoded.array(), 0, encoded.size());
    write(
        ByteBuffer.allocate(2 * Integer.BYTES)
            .putInt(encoded.size())
            .putInt((int) checksum.getValue())
            .flip());
    write(ByteBuffer.wrap(encoded.array(), 0, encoded.size()));
  }

  private void write(ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer);
    }
  }
}
