package dev.keelson.bench.features;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.View;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Walks one of four trees by plain recursion, on an empty cache, from 30 ms away at 100 Mbit/s. The
 * trees are stored in several orders and encodings.
 */
final class WalkTimings {
  record Element(int number, String name, List<Double> position, List<Ref<Element>> parts) {}

  private static final Duration ROUND_TRIP = Duration.ofMillis(30);
  private static final int MEGABITS = 100;
  private static final int TREES = 4;
  private static final int MAX_PARTS = 8;
  private static final int BATCH = 10_000;
  private static final int PLAIN_BYTES = 80;

  /** The order in which a tree's objects are created. */
  private enum Order {
    /** Each after its parts, as in an exchange file. */
    PARTS_FIRST,
    BY_LEVEL,
    SHUFFLED
  }

  private enum Encoding {
    TYPED(0),
    BYTES(0),
    /** Bytes in which the ids cannot be recognised. */
    SCRAMBLED(0x5DEECE66D5DEECE6L);

    private final long mask;

    Encoding(long mask) {
      this.mask = mask;
    }
  }

  private final Trial trial;
  private final ClientOptions far;

  /** Objects are numbered level by level, so an object's parts run up to the next one's first. */
  private final int[] firstPart;

  private WalkTimings(Trial trial, ClientOptions far) {
    this.trial = trial;
    this.far = far;
    Random random = new Random(1);
    firstPart = new int[trial.size() + 1];
    firstPart[0] = 1;
    for (int i = 0; i < trial.size(); i++) {
      boolean isLeaf = random.nextBoolean() && firstPart[i] > i + 1;
      int parts = isLeaf ? 0 : random.nextInt(1, MAX_PARTS + 1);
      firstPart[i + 1] = Math.min(trial.size(), firstPart[i] + parts);
    }
  }

  static void run(Trial trial) throws IOException {
    try (var link = new FarLink(trial.options().addresses().getFirst(), ROUND_TRIP, MEGABITS)) {
      var timings = new WalkTimings(trial, ClientOptions.of(link.address()));
      for (Encoding encoding : Encoding.values()) {
        for (Order order : Order.values()) {
          timings.run(encoding, order);
        }
      }
    }
  }

  private void run(Encoding encoding, Order order) {
    long[] roots = new long[TREES];
    try (Keelson db = trial.connect()) {
      Arrays.setAll(roots, _ -> store(db, encoding, order));
    }
    String name = (encoding + ", " + order).toLowerCase(Locale.ROOT).replace('_', ' ');
    if (encoding == Encoding.TYPED) {
      Ref<Element> root = Ref.of(Element.class, roots[1]);
      time(name, view -> walk(view, root));
      time(
          name + ", prefetchReachable",
          view -> {
            view.prefetchReachable(root, Integer.MAX_VALUE);
            return walk(view, root);
          });
    } else {
      time(name, view -> walk(view.raw(), roots[1], encoding.mask));
    }
  }

  private void time(String name, ToLongFunction<ObjectView> walk) {
    try (Keelson db = Keelson.connect(far)) {
      long start = System.nanoTime();
      Trial.check(db.read(walk::applyAsLong), (long) trial.size() * (trial.size() - 1) / 2);
      trial.note(
          "%-40s %7.2f s %,6d fetch waits %7.1f MB"
              .formatted(
                  name,
                  (System.nanoTime() - start) / 1e9,
                  db.stats().fetchWaits(),
                  db.stats().bytesReceived() / 1e6));
    }
  }

  private static long walk(ObjectView view, Ref<Element> ref) {
    Element element = view.get(ref);
    long sum = element.number();
    for (Ref<Element> part : element.parts()) {
      sum += walk(view, part);
    }
    return sum;
  }

  private static long walk(View view, long id, long mask) {
    ByteBuffer value = ByteBuffer.wrap(view.get(id));
    long sum = value.getInt();
    for (value.position(PLAIN_BYTES); value.hasRemaining(); ) {
      sum += walk(view, value.getLong() ^ mask, mask);
    }
    return sum;
  }

  /** Creates a tree's objects empty, fills them in, and returns the root's id. */
  private long store(Keelson db, Encoding encoding, Order order) {
    long[] ids = new long[trial.size()];
    List<List<Integer>> batches = batches(order);
    for (List<Integer> batch : batches) {
      db.write(tx -> batch.forEach(i -> ids[i] = create(tx, encoding, i)));
    }
    for (List<Integer> batch : batches) {
      db.write(
          tx -> {
            tx.raw().prefetch(batch.stream().mapToLong(i -> ids[i]).toArray());
            batch.forEach(
                i ->
                    fill(
                        tx,
                        encoding,
                        i,
                        ids[i],
                        Arrays.copyOfRange(ids, firstPart[i], firstPart[i + 1])));
          });
    }
    return ids[0];
  }

  private List<List<Integer>> batches(Order order) {
    List<Integer> numbers = new ArrayList<>();
    if (order == Order.PARTS_FIRST) {
      addPartsFirst(0, numbers);
    } else {
      IntStream.range(0, trial.size()).forEach(numbers::add);
    }
    if (order == Order.SHUFFLED) {
      Collections.shuffle(numbers, new Random(1));
    }
    return numbers.stream().gather(Gatherers.windowFixed(BATCH)).toList();
  }

  private void addPartsFirst(int number, List<Integer> numbers) {
    IntStream.range(firstPart[number], firstPart[number + 1])
        .forEach(part -> addPartsFirst(part, numbers));
    numbers.add(number);
  }

  private static long create(ObjectTransaction tx, Encoding encoding, int number) {
    return encoding == Encoding.TYPED
        ? tx.create(element(number, new long[0])).id()
        : tx.raw().create(new byte[PLAIN_BYTES]);
  }

  private static void fill(
      ObjectTransaction tx, Encoding encoding, int number, long id, long[] parts) {
    if (encoding == Encoding.TYPED) {
      tx.put(Ref.of(Element.class, id), element(number, parts));
    } else {
      ByteBuffer value = ByteBuffer.allocate(PLAIN_BYTES + parts.length * Long.BYTES);
      value.putInt(number).position(PLAIN_BYTES);
      Arrays.stream(parts).forEach(part -> value.putLong(part ^ encoding.mask));
      tx.raw().put(id, value.array());
    }
  }

  private static Element element(int number, long[] parts) {
    return new Element(
        number,
        "Element " + number,
        List.of(number * 0.1, number * 0.2, number * 0.3),
        Arrays.stream(parts).mapToObj(id -> Ref.of(Element.class, id)).toList());
  }
}
