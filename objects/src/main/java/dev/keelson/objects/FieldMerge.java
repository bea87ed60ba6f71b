package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Does on the bytes what {@link Merge} would, where an object's own fields settle it: each is
 * unchanged, held exactly by the program's type, a rounded scalar, unknown or missing. That is
 * every write of a current tool, and most of those of others.
 */
final class FieldMerge {
  private final RecordBinding record;
  private final Written written;
  private final Decoding stored;

  /** By entry, where it starts and ends if it stays as stored, or else its field and 0. */
  private int[] entries = {};

  private final boolean[] present;
  private int known;
  private boolean keepsAny;

  private FieldMerge(Written written, byte[] stored) {
    this.written = written;
    this.stored = new Decoding(stored, 0, false);
    record = written.record();
    present = new boolean[record.fields().size()];
  }

  /** The next version of an object, or null if that takes a {@link Merge}. */
  static byte @Nullable [] of(Written written, byte[] stored) {
    try {
      return written.isWhole() ? new FieldMerge(written, stored).merge() : null;
    } catch (WrongTypeException | CborInput.Irregular | DeepStack.Needed e) {
      return null;
    }
  }

  private byte @Nullable [] merge() {
    if (!record.takeDocumentHead(stored) || !stored.is(Cbor.MAP)) {
      return null;
    }
    int count = stored.length();
    entries = new int[2 * count];
    for (int i = 0; i < count; i++) {
      if (!settle(i)) {
        return null;
      }
    }
    if (known == present.length) {
      return keepsAny ? join(List.of()) : written.bytes();
    }
    // With fields both missing and unknown, it may be another type.
    return known == count ? join(additions()) : null;
  }

  private boolean settle(int entry) {
    int start = stored.at;
    RecordField field = known < present.length ? record.fields().get(known) : null;
    if (field == null || !stored.take(field.key())) {
      if (stored.take(SealedBinding.TYPE_KEY)) {
        return false;
      }
      field = record.stored().readKey(stored);
    }
    boolean stays = field == null;
    if (field == null) {
      stored.skip();
    } else {
      if (present[field.index()]) {
        return false;
      }
      present[field.index()] = true;
      known++;
      int value = stored.at;
      if ((field.binding() instanceof Scalar || !skipIfSame(field))
          && (mayBeShuffled(field) || !field.skipIfExact(stored))) {
        stored.at = value;
        JsonNode before = field.binding() instanceof Scalar ? stored.node() : null;
        if (before == null || before.isContainerNode()) {
          return false;
        }
        stays = Views.identical(field.binding().view(before), writtenNode(field));
      }
    }
    keepsAny |= stays;
    entries[2 * entry] = stays || field == null ? start : field.index();
    entries[2 * entry + 1] = stays ? stored.at : 0;
    return true;
  }

  /** A set or map may be in another order than the stored one by chance, which is no change. */
  private boolean mayBeShuffled(RecordField field) {
    return written.encoding().hasUnsureOrder && !(field.binding() instanceof Scalar);
  }

  private boolean skipIfSame(RecordField field) {
    int from = written.valueStart(field);
    int to = written.end(field);
    int end = stored.at + to - from;
    boolean same =
        end <= stored.bytes.length
            && Arrays.equals(stored.bytes, stored.at, end, written.bytes(), from, to);
    if (same) {
      stored.at = end;
    }
    return same;
  }

  private JsonNode writtenNode(RecordField field) {
    return new CborInput(written.bytes(), written.valueStart(field)).node();
  }

  /** The missing fields that get an entry, by the rule of {@link Merge}. */
  private List<RecordField> additions() {
    List<RecordField> missing = record.fields().stream().filter(f -> !present[f.index()]).toList();
    return missing.stream().allMatch(this::isDefault) ? List.of() : missing;
  }

  private boolean isDefault(RecordField field) {
    Encoding none = new Encoding(0, Encoding.Tracer.NONE);
    field.writeValue(none, field.binding().whenMissing());
    return none.equalsRange(written.bytes(), written.valueStart(field), written.end(field));
  }

  private byte @Nullable [] join(List<RecordField> added) {
    int most = stored.bytes.length + written.bytes().length;
    if (most > CborOutput.ALWAYS_PORTABLE_BYTES) {
      return null;
    }
    CborOutput out = new CborOutput(most);
    out.put(record.documentHead());
    out.head(Cbor.MAP, entries.length / 2 + added.size());
    for (int i = 0; i < entries.length; i += 2) {
      if (entries[i + 1] != 0) {
        out.put(stored.bytes, entries[i], entries[i + 1]);
      } else {
        copy(record.fields().get(entries[i]), out);
      }
    }
    for (RecordField field : added) {
      if (field.hasPrimitiveForm() && isDefault(field)) {
        out.put(field.key());
        out.put(Cbor.NULL);
      } else {
        copy(field, out);
      }
    }
    return Document.stamp(out.toArray());
  }

  private void copy(RecordField field, CborOutput out) {
    out.put(field.key());
    out.put(written.bytes(), written.valueStart(field), written.end(field));
  }
}
