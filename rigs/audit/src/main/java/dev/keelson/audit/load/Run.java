package dev.keelson.audit.load;

import dev.keelson.audit.record.Span;
import dev.keelson.audit.record.Step;
import dev.keelson.client.Creator;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a body, which notes all that it reads and writes. */
final class Run {
  final ObjectView view;
  final Dataset data;

  /** The same for each run of a call, so that a rerun goes for the same objects. */
  final Random random;

  final List<Step> steps = new ArrayList<>();
  final List<Long> created = new ArrayList<>();

  /** The time of each read of a single object. */
  final List<Span> reads = new ArrayList<>();

  final boolean isEdit;

  private int keys;

  Run(ObjectView view, Dataset data, long seed, boolean isEdit) {
    this.isEdit = isEdit;
    this.view = view;
    this.data = data;
    random = new Random(seed);
  }

  ObjectTransaction tx() {
    return (ObjectTransaction) view;
  }

  void note(Step.Op op, String key, Object value) {
    steps.add(new Step(op, key, value.toString()));
  }

  long any(Pool pool) {
    return data.any(pool, random);
  }

  long anyShared() {
    return data.anyShared(random);
  }

  byte @Nullable [] get(long id) {
    byte[] value;
    long asked = System.nanoTime();
    try {
      value = view.raw().get(id);
    } finally {
      reads.add(Span.since(asked));
    }
    note(Step.Op.READ, Step.bytesKey(id), Bytes.digest(value));
    return value;
  }

  void getAll(List<Long> ids) {
    var values = view.raw().getMany(ids.stream().mapToLong(id -> id).toArray());
    for (int i = 0; i < ids.size(); i++) {
      note(Step.Op.READ, Step.bytesKey(ids.get(i)), Bytes.digest(values.get(i)));
    }
  }

  void version(long id) {
    note(Step.Op.VERSION, Step.bytesKey(id), view.raw().version(id));
  }

  void change(long id) {
    byte[] old = get(id);
    if (old != null) {
      byte[] value = Bytes.edited(old);
      if (random.nextBoolean()) {
        tx().raw().put(id, value);
      } else {
        tx().raw().modify(id, _ -> value);
      }
      wrote(id, value);
    }
  }

  void overwrite(long id) {
    byte[] value = Bytes.fresh(Chance.oneIn(10) ? 20_000 : 300);
    tx().raw().overwrite(id, value);
    wrote(id, value);
  }

  /** For one creation. Most have a key, since the redo of an edit is refused without one. */
  ObjectTransaction keyed() {
    return random.nextInt(5) == 0 ? tx() : tx().keyed(++keys);
  }

  /** Creates an object near another, or apart if that is 0. */
  void create(int size, long near) {
    byte[] value = Bytes.fresh(size);
    Creator creator = random.nextInt(5) == 0 ? tx().raw() : tx().raw().keyed(++keys);
    created.add(near == 0 ? creator.createApart(value) : creator.create(value, near));
    wrote(created.getLast(), value);
  }

  void delete(long id) {
    if (get(id) != null) {
      tx().raw().delete(id);
      wrote(id, null);
    }
  }

  void readRoot() {
    String name = anyRoot();
    note(
        Step.Op.READ,
        name,
        view.raw().root(name).stream().mapToObj(Long::toString).findAny().orElse(Step.ABSENT));
  }

  void setRoot() {
    String name = anyRoot();
    long id = any(Pool.COLD);
    tx().raw().setRoot(name, id);
    note(Step.Op.WRITE, name, id);
  }

  private String anyRoot() {
    return "r" + random.nextInt(8);
  }

  /** Browses in a nested read, which belongs to this run. Only before any write. */
  void browseNested(Keelson db) {
    db.read(
        nested -> {
          Run inner = new Run(nested, data, random.nextLong(), false);
          inner.browse();
          return steps.addAll(inner.steps);
        });
  }

  /** Some objects of one busy page. */
  List<Long> sweep(int count) {
    int first = random.nextInt(Pool.SWEPT.count / Pool.SWEPT.perPage) * Pool.SWEPT.perPage;
    return random
        .ints(first, first + Pool.SWEPT.perPage)
        .distinct()
        .limit(count)
        .mapToObj(data.all(Pool.SWEPT)::get)
        .toList();
  }

  /** Reads a few things of any kind. */
  void browse() {
    for (int i = random.nextInt(6); i >= 0; i--) {
      switch (random.nextInt(16)) {
        case 0 -> new Catalogue(this).browse();
        case 1, 2 -> new Fittings(this).browse();
        case 3 -> getAll(Stream.generate(this::anyShared).limit(10).toList());
        case 4 -> Recent.CREATED.any().ifPresent(this::get);
        case 5 -> get(any(Pool.LOCKED));
        case 6 -> get(any(Pool.BLIND));
        case 7 -> version(anyShared());
        case 8 -> sweep(6).forEach(this::get);
        case 9 -> readRoot();
        default -> get(anyShared());
      }
    }
  }

  private void wrote(long id, byte @Nullable [] value) {
    note(Step.Op.WRITE, Step.bytesKey(id), Bytes.digest(value));
  }
}
