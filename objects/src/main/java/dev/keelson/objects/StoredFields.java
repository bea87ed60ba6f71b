package dev.keelson.objects;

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
  private final Literal ownName;

  StoredFields(RecordBinding record) {
    this.record = record;
    fields = record.fields();
    Map<String, RecordField> byName = new LinkedHashMap<>();
    fields.forEach(field -> byName.put(field.name(), field));
    names = new Names<>(byName);
    ownName = Literal.of(record.name());
  }

  /** Reads a key, and returns its field if the record has one. */
  @Nullable RecordField readKey(Decoding in) {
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
      int next = in.at;
      in.at = in.recordStart;
      int entries = in.length();
      if (in.entriesLeft == 0 && entries <= wanted.index()) {
        in.at = next;
        return false; // An older version, which has the first fields and no others.
      }
      in.places = survey(in, entries);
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
    boolean hasStrangers = false;
    for (int i = 0; i < entries; i++) {
      int start = in.at;
      RecordField field = skipStranger(in);
      if (field == null) {
        int end = in.at;
        in.at = start;
        hasStrangers |= !in.take(SealedBinding.TYPE_KEY);
        in.at = end;
      } else if (places[field.index()] != 0) {
        throw new CborInput.Irregular();
      } else {
        places[field.index()] = in.at;
        in.skip();
      }
    }
    places[fields.size()] = in.at;
    if (hasStrangers && mayBeAnotherType(places)) {
      check(in);
    }
    return places;
  }

  private boolean mayBeAnotherType(int[] places) {
    boolean anyInCommon = false;
    for (RecordField field : fields) {
      if (places[field.index()] != 0) {
        anyInCommon = true;
      } else if (field.lookalike() != null) {
        return true;
      }
    }
    return !anyInCommon;
  }

  /** Steps over an entry that is none of the fields. For one that is, it reads only the key. */
  private @Nullable RecordField skipStranger(Decoding in) {
    if (in.take(SealedBinding.TYPE_KEY)) {
      if (in.take(ownName)) {
        return null;
      } else if (!record.isFallback()) {
        check(in);
      }
    } else if (names.read(in) instanceof RecordField field) {
      return field;
    }
    in.skip();
    in.unknowns++;
    return null;
  }

  private void check(Decoding in) {
    int next = in.at;
    in.at = in.recordStart;
    record.checkIsVersion(in.node());
    in.at = next;
  }
}
