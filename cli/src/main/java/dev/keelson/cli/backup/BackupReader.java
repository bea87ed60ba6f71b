package dev.keelson.cli.backup;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads a backup file, and throws at the first byte that is not as it was written. */
public final class BackupReader implements AutoCloseable {
  private final Path file;
  private final DataInputStream in;
  private final Meter meter;
  private final Section.Header header;
  private final List<String> revoked;
  private Section.@Nullable End end;
  private long offset;
  private long lastId;
  private long objects;
  private long bytes;

  public static BackupReader open(Path file, Meter meter) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder, not a Keelson backup");
    }
    InputStream in = Files.newInputStream(file);
    try {
      return new BackupReader(file, new DataInputStream(in), meter);
    } catch (IOException e) {
      in.close();
      throw e;
    }
  }

  /** Reads and checks a whole file. */
  public static Contents verify(Path file, Meter meter) throws IOException {
    try (BackupReader reader = open(file, meter)) {
      while (reader.end == null) {
        reader.next();
      }
      return new Contents(reader.header, reader.revoked, reader.end);
    }
  }

  private BackupReader(Path file, DataInputStream in, Meter meter) throws IOException {
    this.file = file;
    this.in = in;
    this.meter = meter;
    byte[] magic = Section.MAGIC.getBytes(StandardCharsets.US_ASCII);
    if (!Arrays.equals(in.readNBytes(magic.length), magic)) {
      throw new IOException(file + " is not a Keelson backup");
    }
    offset = magic.length;
    int format = readInt();
    if (format != Section.FORMAT && format != Section.RELEASED_FORMAT) {
      throw new IOException(
          "%s has backup format %d, and this version reads formats up to %d"
              .formatted(file, format, Section.FORMAT));
    }
    offset += Integer.BYTES;
    if (!(readSection() instanceof Section.Header first)) {
      throw damaged("it has no header");
    }
    header = first;
    if (format == Section.RELEASED_FORMAT) {
      revoked = List.of();
    } else if (readSection() instanceof Section.Revocations(List<String> names)) {
      revoked = names;
    } else {
      throw damaged("its list of revoked names is missing");
    }
  }

  /** The objects, a batch at a time, read as they are asked for. */
  public Stream<List<Section.Item>> batches() {
    Supplier<List<Section.Item>> reading =
        () -> {
          try {
            return next();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    return Stream.generate(reading).takeWhile(_ -> end == null);
  }

  /** Reads one section, and returns its objects. */
  private List<Section.Item> next() throws IOException {
    return switch (readSection()) {
      case Section.Header _, Section.Revocations _ -> throw damaged("it has a second header");
      case Section.Batch(List<Section.Item> items) -> {
        for (Section.Item item : items) {
          count(item);
        }
        meter.passed(objects, bytes);
        yield items;
      }
      case Section.End last -> {
        if (last.objects() != objects || last.bytes() != bytes) {
          throw damaged("it holds %d objects of %d".formatted(objects, last.objects()));
        } else if (in.read() != -1) {
          throw damaged("something follows its end");
        }
        end = last;
        yield List.of();
      }
    };
  }

  private void count(Section.Item item) throws IOException {
    int shard = Ids.shard(item.id());
    if (item.id() <= lastId) {
      throw damaged("object " + item.id() + " is out of order");
    } else if (shard >= header.nextPages().size()
        || Ids.pageNumber(Ids.page(item.id())) >= header.nextPages().get(shard)) {
      throw damaged("object " + item.id() + " lies on a page that was never handed out");
    }
    lastId = item.id();
    objects++;
    bytes += item.value().length;
  }

  private Section readSection() throws IOException {
    int length = readInt();
    int expected = readInt();
    if (length < 0 || length > Limits.FRAME_BYTES) {
      throw damaged("a section has an impossible length");
    }
    byte[] body = in.readNBytes(length);
    if (body.length < length) {
      throw damaged("it ends early");
    }
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    if ((int) checksum.getValue() != expected) {
      throw damaged("a checksum does not match");
    }
    try {
      Section section = Section.CODEC.decode(body);
      offset += 2L * Integer.BYTES + length;
      return section;
    } catch (MalformedException e) {
      throw damaged(String.valueOf(e.getMessage()));
    }
  }

  private int readInt() throws IOException {
    try {
      return in.readInt();
    } catch (EOFException e) {
      throw damaged("it ends early");
    }
  }

  private IOException damaged(String how) {
    return new IOException("%s is damaged after byte %d: %s".formatted(file, offset, how));
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
