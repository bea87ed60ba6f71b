package dev.keelson.records;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/** Encoding and decoding alone, with no database. */
final class CodecTimings {
  private static final int ROUNDS = 400;
  private static final int ROUND_BYTES = 40_000;

  private CodecTimings() {}

  static <T> void run(Specimen<T> specimen) {
    Map<String, Codec<T>> codecs = new LinkedHashMap<>();
    codecs.put("floor", specimen.floor());
    codecs.put("Keelson", Libraries.keelson(specimen.type()));
    codecs.put("Fory", Libraries.fory(specimen.type(), false));
    codecs.put("Fory, compatible", Libraries.fory(specimen.type(), true));
    codecs.put("Kryo", Libraries.kryo(specimen.type()));

    List<T> values = specimen.values(ROUND_BYTES);
    List<IntToDoubleFunction> contestants = new ArrayList<>();
    List<Double> sizes = new ArrayList<>();
    for (Codec<T> codec : codecs.values()) {
      byte[][] stored = values.stream().map(codec::encode).toArray(byte[][]::new);
      if (!List.of(stored).stream().map(codec::decode).toList().equals(values)) {
        throw new IllegalStateException(codec + " does not give back what it was given");
      }
      sizes.add(List.of(stored).stream().mapToInt(bytes -> bytes.length).average().orElseThrow());
      contestants.add(round -> Race.warm(stored.length, i -> codec.encode(values.get(i))));
      contestants.add(round -> Race.warm(stored.length, i -> codec.decode(stored[i])));
    }
    double[] nanos = Race.medians(ROUNDS, contestants.toArray(IntToDoubleFunction[]::new));
    int i = 0;
    for (String name : codecs.keySet()) {
      System.out.printf(
          "%-11s %-17s %,9.0f bytes   encode %,10.0f ns %5.1fx   decode %,10.0f ns %5.1fx%n",
          specimen.name(),
          name,
          sizes.get(i),
          nanos[2 * i],
          nanos[2 * i] / nanos[0],
          nanos[2 * i + 1],
          nanos[2 * i + 1] / nanos[1]);
      i++;
    }
  }
}
