package dev.keelson.cli.transfer;

import dev.keelson.cli.CommandException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * A whole file, checked and held on disk. Its objects are numbered from 0 in the order in which
 * their ids first appear, and their references hold those numbers.
 */
@SuppressWarnings("EnumOrdinal") // The ordinals live only in this run's scratch files.
final class Graph {
  enum Kind {
    UNDEFINED,
    TYPED,
    PLAIN,
    DELETED
  }

  private enum Column {
    KIND,
    /** Where the object is defined or, until it is, where it was first referred to. */
    LINE,
    /** Where its bytes are in the spool or, until it is defined, its id. */
    OFFSET,
    LENGTH,
    FIRST_TARGET,
    TARGETS,
    /** The page that an exported object was on. */
    PAGE
  }

  private static final Kind[] KINDS = Kind.values();
  private static final int COLUMNS = Column.values().length;

  private final Names names;
  private final DiskLongs rows;
  private final DiskLongs targets;
  private final DiskLongs fileOrder;
  private final FileChannel spool;
  private final OutputStream spoolEnd;
  private final Map<String, Long> roots = new LinkedHashMap<>();
  private final LineReader reader;
  private long spoolBytes;
  private long deleted;
  private boolean isExport;

  private Graph(InputStream input, Scratch scratch) throws IOException {
    names = new Names(scratch);
    rows = scratch.longs();
    targets = scratch.longs();
    fileOrder = scratch.longs();
    spool = scratch.file();
    spoolEnd = new BufferedOutputStream(Channels.newOutputStream(spool), 1 << 16);
    reader = new LineReader(input, this::refer);
  }

  /** Reads the input to its end, or throws an error that names the first bad line. */
  static Graph read(InputStream input, Scratch scratch, Reporter reporter) throws IOException {
    Graph graph = new Graph(input, scratch);
    try (LineReader _ = graph.reader) {
      graph.readLines(reporter);
    }
    graph.spoolEnd.flush();
    graph.checkReferences();
    return graph;
  }

  private void readLines(Reporter reporter) throws IOException {
    boolean ended = false;
    for (Line line = reader.next(); line != null; line = reader.next()) {
      if (ended) {
        throw reader.error("nothing may follow the \"end\" line. Import one file at a time");
      }
      switch (line) {
        case Line.Header header -> {
          if (size() > 0) {
            throw reader.error("the \"keelson\" line must come first");
          }
          isExport = header.isExport();
        }
        case Line.Typed typed -> defineTyped(typed);
        case Line.Plain plain -> define(plain.id(), Kind.PLAIN, plain.bytes(), targets.size());
        case Line.Deleted gone -> define(gone.id(), Kind.DELETED, new byte[0], targets.size());
        case Line.Root root -> addRoot(root);
        case Line.End _ -> ended = true;
      }
      reporter.report(() -> "Checked %,d lines".formatted(reader.lineNumber()));
    }
    if (size() == 0 && !isExport) {
      throw new CommandException("The file holds no objects. Did whatever wrote it fail?");
    }
    if (isExport && !ended) {
      throw reader.error("the export is cut short here: its \"end\" line is missing");
    }
  }

  private void defineTyped(Line.Typed line) throws IOException {
    long firstTarget = targets.size();
    byte[] bytes;
    try {
      bytes =
          line.document()
              .encode(
                  target -> {
                    targets.add(target);
                    return target;
                  });
    } catch (IllegalArgumentException | LimitExceededException e) {
      throw reader.error(String.valueOf(e.getMessage()));
    }
    define(line.id(), Kind.TYPED, bytes, firstTarget);
  }

  private void define(String id, Kind kind, byte[] bytes, long firstTarget) throws IOException {
    if (bytes.length > Limits.OBJECT_BYTES) {
      throw LineReader.tooLarge(reader.lineNumber());
    }
    long object = number(id);
    if (kind(object) != Kind.UNDEFINED) {
      throw reader.error("the id \"%.80s\" is already used on line %d".formatted(id, line(object)));
    }
    set(object, Column.KIND, kind.ordinal());
    set(object, Column.FIRST_TARGET, firstTarget);
    set(object, Column.TARGETS, targets.size() - firstTarget);
    set(object, Column.PAGE, isExport ? pageOf(id) : 0);
    spool(object, bytes);
    fileOrder.add(object);
    deleted += kind == Kind.DELETED ? 1 : 0;
  }

  /** An object that someone has added to an export, under an id of any form, was on no page. */
  private static long pageOf(String id) {
    boolean numeric = !id.isEmpty() && id.length() < 19 && id.chars().allMatch(Character::isDigit);
    return numeric ? Ids.page(Long.parseLong(id)) : 0;
  }

  private void addRoot(Line.Root root) {
    try {
      Roots.checkName(root.name());
    } catch (IllegalArgumentException | LimitExceededException e) {
      throw reader.error(String.valueOf(e.getMessage()));
    }
    if (roots.put(root.name(), refer(root.id())) != null) {
      throw reader.error("the root \"" + root.name() + "\" is set twice");
    }
  }

  private long refer(String id) {
    long known = size();
    long object = number(id);
    if (object == known) {
      try {
        spool(object, id.getBytes(StandardCharsets.UTF_8));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return object;
  }

  private long number(String id) {
    long object = names.number(id);
    while (rows.size() < names.count() * COLUMNS) {
      rows.add(0);
    }
    return object;
  }

  private void spool(long object, byte[] bytes) throws IOException {
    set(object, Column.LINE, reader.lineNumber());
    set(object, Column.OFFSET, spoolBytes);
    set(object, Column.LENGTH, bytes.length);
    spoolEnd.write(bytes);
    spoolBytes += bytes.length;
  }

  private void checkReferences() {
    for (long object = 0; object < size(); object++) {
      if (kind(object) == Kind.UNDEFINED) {
        throw LineReader.error(
            line(object),
            "no line of the file has the id \"%.80s\""
                .formatted(new String(bytes(object), StandardCharsets.UTF_8)));
      }
    }
  }

  long size() {
    return names.count();
  }

  long deletedCount() {
    return deleted;
  }

  boolean isExport() {
    return isExport;
  }

  Map<String, Long> roots() {
    return Collections.unmodifiableMap(roots);
  }

  LongStream inFileOrder() {
    return LongStream.range(0, size()).map(fileOrder::get);
  }

  Kind kind(long object) {
    return KINDS[(int) get(object, Column.KIND)];
  }

  long line(long object) {
    return get(object, Column.LINE);
  }

  long exportedPage(long object) {
    return get(object, Column.PAGE);
  }

  int length(long object) {
    return (int) get(object, Column.LENGTH);
  }

  /** The objects that this one refers to, in the order of its fields. */
  long[] targets(long object) {
    long first = get(object, Column.FIRST_TARGET);
    long[] result = new long[(int) get(object, Column.TARGETS)];
    Arrays.setAll(result, i -> targets.get(first + i));
    return result;
  }

  byte[] bytes(long object) {
    ByteBuffer buffer = ByteBuffer.allocate(length(object));
    try {
      while (buffer.hasRemaining()) {
        if (spool.read(buffer, get(object, Column.OFFSET) + buffer.position()) < 0) {
          throw new EOFException("A scratch file has been cut short");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return buffer.array();
  }

  private long get(long object, Column column) {
    return rows.get(object * COLUMNS + column.ordinal());
  }

  private void set(long object, Column column, long value) {
    rows.set(object * COLUMNS + column.ordinal(), value);
  }
}
