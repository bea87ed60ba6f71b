package dev.keelson.simulation;

import dev.keelson.client.Creator;
import dev.keelson.client.Database;
import dev.keelson.client.Decoder;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.simulation.oracle.Run;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One run of a random transaction body, which tells the oracle all that it sees and does. */
final class Body {
  /** The body's own way to give up. */
  static final class GaveUp extends RuntimeException {}

  /** The first three have one hash code, and so share a bucket. */
  private static final List<String> ROOT_NAMES = List.of("AaAa", "AaBB", "BBAa", "other");

  private static final int ROOTS = ROOT_NAMES.size();
  private static final Decoder<byte[]> DECODER = bytes -> bytes;

  private final World world;
  private final Catalogue catalogue;
  private final Workstation workstation;
  private final Run run;
  private boolean hurried;
  private int keys;
  private Runnable stepListener = () -> {};
  private IntConsumer batchListener = _ -> {};

  Body(World world, Catalogue catalogue, Workstation workstation, Run run) {
    this.world = world;
    this.catalogue = catalogue;
    this.workstation = workstation;
    this.run = run;
  }

  /** Reads these objects, each in any of the ways that there are. */
  void read(View view, long... ids) {
    hurried = ids.length > 30;
    if (world.chance(0.2)) {
      batchListener.accept(ids.length);
      List<byte @Nullable []> values = view.getMany(ids);
      for (int i = 0; i < ids.length; i++) {
        run.read(ids[i], values.get(i));
      }
      return;
    }
    if (world.chance(0.1)) {
      batchListener.accept(ids.length);
      view.prefetch(ids);
    }
    for (long id : ids) {
      switch (world.random().nextInt(12)) {
        case 0 -> run.readVersion(id, view.version(id));
        case 1, 2 -> run.read(id, view.get(id, DECODER));
        case 3 -> readInto(view, id);
        case 4 -> readRoot(view, world.random().nextInt(1, ROOTS + 1));
        default -> run.read(id, view.get(id));
      }
      think();
    }
  }

  /** Changes these objects, and may create others. */
  void write(Transaction tx, long... ids) {
    for (long id : ids) {
      try {
        change(tx, id);
      } catch (NoSuchObjectException e) {
        run.read(id, null);
      }
      think();
    }
    if (run.isAnonymous()) {
      create(tx, catalogue.any());
    }
  }

  /**
   * Reads some objects and changes others, in a way that suits deferral: another run mostly does
   * the same, and asks for no numbers. Now and then it does not.
   */
  void revise(Transaction tx, long[] reads, long[] writes) {
    get(tx, reads);
    if (world.chance(0.02)) {
      read(tx, catalogue.some(2));
    }
    hurried = true;
    for (long id : world.chance(0.03) ? new long[0] : writes) {
      if (world.chance(0.03)) {
        write(tx, id);
      } else if (tx.get(id) instanceof byte[] old) {
        run.read(id, old);
        byte[] value = run.value(catalogue.lengthOf(id));
        if (world.chance(0.5)) {
          tx.put(id, value);
        } else {
          tx.modify(id, _ -> value);
        }
        run.put(id, value);
      } else {
        run.read(id, null);
      }
    }
    if (world.chance(0.01)) {
      finish(tx);
    } else if (world.chance(0.02)) {
      throw new GaveUp();
    }
    run.end();
  }

  /** Builds on what a nested read sees, whose body also reads through the transaction. */
  void buildOnNestedRead(Database database, Transaction tx, long id) {
    byte[] seen =
        database.<byte @Nullable []>read(
            view -> {
              byte[] value = view.get(id);
              view.commitNumber();
              workstation.sleep(world.spread(World.MILLIS, 200 * World.MILLIS));
              get(tx, catalogue.some(4));
              return value;
            });
    run.read(id, seen);
    create(tx, 0);
    run.end();
  }

  /** Gives a name to a new object. */
  void name(Transaction tx) {
    changeRoot(tx, create(tx, 0));
  }

  /** Replaces these objects without reading them. */
  void overwrite(Transaction tx, long... ids) {
    for (long id : ids) {
      byte[] value = run.value(catalogue.lengthOf(id));
      try {
        tx.overwrite(id, value);
        run.overwrite(id, value);
      } catch (NoSuchObjectException e) {
        run.read(id, null);
      }
    }
    run.end();
  }

  /** Creates an object on a page of its own, which no other body hears of. */
  long fill(Transaction tx, int length) {
    byte[] value = run.value(length);
    long id = tx.createApart(value);
    run.create(id, value);
    run.end();
    return id;
  }

