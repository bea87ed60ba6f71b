package dev.keelson.bench.load;

import dev.keelson.bench.ship.Head;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Navigator;
import java.util.concurrent.atomic.AtomicLong;

/** A linked ship in a {@link FakeStore}, where a deleted object is an empty one. */
record FakeNavigator(Client.Writer objects, AtomicLong lastId) implements Navigator {
  @Override
  public int readPlan(int plan, byte[] into) {
    return objects.read(find(plan), into);
  }

  @Override
  public long find(int assembly) {
    return Ship.object(assembly, 0);
  }

  @Override
  public boolean readHead(long id, Head into) {
    byte[] value = new byte[Head.MAX_BYTES];
    return into.parse(value, objects.read(id, value));
  }

  @Override
  public int readPart(long id, byte[] into) {
    return objects.read(id, into);
  }

  @Override
  public void fetch(long[] ids) {}

  @Override
  public void writeHead(long id, Head head) {
    objects.write(id, head.toBytes());
  }

  @Override
  public void writePart(long id, byte[] value) {
    objects.write(id, value);
  }

  @Override
  public long createPart(long head, int slot, byte[] value) {
    long id = lastId.incrementAndGet();
    objects.write(id, value);
    return id;
  }

  @Override
  public void deletePart(long id) {
    objects.write(id, new byte[0]);
  }
}
