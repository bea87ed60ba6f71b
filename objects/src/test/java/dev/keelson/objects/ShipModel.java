package dev.keelson.objects;

import static dev.keelson.objects.UndoModel.changed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.index.StoredSums;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Pipes, an index, a set and a sum in plain maps, and random programs for those and for Keelson.
 */
final class ShipModel {
  record Pipe(int bore) {}

  /** What a program can do. An id of 0 stands for no entry. */
  interface Calls {
    long create(int bore);

    /** Does nothing if there is no such pipe. */
    void widen(long id, int by);

    long get(int key);

    void put(int key, long id);

    void putAll(Map<Integer, Long> entries);

    void remove(int key);

    void scan(int from, int to, boolean ascending, int limit);

    void setMember(long id, boolean isMember);

    void contains(long id);

    void firstMembers(int limit);

    void add(long amount);

    void total();
  }

  /** What a run of a program was told and has created. */
  static final class Trace {
    final List<Object> told = new ArrayList<>();
    final List<Long> created = new ArrayList<>();

    /** In the model, also what counts as read without being told, and the changes. */
    final List<Object> read = new ArrayList<>();

    final List<Consumer<ShipModel>> changes = new ArrayList<>();

    <T> T tell(T answer) {
      told.add(answer);
      read.add(answer);
      return answer;
    }
  }

  final Map<Long, Integer> bores = new HashMap<>();
  final NavigableMap<Integer, Long> index = new TreeMap<>();
  final NavigableMap<Long, Long> members = new TreeMap<>();
  long sum;

  ShipModel copy() {
    ShipModel copy = new ShipModel();
    copy.bores.putAll(bores);
    copy.index.putAll(index);
    copy.members.putAll(members);
    copy.sum = sum;
    return copy;
  }

  /** The pipes, keys and members that differ. */
  Set<?> changedSince(ShipModel before) {
    Set<String> names = new HashSet<>();
    changed(before.bores, bores).forEach(id -> names.add("pipe " + id));
    changed(before.index, index).forEach(key -> names.add("key " + key));
    changed(before.members, members).forEach(id -> names.add("member " + id));
    return names;
  }

  /** Reverses a commit if the values allow it, and tells whether they do. */
  boolean undo(ShipModel before, ShipModel after) {
    if (!stands(bores, before.bores, after.bores)
        || !stands(index, before.index, after.index)
        || !stands(members, before.members, after.members)) {
      return false;
    }
    revert(bores, before.bores, after.bores);
    revert(index, before.index, after.index);
    revert(members, before.members, after.members);
    sum -= after.sum - before.sum;
    return true;
  }

  /** Has an addition lose to a colleague's, which spreads the sum. Its total stays. */
  static void spread(Sum sum, Keelson db, Keelson colleague) {
    db.read(sum::get);
    AtomicBoolean isFirst = new AtomicBoolean(true);
    db.write(
        tx -> {
          sum.get(tx);
          sum.add(tx, 1);
          if (isFirst.getAndSet(false)) {
            colleague.write(theirs -> sum.add(theirs, -1));
          }
        });
    assertThat(db.raw().<List<Long>>read(view -> StoredSums.partsIn(view.get(sum.id()))))
        .isNotEmpty();
  }

  /** Runs a program on this model, with the ids that Keelson gave its pipes. */
  Trace run(Consumer<Calls> program, List<Long> createdIds) {
    Trace trace = new Trace();
    program.accept(new ModelCalls(trace, createdIds.iterator()));
    return trace;
  }

  /** A few steps. Runs of keys are long enough to split and join leaves. */
  static Consumer<Calls> program(Random random, int keys) {
    Consumer<Calls> program = step(random, keys);
    while (random.nextInt(3) == 0) {
      program = program.andThen(step(random, keys));
    }
    return program;
  }

