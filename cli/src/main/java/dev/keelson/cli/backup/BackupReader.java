package dev.keelson.cli.backup;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.Ids;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a backup file, and throws at the first byte that is not as it was written. */
public final class BackupReader implements AutoCloseable {
  /** The first so many bytes of a file. */
  record Prefix(Preamble preamble, Tally tally, long bytes, boolean isBegunAtNewest) {}

  private final Path file;
  private final InputStream in;
  private final FrameReader frames;
  private final Meter meter;
  private final Preamble preamble;
  private final boolean isBegunAtNewest;
  private final Tally tally = new Tally();
  private final BackupIndex index;
  private Section.@Nullable End end;

  public static BackupReader open(Path file, Meter meter) throws IOException {
    if (FileFacts.isDirectory(file)) {
      throw new IOException(file + " is a folder, not a Keelson backup");
    }
    InputStream in = Files.newInputStream(file);
    try {
      BackupReader reader = new BackupReader(file, in, meter);
      if (reader.isBegunAtNewest) {
        throw reader.damaged("it is unfinished");
      }
      return reader;
    } catch (IOException e) {
      in.close();
      throw e;
    }
  }

  /** Reads and checks a whole file. */
  public static Contents verify(Path file, Meter meter) throws IOException {
    try (BackupReader reader = open(file, meter)) {
      return reader.verify();
    }
  }

  private BackupReader(Path file, InputStream in, Meter meter) throws IOException {
    this.file = file;
    this.in = in;
    this.meter = meter;
    byte[] magic = Section.MAGIC.getBytes(StandardCharsets.US_ASCII);
    if (!Arrays.equals(in.readNBytes(magic.length), magic)) {
      throw new IOException(file + " is not a Keelson backup");
    }
    ByteBuffer version = ByteBuffer.wrap(in.readNBytes(Integer.BYTES));
    if (version.remaining() < Integer.BYTES) {
      throw Frame.endsEarly(file, magic.length);
    }
    int format = version.getInt(0) & ~Section.BEGUN_AT_NEWEST;
    isBegunAtNewest = format != version.getInt(0);
    if (format < Section.RELEASED_FORMAT || format > Section.FORMAT) {
      throw new IOException(
          "%s has backup format %d, and this version reads formats up to %d"
              .formatted(file, format, Section.FORMAT));
    }
    frames = new FrameReader(file, in, (long) magic.length + Integer.BYTES);
    index = new BackupIndex(file);
    if (!(frames.next() instanceof Section.Header first)) {
      throw damaged("it has no header");
    }
    if (format == Section.RELEASED_FORMAT) {
      preamble =
          new Preamble(
              first,
              List.of(),
              Section.Origin.UNKNOWN,
              Section.Members.UNKNOWN,
              Section.Part.WHOLE,
              Section.Past.UNKNOWN,
              Areas.NONE);
    } else if (frames.next() instanceof Section.Revocations(List<String> names)
        && frames.next() instanceof Section.Origin origin
        && (format == Section.FORMAT_2 ? Section.Members.UNKNOWN : frames.next())
            instanceof Section.Members members
        && (format <= Section.FORMAT_3 ? Section.Part.WHOLE : frames.next())
            instanceof Section.Part part
        && part.isValid()
        && (format <= Section.FORMAT_3 ? Section.Past.UNKNOWN : frames.next())
            instanceof Section.Past past
        && (format <= Section.FORMAT_4 ? new Section.Access(Areas.NONE) : frames.next())
            instanceof Section.Access(Areas areas)
        && (format <= Section.FORMAT_5 ? Section.Serials.of(areas) : frames.next())
            instanceof Section.Serials serials
        && serials.fit(areas)) {
      preamble = new Preamble(first, names, origin, members, part, past, serials.addTo(areas));
    } else {
      throw damaged("its header is incomplete");
    }
  }

  /** What can be kept of a file that was cut short, or null. It leaves the stream open. */
  static @Nullable Prefix soundPrefix(Path file, InputStream in) throws InterruptedIOException {
    Prefix prefix = null;
    try {
      BackupReader reader = new BackupReader(file, in, (_, _) -> {});
      while (reader.end == null) {
        prefix =
            new Prefix(
                reader.preamble, reader.tally, reader.frames.offset(), reader.isBegunAtNewest);
        reader.next();
      }
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException ignored) {
      // The rest is written again.
    }
    return prefix;
  }

  Path file() {
    return file;
  }

  /** That of a file which has been verified. */
  Section.End end() {
    return Objects.requireNonNull(end);
  }

  Preamble preamble() {
    return preamble;
  }

  /** Reads and checks the rest of the file. */
  Contents verify() throws IOException {
    while (end == null) {
      next();
    }
    return new Contents(preamble, end);
  }

  /** The batches that have been read. */
  BackupIndex index() {
    return index;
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
    frames.startReadingAhead();
    long offset = frames.offset();
    return switch (frames.next()) {
      case Section.Changes changes -> count(changes, offset);
      case Section.Stage stage -> {
        if (stage.number() != tally.stages() + 1 || stage.commit() <= tally.stage()) {
          throw damaged("a baseline is out of order");
        }
        tally.begin(stage);
        index.begin(offset, stage.commit());
        yield new Section.Changes(List.of(), new long[0]);
      }
      case Section.End last -> {
        if (last.objects() != tally.objects() || last.bytes() != tally.bytes()) {
          throw damaged("it holds %d objects of %d".formatted(tally.objects(), last.objects()));
        } else if (tally.stages() > 0 && tally.stage() != Section.Stage.LAST) {
          throw damaged("it ends with a baseline");
        } else if (frames.hasNext()) {
          throw damaged("something follows its end");
        }
        end = last;
        yield new Section.Changes(List.of(), new long[0]);
      }
      default -> throw damaged("it has a second header");
    };
  }

  private Section.Changes count(Section.Changes changes, long offset) throws IOException {
    List<Long> nextPages = preamble.header().nextPages();
    long lastId = 0;
    long[] ids = changes.ids();
    for (long id : ids) {
      int shard = Ids.shard(id);
      if (id <= lastId || (Ids.page(id) != Ids.page(lastId) && id < tally.nextId(shard))) {
        throw damaged("object " + id + " is out of order");
      } else if (shard >= nextPages.size()
          || Ids.pageNumber(Ids.page(id)) >= nextPages.get(shard)) {
        throw damaged("object " + id + " lies on a page that was never handed out");
      } else if (!preamble.part().holds(shard)) {
        throw damaged("object " + id + " belongs in another part");
      }
      lastId = id;
    }
    long before = tally.bytes();
    tally.add(changes);
    index.add(offset, ids, tally.bytes() - before);
    meter.passed(tally.objects(), tally.bytes());
    return changes;
  }

  private IOException damaged(String how) {
    return Frame.damaged(file, frames.offset(), how);
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
