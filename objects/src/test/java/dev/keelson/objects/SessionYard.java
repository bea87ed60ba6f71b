package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.internal.view.Roots;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The data of {@link SessionModelTest}, as items that each have one value. */
final class SessionYard {
  record Span(double from, double to) {}

  record Part(int mark, Span span) {}

  enum Kind {
    ROOT,
    KEY,
    PART,
    /** Whether a query of the block finds the part. It cannot be written. */
    FOUND,
    /** The total of a sum. It can only be added to. */
    SUM
  }

  record Item(Kind kind, int n) {}

  static final int ITEMS_A_KIND = 4;

  /** The value of a root or a key that does not exist. */
  static final long ABSENT = 0;

  /** More than an edit takes of an index at a time. */
  private static final int FILLERS = 4200;

  private static final Span BLOCK = new Span(0, 5000);
  private static final BoxIndex<Part, Span> BY_SPAN = BoxIndex.of(Part.class, "span", Span.class);

  /** They share their bucket with the root of all alternatives. */
  private static final List<String> NAMES =
      IntStream.range(0, 10_000)
          .mapToObj(i -> "ship-" + i)
          .filter(name -> Roots.bucketOf(name) == Roots.bucketOf("keelson.alternatives"))
          .limit(ITEMS_A_KIND)
          .toList();

  private final Table<Part> table;
  private final Index<String, Part> index;
  private final List<Ref<Part>> fillers;
  private final List<Ref<Part>> parts;
  final List<Sum> sums;

  SessionYard(ObjectTransaction tx) {
    table = tx.createTable(Part.class, BY_SPAN);
    index = tx.createIndex(String.class, Part.class);
    fillers =
        IntStream.range(0, FILLERS)
            .mapToObj(i -> table.create(tx, new Part(0, new Span(i, i + 0.5))))
            .toList();
    parts =
        IntStream.range(0, ITEMS_A_KIND).mapToObj(n -> table.create(tx, part(n, 0, true))).toList();
    sums = Stream.generate(tx::createSum).limit(ITEMS_A_KIND).toList();
    index.putAll(
        tx,
        IntStream.range(0, 8500)
            .boxed()
            .collect(Collectors.toMap(i -> "z" + i + "-".repeat(1000), _ -> fillers.getFirst())));
  }

  static List<Item> items() {
    return Stream.of(Kind.values()).flatMap(kind -> itemsOf(kind).stream()).toList();
  }

  static List<Item> itemsOf(Kind kind) {
    return IntStream.range(0, ITEMS_A_KIND).mapToObj(n -> new Item(kind, n)).toList();
  }

  /** An item's value in a model, which needs to hold only those that can be written. */
  static Object valueIn(Map<Item, Object> model, Item item) {
    return item.kind == Kind.FOUND
        ? ((Part) valueIn(model, new Item(Kind.PART, item.n))).span.to < BLOCK.to
        : Objects.requireNonNull(model.get(item));
  }

  Object newValue(Item item, Random random) {
    if (item.kind == Kind.PART) {
      return part(item.n, random.nextInt(), random.nextBoolean());
    }
    return random.nextInt(3) == 0 ? ABSENT : fillers.get(random.nextInt(FILLERS)).id();
  }

  /** Reads the items, with one query for all that need it. */
  Map<Item, Object> read(ObjectView view, Collection<Item> items) {
    Set<Ref<Part>> found = new HashSet<>();
    if (items.stream().anyMatch(item -> item.kind == Kind.FOUND)) {
      table
          .intersecting(view, BY_SPAN, BLOCK)
          .forEach(member -> assertThat(found.add(member)).isTrue());
      assertThat(found.containsAll(fillers)).isTrue();
    }
    Map<Item, Object> values = new HashMap<>();
    for (Item item : items) {
      values.put(
          item,
          switch (item.kind) {
            case ROOT -> view.raw().root(NAMES.get(item.n)).orElse(ABSENT);
            case KEY -> index.get(view, NAMES.get(item.n)).map(Ref::id).orElse(ABSENT);
            case PART -> view.get(parts.get(item.n));
            case SUM -> sums.get(item.n).get(view);
            case FOUND -> found.contains(parts.get(item.n));
          });
    }
    return values;
  }

  void write(ObjectTransaction tx, Item item, Object value) {
    String name = NAMES.get(item.n);
    if (value instanceof Part part) {
      tx.modify(parts.get(item.n), _ -> part);
    } else if (item.kind == Kind.KEY) {
      var _ =
          value.equals(ABSENT)
              ? index.remove(tx, name)
              : index.put(tx, name, Ref.of(Part.class, (long) value));
    } else if (value.equals(ABSENT)) {
      tx.raw().removeRoot(name);
    } else {
      tx.raw().setRoot(name, (long) value);
    }
  }

  /** Reads more entries than a session remembers having shown. */
  long flood(ObjectView view) {
    return index.range(view, "z", null).count();
  }

  /** What a clash is about. */
  Item itemOf(Clash clash) {
    List<Long> ids = parts.stream().map(Ref::id).toList();
    int sum = sums.stream().map(Sum::id).toList().indexOf(clash.id());
    Item item =
        clash
            .entry()
            .map(
                entry ->
                    entry.key() instanceof String name
                        ? new Item(
                            clash.id() == index.id() ? Kind.KEY : Kind.ROOT, NAMES.indexOf(name))
                        : new Item(
                            Kind.FOUND, ids.indexOf(Math.max(entry.readId(), entry.currentId()))))
            .orElseGet(
                () ->
                    sum >= 0
                        ? new Item(Kind.SUM, sum)
                        : new Item(Kind.PART, ids.indexOf(clash.id())));
    assertThat(item.n).as("%s is about one item", clash).isNotNegative();
    return item;
  }

  private static Part part(int n, int mark, boolean isInBlock) {
    double from = (isInBlock ? 4500 : 6000) + 10.0 * n;
    return new Part(mark, new Span(from, from + 0.5));
  }
}
