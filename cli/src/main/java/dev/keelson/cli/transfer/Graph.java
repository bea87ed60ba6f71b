package dev.keelson.cli.transfer;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.table.TableForms;
import dev.keelson.objects.Document;
import dev.keelson.objects.WrongTypeException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/**
 * A whole file, checked and held on disk, for any number of threads. Its objects are numbered from
 * 0 in the order of their lines, and their references hold those numbers.
 *
 * @param rows for each object, where its template and its references begin, and its other facts
 * @param references the target of each reference
 * @param fingerprint the same for the same text, and for no other
 */
@SuppressWarnings("EnumOrdinal") // The ordinals live only in this run's scratch files.
record Graph(
    MemorySegment rows,
    MemorySegment references,
    MemorySegment templates,
    Map<String, Long> roots,
    boolean isExport,
    String fingerprint) {
  enum Kind {
    ORDINARY,
    /** The top node of a {@code RefSet}. */
    SET,
    /** The definition of a table. */
    TABLE,
    MEMBER,
    DELETED;

    boolean isOfATable() {
      return this == TABLE || this == MEMBER;
    }
  }

  static final int ROW_BYTES = 3 * Long.BYTES;

  // A row's facts, from the lowest bit: length, count of references, kind, and start of a page.
  private static final int COUNT_BITS = 30;
  private static final long COUNT_MASK = (1L << COUNT_BITS) - 1;
  private static final long BEGINS_PAGE = 1L << (2 * COUNT_BITS + 3);
  private static final Kind[] KINDS = Kind.values();

  /** Adds a block's row to a buffer in the machine's byte order. */
  static void putRow(
      ByteBuffer into, Block.Row row, long templatesAt, long referencesAt, boolean beginsPage) {
    into.putLong(templatesAt + row.offset()).putLong(referencesAt + row.firstReference());
    into.putLong(
        row.length()
            | ((long) row.references() << COUNT_BITS)
            | ((long) row.kind().ordinal() << (2 * COUNT_BITS))
            | (beginsPage ? BEGINS_PAGE : 0));
  }

  /** Refuses the parts of a table that an export leaves out. */
  static Kind kindOf(long object, Document document) {
    String type = document.type();
    if (type.equals(Membership.NODE)
        || type.equals(Membership.USERS)
        || (type.equals(Membership.DEFINITION) && !isAsExported(document))) {
      throw new IllegalArgumentException(
          "this "
              + type
              + " is not as an export writes it. An import builds a table's indexes itself");
    } else if (type.equals(Membership.DEFINITION)) {
      return Kind.TABLE;
    } else if (!document.fields().path(Membership.FIELD).isEmpty()) {
      return Kind.MEMBER;
    }
    return SetSorter.isRoot(object, document) ? Kind.SET : Kind.ORDINARY;
  }

  private static boolean isAsExported(Document definition) {
    try {
      TableDefinition table =
          TableForms.installed().definitions().decode(definition.encode(_ -> 1));
      return table.equals(table.detached()) && table.ready().contains(IndexSpec.MEMBERS);
    } catch (WrongTypeException e) {
      return false;
    }
  }

  /** Refuses a member of anything but a table. A member's first reference is its mark. */
  void checkMembers() {
    for (long object = 0; object < size(); object++) {
      if (kind(object) == Kind.MEMBER && kind(targets(object)[0]) != Kind.TABLE) {
        throw LineReader.error(line(object), TableLines.BAD_MARK);
      }
    }
  }

  long size() {
    return rows.byteSize() / ROW_BYTES;
  }

  Kind kind(long object) {
    return KINDS[(int) ((facts(object) & (BEGINS_PAGE - 1)) >>> (2 * COUNT_BITS))];
  }

  /** Whether an exported object was on another page than the one before it. */
  boolean beginsPage(long object) {
    return (facts(object) & BEGINS_PAGE) != 0;
  }

  long line(long object) {
    return Template.lineOf(template(object));
  }

  /** A little more than the object will take when it is stored. */
  int length(long object) {
    return templateLength(object) + (Long.BYTES - 1) * referenceCount(object);
  }

  /** The objects that this one refers to, in the order of its fields. */
  long[] targets(long object) {
    long first = rows.get(JAVA_LONG, object * ROW_BYTES + Long.BYTES);
    long[] targets = new long[referenceCount(object)];
    MemorySegment.copy(references, JAVA_LONG, first * Long.BYTES, targets, 0, targets.length);
    return targets;
  }

  /** The object's bytes, in which the function gives the id of each target. */
  byte[] bytes(long object, LongUnaryOperator ids) {
    long[] targets = targets(object);
    for (int i = 0; i < targets.length; i++) {
      targets[i] = ids.applyAsLong(targets[i]);
    }
    return Template.fill(template(object), targets);
  }

  private byte[] template(long object) {
    byte[] template = new byte[templateLength(object)];
    long offset = rows.get(JAVA_LONG, object * ROW_BYTES);
    MemorySegment.copy(templates, JAVA_BYTE, offset, template, 0, template.length);
    return template;
  }

  private int templateLength(long object) {
    return (int) (facts(object) & COUNT_MASK);
  }

  private int referenceCount(long object) {
    return (int) ((facts(object) >>> COUNT_BITS) & COUNT_MASK);
  }

  private long facts(long object) {
    return rows.get(JAVA_LONG, object * ROW_BYTES + 2 * Long.BYTES);
  }
}
