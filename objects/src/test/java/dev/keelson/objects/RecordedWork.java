package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a random body, with what it saw and changed, to be replayed on a plain map. What it
 * sees steers what it does next, so a redo often does something else.
 */
final class RecordedWork {
  record Part(long mass) {}

  record Zone(Index<Integer, Part> tags, RefSet<Part> members, Sum mass) {
    static Ref<Zone> create(ObjectTransaction tx) {
      return tx.create(
          new Zone(
              tx.createIndex(Integer.class, Part.class), tx.createSet(Part.class), tx.createSum()));
    }

    List<Long> ids() {
      return List.of(tags.id(), members.id(), mass.id());
    }
  }

  /** A key of an index or a set, or a field of an object. */
  record Cell(long id, long key) implements Comparable<Cell> {
    static final long SUM = -1;

    boolean isSum() {
      return key == SUM;
    }

    @Override
    public int compareTo(Cell other) {
      return id == other.id ? Long.compare(key, other.key) : Long.compare(id, other.id);
    }
  }

  private sealed interface Step {}

  private record Saw(Cell from, Cell to, NavigableMap<Cell, Long> cells) implements Step {}

  private record Did(Consumer<NavigableMap<Cell, Long>> change) implements Step {}

  private static final int KEYS = 3000;

  private final List<Ref<Zone>> zones;
  private final List<Step> steps = new ArrayList<>();
  private final Random random;
  private int creations;

  RecordedWork(long seed, List<Ref<Zone>> zones) {
    this.zones = zones;
    random = new Random(seed);
  }

  void replayOn(NavigableMap<Cell, Long> model, String where) {
    for (Step step : steps) {
      switch (step) {
        case Saw saw ->
            assertThat(saw.cells)
                .as("%s to %s in %s", saw.from, saw.to, where)
                .isEqualTo(model.subMap(saw.from, true, saw.to, true));
        case Did did -> did.change.accept(model);
      }
    }
  }

  void applyTo(NavigableMap<Cell, Long> model) {
    for (Step step : steps) {
      if (step instanceof Did did) {
        did.change.accept(model);
      }
    }
  }

  NavigableMap<Cell, Long> seenCells() {
    NavigableMap<Cell, Long> all = new TreeMap<>();
    for (Step step : steps) {
      if (step instanceof Saw saw) {
        all.putAll(saw.cells);
      }
    }
    return all;
  }

  /** Returns the view's commit. */
  long readAll(ObjectView view) {
    for (Ref<Zone> ref : zones) {
      Zone zone = read(view, ref);
      saw(zone.tags.id(), 0, Long.MAX_VALUE, zone.tags.entries(view).map(RecordedWork::plain));
      readMembers(view, zone, Integer.MAX_VALUE);
      saw(zone.mass.id(), Cell.SUM, zone.mass.get(view));
    }
    return view.raw().commitNumber();
  }

  void change(ObjectTransaction tx) {
    for (int left = 1 + random.nextInt(3); left > 0; left--) {
      Ref<Zone> ref = zones.get(random.nextInt(zones.size()));
      step(tx, ref, read(tx, ref), random.nextInt(random.nextBoolean() ? KEYS : 12));
    }
  }

  private void step(ObjectTransaction tx, Ref<Zone> ref, Zone zone, int key) {
    long tags = zone.tags.id();
    switch (random.nextInt(14)) {
      case 0 -> saw(tags, key, idOf(zone.tags.get(tx, key)));
      case 1, 2 -> put(tx, zone, key, create(tx));
      case 3 -> remove(tx, zone, key);
      case 4 -> {
        Ref<Part> part = create(tx);
        Map<Integer, Ref<Part>> many =
            IntStream.range(key, key + random.nextInt(300))
                .boxed()
                .collect(Collectors.toMap(Function.identity(), _ -> part));
        zone.tags.putAll(tx, many);
        many.keySet().forEach(each -> set(tags, each, part.id()));
      }
      case 5, 6 -> walk(tx, zone, key, random.nextInt(random.nextInt(4) == 0 ? 200 : 4));
      case 7 -> {
        for (int i = random.nextInt(8) == 0 ? 70 : 1; i > 0; i--) {
          Ref<Part> part = create(tx);
          zone.members.add(tx, part);
          set(zone.members.id(), part.id(), part.id());
        }
      }
      case 8 -> readMembers(tx, zone, 1 + random.nextInt(3)).forEach(part -> use(tx, zone, part));
      case 9, 10 -> {
        long amount = 1L + random.nextInt(1000);
        zone.mass.add(tx, amount);
        Cell cell = new Cell(zone.mass.id(), Cell.SUM);
        steps.add(new Did(model -> model.merge(cell, amount, Long::sum)));
      }
      case 11 -> saw(zone.mass.id(), Cell.SUM, zone.mass.get(tx));
      case 12 -> {
        Optional<Ref<Part>> part = zone.tags.get(tx, key);
        saw(tags, key, idOf(part));
        part.ifPresent(found -> use(tx, zone, found));
      }
      default -> {
        if (random.nextInt(6) == 0) {
          replace(tx, ref, zone);
        }
      }
    }
  }

