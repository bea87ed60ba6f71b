package dev.keelson.objects.internal.codec;

import dev.keelson.objects.internal.cbor.Cbor;
import dev.keelson.objects.internal.cbor.CborInput;
import dev.keelson.objects.internal.cbor.CborOutput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A field that a stored record does not have, and that was read as its default.
 *
 * @param isNull whether a plain null stands for it, as earlier releases and imports store
 */
record Absence(RecordField field, boolean isNull) {
  /** A range of bytes, and what takes its place. */
  private record Edit(int from, int to, Consumer<CborOutput> replacement) {}

  /** Each as its field's index, which is inverted for a null. */
  static int[] pack(List<Absence> absences) {
    int[] packed = new int[absences.size()];
    for (int i = 0; i < packed.length; i++) {
      Absence absence = absences.get(i);
      packed[i] = absence.isNull ? ~absence.field.index() : absence.field.index();
    }
    return packed;
  }

  static List<Absence> unpack(RecordBinding record, int[] packed) {
    return IntStream.of(packed)
        .mapToObj(index -> new Absence(record.fields().get(index < 0 ? ~index : index), index < 0))
        .toList();
  }

  /**
   * An object's bytes, with each of these fields absent again if it holds its default.
   *
   * @param absences by the offsets of their records
   */
  static byte[] restore(byte[] written, Map<Integer, List<Absence>> absences) {
    List<Edit> edits = new ArrayList<>();
    absences.forEach((start, ofRecord) -> addEdits(written, start, ofRecord, edits));
    edits.sort(Comparator.comparingInt(Edit::from));
    CborOutput out = new CborOutput(written.length);
    int done = 0;
    for (Edit edit : edits) {
      out.put(written, done, edit.from);
      edit.replacement.accept(out);
      done = edit.to;
    }
    out.put(written, done, written.length);
    return out.toArray();
  }

  private static void addEdits(
      byte[] written, int start, List<Absence> absences, List<Edit> edits) {
    Map<String, Absence> byName = new HashMap<>();
    absences.forEach(absence -> byName.put(absence.field.name(), absence));
    CborInput in = new CborInput(written, start);
    int entries = in.length();
    int endOfHead = in.at;
    for (int left = entries; left > 0; left--) {
      int key = in.at;
      Absence absence = byName.get(in.text());
      int value = in.at;
      in.skip();
      if (absence == null || !absence.field.isDefault(written, value, in.at)) {
        continue;
      }
      if (absence.isNull) {
        edits.add(new Edit(value, in.at, out -> out.put(Cbor.NULL)));
      } else {
        edits.add(new Edit(key, in.at, out -> {}));
        entries--;
      }
    }
    int kept = entries;
    edits.add(new Edit(start, endOfHead, out -> out.head(Cbor.MAP, kept)));
  }
}
