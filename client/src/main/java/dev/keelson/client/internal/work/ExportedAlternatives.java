package dev.keelson.client.internal.work;

import dev.keelson.client.View;
import dev.keelson.client.internal.work.Alternatives.Directory;
import dev.keelson.client.internal.work.Alternatives.Named;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Output;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;

/** Alternatives as an export reads them, and as an import stores them. */
public final class ExportedAlternatives {
  private static final Codec<Directory> DIRECTORY = Codec.of(Directory.class);

  /** One alternative, and the objects that hold it. */
  public record Found(String name, String writer, long head, List<Long> pieces) {
    /** Empty if it is damaged, or of a later format. */
    public Optional<List<Step.Edit>> edits(View view) {
      Map<Long, Step.Edit> edits = new LinkedHashMap<>();
      try {
        readerInto(name, edits).read(view, pieces.stream().mapToLong(id -> id).toArray());
        return Optional.of(List.copyOf(edits.values()));
      } catch (StepReader.UnreadableException unreadable) {
        return Optional.empty();
      }
    }
  }

  private ExportedAlternatives() {}

  /** Those that a stored directory leads to. */
  public static List<Found> in(View view, byte[] directory) {
    List<Found> all = new ArrayList<>();
    if (!namesIn(directory).isEmpty()) {
      Alternatives.heads(view)
          .forEach(
              (name, headId) -> {
                if (headId != Alternatives.IMPORTED
                    && Alternatives.head(view, headId) instanceof Alternatives.Head head) {
                  all.add(
                      new Found(
                          name,
                          head.writer(),
                          headId,
                          LongStream.of(head.chunks()).boxed().toList()));
                }
              });
    }
    return all;
  }

  /**
   * A directory that has only the names of the alternatives that exist and are not carried over.
   */
  public static byte[] without(View view, byte[] directory, Set<String> carried) {
    if (namesIn(directory).isEmpty()) {
      return directory;
    }
    List<Named> left =
        Alternatives.heads(view).keySet().stream()
            .filter(name -> !carried.contains(name))
            .map(name -> new Named(name, Alternatives.IMPORTED))
            .toList();
    Output out = WorkFormat.begin();
    DIRECTORY.write(new Directory(0, left), out);
    return out.toArray();
  }

  private static StepReader readerInto(String name, Map<Long, Step.Edit> edits) {
    return new StepReader(name, step -> step.applyTo(edits, edit -> edit));
  }

  public static byte[] encode(List<Step.Edit> edits) {
    return Step.CODEC.encode(Step.of(edits));
  }

  public static List<Step.Edit> decode(String name, byte[] steps) {
    Map<Long, Step.Edit> edits = new LinkedHashMap<>();
    readerInto(name, edits).read(steps);
    return List.copyOf(edits.values());
  }

  /** The names that these bytes list, or none if they are no directory. */
  public static List<String> namesIn(byte[] stored) {
    try {
      return DIRECTORY.decode(WorkFormat.skip(stored)).entries().stream().map(Named::name).toList();
    } catch (MalformedException e) {
      return List.of();
    }
  }
}
