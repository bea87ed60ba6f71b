package dev.keelson.bench.keelson;

import dev.keelson.bench.keelson.ToolModel.Box;
import dev.keelson.bench.keelson.ToolModel.Member;
import dev.keelson.bench.ship.Head;
import dev.keelson.bench.ship.Part;
import dev.keelson.bench.ship.Ship;
import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.objects.Blob;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Parts as members of a table. Each assembly has a cube of its own, in which its parts lie. A write
 * that replaces a part's body also moves it, and changes its weight and its catalogue item.
 */
final class ToolEncoding extends RecordEncoding {
  private static final float CUBE_METRES = 4;
  private static final int CUBES_ACROSS = 5;
  private static final int MOST_CLASHES = 100;

  private final ObjectView view;
  private final ToolModel model;

  private ToolEncoding(ObjectView view, Ship ship) {
    super(view);
    this.view = view;
    model = view.get(view.root(ToolModel.root(ship)));
  }

  static void transact(Database database, Ship ship, boolean updates, Consumer<Encoding> body) {
    Keelson db = Keelson.of(database);
    if (!updates) {
      db.read(
          view -> {
            body.accept(new ToolEncoding(view, ship));
            return true;
          });
      return;
    }
    try (ObjectEditingSession session = db.edit()) {
      for (int clashes = 0; ; clashes++) {
        var edit = session.write("edit", tx -> body.accept(new ToolEncoding(tx, ship)));
        try {
          session.save();
          return;
        } catch (ConflictException e) {
          session.discard(edit);
          if (clashes == MOST_CLASHES) {
            throw e;
          }
        }
      }
    }
  }

  @Override
  public boolean queryAgrees(int assembly, Head head, long choice) {
    var random = new SplittableRandom(choice);
    List<Ref<Member>> listed =
        Arrays.stream(head.parts, 0, head.partCount).mapToObj(ToolEncoding::part).toList();
    Ref<Member> chosen = listed.get(random.nextInt(listed.size()));
    Table<Member> parts = model.parts();
    return switch (random.nextInt(3)) {
      case 0 ->
          parts.find(view, ToolModel.BY_TAG, view.get(chosen).tag()).equals(Optional.of(chosen));
      case 1 -> {
        var use = new ToolModel.Use(view.get(chosen).item(), assembly);
        yield areSame(
            parts.where(view, ToolModel.BY_ITEM, use),
            listed.stream().filter(part -> view.get(part).item().equals(use.item())));
      }
      default ->
          areSame(parts.intersecting(view, ToolModel.BY_BOX, cube(assembly)), listed.stream());
    };
  }

  @Override
  public int readPart(long id, byte[] into) {
    Member part = view.find(part(id)).orElse(null);
    return part == null ? -1 : copy(part.data(), into);
  }

  /** The loader has not read the head, which an edit's plain put would need. */
  @Override
  public void writeHead(long id, Head head) {
    tx().overwrite(Ref.of(Assembly.class, id), toRecord(head));
  }

  @Override
  public void writePart(long id, byte[] value) {
    Member old = view.get(part(id));
    Member next =
        isReplaced(old.data().asBuffer(), ByteBuffer.wrap(value))
            ? draw(old.tag(), old.assembly(), value)
            : new Member(
                old.tag(), old.item(), old.assembly(), old.grams(), old.box(), Blob.of(value));
    tx().put(part(id), next);
    weigh(old.assembly(), next.grams() - old.grams());
  }

  /** The tags of parts that are added later rise with the time. */
  @Override
  public long createPart(int assembly, int slot, byte[] value, long near) {
    boolean isLoaded = value.length == Part.SMALL_BYTES || Part.version(value) == 0;
    String tag =
        (isLoaded ? "" : "N" + System.currentTimeMillis() + "-")
            + "%07d-%02d".formatted(assembly, slot);
    Member part = draw(tag, assembly, value);
    weigh(assembly, part.grams());
    return model.parts().create(tx(), part, part(near)).id();
  }

  @Override
  public void deletePart(long id) {
    Member part = view.get(part(id));
    weigh(part.assembly(), -part.grams());
    tx().delete(part(id));
  }

  /** A small edit changes one word of the body. */
  private static boolean isReplaced(ByteBuffer old, ByteBuffer next) {
    int last = next.limit() - Long.BYTES;
    return old.limit() != next.limit()
        || (old.getLong(last) != next.getLong(last)
            && old.getLong(last - Long.BYTES) != next.getLong(last - Long.BYTES));
  }

  /** The most popular catalogue item has a tenth of all parts. */
  private Member draw(String tag, int assembly, byte[] value) {
    var random = new SplittableRandom(Arrays.hashCode(value));
    Box cube = cube(assembly);
    float x = cube.x0() + random.nextFloat(0.1f, 3);
    float y = cube.y0() + random.nextFloat(0.1f, 3);
    float z = cube.z0() + random.nextFloat(0.1f, 3);
    var box =
        new Box(
            x,
            y,
            z,
            x + random.nextFloat(0.05f, 0.9f),
            y + random.nextFloat(0.05f, 0.9f),
            z + random.nextFloat(0.05f, 0.9f));
    int item = (int) Math.pow(ToolModel.ITEMS, random.nextDouble()) - 1;
    return new Member(
        tag,
        view.get(model.lists()).items().get(item),
        assembly,
        random.nextInt(1, 100_000),
        box,
        Blob.of(value));
  }

  private static Box cube(int assembly) {
    int frame = assembly / (CUBES_ACROSS * CUBES_ACROSS);
    int row = assembly / CUBES_ACROSS % CUBES_ACROSS;
    float x = CUBE_METRES * frame;
    float y = CUBE_METRES * row;
    float z = CUBE_METRES * (assembly % CUBES_ACROSS);
    return new Box(x, y, z, x + CUBE_METRES, y + CUBE_METRES, z + CUBE_METRES);
  }

  private void weigh(int assembly, int grams) {
    if (grams != 0) {
      view.get(model.lists())
          .zoneGrams()
          .get(assembly / ToolModel.ASSEMBLIES_A_ZONE)
          .add(tx(), grams);
    }
  }

  private static boolean areSame(Stream<Ref<Member>> found, Stream<Ref<Member>> expected) {
    return Arrays.equals(
        found.mapToLong(Ref::id).sorted().toArray(),
        expected.mapToLong(Ref::id).sorted().toArray());
  }

  private static Ref<Member> part(long id) {
    return Ref.of(Member.class, id);
  }

  private ObjectTransaction tx() {
    return (ObjectTransaction) view;
  }
}