  /** Consumes a stream one entry at a time, and changes the index around it. */
  private void walk(ObjectTransaction tx, Zone zone, int start, int most) {
    boolean up = random.nextBoolean();
    boolean clears = random.nextBoolean();
    int end = start + random.nextInt(400);
    Iterator<Map.Entry<Integer, Ref<Part>>> entries =
        (up ? zone.tags.range(tx, start, end) : zone.tags.descendingRange(tx, start, end))
            .iterator();
    long from = start;
    long to = end - 1L;
    for (int i = 0; i < most && from <= to; i++) {
      if (!entries.hasNext()) {
        saw(zone.tags.id(), from, to, Stream.of());
        return;
      }
      var entry = entries.next();
      int key = entry.getKey();
      saw(zone.tags.id(), up ? from : key, up ? key : to, Stream.of(plain(entry)));
      from = up ? key + 1 : from;
      to = up ? to : key - 1;
      if (clears) {
        remove(tx, zone, key);
      } else if (random.nextInt(4) == 0) {
        int near = Math.max(0, key + random.nextInt(5) - 2);
        if (random.nextBoolean()) {
          put(tx, zone, near, entry.getValue());
        } else {
          remove(tx, zone, near);
        }
      }
    }
  }

  private void use(ObjectTransaction tx, Zone zone, Ref<Part> part) {
    long members = zone.members.id();
    switch (random.nextInt(4)) {
      case 0 -> {
        zone.members.add(tx, part);
        set(members, part.id(), part.id());
      }
      case 1 -> {
        zone.members.remove(tx, part);
        set(members, part.id(), null);
      }
      case 2 -> saw(members, part.id(), zone.members.contains(tx, part) ? part.id() : null);
      default -> {
        long mass = tx.get(part).mass;
        saw(part.id(), 0, mass);
        tx.modify(part, _ -> new Part(mass + 1));
        set(part.id(), 0, mass + 1);
      }
    }
  }

  private void replace(ObjectTransaction tx, Ref<Zone> ref, Zone old) {
    int which = random.nextInt(3);
    switch (which) {
      case 0 -> old.tags.delete(tx);
      case 1 -> old.members.delete(tx);
      default -> old.mass.delete(tx);
    }
    long gone = old.ids().get(which);
    steps.add(new Did(model -> model.keySet().removeIf(cell -> cell.id == gone)));
    Zone zone =
        new Zone(
            which == 0 ? keyed(tx).createIndex(Integer.class, Part.class) : old.tags,
            which == 1 ? keyed(tx).createSet(Part.class) : old.members,
            which == 2 ? keyed(tx).createSum() : old.mass);
    tx.modify(ref, _ -> zone);
    IntStream.range(0, 3).forEach(i -> set(ref.id(), i, zone.ids().get(i)));
    if (which == 2) {
      set(zone.mass.id(), Cell.SUM, 0L);
    }
  }

  private Zone read(ObjectView view, Ref<Zone> ref) {
    Zone zone = view.get(ref);
    IntStream.range(0, 3).forEach(i -> note(ref.id(), i, zone.ids().get(i)));
    return zone;
  }

  private List<Ref<Part>> readMembers(ObjectView view, Zone zone, int most) {
    List<Ref<Part>> found = zone.members.stream(view).limit(most).toList();
    long to = found.size() < most ? Long.MAX_VALUE : found.getLast().id();
    saw(zone.members.id(), 0, to, found.stream().map(part -> Map.entry(part.id(), part.id())));
    return found;
  }

  private Ref<Part> create(ObjectTransaction tx) {
    long mass = random.nextLong();
    Ref<Part> part = keyed(tx).create(new Part(mass));
    note(part.id(), 0, null);
    set(part.id(), 0, mass);
    return part;
  }

  private ObjectTransaction keyed(ObjectTransaction tx) {
    return tx.keyed(++creations);
  }

  private void put(ObjectTransaction tx, Zone zone, int key, Ref<Part> part) {
    saw(zone.tags.id(), key, idOf(zone.tags.put(tx, key, part)));
    set(zone.tags.id(), key, part.id());
  }

  private void remove(ObjectTransaction tx, Zone zone, int key) {
    Long removed = idOf(zone.tags.remove(tx, key));
    saw(zone.tags.id(), key, removed);
    if (removed != null) {
      set(zone.tags.id(), key, null);
    }
  }

  private void set(long id, long key, @Nullable Long value) {
    steps.add(new Did(model -> model.compute(new Cell(id, key), (_, _) -> value)));
  }

  private void saw(long id, long key, @Nullable Long value) {
    note(id, key, value);
    random.setSeed(random.nextLong() + Objects.hashCode(value));
  }

  private void note(long id, long key, @Nullable Long value) {
    saw(id, key, key, Stream.ofNullable(value).map(found -> Map.entry(key, found)));
  }

  private void saw(long id, long from, long to, Stream<Map.Entry<Long, Long>> entries) {
    NavigableMap<Cell, Long> cells = new TreeMap<>();
    entries.forEach(entry -> cells.put(new Cell(id, entry.getKey()), entry.getValue()));
    steps.add(new Saw(new Cell(id, from), new Cell(id, to), cells));
  }

  private static Map.Entry<Long, Long> plain(Map.Entry<Integer, Ref<Part>> entry) {
    return Map.entry(entry.getKey().longValue(), entry.getValue().id());
  }

  private static @Nullable Long idOf(Optional<Ref<Part>> part) {
    return part.map(Ref::id).orElse(null);
  }
}
