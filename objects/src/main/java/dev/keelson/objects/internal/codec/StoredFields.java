package dev.keelson.objects.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.objects.internal.cbor.CborInput;
import dev.keelson.objects.internal.cbor.Loss;
import dev.keelson.objects.internal.cbor.WrongType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a record's fields in a stored map that another version of the record wrote.
 *
 * <p>Fields are read in the order of the constructor, and each first tries the next entry. Unknown
 * entries between them are stepped over. Only if a known one is out of turn is the whole map
 * surveyed, and its remaining fields are then read from their {@link Decoding#places}.
 */
final class StoredFields {
  private final RecordBinding record;
  private final List<RecordField> fields;
  private final Names<RecordField> names;

  StoredFields(RecordBinding record) {
    this.record = record;
    fields = record.fields();
    Map<String, RecordField> byName = new LinkedHashMap<>();
    fields.forEach(field -> byName.put(field.name(), field));
    names = new Names<>(byName);
  }

  /** Reads a key, and returns its field if the record has one. */
  @Nullable RecordField readKey(CborInput in) {
    return names.read(in);
  }

  /** Goes to the value of a field that is not the next entry, and says whether there is one. */
  boolean search(RecordField wanted, Decoding in) {
    if (in.places == null) {
      while (in.entriesLeft > 0 && skipStranger(in) == null) {
        if (--in.entriesLeft > 0 && in.take(wanted.key())) {
          in.entriesLeft--;
          return true;
        }
      }
      if (in.entriesLeft == 0) {
        return false; // Every entry so far was an earlier field, or none of them.
      }
      in.at = in.recordStart;
      in.places = survey(in, in.length());
      in.entriesLeft = 0;
    }
    int place = in.places[wanted.index()];
    in.at = place;
    return place != 0;
  }

  /** Goes to the end of a map whose known fields have been read. */
  void finish(Decoding in) {
    if (in.places != null) {
      in.at = in.places[fields.size()];
    }
    for (; in.entriesLeft > 0; in.entriesLeft--) {
      if (skipStranger(in) != null) {
        throw new CborInput.Irregular(); // It is there twice.
      }
    }
  }

  /** Where each field's value is, or 0, and last where the map ends. */
  private int[] survey(Decoding in, int entries) {
    int[] places = new int[fields.size() + 1];
    for (int i = 0; i < entries; i++) {
      if (skipStranger(in) instanceof RecordField field) {
        if (places[field.index()] != 0) {
          throw new CborInput.Irregular();
        }
        places[field.index()] = in.at;
        in.skip();
      }
    }
    places[fields.size()] = in.at;
    return places;
  }

  /** Steps over an entry that is none of the fields. For one that is, it reads only the key. */
  private @Nullable RecordField skipStranger(Decoding in) {
    int key = in.at;
    if (in.take(SealedBinding.TYPE_KEY)) {
      skipKind(in);
      return null;
    } else if (names.read(in) instanceof RecordField field) {
      return field;
    }
    in.hasUnknownFields = true;
    if (in.loss == null && !record.carries()) {
      in.at = key;
      in.loss = new Loss(Loss.Kind.FIELD, record.name(), in.text());
    }
    in.skip();
    return null;
  }

  private void skipKind(Decoding in) {
    JsonNode kind = in.node();
    boolean isOwn = record.name().equals(kind.textValue());
    if (!isOwn && !record.isFallback()) {
      throw WrongType.expected(record.name(), kind);
    } else if (in.loss == null && !(isOwn && in.isNamed)) {
      in.loss = new Loss(isOwn ? Loss.Kind.KIND_NAME : Loss.Kind.KIND, in.holderPlace(), kind);
    }
  }
}
