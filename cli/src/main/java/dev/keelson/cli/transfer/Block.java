package dev.keelson.cli.transfer;

import dev.keelson.client.LimitExceededException;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.objects.Document;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Output;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.Closeable;
import java.io.IOException;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Some lines of a file, parsed and checked as far as they can be without the others. */
final class Block {
  static final long NONE = -1;
  static final String HEADER_IS_LATE = "the \"keelson\" line must come first";
  static final String FOLLOWS_END =
      "nothing may follow the \"end\" line. Import one file at a time";

  /** An id that the block defines or refers to. */
  static final class Name {
    final String text;
    final int index;

    /** Where it is defined or, until it is, where it was first referred to. */
    long line;

    /** Its place among the block's objects, or {@link #NONE} if it is not one of them. */
    long object = NONE;

    private Name(String text, int index, long line) {
      this.text = text;
      this.index = index;
      this.line = line;
    }
  }

  /** A root's line. It holds a reference, as an object does. */
  record Root(String name, long line, int reference) {}

  /**
   * An object.
   *
   * @param exportedPage the page that its id shows, which counts only in an export
   */
  record Row(
      Graph.Kind kind,
      int offset,
      int length,
      int firstReference,
      int references,
      long exportedPage) {}

  final List<Name> names = new ArrayList<>();
  final List<Row> rows = new ArrayList<>();
  final List<Root> roots = new ArrayList<>();

  /** For each reference, the index of its name. */
  final LongList references = new LongArrayList();

  final Output templates = new Output();

  /** That of the text which was read for it. */
  byte[] digest = {};

  long firstLine = NONE;
  long lastLine = NONE;
  long headerLine = NONE;
  boolean isExport;
  boolean hasEnd;

  /** The first line that has the field for a table, but no reference in it. */
  long strayMarkLine = NONE;

  private final Map<String, Name> byText = new HashMap<>();
  private final LineReader reader;
  private long nameChars;

  private Block(LineReader reader) {
    this.reader = reader;
  }

  /** Makes blocks of one chunk. An error names the first bad line. */
  static final class Parser implements Closeable {
    private final MessageDigest text = newDigest();
    private final LineReader reader;
    private Block block;

    Parser(Chunks.Chunk chunk) throws IOException {
      reader =
          new LineReader(new DigestInputStream(chunk.text(), text), chunk.firstLine(), this::refer);
      block = new Block(reader);
    }

    /** Takes lines until their objects and ids have so many bytes. At the end it has no line. */
    Block next(long bytes) throws IOException {
      block = new Block(reader);
      for (Line line;
          block.templates.size() + block.nameChars < bytes && (line = reader.next()) != null; ) {
        try {
          block.add(line);
        } catch (IllegalArgumentException | LimitExceededException e) {
          throw reader.error(String.valueOf(e.getMessage()));
        }
      }
      block.digest = text.digest();
      return block;
    }

    private long refer(String id) {
      return block.name(id).index;
    }

    @Override
    public void close() throws IOException {
      reader.close();
    }
  }

  static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private void add(Line line) {
    if (hasEnd) {
      throw reader.error(FOLLOWS_END);
    }
    lastLine = reader.lineNumber();
    firstLine = firstLine == NONE ? lastLine : firstLine;
    int offset = templates.size();
    int reference = references.size();
    switch (line) {
      case Line.Header header -> {
        if (!names.isEmpty()) {
          throw reader.error(HEADER_IS_LATE);
        }
        headerLine = lastLine;
        isExport = header.isExport();
      }
      case Line.Typed typed -> addTyped(typed.id(), typed.document());
      case Line.Plain plain when TableLines.belongToATable(plain.bytes()) ->
          addTyped(plain.id(), withNames(plain.bytes()));
      case Line.Plain plain -> {
        LineReader.checkSize(lastLine, plain.bytes().length);
        Template.write(lastLine, plain.bytes(), templates);
        define(name(plain.id()), Graph.Kind.ORDINARY, offset, reference);
      }
      case Line.Deleted gone -> {
        Template.write(lastLine, new byte[0], templates);
        define(name(gone.id()), Graph.Kind.DELETED, offset, reference);
      }
      case Line.Root root -> {
        Roots.checkName(root.name());
        // An export may have these: for alternatives, an import of 0.4.0, sessions' files and
        // copies.
        if (ReservedRoots.contains(root.name())
            && !root.name().equals(ReservedRoots.ALTERNATIVES)
            && !root.name().equals(ReservedRoots.SEALS)
            && !root.name().startsWith(ReservedRoots.COUNTERPARTS)
            && !root.name().startsWith(ReservedRoots.LOAD_NOTICE)
            && !root.name().startsWith(ReservedRoots.UNFINISHED_IMPORT)) {
          throw ReservedRoots.refusal(root.name());
        }
        references.add(name(root.id()).index);
        roots.add(new Root(root.name(), lastLine, reference));
      }
      case Line.End _ -> hasEnd = true;
    }
  }

  private void addTyped(String id, Document document) {
    int offset = templates.size();
    int reference = references.size();
    ImportJournal.checkMayCopy(document);
    if (!TableLines.normalizeMark(document) && strayMarkLine == NONE) {
      strayMarkLine = lastLine;
    }
    Template.write(lastLine, document, references::add, templates);
    Name name = name(id);
    define(name, Graph.kindOf(name.index, document), offset, reference);
  }

  /** Reads bytes as if they were a typed line, whose references hold ids of this file. */
  private Document withNames(byte[] bytes) {
    Document document = TableLines.losslessDocument(bytes);
    if (document == null) {
      throw reader.error(
          "these bytes belong to a table, but hold CBOR that Keelson cannot write, so their ids cannot be changed. Give the object as \"type\" and \"value\"");
    }
    return Document.decode(document.encode(id -> name(Long.toString(id)).index));
  }

  private void define(Name name, Graph.Kind kind, int offset, int reference) {
    if (name.object != NONE) {
      throw reader.error(NameJoin.usedTwice(name.text, name.line));
    }
    name.object = rows.size();
    name.line = lastLine;
    rows.add(
        new Row(
            kind,
            offset,
            templates.size() - offset,
            reference,
            references.size() - reference,
            pageOf(name.text)));
  }

  private Name name(String text) {
    Name name = byText.get(text);
    if (name == null) {
      name = new Name(text, names.size(), reader.lineNumber());
      names.add(name);
      nameChars += text.length();
      byText.put(text, name);
    }
    return name;
  }

  /** An object that someone has added to an export, under an id of any form, was on no page. */
  private static long pageOf(String id) {
    boolean numeric = !id.isEmpty() && id.length() < 19;
    for (int i = 0; numeric && i < id.length(); i++) {
      numeric = Character.isDigit(id.charAt(i));
    }
    return numeric ? Ids.page(Long.parseLong(id)) : 0;
  }
}
