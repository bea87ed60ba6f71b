package dev.keelson.cli.commands.data;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.keelson.cli.commands.data.FieldWrite.Fields;
import dev.keelson.cli.commands.data.FieldWrite.Whole;
import dev.keelson.client.internal.Revert.Fate;
import dev.keelson.objects.Document;
import dev.keelson.objects.internal.merge.FieldMerge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** An object's writes since the start of a revert's span. */
final class ObjectCourse {
  final List<FieldWrite> writes = new ArrayList<>();
  private final byte @Nullable [] atStart;

  ObjectCourse(byte @Nullable [] atStart) {
    this.atStart = atStart;
  }

  /** Its value if only the writes that stand had been made. Only what the author wrote differs. */
  byte @Nullable [] reverted(byte @Nullable [] present, LongFunction<Fate> fates) {
    byte[] base = atStart;
    List<Fields> standing = new ArrayList<>();
    Set<String> ofAuthor = new HashSet<>();
    boolean isWholeOfAuthor = false;
    for (FieldWrite write : writesAsUndosLeftThem(fates)) {
      Fate fate = fates.apply(write.commit());
      boolean isAuthors = fate == Fate.TAKEN || fate == Fate.UNDONE;
      switch (write) {
        case Whole whole when fate == Fate.STANDS -> {
          base = whole.value();
          standing.clear();
        }
        case Whole _ -> isWholeOfAuthor |= isAuthors;
        case Fields fields when fate == Fate.STANDS -> standing.add(fields);
        case Fields fields when isAuthors && fields.isChange() ->
            ofAuthor.addAll(fields.values().keySet());
        case Fields _ -> {}
      }
    }
    Document wanted = FieldWrite.recordIn(base);
    for (Fields write : standing) {
      if (wanted == null || !wanted.type().equals(write.type())) {
        return present;
      }
      for (var field : write.values().entrySet()) {
        set(wanted, field.getKey(), field.getValue().orElse(null));
      }
    }
    if (wanted == null) {
      return isWholeOfAuthor ? base : present;
    }
    byte[] whole = standing.isEmpty() ? base : wanted.encode();
    Document now = FieldWrite.recordIn(present);
    if (isWholeOfAuthor && (now == null || !now.type().equals(wanted.type()))) {
      return whole;
    } else if (now == null || !now.type().equals(wanted.type())) {
      return present;
    }
    List<String> differences = FieldMerge.differences(now, wanted);
    boolean areAllAuthors = isWholeOfAuthor || ofAuthor.containsAll(differences);
    if (standing.isEmpty() && areAllAuthors) {
      return whole;
    }
    List<String> back =
        areAllAuthors ? differences : differences.stream().filter(ofAuthor::contains).toList();
    back.forEach(name -> set(now, name, wanted.fields().get(name)));
    return back.isEmpty() ? present : now.encode();
  }

  /**
   * A write that changes nothing stops no undo of an earlier one. So it stands for what the commits
   * out of force have left after it, and not for a value that they took back.
   */
  private List<FieldWrite> writesAsUndosLeftThem(LongFunction<Fate> fates) {
    List<FieldWrite> result = new ArrayList<>();
    Map<String, Optional<JsonNode>> fieldsLeft = new HashMap<>();
    Whole wholeLeft = null;
    for (FieldWrite write : writes.reversed()) {
      Fate fate = fates.apply(write.commit());
      if (!write.isChange()) {
        result.add(asLeftBy(write, fieldsLeft, wholeLeft));
        continue;
      }
      result.add(write);
      boolean isInForce = fate == Fate.STANDS || fate == Fate.TAKEN;
      switch (write) {
        case Fields fields when isInForce -> {
          fields.values().keySet().forEach(fieldsLeft::remove);
          wholeLeft = null;
        }
        case Whole _ when isInForce -> {
          fieldsLeft.clear();
          wholeLeft = null;
        }
        case Fields fields -> fields.values().forEach(fieldsLeft::putIfAbsent);
        case Whole whole -> wholeLeft = wholeLeft == null ? whole : wholeLeft;
      }
    }
    return result.reversed();
  }

  private static FieldWrite asLeftBy(
      FieldWrite unchanged, Map<String, Optional<JsonNode>> fieldsLeft, @Nullable Whole wholeLeft) {
    if (unchanged instanceof Fields fields) {
      Map<String, Optional<JsonNode>> values = new LinkedHashMap<>(fields.values());
      values.putAll(fieldsLeft);
      return new Fields(fields.commit(), fields.type(), values, false, List.of());
    }
    return wholeLeft == null
        ? unchanged
        : new Whole(unchanged.commit(), false, wholeLeft.value(), false);
  }

  /**
   * The fields that must not go from the present value to the reverted one, since that would leave
   * half of a migration. No program has declared such a record.
   */
  Set<String> tornApart(
      byte @Nullable [] present, byte @Nullable [] next, LongFunction<Fate> fates) {
    Set<String> torn = new TreeSet<>();
    Set<String> writtenLater = new HashSet<>();
    for (FieldWrite write : writes.reversed()) {
      Fate fate = fates.apply(write.commit());
      if (write instanceof Fields fields && fate == Fate.STANDS) {
        writtenLater.addAll(fields.values().keySet());
      } else if (write instanceof Fields fields
          && fate != Fate.CANCELLED
          && !Collections.disjoint(fields.reshaped(), writtenLater)) {
        Document now = FieldWrite.recordIn(present);
        Document then = FieldWrite.recordIn(next);
        if (now != null && then != null && reshapedSince(fields, now).isEmpty()) {
          torn.addAll(reshapedSince(fields, then));
        }
      }
    }
    return torn;
  }

  /** Those of the fields that a write reshaped which have another shape in this value. */
  private static List<String> reshapedSince(Fields write, Document value) {
    return write.reshaped().stream()
        .filter(
            name ->
                !FieldWrite.areOfOneKind(
                    write
                        .values()
                        .getOrDefault(name, Optional.empty())
                        .orElse(MissingNode.getInstance()),
                    value.fields().path(name)))
        .toList();
  }

  /** The reverted value, with these fields as they are now. */
  static byte[] keeping(Set<String> fields, byte[] present, byte[] next) {
    Document source = Document.decode(present);
    Document result = Document.decode(next);
    fields.forEach(name -> set(result, name, source.fields().get(name)));
    return FieldMerge.differences(source, result).isEmpty() ? present : result.encode();
  }

  private static void set(Document document, String field, @Nullable JsonNode value) {
    if (value == null) {
      document.fields().remove(field);
    } else {
      document.fields().set(field, value);
    }
  }
}
