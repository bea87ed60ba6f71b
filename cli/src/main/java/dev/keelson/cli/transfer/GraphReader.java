package dev.keelson.cli.transfer;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.keelson.cli.console.CommandException;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.format.SealFormat;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Makes a {@link Graph} of a file. All cores parse its chunks and write the blocks out. The calling
 * thread only cuts the text, and tells each block in turn where it goes.
 */
final class GraphReader {
  /** What the blocks before one add up to, and the exported page of their last object. */
  private record Totals(long objects, long references, long templateBytes, long lastPage) {
    Totals with(Block block) {
      return new Totals(
          objects + block.rows.size(),
          references + block.references.size(),
          templateBytes + block.templates.size(),
          block.rows.isEmpty() ? lastPage : block.rows.getLast().exportedPage());
    }
  }

  private final Reporter reporter;
  private final FileChannel rows;
  private final FileChannel references;
  private final FileChannel templates;
  private final NameJoin names;
  private final MessageDigest digest = Block.newDigest();

  /** The reference that each root holds. */
  private final Map<String, Long> roots = new LinkedHashMap<>();

  private Totals totals = new Totals(0, 0, 0, 0);
  private long lastLine;
  private boolean isExport;
  private boolean ended;

  private GraphReader(Scratch scratch, NameJoin names, Reporter reporter) throws IOException {
    this.names = names;
    this.reporter = reporter;
    rows = scratch.file();
    references = scratch.file();
    templates = scratch.file();
  }

  /** Reads the input to its end, or throws an error that names a bad line. */
  static Graph read(InputStream input, Scratch scratch, Reporter reporter) throws IOException {
    try (NameJoin names = new NameJoin(scratch, NameJoin.TABLE_BYTES)) {
      GraphReader reader = new GraphReader(scratch, names, reporter);
      reader.readBlocks(new Chunks(input));
      MemorySegment targets = scratch.map(reader.references);
      names.resolve(targets, reporter);
      reader.roots.replaceAll((_, reference) -> targets.getAtIndex(JAVA_LONG, reference));
      Graph graph =
          new Graph(
              scratch.map(reader.rows),
              targets,
              scratch.map(reader.templates),
              reader.roots,
              reader.isExport,
              HexFormat.of().formatHex(reader.digest.digest()));
      graph.checkMembers();
      // An export by 0.7.0's command can have these, which mean nothing under other ids.
      reader.roots.keySet().removeIf(name -> name.startsWith(ReservedRoots.COUNTERPARTS));
      reader.roots.keySet().removeIf(name -> name.startsWith(ReservedRoots.LOAD_NOTICE));
      // An export by 0.5.0 has this root, which means nothing in another database.
      Long seals = reader.roots.remove(ReservedRoots.SEALS);
      if (seals != null && !SealFormat.isCopyOfOne(graph.bytes(seals, target -> target))) {
        throw LineReader.error(
            graph.line(seals),
            String.valueOf(ReservedRoots.refusal(ReservedRoots.SEALS).getMessage()));
      }
      return graph;
    }
  }

  private void readBlocks(Chunks chunks) throws IOException {
    try (Pipeline<Long> writing = Pipeline.onAllCores(this::report);
        Pipeline<Block> parsing = Pipeline.onAllCores(block -> append(block, writing))) {
      for (Chunks.Chunk next = chunks.next(); next != null; next = chunks.next()) {
        Chunks.Chunk chunk = next;
        if (chunk.isStream()) {
          parsing.drain();
          try (Block.Parser parser = new Block.Parser(chunk)) {
            for (Block block = parser.next(Chunks.BYTES);
                block.firstLine != Block.NONE;
                block = parser.next(Chunks.BYTES)) {
              append(block, writing);
            }
          }
        } else {
          parsing.submit(
              () -> {
                try (Block.Parser parser = new Block.Parser(chunk)) {
                  return parser.next(Long.MAX_VALUE);
                }
              });
        }
      }
      parsing.drain();
      writing.drain();
    }
    if (isEmpty() && !isExport) {
      throw new CommandException("The file holds no objects. Did whatever wrote it fail?");
    } else if (isExport && !ended) {
      throw LineReader.error(lastLine, "the export is cut short here: its \"end\" line is missing");
    }
  }

  private void report(long line) {
    reporter.report(() -> "Checked %,d lines".formatted(Math.max(0, line)));
  }

  private boolean isEmpty() {
    return totals.objects + totals.references == 0;
  }

  /** Checks a block against those before it, and has it written after them. */
  private void append(Block block, Pipeline<Long> writing) {
    if (ended && block.firstLine != Block.NONE) {
      throw LineReader.error(block.firstLine, Block.FOLLOWS_END);
    } else if (block.headerLine != Block.NONE) {
      if (!isEmpty()) {
        throw LineReader.error(block.headerLine, Block.HEADER_IS_LATE);
      }
      isExport = block.isExport;
    }
    if (!isExport && block.strayMarkLine != Block.NONE) {
      throw LineReader.error(block.strayMarkLine, TableLines.BAD_MARK);
    }
    for (Block.Root root : block.roots) {
      if (roots.put(root.name(), totals.references + root.reference()) != null) {
        throw LineReader.error(root.line(), "the root \"" + root.name() + "\" is set twice");
      }
    }
    ended |= block.hasEnd;
    lastLine = Math.max(lastLine, block.lastLine);
    digest.update(block.digest);
    Totals before = totals;
    totals = totals.with(block);
    writing.submit(() -> write(block, before));
  }

  /** Returns the block's last line. A reference within the block needs no join. */
  private long write(Block block, Totals before) throws IOException {
    ByteBuffer buffer = buffer(block.rows.size() * Graph.ROW_BYTES);
    long page = before.lastPage;
    for (Block.Row row : block.rows) {
      Graph.putRow(
          buffer, row, before.templateBytes, before.references, row.exportedPage() != page);
      page = row.exportedPage();
    }
    Scratch.write(rows, buffer.flip(), before.objects * Graph.ROW_BYTES);

    buffer = buffer(block.references.size() * Long.BYTES);
    for (int i = 0; i < block.references.size(); i++) {
      Block.Name name = block.names.get((int) block.references.getLong(i));
      if (name.object == Block.NONE) {
        names.refer(name.text, before.references + i, name.line);
      }
      buffer.putLong(name.object == Block.NONE ? Block.NONE : before.objects + name.object);
    }
    Scratch.write(references, buffer.flip(), before.references * Long.BYTES);

    for (Block.Name name : block.names) {
      if (name.object != Block.NONE) {
        names.define(name.text, before.objects + name.object, name.line);
      }
    }
    buffer = ByteBuffer.wrap(block.templates.array(), 0, block.templates.size());
    Scratch.write(templates, buffer, before.templateBytes);
    return block.lastLine;
  }

  private static ByteBuffer buffer(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.nativeOrder());
  }
}
