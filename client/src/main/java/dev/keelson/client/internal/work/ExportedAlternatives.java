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
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Alternatives as an export reads them, and as an import stores them. */
public final class ExportedAlternatives {
  private static final Codec<Directory> DIRECTORY = Codec.of(Directory.class);

  /** One alternative, and the objects that hold it. */
  public record Found(String name, String writer, long head, List<Long> pieces) {
    /** Empty if it is damaged, or of a later format. */
    public Optional<Edits> edits(View view) {
      long[] chunks = pieces.stream().mapToLong(id -> id).toArray();
      try {
        return Optional.of(read(name, reader -> reader.read(view, chunks)));
      } catch (StepReader.UnreadableException unreadable) {
        return Optional.empty();
      }
    }
  }

  /**
   * An alternative's edits.
   *
   * @param databases the identities of those whose version numbers they have
   */
  public record Edits(List<Step.Edit> all, Set<Long> databases) {}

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

  public static byte[] encode(List<Step.Edit> edits) {
    return Step.CODEC.encode(Step.of(edits));
  }

  public static List<Step.Edit> decode(String name, byte[] steps) {
    return read(name, reader -> reader.read(steps)).all();
  }

  private static Edits read(String name, Consumer<StepReader> source) {
    Map<Long, Step.Edit> edits = new LinkedHashMap<>();
    Map<Long, Long> databases = new LinkedHashMap<>();
    source.accept(
        new StepReader(
            name,
            step -> {
              step.applyTo(edits, edit -> edit);
              step.applyTo(databases, edit -> step.basis().getFirst().identity());
            }));
    return new Edits(List.copyOf(edits.values()), Set.copyOf(databases.values()));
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