  private static Consumer<Calls> step(Random random, int keys) {
    int key = random.nextInt(keys);
    int length = 1 + random.nextInt(random.nextBoolean() ? 5 : 120);
    int amount = 1 + random.nextInt(1_000_000);
    int limit = random.nextBoolean() ? random.nextInt(4) : Integer.MAX_VALUE;
    boolean flag = random.nextBoolean();
    return switch (random.nextInt(12)) {
      case 0 -> calls -> calls.put(key, calls.create(amount));
      case 1 -> calls -> calls.remove(key);
      case 2 -> calls -> calls.widen(calls.get(key), amount);
      case 3, 4 -> calls -> calls.scan(key, key + length, flag, limit);
      case 5 ->
          calls -> {
            Map<Integer, Long> entries = new HashMap<>();
            IntStream.range(key, key + length).forEach(k -> entries.put(k, calls.create(amount)));
            calls.putAll(entries);
            entries.values().forEach(id -> calls.setMember(id, true));
          };
      case 6 ->
          calls ->
              IntStream.range(key, key + length)
                  .forEach(
                      k -> {
                        calls.setMember(flag ? calls.get(k) : 0, false);
                        calls.remove(k);
                      });
      case 7 -> calls -> calls.setMember(calls.get(key), flag);
      case 8 ->
          flag ? calls -> calls.contains(calls.get(key)) : calls -> calls.firstMembers(length);
      case 9 -> amount % 3 == 0 ? Calls::total : calls -> calls.add(amount);
      case 10 -> calls -> calls.put(calls.get(key) == 0 ? key : key + length, calls.create(amount));
      default ->
          calls -> {
            calls.setMember(calls.create(amount), true);
            calls.add(amount);
          };
    };
  }

  private static <K, V> boolean stands(Map<K, V> now, Map<K, V> before, Map<K, V> after) {
    return changed(before, after).stream()
        .allMatch(key -> Objects.equals(now.get(key), after.get(key)));
  }

  private static <K, V> void revert(Map<K, V> now, Map<K, V> before, Map<K, V> after) {
    changed(before, after).forEach(key -> set(now, key, before.get(key)));
  }

  private static <K, V> void set(Map<K, V> map, K key, @Nullable V value) {
    var _ = value == null ? map.remove(key) : map.put(key, value);
  }

  private final class ModelCalls implements Calls {
    private final Trace trace;
    private final Iterator<Long> ids;

    ModelCalls(Trace trace, Iterator<Long> ids) {
      this.trace = trace;
      this.ids = ids;
    }

    private void change(Consumer<ShipModel> change) {
      trace.changes.add(change);
      change.accept(ShipModel.this);
    }

    @Override
    public long create(int bore) {
      long id = ids.next();
      change(model -> model.bores.put(id, bore));
      return id;
    }

    @Override
    public void widen(long id, int by) {
      int bore = trace.tell(bores.getOrDefault(id, -1));
      if (bore >= 0) {
        change(model -> model.bores.put(id, bore + by));
      }
    }

    @Override
    public long get(int key) {
      return trace.tell(index.getOrDefault(key, 0L));
    }

    @Override
    public void put(int key, long id) {
      get(key);
      change(model -> model.index.put(key, id));
    }

    @Override
    public void putAll(Map<Integer, Long> entries) {
      entries.keySet().forEach(key -> trace.read.add(index.getOrDefault(key, 0L)));
      change(model -> model.index.putAll(entries));
    }

    @Override
    public void remove(int key) {
      if (get(key) != 0) {
        change(model -> model.index.remove(key));
      }
    }

    @Override
    public void scan(int from, int to, boolean ascending, int limit) {
      NavigableMap<Integer, Long> range = index.subMap(from, true, to, false);
      trace.tell(
          (ascending ? range : range.descendingMap())
              .entrySet().stream().limit(limit).map(Map.Entry::copyOf).toList());
    }

