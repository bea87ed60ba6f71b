package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.keelson.testkit.TestDatabase;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An older tool that builds a record anew keeps what it cannot see, or is refused. */
@SuppressWarnings("SameNameButDifferent") // Two versions of each record.
class RebuiltRecordsTest {
  interface New {
    record Bolt(int size, String grade) {}

    record Flange(int bore, List<Bolt> bolts, String certificate) {}

    record Pipe(List<Flange> flanges) {}

    record Point(int x, BigDecimal y, long z) {}

    record Route(List<Point> points) {}
  }

  interface Old {
    record Bolt(int size) {}

    record Flange(int bore, List<Bolt> bolts) {}

    record Pipe(List<Flange> flanges) {}

    record Point(int x, double y, double z) {}

    record Route(List<Point> points) {}
  }

  private static final Old.Pipe BARE = new Old.Pipe(List.of());

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(DATABASE.connect());

  @Test
  void aRecordThatWasShownEarlierIsNotRebuiltWhileItsHolderIsDeletedUnread() {
    Ref<Old.Pipe> from = pipeWith(List.of());
    Ref<Old.Pipe> to = db.update(tx -> tx.create(BARE));
    ObjectEditingSession session = db.edit();
    Old.Flange shown = session.read(view -> view.get(from)).flanges().getFirst();
    Consumer<ObjectTransaction> cut = tx -> tx.delete(from);
    Consumer<ObjectTransaction> paste = tx -> tx.put(to, rebuilt(shown));

    assertThatThrownBy(() -> db.write(cut.andThen(paste))).hasMessageContaining("certificate");
    assertThatThrownBy(() -> session.write("move", cut.andThen(paste)))
        .hasMessageContaining("certificate");
    session.write("cut", cut);
    assertThatThrownBy(() -> session.write("paste", paste)).hasMessageContaining("certificate");
    session.write("paste", tx -> tx.put(to, new Old.Pipe(List.of(shown))));
  }

  @Test
  void aRecordWithAnUnknownConstantIsCutAndPastedAsTheInstance() {
    enum Metal {
      TITANIUM
    }
    enum KnownMetal {
      STEEL,
      @Fallback
      UNKNOWN
    }
    record Pump(String tag, Metal metal) {}
    record Room(List<Pump> pumps) {}
    @StoredAs("Pump")
    record OldPump(@Key String tag, KnownMetal metal) {}
    @StoredAs("Room")
    record OldRoom(List<OldPump> pumps) {}
    var room = new Room(List.of(new Pump("P1", Metal.TITANIUM)));
    Ref<OldRoom> from = db.update(tx -> tx.create(room)).as(OldRoom.class);
    Ref<OldRoom> to = db.update(tx -> tx.create(new OldRoom(List.of())));
    OldPump shown = db.read(view -> view.get(from)).pumps().getFirst();
    ObjectEditingSession session = db.edit();
    session.write("cut", tx -> tx.put(from, new OldRoom(List.of())));

    var rebuilt = new OldRoom(List.of(new OldPump("P1", KnownMetal.STEEL)));
    assertThatThrownBy(() -> session.write("paste", tx -> tx.put(to, rebuilt)))
        .hasMessageContaining("metal");
    session.write("paste", tx -> tx.put(to, new OldRoom(List.of(shown))));
    session.save();
    Room pasted = db.read(view -> view.get(to.as(Room.class)));
    assertThat(pasted).isEqualTo(room);
  }

  @Test
  void aCutThatIsRedoneGuardsTheEditsRedoneAfterIt() {
    Ref<Old.Pipe> from = db.update(tx -> tx.create(BARE));
    Ref<Old.Pipe> to = db.update(tx -> tx.create(BARE));
    ObjectEditingSession session = db.edit();
    session.write("cut", tx -> tx.put(from, BARE));
    session.write(
        "draw",
        tx -> {
          tx.get(from);
          tx.put(to, new Old.Pipe(List.of(new Old.Flange(7, List.of()))));
        });
    var flange = new New.Flange(7, List.of(), "C-7");
    db.write(tx -> tx.put(from.as(New.Pipe.class), new New.Pipe(List.of(flange))));

    assertThatThrownBy(() -> session.redo(session.clashes())).hasMessageContaining("certificate");
  }

  @Test
  void anEditDoesNoWorkForEachEarlierCut() {
    var flanges = IntStream.range(0, 500).mapToObj(i -> new New.Flange(i, List.of(), "C"));
    List<New.Pipe> pipes = flanges.map(flange -> new New.Pipe(List.of(flange))).toList();
    List<Ref<New.Pipe>> refs = db.update(tx -> pipes.stream().map(tx::create).toList());
    ObjectEditingSession session = db.edit();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    List<Long> allocated = new ArrayList<>();
    for (int from = 0; from < refs.size(); from += 100) {
      long before = threads.getCurrentThreadAllocatedBytes();
      for (Ref<New.Pipe> ref : refs.subList(from, from + 100)) {
        session.write("cut", tx -> tx.put(ref.as(Old.Pipe.class), BARE));
      }
      allocated.add(threads.getCurrentThreadAllocatedBytes() - before);
    }
    assertThat(allocated.getLast()).isLessThan(3 * allocated.getFirst());
  }

  @Test
  void aRecordThatWasCutIsNotRebuiltAroundItsOwnParts() {
    Ref<Old.Pipe> from = pipeWith(List.of(new New.Bolt(16, "8.8")));
    Ref<Old.Pipe> to = db.update(tx -> tx.create(BARE));
    Old.Flange shown = db.read(view -> view.get(from)).flanges().getFirst();
    ObjectEditingSession session = db.edit();
    session.write("cut", tx -> tx.put(from, BARE));

    assertThatThrownBy(() -> session.write("paste", tx -> tx.put(to, rebuilt(shown))))
        .hasMessageContaining("certificate");
  }

  @Test
  void aNumberThatIsCarriedOverKeepsItsScaleAndKind() {
    Ref<New.Route> route = routeAt("12.50", "100");
    shift(route);

    assertThat(db.read(view -> view.get(route)).points())
        .extracting(New.Point::y)
        .containsExactly(new BigDecimal("12.50"), new BigDecimal("100"));
    Document stored = Document.decode(db.raw().read(view -> view.get(route.id())));
    assertThat(stored.fields().findValues("z")).hasSize(2).allMatch(z -> z.isIntegralNumber());
  }

  @Test
  void decimalsThatDifferOnlyInScaleAreNotPairedByAGuess() {
    Ref<New.Route> route = routeAt("12.50", "12.5");

    assertThatThrownBy(() -> shift(route)).hasMessageContaining("points.y");
  }

  private Ref<Old.Pipe> pipeWith(List<New.Bolt> bolts) {
    var pipe = new New.Pipe(List.of(new New.Flange(80, bolts, "DNV-8")));
    return db.update(tx -> tx.create(pipe)).as(Old.Pipe.class);
  }

  private static Old.Pipe rebuilt(Old.Flange flange) {
    return new Old.Pipe(List.of(new Old.Flange(flange.bore(), flange.bolts())));
  }

  private Ref<New.Route> routeAt(String... ys) {
    var points = Stream.of(ys).map(y -> new New.Point(y.length(), new BigDecimal(y), 7)).toList();
    return db.update(tx -> tx.create(new New.Route(points)));
  }

  private void shift(Ref<New.Route> route) {
    db.write(
        tx ->
            tx.modify(
                route.as(Old.Route.class),
                old ->
                    new Old.Route(
                        old.points().stream()
                            .map(p -> new Old.Point(p.x() + 10, p.y(), p.z()))
                            .toList())));
  }
}
