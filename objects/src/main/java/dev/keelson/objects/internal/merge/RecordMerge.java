package dev.keelson.objects.internal.merge;

import static dev.keelson.objects.internal.merge.FieldMerge.agree;

import dev.keelson.client.KeelsonException;
import dev.keelson.objects.Document;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.objects.internal.cbor.ForeignCbor;
import dev.keelson.objects.internal.cbor.Loss;
import dev.keelson.objects.internal.codec.FieldCoverage;
import dev.keelson.objects.internal.codec.Marks;
import dev.keelson.objects.internal.codec.ObjectCodec;
import dev.keelson.objects.internal.codec.RecordBinding;
import dev.keelson.objects.internal.codec.Written;
import dev.keelson.protocol.Limits;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Merges a session's value of an object with a colleague's, for a program that reads it as a
 * record. The results name no table.
 */
public final class RecordMerge<T> {
  private final ObjectCodec<T> codec;
  private final FieldMerge sides;
  private final IdentityHashMap<Document, Document> readings = new IdentityHashMap<>();

  /** The arguments are stored values. See {@link FieldMerge} for the sources and bases. */
  public RecordMerge(
      ObjectCodec<T> codec, List<byte[]> sources, List<byte[]> bases, byte[] mine, byte[] theirs) {
    this(codec, fieldsOf(mine), sources, bases, fieldsOf(theirs));
  }

  private RecordMerge(
      ObjectCodec<T> codec,
      Document mine,
      List<byte[]> sources,
      List<byte[]> bases,
      Document theirs) {
    this(
        codec,
        new FieldMerge(
            comparable(sources, mine.type()), comparable(bases, mine.type()), mine, theirs));
  }

  RecordMerge(ObjectCodec<T> codec, FieldMerge sides) {
    this.codec = codec;
    this.sides = sides;
    checkSameType(sides.theirs().type(), sides.mine().type());
  }

  static void checkSameType(String stored, String next) {
    if (!stored.equals(next)) {
      throw new WrongTypeException("its type is " + stored + ", and cannot become " + next);
    }
  }

  /** Refuses an object that is too large once an import has given each reference the longest id. */
  private static byte[] encode(Document merged) {
    int widest = merged.encode(id -> Long.MAX_VALUE).length;
    if (widest > Limits.OBJECT_BYTES) {
      throw Written.tooLarge(merged.type(), widest);
    }
    return merged.encode();
  }

  /** The fields of a stored object, which must hold all that its bytes do. */
  static Document fieldsOf(byte[] stored) {
    Document document = Document.decode(Marks.without(stored));
    if (ForeignCbor.firstLoss(stored) instanceof Loss loss) {
      throw new WrongTypeException(loss.explain() + ". It can be changed only as bytes");
    }
    return document;
  }

  /** None unless all are documents of this type. */
  private static List<Document> comparable(List<byte[]> bases, String type) {
    try {
      List<Document> all = bases.stream().map(RecordMerge::fieldsOf).toList();
      return all.stream().allMatch(base -> base.type().equals(type)) ? all : List.of();
    } catch (WrongTypeException unreadable) {
      return List.of();
    }
  }

  /** Takes each field from one side, and asks which only if it is a conflict. */
  public byte[] choosing(Predicate<String> keepsMine) {
    Map<String, Document> chosen = new HashMap<>();
    Function<String, Document> ask = field -> keepsMine.test(field) ? sides.mine() : sides.theirs();
    Document merged = sides.result(field -> chosen.computeIfAbsent(field, ask));
    byte[] stored = encode(merged);
    codec.decode(stored); // The constructor may refuse the combination.
    for (String field : sides.fields()) {
      Document side = sides.sideOf(field);
      if (!readAlike(merged, side != null ? side : chosen.computeIfAbsent(field, ask), field)) {
        throw new WrongTypeException(
            "the constructor of %s changes %s in this combination of fields. Build the value yourself, in resolve or modify"
                .formatted(merged.type(), field));
      }
    }
    return stored;
  }

  /**
   * Stores what the program's own merge has returned. The library merges the fields that the record
   * lacks, and a value that was taken from a side keeps that side's stored form.
   */
  public byte[] deciding(T result) {
    RecordBinding record = codec.write(result).record();
    checkSameType(sides.theirs().type(), record.name());
    Document given = Document.decode(codec.encode(result));
    Set<String> fields = sides.fields();
    record.fields().forEach(field -> fields.add(field.name()));
    return encode(
        FieldMerge.assemble(record.name(), fields, field -> sourceOf(field, record, given)));
  }

  private Document sourceOf(String field, RecordBinding record, Document given) {
    Document side = sides.sideOf(field);
    boolean isDeclared = FieldCoverage.declares(record, field);
    if (side != null && (!isDeclared || readAlike(side, given, field))) {
      return side;
    } else if (agree(sides.mine(), sides.theirs(), field)
        && (!isDeclared || readAlike(sides.theirs(), given, field))) {
      checkNotChangedByBoth(field);
      return sides.theirs();
    } else if (!seesAllOf(record, sides.mine(), field)
        || !seesAllOf(record, sides.theirs(), field)) {
      throw new WrongTypeException(
          ("the function decides the field %s, but this program does not see all that the two sides"
                  + " store in it. Use merge, and then an edit")
              .formatted(field));
    }
    return Stream.of(sides.theirs(), sides.mine())
        .filter(each -> each.fields().has(field) && readAlike(each, given, field))
        .findFirst()
        .orElseGet(() -> given.fields().has(field) ? given : asRead(given));
  }

  /** For a field in which the sides agree. A function that compares them would overlook it. */
  private void checkNotChangedByBoth(String field) {
    if (!sides.bases().isEmpty()
        && sides.bases().stream().noneMatch(base -> readAlike(base, sides.theirs(), field))) {
      throw new KeelsonException(
          ("Nothing was resolved. Both sides made the same change to the field %s, and the result"
                  + " has it only once. Use merge, which asks, or redo the edit.")
              .formatted(field));
    }
  }

  private static boolean seesAllOf(RecordBinding record, Document side, String field) {
    return FieldCoverage.seesAllOf(record, field, side.fields().path(field));
  }

  private boolean readAlike(Document one, Document other, String field) {
    return agree(asRead(one), asRead(other), field);
  }

  private Document asRead(Document stored) {
    return readings.computeIfAbsent(
        stored, unused -> Document.decode(codec.asRead(stored.encode())));
  }
}