    @Override
    public void setMember(long id, boolean isMember) {
      if (id != 0) {
        change(model -> set(model.members, id, isMember ? id : null));
      }
    }

    @Override
    public void contains(long id) {
      trace.tell(members.containsKey(id));
    }

    @Override
    public void firstMembers(int limit) {
      trace.tell(members.keySet().stream().limit(limit).toList());
    }

    @Override
    public void add(long amount) {
      change(model -> model.sum += amount);
    }

    @Override
    public void total() {
      trace.tell(sum);
    }
  }

  /** The same in a database. */
  record Stored(Index<Integer, Pipe> index, RefSet<Pipe> members, Sum sum) {
    static Stored create(ObjectTransaction tx) {
      return new Stored(
          tx.createIndex(Integer.class, Pipe.class), tx.createSet(Pipe.class), tx.createSum());
    }

    Trace run(Consumer<Calls> program, ObjectTransaction tx) {
      Trace trace = new Trace();
      program.accept(new StoredCalls(this, tx, trace));
      return trace;
    }

    /** All that the view has, with the pipes among these ids. */
    ShipModel read(ObjectView view, Set<Long> pipes) {
      ShipModel found = new ShipModel();
      index.entries(view).forEach(entry -> found.index.put(entry.getKey(), entry.getValue().id()));
      members.stream(view).forEach(member -> found.members.put(member.id(), member.id()));
      found.sum = sum.get(view);
      pipes.forEach(id -> view.find(ref(id)).ifPresent(pipe -> found.bores.put(id, pipe.bore)));
      return found;
    }
  }

  private static Ref<Pipe> ref(long id) {
    return Ref.of(Pipe.class, id);
  }

  private record StoredCalls(Stored ship, ObjectTransaction tx, Trace trace) implements Calls {
    @Override
    public long create(int bore) {
      trace.created.add(tx.keyed(trace.created.size()).create(new Pipe(bore)).id());
      return trace.created.getLast();
    }

    @Override
    public void widen(long id, int by) {
      int bore = trace.tell(id == 0 ? -1 : tx.find(ref(id)).map(Pipe::bore).orElse(-1));
      if (bore >= 0) {
        tx.put(ref(id), new Pipe(bore + by));
      }
    }

    @Override
    public long get(int key) {
      return trace.tell(ship.index.get(tx, key).map(Ref::id).orElse(0L));
    }

    @Override
    public void put(int key, long id) {
      trace.tell(ship.index.put(tx, key, ref(id)).map(Ref::id).orElse(0L));
    }

    @Override
    public void putAll(Map<Integer, Long> entries) {
      Map<Integer, Ref<Pipe>> refs = new HashMap<>();
      entries.forEach((key, id) -> refs.put(key, ref(id)));
      ship.index.putAll(tx, refs);
    }

    @Override
    public void remove(int key) {
      trace.tell(ship.index.remove(tx, key).map(Ref::id).orElse(0L));
    }

    @Override
    public void scan(int from, int to, boolean ascending, int limit) {
      trace.tell(
          (ascending ? ship.index.range(tx, from, to) : ship.index.descendingRange(tx, from, to))
              .limit(limit)
              .map(entry -> Map.entry(entry.getKey(), entry.getValue().id()))
              .toList());
    }

    @Override
    public void setMember(long id, boolean isMember) {
      if (id != 0 && isMember) {
        ship.members.add(tx, ref(id));
      } else if (id != 0) {
        ship.members.remove(tx, ref(id));
      }
    }

    @Override
    public void contains(long id) {
      trace.tell(id != 0 && ship.members.contains(tx, ref(id)));
    }

    @Override
    public void firstMembers(int limit) {
      trace.tell(ship.members.stream(tx).limit(limit).map(Ref::id).toList());
    }

    @Override
    public void add(long amount) {
      ship.sum.add(tx, amount);
    }

    @Override
    public void total() {
      trace.tell(ship.sum.get(tx));
    }
  }
}
