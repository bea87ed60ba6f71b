package dev.keelson.bench.keelson;

import dev.keelson.bench.ship.Head;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import dev.keelson.objects.Blob;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Heads and parts as records that refer to one another. */
sealed class RecordEncoding implements Encoding permits ToolEncoding {
  record Assembly(Blob header, List<Ref<Assembly>> neighbours, List<Ref<Part>> parts) {}

  private record Part(Blob data) {}

  private final ObjectView view;

  RecordEncoding(ObjectView view) {
    this.view = view;
  }

  static void transact(Database database, boolean updates, Consumer<Encoding> body) {
    if (updates) {
      Keelson.of(database).write(tx -> body.accept(new RecordEncoding(tx)));
    } else {
      Keelson.of(database)
          .read(
              view -> {
                body.accept(new RecordEncoding(view));
                return true;
              });
    }
  }

  @Override
  public View raw() {
    return view.raw();
  }

  @Override
  public boolean readHead(long id, Head into) {
    Assembly assembly = view.find(Ref.of(Assembly.class, id)).orElse(null);
    if (assembly == null) {
      return false;
    }
    assembly.header().asBuffer().get(into.header);
    copyIds(assembly.neighbours(), into.neighbours);
    into.partCount = copyIds(assembly.parts(), into.parts);
    return true;
  }

  @Override
  public int readPart(long id, byte[] into) {
    Part part = view.find(Ref.of(Part.class, id)).orElse(null);
    return part == null ? -1 : copy(part.data(), into);
  }

  static int copy(Blob data, byte[] into) {
    data.asBuffer().get(into, 0, Math.min(data.size(), into.length));
    return data.size();
  }

  @Override
  public void writeHead(long id, Head head) {
    ((ObjectTransaction) view).put(Ref.of(Assembly.class, id), toRecord(head));
  }

  @Override
  public void writePart(long id, byte[] value) {
    ((ObjectTransaction) view).put(Ref.of(Part.class, id), new Part(Blob.of(value)));
  }

  @Override
  public long createHead(Head head, long near) {
    return create(toRecord(head), near);
  }

  @Override
  public long createPart(byte[] value, long near) {
    return create(new Part(Blob.of(value)), near);
  }

  private long create(Record value, long near) {
    var tx = (ObjectTransaction) view;
    return (near == APART ? tx.createApart(value) : tx.create(value, Ref.of(Assembly.class, near)))
        .id();
  }

  static Assembly toRecord(Head head) {
    return new Assembly(
        Blob.of(head.header),
        refs(Assembly.class, head.neighbours, head.neighbours.length),
        refs(Part.class, head.parts, head.partCount));
  }

  private static <T> List<Ref<T>> refs(Class<T> type, long[] ids, int count) {
    return Arrays.stream(ids, 0, count).mapToObj(id -> Ref.of(type, id)).toList();
  }

  private static int copyIds(List<? extends Ref<?>> refs, long[] into) {
    for (int i = 0; i < refs.size(); i++) {
      into[i] = refs.get(i).id();
    }
    return refs.size();
  }
}
