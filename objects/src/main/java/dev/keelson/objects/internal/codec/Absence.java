package dev.keelson.objects.internal.codec;

import dev.keelson.objects.internal.cbor.Cbor;
import dev.keelson.objects.internal.cbor.CborInput;
import dev.keelson.objects.internal.cbor.CborOutput;
import dev.keelson.objects.internal.cbor.DocumentFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A field that an object does not have, and that was read as its default.
 *
 * @param isNull whether a plain null stands for it, as earlier releases and imports store
 */
record Absence(RecordField field, boolean isNull) {
  /** An object's bytes, with each of these fields absent again if it holds its default. */
  static byte[] restore(byte[] written, List<Absence> absences) {
    Map<String, Absence> byName = new HashMap<>();
    absences.forEach(absence -> byName.put(absence.field.name(), absence));
    CborInput in = new CborInput(written, 0);
    DocumentFormat.takeStart(in);
    in.skip();
    int mapStart = in.at;
    int entries = in.length();
    CborOutput kept = new CborOutput(written.length);
    for (int left = entries; left > 0; left--) {
      int key = in.at;
      Absence absence = byName.get(in.text());
      int value = in.at;
      in.skip();
      if (absence == null || !absence.field.isDefault(written, value, in.at)) {
        kept.put(written, key, in.at);
      } else if (absence.isNull) {
        kept.put(written, key, value);
        kept.put(Cbor.NULL);
      } else {
        entries--;
      }
    }
    byte[] fields = kept.toArray();
    CborOutput out = new CborOutput(written.length);
    out.put(written, 0, mapStart);
    out.head(Cbor.MAP, entries);
    out.put(fields, 0, fields.length);
    return out.toArray();
  }
}
