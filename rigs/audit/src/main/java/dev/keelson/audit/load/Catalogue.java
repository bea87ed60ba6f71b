package dev.keelson.audit.load;

import dev.keelson.audit.record.Span;
import dev.keelson.audit.record.Step;
import dev.keelson.objects.Index;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.objects.RefSet;
import dev.keelson.objects.Root;
import dev.keelson.objects.Sum;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** A run's work on an index of parts, a set of parts and a sum. */
record Catalogue(Run run) {
  record Part(long stamp, List<Double> points) {
    static Part fresh() {
      return new Part(
          Chance.stamp(),
          ThreadLocalRandom.current().doubles(Chance.oneIn(10) ? 1500 : 20).boxed().toList());
    }

    String digest() {
      return stamp + "_" + points.hashCode();
    }
  }

  private static final Root<Index<Integer, Part>> PARTS =
      Root.ofIndex("parts", Integer.class, Part.class);
  private static final Root<RefSet<Part>> CHOSEN = Root.ofSet("chosen", Part.class);
  private static final Root<Sum> WEIGHT = Root.ofSum("weight");
  private static final int KEYS = 1200;
  private static final int STOCK = 160;

  void found() {
    ObjectTransaction tx = run.tx();
    tx.setRoot(PARTS, tx.createIndex(Integer.class, Part.class));
    tx.setRoot(CHOSEN, tx.createSet(Part.class));
    tx.setRoot(WEIGHT, tx.createSum());
    run.note(Step.Op.WRITE, Step.SUM, 0);
    for (int i = 0; i < STOCK; i++) {
      run.created.add(create().id());
    }
  }

  void browse() {
    switch (run.random.nextInt(5)) {
      case 0 -> readSum();
      case 1 -> readSet();
      case 2 -> {
        Ref<Part> part = anyInStock();
        run.note(
            Step.Op.READ,
            "m" + part.id(),
            run.view.root(CHOSEN).contains(run.view, part) ? Step.IN_SET : Step.ABSENT);
      }
      default -> {
        int from = run.random.nextInt(KEYS - 12);
        range(from, from + 12).values().forEach(this::read);
      }
    }
  }

  void readAll() {
    range(0, KEYS).values().forEach(this::read);
    readSum();
    readSet();
  }

  /** Adds to the sum and changes the set, which reads nothing. */
  void tally() {
    long amount = Chance.stamp() - (1L << 39);
    run.view.root(WEIGHT).add(run.tx(), amount);
    run.note(Step.Op.ADD, Step.SUM, amount);
    Ref<Part> part = anyInStock();
    boolean adds = run.random.nextBoolean();
    if (adds) {
      run.view.root(CHOSEN).add(run.tx(), part);
    } else {
      run.view.root(CHOSEN).remove(run.tx(), part);
    }
    run.note(Step.Op.WRITE, "m" + part.id(), adds ? Step.IN_SET : Step.ABSENT);
  }

  /** Changes a range of keys. The index grows and shrinks in turn, so its nodes split and join. */
  void reshape(int keys) {
    ObjectTransaction tx = run.tx();
    int from = run.random.nextInt(KEYS - keys);
    Map<Integer, Ref<Part>> found = range(from, from + keys);
    boolean grows = System.nanoTime() / (25 * Span.SECOND) % 2 == 0;
    for (int key = from; key < from + keys; key++) {
      Ref<Part> ref = found.get(key);
      if (ref == null) {
        if (Chance.oneIn(grows ? 2 : 20)) {
          Ref<Part> made = create();
          tx.root(PARTS).put(tx, key, made);
          run.note(Step.Op.WRITE, "k" + key, made.id());
        }
      } else if (Chance.oneIn(grows ? 20 : 2)) {
        tx.root(PARTS).remove(tx, key);
        tx.delete(ref);
        run.note(Step.Op.WRITE, "k" + key, Step.ABSENT);
        run.note(Step.Op.WRITE, Step.objectKey(ref.id()), Step.ABSENT);
      } else if (Chance.oneIn(8)) {
        read(ref);
        Part part = Part.fresh();
        tx.put(ref, part);
        run.note(Step.Op.WRITE, Step.objectKey(ref.id()), part.digest());
      }
    }
  }

  private Ref<Part> anyInStock() {
    return Ref.of(Part.class, run.data.stock().get(run.random.nextInt(STOCK)));
  }

  private Ref<Part> create() {
    Part part = Part.fresh();
    Ref<Part> ref = run.keyed().create(part);
    run.note(Step.Op.WRITE, Step.objectKey(ref.id()), part.digest());
    return ref;
  }

  private void read(Ref<Part> ref) {
    run.note(
        Step.Op.READ,
        Step.objectKey(ref.id()),
        run.view.find(ref).map(Part::digest).orElse(Step.ABSENT));
  }

  private void readSum() {
    run.note(Step.Op.READ, Step.SUM, run.view.root(WEIGHT).get(run.view));
  }

  private void readSet() {
    run.note(
        Step.Op.QUERY,
        Step.IN_SET,
        Step.listOf(run.view.root(CHOSEN).stream(run.view).map(part -> "m" + part.id()).toList()));
  }

  private Map<Integer, Ref<Part>> range(int from, int to) {
    Map<Integer, Ref<Part>> found =
        run.view
            .root(PARTS)
            .range(run.view, from, to)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    for (int key = from; key < to; key++) {
      Ref<Part> ref = found.get(key);
      run.note(Step.Op.READ, "k" + key, ref == null ? Step.ABSENT : ref.id());
    }
    return found;
  }
}
