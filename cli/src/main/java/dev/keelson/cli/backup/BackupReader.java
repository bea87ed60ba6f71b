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
  /** The first so many bytes of a file. */
  record Part(Preamble preamble, Tally tally, long bytes) {}

  private final Path file;
  private final DataInputStream in;
  private final Meter meter;
  private final Preamble preamble;
  private final Tally tally = new Tally();
  private Section.@Nullable End end;
  private long offset;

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
      return new Contents(reader.preamble, reader.end);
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
    if (format == Section.RELEASED_FORMAT) {
      preamble = new Preamble(first, List.of(), Section.Origin.UNKNOWN);
    } else if (readSection() instanceof Section.Revocations(List<String> names)
        && readSection() instanceof Section.Origin origin) {
      preamble = new Preamble(first, names, origin);
    } else {
      throw damaged("its header is incomplete");
    }
  }

  /** What can be kept of a file that was cut short, or null. It leaves the stream open. */
  static @Nullable Part wholePart(Path file, InputStream in) {
    Part part = null;
    try {
      BackupReader reader = new BackupReader(file, new DataInputStream(in), (_, _) -> {});
      while (reader.end == null) {
        part = new Part(reader.preamble, reader.tally, reader.offset);
        reader.next();
      }
    } catch (IOException ignored) {
      // The rest is written again.
    }
    return part;
  }

  Preamble preamble() {
    return preamble;
  }

  /** The objects, a batch at a time, read as they are asked for. */
  public Stream<Section.Changes> batches() {
    Supplier<Section.Changes> reading =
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
  private Section.Changes next() throws IOException {
    return switch (readSection()) {
      case Section.Header _, Section.Revocations _, Section.Origin _ ->
          throw damaged("it has a second header");
      case Section.Batch batch -> count(new Section.Changes(batch.items(), new long[0]));
      case Section.Changes changes -> count(changes);
      case Section.End last -> {
        if (last.objects() != tally.objects() || last.bytes() != tally.bytes()) {
          throw damaged("it holds %d objects of %d".formatted(tally.objects(), last.objects()));
        } else if (in.read() != -1) {
          throw damaged("something follows its end");
        }
        end = last;
        yield new Section.Changes(List.of(), new long[0]);
      }
    };
  }

  private Section.Changes count(Section.Changes changes) throws IOException {
    List<Long> nextPages = preamble.header().nextPages();
    long lastId = 0;
    for (long id : changes.ids()) {
      int shard = Ids.shard(id);
      if (id <= lastId || (Ids.page(id) != Ids.page(lastId) && id < tally.nextId(shard))) {
        throw damaged("object " + id + " is out of order");
      } else if (shard >= nextPages.size()
          || Ids.pageNumber(Ids.page(id)) >= nextPages.get(shard)) {
        throw damaged("object " + id + " lies on a page that was never handed out");
      }
      lastId = id;
    }
    tally.add(changes);
    meter.passed(tally.objects(), tally.bytes());
    return changes;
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
