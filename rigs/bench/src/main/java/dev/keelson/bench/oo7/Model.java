package dev.keelson.bench.oo7;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The design in plain arrays. It is what gets loaded, and it gives each operation's right answer.
 */
final class Model {
  private static final int LARGEST_NUMBER = 100_000;

  /** A composite part. Connection {@code c} leaves atomic part {@code c / FAN_OUT}. */
  static final class Composite {
    final int id;
    final int[] x;
    final int[] y;
    final int[] targets;
    final int[] lengths;

    private Composite(int id, int atomics, SplittableRandom random) {
      this.id = id;
      x = random.ints(atomics, 0, LARGEST_NUMBER).toArray();
      y = random.ints(atomics, 0, LARGEST_NUMBER).toArray();
      lengths = random.ints((long) atomics * Size.FAN_OUT, 1, LARGEST_NUMBER).toArray();
      targets = random.ints(lengths.length, 0, atomics).toArray();
      // A ring, so that the root part leads to all others.
      for (int part = 0; part < atomics; part++) {
        targets[part * Size.FAN_OUT] = (part + 1) % atomics;
      }
    }

    int atomicId(int part) {
      return id * x.length + part;
    }
  }

  final Size size;
  final List<Composite> composites = new ArrayList<>();

  /** The components of each base assembly. */
  final List<List<Composite>> components = new ArrayList<>();

  private final SplittableRandom random;

  Model(Size size, long seed) {
    this.size = size;
    random = new SplittableRandom(seed);
    IntStream.range(0, size.composites()).forEach(_ -> newComposite());
    for (int base = 0; base < size.baseAssemblies(); base++) {
      IntStream used = random.ints(Size.FAN_OUT, 0, size.composites());
      components.add(new ArrayList<>(used.mapToObj(composites::get).toList()));
    }
  }

  /** Makes a composite part that no assembly uses yet. */
  Composite newComposite() {
    composites.add(new Composite(composites.size(), size.atomicsEach(), random));
    return composites.getLast();
  }

  /** Makes this many base assemblies use a composite part, and returns which. */
  int[] install(Composite composite, int count) {
    int[] bases = random.ints(0, components.size()).distinct().limit(count).toArray();
    Arrays.stream(bases).forEach(base -> components.get(base).add(composite));
    return bases;
  }

  void uninstall(Composite composite) {
    components.forEach(used -> used.remove(composite));
  }

  /** The ids of atomic parts that were loaded. */
  int[] drawIds(int count) {
    return random.ints(count, 0, size.composites() * size.atomicsEach()).toArray();
  }

  Answer lookUp(int[] ids) {
    Answer answer = Answer.NONE;
    for (int id : ids) {
      Composite composite = composites.get(id / size.atomicsEach());
      int part = id % size.atomicsEach();
      answer = answer.plusPart(id, composite.x[part], composite.y[part]);
    }
    return answer;
  }

  /** Also makes the traversal's changes. */
  Answer traverse(Traversal.Kind kind) {
    Answer answer = Answer.NONE;
    for (Composite composite : components.stream().flatMap(List::stream).toList()) {
      for (int part = 0; part < (kind.followsConnections() ? size.atomicsEach() : 1); part++) {
        int x = composite.x[part];
        answer = answer.plusPart(composite.atomicId(part), x, composite.y[part]);
        if (kind.swaps(part == 0)) {
          composite.x[part] = composite.y[part];
          composite.y[part] = x;
        }
      }
      if (kind.followsConnections()) {
        answer = answer.plusLength(Arrays.stream(composite.lengths).asLongStream().sum());
      }
    }
    return answer;
  }
}
