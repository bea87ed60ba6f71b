package dev.keelson.bench.run;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.keelson.bench.load.Caches;
import dev.keelson.bench.load.Result;
import dev.keelson.bench.load.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one machine measured, as it is kept in a file.
 *
 * @param servers null except in slice 0, which asks the nodes
 */
public record SliceResult(
    int format,
    Roster roster,
    Caches caches,
    int processes,
    Step step,
    Result result,
    @Nullable ServerUse servers) {
  static final int FORMAT = 4;

  public static SliceResult read(Path file) throws IOException {
    try {
      SliceResult slice = Json.read(Files.readString(file), SliceResult.class);
      if (slice.format != FORMAT) {
        throw new IllegalArgumentException(file + " was not written by this version of bench run");
      }
      return slice;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(file + " is not a whole result file of bench run", e);
    }
  }

  public void write(Path file) throws IOException {
    Files.writeString(file, Json.write(this) + "\n");
  }

  /** The whole run, from exactly one result of each slice. */
  public static Measurement merge(List<SliceResult> slices, boolean distant) {
    SliceResult first = slices.getFirst();
    var missing = new BitSet();
    missing.set(0, first.roster.slice().count());
    ServerUse servers = null;
    for (SliceResult slice : slices) {
      int index = slice.roster.slice().index();
      if (!slice.identity().equals(first.identity())) {
        throw new IllegalArgumentException(
            "Slice " + index + " is of another run, or had other options");
      }
      if (!missing.get(index)) {
        throw new IllegalArgumentException("Slice " + index + " is given twice");
      }
      missing.clear(index);
      servers = index == 0 ? slice.servers : servers;
    }
    if (!missing.isEmpty() || servers == null) {
      throw new IllegalArgumentException(
          "The audit needs every slice's result, and these are missing: " + missing);
    }
    return new Measurement(
        first.roster.traffic().workload(),
        first.step,
        Result.merge(slices.stream().map(SliceResult::result).toList()),
        servers,
        distant);
  }

  private List<Object> identity() {
    return List.of(step, roster.ship(), roster.traffic(), roster.slice().count());
  }
}