  /** Deletes those of these objects that exist, and writes nothing else. */
  void delete(Transaction tx, List<Long> ids) {
    for (long id : ids) {
      byte[] value = tx.get(id);
      run.read(id, value);
      if (value != null) {
        tx.delete(id);
        run.put(id, null);
      }
    }
    tx.setMessage(run.sign());
    run.end();
  }

  void get(View view, long... ids) {
    for (long id : ids) {
      run.read(id, view.get(id));
    }
  }

  /** Changes many objects and creates as many, without a pause. */
  void load(Transaction tx, long... ids) {
    hurried = true;
    for (long id : ids) {
      create(tx, world.chance(0.2) ? 0 : id);
    }
    write(tx, ids);
    run.end();
  }

  long create(Transaction tx, long near) {
    byte[] value = run.value(catalogue.newLength());
    Creator creator = world.chance(0.2) ? tx : tx.keyed(++keys);
    long id =
        near != 0
            ? creator.create(value, near)
            : world.chance(0.5) ? creator.createApart(value) : creator.create(value);
    run.create(id, value);
    catalogue.add(id, value.length);
    return id;
  }

  /** Ends the run, now and then by throwing. */
  Run finish(View view) {
    run.claim(view.commitNumber());
    run.end();
    if (view instanceof Transaction tx) {
      tx.setMessage(run.newMessage());
    }
    if (world.chance(0.03)) {
      throw new GaveUp();
    }
    return run;
  }

  /** Holds the run against every root, as the last check of a simulation does. */
  void readRoots(View view) {
    Map<String, Long> roots = view.roots();
    for (int root = 1; root <= ROOTS; root++) {
      run.read(-root, roots.get(name(root)) instanceof Long id ? encode(id) : null);
    }
  }

  private void change(Transaction tx, long id) {
    switch (world.random().nextInt(16)) {
      case 0, 1, 2 -> {
        byte[] value = run.value(catalogue.lengthOf(id));
        tx.overwrite(id, value);
        run.overwrite(id, value);
      }
      case 3 -> create(tx, id);
      case 4 -> create(tx, 0);
      case 5, 6 -> {
        if (catalogue.mayDelete(id)) {
          tx.delete(id);
          run.put(id, null);
        }
      }
      case 7 -> changeRoot(tx, id);
      default -> {
        byte[] value = run.value(catalogue.lengthOf(id));
        Tx.allowPlainPut(tx, id); // As forcePut does, so that edits replace unread objects too.
        tx.put(id, value);
        run.put(id, value);
      }
    }
    if (world.chance(0.1)) {
      run.read(id, tx.get(id));
    }
  }

  private void changeRoot(Transaction tx, long id) {
    int root = world.random().nextInt(1, ROOTS + 1);
    byte[] entry = null;
    if (world.chance(0.8)) {
      byte[] target = tx.get(id);
      run.read(id, target);
      if (target == null) {
        return;
      }
      entry = encode(id);
    }
    // An edit that leaves a root as it was writes nothing, so a display would not lay it over.
    if (run.isEdit() && Arrays.equals(readRoot(tx, root), entry)) {
      return;
    } else if (entry == null) {
      tx.removeRoot(name(root));
    } else {
      tx.setRoot(name(root), id);
    }
    run.setEntry(-root, entry);
  }

  private byte @Nullable [] readRoot(View view, int root) {
    OptionalLong id = view.root(name(root));
    byte[] entry = id.isPresent() ? encode(id.getAsLong()) : null;
    run.read(-root, entry);
    return entry;
  }

  private void readInto(View view, long id) {
    byte[] into = new byte[256];
    int length = view.read(id, into);
    run.read(
        id, length < 0 ? null : length > into.length ? view.get(id) : Arrays.copyOf(into, length));
  }

  /** Runs this after each object that the body has read or changed. */
  Body onStep(Runnable listener) {
    stepListener = listener;
    return this;
  }

  /** Tells this how many objects the body is about to fetch in one call. */
  Body onBatch(IntConsumer listener) {
    batchListener = listener;
    return this;
  }

  private void think() {
    stepListener.run();
    if (!hurried && world.chance(0.25)) {
      workstation.sleep(world.spread(10, 30 * World.MILLIS));
    }
  }

  private static String name(int root) {
    return ROOT_NAMES.get(root - 1);
  }

  private static byte[] encode(long id) {
    return ByteBuffer.allocate(Long.BYTES).putLong(id).array();
  }
}
