package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.client.DuplicateKeyException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.objects.internal.codec.RecordAccess;
import dev.keelson.testkit.TestDatabase;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member's key is the one that the record which declared the index reads. */
class TableKeysTest {
  @StoredAs("Drawing")
  record OlderDrawing(String number) {}

  record Drawing(String number, @MayBeAbsent int sheet, @MayBeAbsent boolean approved) {}

  record Sheet(String number, int sheet, UnknownFields rest) {}

  @StoredAs("Size")
  record ExactSize(BigDecimal wall) {}

  @StoredAs("Size")
  record FloatSize(float wall) {}

  @StoredAs("Size")
  record DoubleSize(double wall) {}

  static final KeyIndex<Drawing, Boolean> APPROVED =
      KeyIndex.of(Drawing.class, "approved", Boolean.class);
  static final KeyIndex<FloatSize, Float> FLOAT = KeyIndex.of(FloatSize.class, "wall", Float.class);
  static final KeyIndex<DoubleSize, Double> DOUBLE =
      KeyIndex.of(DoubleSize.class, "wall", Double.class);

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());

  @Test
  void anAbsentFieldIsIndexedByItsDefault() {
    Table<Drawing> drawings = db.update(tx -> tx.createTable(Drawing.class, APPROVED));
    Ref<Drawing> older = store(drawings, new OlderDrawing("D-1")).as(Drawing.class);
    assertThat(found(view -> drawings.where(view, APPROVED, false))).containsExactly(older);

    var bySheet = KeyIndex.composite(Drawing.class, Sheet.class).unique();
    db.addIndex(drawings, bySheet);
    db.write(tx -> tx.put(older, new Drawing("D-2", 0, true)));
    assertThat(found(view -> drawings.where(view, APPROVED, false))).isEmpty();
    assertThat(
            found(view -> drawings.where(view, bySheet, new Sheet("D-2", 0, UnknownFields.NONE))))
        .containsExactly(older);
    assertThatThrownBy(() -> store(drawings, new Drawing("D-2", 0, false)))
        .isInstanceOf(DuplicateKeyException.class);
    assertThat(Yard.faults(db)).isEmpty();
  }

  sealed interface End {}

  record Flange(@MayBeAbsent long bolts) implements End {}

  record Weld() implements End {}

  record Spool(Optional<End> end) {}

  sealed interface OlderEnd {}

  @StoredAs("Flange")
  record OlderFlange() implements OlderEnd {}

  @StoredAs("Spool")
  record OlderSpool(OlderEnd end) {}

  @Test
  void onlyARecordThatDeclaresAFieldHasItsDefault() {
    var byBolts = KeyIndex.of(Spool.class, "end.bolts", Long.class);
    Table<Spool> spools = db.update(tx -> tx.createTable(Spool.class, byBolts));
    store(spools, new Spool(Optional.empty()));
    store(spools, new Spool(Optional.of(new Weld())));
    Ref<Spool> flanged = store(spools, new OlderSpool(new OlderFlange())).as(Spool.class);
    assertThat(found(view -> spools.where(view, byBolts, 0L))).containsExactly(flanged);
    assertThat(db.<Boolean>read(view -> spools.has(view, byBolts))).isTrue();
  }

  @Test
  void aNumberIsIndexedAsItsFieldRoundsIt() {
    Table<FloatSize> floats = db.update(tx -> tx.createTable(FloatSize.class, FLOAT.unique()));
    store(floats, new DoubleSize(7.3));
    assertThat(found(view -> floats.range(view, FLOAT, 7.3f, null))).hasSize(1);
    assertThat(found(view -> as(floats, DoubleSize.class).where(view, DOUBLE, 7.3))).hasSize(1);
    assertThatThrownBy(() -> store(floats, new FloatSize(7.3f)))
        .isInstanceOf(DuplicateKeyException.class);

    Table<DoubleSize> doubles = db.update(tx -> tx.createTable(DoubleSize.class, DOUBLE));
    store(doubles, new ExactSize(new BigDecimal("60.299999999999997")));
    assertThat(found(view -> doubles.where(view, DOUBLE, 60.3))).hasSize(1);
  }

  @Test
  void eachProgramThatAddsAnIndexGetsTheKeysThatItReads() {
    Table<FloatSize> floats = db.update(tx -> tx.createTable(FloatSize.class, FLOAT));
    Table<DoubleSize> widened = as(floats, DoubleSize.class);
    db.addIndex(widened, DOUBLE);
    store(floats, new DoubleSize(7.3));
    store(floats, new FloatSize(7.3f));
    assertThat(found(view -> floats.where(view, FLOAT, 7.3f))).hasSize(2);
    assertThat(found(view -> widened.where(view, DOUBLE, 7.3))).hasSize(1);
    assertThat(db.dropIndex(widened, DOUBLE)).isTrue();
    assertThat(db.dropIndex(floats, FLOAT)).isFalse();
  }

  @Test
  void anIndexOfFloatsAnswersAQueryOfDoublesExactly() {
    Table<FloatSize> floats = db.update(tx -> tx.createTable(FloatSize.class, FLOAT));
    Table<DoubleSize> wide = as(floats, DoubleSize.class);
    Ref<DoubleSize> whole = store(floats, new DoubleSize(250000));
    Ref<DoubleSize> fine = store(floats, new DoubleSize(250000.004));
    assertThat(found(view -> wide.where(view, DOUBLE, 250000.004))).containsExactly(fine);
    assertThat(found(view -> wide.range(view, DOUBLE, null, 250000.001))).containsExactly(whole);
    assertThat(found(view -> wide.range(view, DOUBLE, 250000.005, null))).isEmpty();
    assertThat(found(view -> wide.range(view, DOUBLE, null, null))).containsExactly(whole, fine);
    assertThat(found(view -> wide.descendingRange(view, DOUBLE, null, null)))
        .containsExactly(fine, whole);

    var bySpan = BoxIndex.of(Beam.class, "span", Span.class);
    var byWideSpan = BoxIndex.of(WideBeam.class, "span", WideSpan.class);
    Table<Beam> narrow = db.update(tx -> tx.createTable(Beam.class, bySpan));
    Table<WideBeam> beams = as(narrow, WideBeam.class);
    store(beams, new WideBeam(new WideSpan(0, 250000.001)));
    Ref<WideBeam> longer = store(beams, new WideBeam(new WideSpan(0, 250000.004)));
    assertThat(found(view -> beams.intersecting(view, byWideSpan, new WideSpan(250000.002, 1e6))))
        .containsExactly(longer);
  }

  @Test
  void anIndexOfDoublesAnswersNoQueryOfFloats() {
    Table<DoubleSize> doubles = db.update(tx -> tx.createTable(DoubleSize.class, DOUBLE));
    assertThatThrownBy(() -> found(view -> as(doubles, FloatSize.class).where(view, FLOAT, 7.3f)))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void aQueryWithItsOwnDefaultUsesTheVariantOfItsWidth() {
    Table<FloatSize> floats = db.update(tx -> tx.createTable(FloatSize.class, FLOAT));
    db.addIndex(as(floats, DoubleSize.class), DOUBLE);
    store(floats, new DoubleSize(250000.001));
    long wanted = store(floats, new DoubleSize(250000.004)).id();
    List<String> wall = List.of("wall");
    List<JsonNode> key = List.of(DoubleNode.valueOf(250000.004));
    var zero = new DocumentTable.Default("wall", List.of(""), DoubleNode.valueOf(0), false);
    var byWall =
        new DocumentTable.Declaration(wall, List.of("Double"), false, false, false, List.of(zero));
    DocumentTable sizes = new DocumentTable(floats.id());

    assertThat(found(view -> sizes.using(byWall).where(view, wall, key)))
        .containsExactly(Documents.ref(wanted));
    assertThatThrownBy(() -> found(view -> sizes.where(view, wall, key)))
        .hasMessageContaining("must give the types");
  }

  record Span(float from, float to, UnknownFields rest) {}

  record Beam(Span span) {}

  record WideSpan(double from, double to) {}

  @StoredAs("Beam")
  record WideBeam(WideSpan span) {}

  @Test
  void aBoxWithUnknownFieldsTouchesWhatItsFloatsTouch() {
    var bySpan = BoxIndex.of(Beam.class, "span", Span.class);
    Table<Beam> beams = db.update(tx -> tx.createTable(Beam.class, bySpan));
    store(beams, new WideBeam(new WideSpan(0, 0.1)));
    assertThat(
            found(view -> beams.intersecting(view, bySpan, new Span(0.1f, 1, UnknownFields.NONE))))
        .hasSize(1);
  }

  sealed interface Article {}

  record Bought(UUID code) implements Article {}

  record Made(String code) implements Article {}

  @Test
  void subtypesMustAgreeOnAnIndexedFieldsType() {
    assertThatThrownBy(() -> KeyIndex.of(Article.class, "code", UUID.class))
        .hasMessageContaining("needs one type");
  }

  record Port(String name, long bore) {}

  record Pump(List<Port> ports) {}

  @Test
  void noWriterGetsKeysThatMixElements() {
    var byPort =
        new DocumentTable.Declaration(
            List.of("ports.name", "ports.bore"), List.of("String", "Long"), false, false, false);
    Handle pumps = Documents.ref(db.<Long>update(tx -> DocumentTable.create(tx, List.of(byPort))));
    assertThatThrownBy(
            () -> store(pumps, new Pump(List.of(new Port("in", 150), new Port("out", 50)))))
        .hasMessageContaining("only one field of a key can be in a collection");
  }

  record Survey(OffsetDateTime at) {}

  @Test
  void aQueryUsesOnlyAnIndexOfItsTypes() {
    List<String> at = List.of("at");
    Function<String, DocumentTable.Declaration> as =
        type -> new DocumentTable.Declaration(at, List.of(type), false, false, false);
    long id =
        db.update(tx -> DocumentTable.create(tx, List.of(as.apply("String"), as.apply("Instant"))));
    DocumentTable surveys = new DocumentTable(id);
    store(Documents.ref(id), new Survey(OffsetDateTime.parse("2026-03-01T09:00-05:00")));
    List<JsonNode> noon = List.of(TextNode.valueOf("2026-03-01T12:00:00Z"));
    Function<DocumentTable, List<Ref<Document>>> fromNoon =
        table -> found(view -> table.range(view, at, noon, null, false));

    assertThat(fromNoon.apply(surveys.using(as.apply("Instant")))).hasSize(1);
    assertThat(fromNoon.apply(surveys.using(as.apply("String")))).isEmpty();
    assertThatThrownBy(() -> fromNoon.apply(surveys.using(as.apply("Long"))))
        .isInstanceOf(NoSuchObjectException.class);
    assertThatThrownBy(() -> fromNoon.apply(surveys)).hasMessageContaining("must give the types");
  }

  @StoredAs("Drawing")
  record StrictDrawing(String number, boolean approved) {}

  @Test
  void aDefaultThatOnlyTheQueryDeclaresIsFound() {
    var strict = KeyIndex.of(StrictDrawing.class, "approved", Boolean.class);
    Table<StrictDrawing> table = db.update(tx -> tx.createTable(StrictDrawing.class, strict));
    store(table, new OlderDrawing("D-1"));
    assertThat(found(view -> as(table, Drawing.class).where(view, APPROVED, false))).hasSize(1);
  }

  @StoredAs("Drawing")
  record CapitalDrawing(String number) {
    CapitalDrawing {
      number = number.toUpperCase(Locale.ROOT);
    }
  }

  @Test
  void anObjectJoinsWithTheKeyThatItsConstructorGivesIt() {
    var byNumber = KeyIndex.of(CapitalDrawing.class, "number", String.class).unique();
    Table<CapitalDrawing> drawings =
        db.update(tx -> tx.createTable(CapitalDrawing.class, byNumber));
    Ref<CapitalDrawing> loose =
        db.update(tx -> tx.create(new OlderDrawing("d-1"))).as(CapitalDrawing.class);
    db.write(tx -> drawings.add(tx, loose));
    assertThat(found(view -> drawings.where(view, byNumber, "D-1"))).containsExactly(loose);
    assertThatThrownBy(() -> store(drawings, new CapitalDrawing("D-1")))
        .isInstanceOf(DuplicateKeyException.class);
  }

  @Test
  void addingAMemberAgainChangesNothing() {
    var byNumber = KeyIndex.of(CapitalDrawing.class, "number", String.class);
    Table<CapitalDrawing> drawings =
        db.update(tx -> tx.createTable(CapitalDrawing.class, byNumber));
    Ref<OlderDrawing> member = store(drawings, new OlderDrawing("d-1"));
    db.write(tx -> drawings.add(tx, member.as(CapitalDrawing.class)));
    assertThat(db.<OlderDrawing>read(view -> view.get(member))).isEqualTo(new OlderDrawing("d-1"));
  }

  @Test
  @SuppressWarnings("UnusedMethod") // Reads call the constructor.
  void anAbsentKeyIsNoReasonToStoreWhatElseAConstructorChanges() {
    record Memo(String note, Optional<Integer> deck) {}
    @StoredAs("Memo")
    record Bare(String note) {}
    @StoredAs("Memo")
    record Trimming(String note, @MayBeAbsent int deck) {
      Trimming {
        note = note.strip();
      }
    }
    Table<Memo> memos =
        db.update(tx -> tx.createTable(Memo.class, KeyIndex.of(Memo.class, "deck", Integer.class)));
    Ref<Bare> loose = db.update(tx -> tx.create(new Bare(" x ")));
    db.write(tx -> as(memos, Trimming.class).add(tx, loose.as(Trimming.class)));
    assertThat(db.<Bare>read(view -> view.get(loose))).isEqualTo(new Bare(" x "));
  }

  @Test
  void anIndexOverAConstructorsDefaultIsBuiltAsTheRefusalAdvises() {
    record Plate(String tag) {}
    @StoredAs("Plate")
    record GradedPlate(String tag, @MayBeAbsent @Nullable String grade) {
      GradedPlate {
        grade = grade == null ? "A" : grade;
      }
    }
    var byGrade = KeyIndex.of(GradedPlate.class, "grade", String.class);
    Table<GradedPlate> plates = db.update(tx -> tx.createTable(GradedPlate.class));
    store(plates, new Plate("p"));
    store(plates, new GradedPlate("q", "B"));
    assertThatThrownBy(() -> db.addIndex(plates, byGrade))
        .hasMessageContaining("tx.modify(member, same -> same)");

    db.write(tx -> plates.all(tx).forEach(member -> tx.put(member, tx.get(member))));
    db.addIndex(plates, byGrade);
    assertThat(found(view -> plates.where(view, byGrade, "A"))).hasSize(1);
  }

  @Test
  void anIndexIsNotBuiltOverKeysThatItsRecordChanges() {
    var byNumber = KeyIndex.of(CapitalDrawing.class, "number", String.class);
    Table<CapitalDrawing> drawings = db.update(tx -> tx.createTable(CapitalDrawing.class));
    store(drawings, new OlderDrawing("d-1"));
    assertThatThrownBy(() -> db.addIndex(drawings, byNumber)).hasMessageContaining("constructor");
    assertThat(db.<Boolean>read(view -> drawings.has(view, byNumber))).isFalse();

    db.write(tx -> drawings.all(tx).forEach(member -> tx.put(member, tx.get(member))));
    db.addIndex(drawings, byNumber);
    assertThat(found(view -> drawings.where(view, byNumber, "D-1"))).hasSize(1);
  }

  @Test
  void aMemberWhoseKeyItsConstructorChangesIsRefusedUntilItIsModified() {
    var byNumber = KeyIndex.of(CapitalDrawing.class, "number", String.class);
    Table<CapitalDrawing> drawings =
        db.update(tx -> tx.createTable(CapitalDrawing.class, byNumber));
    for (int i = 0; i < 2; i++) { // By reflection, and then by method handles.
      Ref<CapitalDrawing> member =
          store(drawings, new OlderDrawing("d-" + i)).as(CapitalDrawing.class);
      assertIsRefused(member);
      assertThatThrownBy(() -> db.read(view -> view.find(member))).hasMessageContaining("modify");
      try (var session = db.edit()) {
        assertThatThrownBy(() -> session.write("read", tx -> tx.get(member)))
            .hasMessageContaining("modify");
      }
      db.write(tx -> tx.modify(member, same -> same));
      String number = db.read(view -> view.get(member)).number();
      assertThat(found(view -> drawings.where(view, byNumber, number))).containsExactly(member);
      db.write(
          tx -> Stream.generate(() -> new CapitalDrawing("x")).limit(1500).forEach(tx::create));
    }
  }

  @Test
  void neitherAWatchNorAFollowedQueryShowsIt() throws InterruptedException {
    var byNumber = KeyIndex.of(CapitalDrawing.class, "number", String.class);
    Table<CapitalDrawing> drawings =
        db.update(tx -> tx.createTable(CapitalDrawing.class, byNumber));
    Ref<OlderDrawing> older = store(drawings, new OlderDrawing("d-1"));
    var changes = new LinkedBlockingQueue<Change<CapitalDrawing>>();
    db.follow(drawings::all, matches -> changes.addAll(matches.present())).close();
    assertThatThrownBy(changes.take()::value).hasMessageContaining("modify");

    try (var watch = db.watch(older.as(CapitalDrawing.class), changes::add)) {
      db.write(tx -> tx.put(older, new OlderDrawing("d-2")));
      assertThatThrownBy(changes.take()::value).hasMessageContaining("modify");
      db.dropIndex(drawings, byNumber);
      db.write(tx -> tx.put(older, new OlderDrawing("d-3")));
      assertThat(changes.take().value()).contains(new CapitalDrawing("D-3"));
    }
  }

  @Test
  void noQueryIsFollowedFromInsideABody() {
    Table<Drawing> drawings = db.update(tx -> tx.createTable(Drawing.class));
    Supplier<AutoCloseable> follow = () -> db.follow(drawings::all, _ -> {});
    try (var session = db.edit()) {
      for (Runnable call :
          List.<Runnable>of(
              () -> db.update(_ -> follow.get()),
              () -> db.read(_ -> follow.get()),
              () -> session.update("follow", _ -> follow.get()))) {
        assertThatThrownBy(call::run)
            .isInstanceOf(IllegalStateException.class)
            .hasMessageContaining("follow cannot be called inside");
      }
    }
  }

  enum Metal {
    STEEL,
    @Fallback
    UNKNOWN
  }

  record Ingot(Metal metal) {}

  @Test
  void aFallbackIsNoKey() {
    var byMetal = KeyIndex.of(Ingot.class, "metal", Metal.class);
    Table<Ingot> ingots = db.update(tx -> tx.createTable(Ingot.class, byMetal));
    assertThat(found(view -> ingots.where(view, byMetal, Metal.STEEL))).isEmpty();
    assertThatThrownBy(() -> found(view -> ingots.where(view, byMetal, Metal.UNKNOWN)))
        .hasMessageContaining("@Fallback");
    assertThatThrownBy(() -> found(view -> ingots.range(view, byMetal, Metal.UNKNOWN, null)))
        .hasMessageContaining("@Fallback");
  }

  @StoredAs("Size")
  record WholeSize(BigInteger wall) {}

  @Test
  void aLargeDoubleIsFoundByTheExactNumberThatItReadsAs() {
    var byDecimal = KeyIndex.of(ExactSize.class, "wall", BigDecimal.class);
    var byWhole = KeyIndex.of(WholeSize.class, "wall", BigInteger.class);
    Table<ExactSize> sizes = db.update(tx -> tx.createTable(ExactSize.class, byDecimal));
    for (double wall : new double[] {50, 0x1p53, 0x1p62, 1e23, -1e300}) {
      Ref<ExactSize> member = store(sizes, new DoubleSize(wall)).as(ExactSize.class);
      Ref<WholeSize> whole = member.as(WholeSize.class);
      Table<WholeSize> wholes = as(sizes, WholeSize.class);
      assertThat(found(view -> sizes.where(view, byDecimal, view.get(member).wall())))
          .containsExactly(member);
      assertThat(found(view -> wholes.where(view, byWhole, view.get(whole).wall())))
          .containsExactly(whole);
    }
  }

  @Test
  void itIsRefusedOnlyWhileTheFieldIsIndexed() {
    var byNumber = KeyIndex.of(OlderDrawing.class, "number", String.class);
    Table<OlderDrawing> drawings = db.update(tx -> tx.createTable(OlderDrawing.class));
    Ref<CapitalDrawing> member = store(drawings, new OlderDrawing("d-1")).as(CapitalDrawing.class);
    assertThat(db.read(view -> view.get(member)).number()).isEqualTo("D-1");
    db.addIndex(drawings, byNumber);
    assertIsRefused(member);
    db.dropIndex(drawings, byNumber);
    assertThat(db.read(view -> view.get(member)).number()).isEqualTo("D-1");
  }

  @Test
  void inThePastItIsGivenAndThatIndexIsThenRefused() {
    var byNumber = KeyIndex.of(CapitalDrawing.class, "number", String.class);
    Table<CapitalDrawing> drawings =
        db.update(tx -> tx.createTable(CapitalDrawing.class, byNumber));
    Ref<CapitalDrawing> member = store(drawings, new OlderDrawing("d-1")).as(CapitalDrawing.class);
    try (var past = db.history().asOf(db.<Long>read(view -> view.version(member)))) {
      assertThat(past.get(member).number()).isEqualTo("D-1");
      assertThatThrownBy(() -> drawings.where(past, byNumber, "D-1"))
          .hasMessageContaining("table.all");
      assertThatThrownBy(() -> drawings.range(past, byNumber, "D", "E"))
          .hasMessageContaining("table.all");
      assertThat(drawings.all(past)).containsExactly(member);
    }
  }

  @Test
  @SuppressWarnings("UnusedMethod") // Reads call them.
  void aChangedKeyOfAnyKindIsSeenHoweverOftenItsRecordIsRead() {
    record Tag(int row, int i, long l, float f, double d, short s, String shown, List<String> to) {}
    @StoredAs("Tag")
    record Changing(
        int row, int i, long l, float f, double d, short s, String shown, List<String> to) {
      Changing {
        i += row == 0 ? 1 : 0;
        l += row == 1 ? 1 : 0;
        f += row == 2 ? 1 : 0;
        d += row == 3 ? 1 : 0;
        s = row == 4 ? 0 : s;
        to = row == 5 ? List.of("a", "c") : row == 8 ? to.reversed() : List.copyOf(to);
      }

      @Override
      public String shown() {
        if (row == 7) {
          throw new IllegalStateException("hidden");
        }
        return row == 6 ? "other" : shown;
      }
    }
    Table<Tag> tags =
        db.update(
            tx ->
                tx.createTable(
                    Tag.class,
                    KeyIndex.of(Tag.class, "i", Integer.class),
                    KeyIndex.of(Tag.class, "l", Long.class),
                    KeyIndex.of(Tag.class, "f", Float.class),
                    KeyIndex.of(Tag.class, "d", Double.class),
                    KeyIndex.of(Tag.class, "s", Short.class),
                    KeyIndex.of(Tag.class, "shown", String.class),
                    KeyIndex.of(Tag.class, "to", String.class)));
    List<Ref<Tag>> members =
        db.update(
            tx ->
                IntStream.range(0, RecordAccess.USES_BY_REFLECTION + 100)
                    .mapToObj(n -> new Tag(n % 10, n, n, n, n, (short) 999, "x", List.of("a", "b")))
                    .map(tag -> tags.create(tx, tag))
                    .toList());
    for (int n = 0; n < members.size(); n++) {
      Ref<Changing> member = members.get(n).as(Changing.class);
      if (n % 10 < 7) {
        assertIsRefused(member);
      } else {
        assertThat(db.read(view -> view.get(member)).i()).isEqualTo(n);
      }
    }
  }

  record Hanger(String note, List<OlderDrawing> drawings, int[] decks, double load) {}

  @Test
  @SuppressWarnings("UnusedMethod") // Reads call the constructors.
  void onlyAChangeOfAKeyCountsAtAnyDepthAndHoweverLittleIsRead() {
    @StoredAs("Hanger")
    record Nested(List<CapitalDrawing> drawings) {}
    @StoredAs("Hanger")
    record InPlace(int[] decks) {
      InPlace {
        decks[0]++;
      }
    }
    @StoredAs("Hanger")
    record Supplied(@MayBeAbsent @Nullable String grade) {
      Supplied {
        grade = grade == null ? "A" : grade;
      }
    }
    @StoredAs("Hanger")
    record Harmless(String note, int[] decks, float load, @MayBeAbsent Set<String> tags) {
      Harmless {
        note = note.strip();
        Arrays.sort(decks);
      }
    }
    Table<Hanger> hangers =
        db.update(
            tx ->
                tx.createTable(
                    Hanger.class,
                    KeyIndex.of(Hanger.class, "drawings.number", String.class),
                    KeyIndex.of(Hanger.class, "decks", Integer.class),
                    KeyIndex.of(Hanger.class, "load", Double.class)));
    db.addIndex(as(hangers, Supplied.class), KeyIndex.of(Supplied.class, "grade", String.class));
    var drawings = List.of(new OlderDrawing("d-1"));
    Ref<Hanger> member = store(hangers, new Hanger(" x ", drawings, new int[] {2, 1}, Math.PI));
    assertIsRefused(member.as(Nested.class));
    assertIsRefused(member.as(InPlace.class));
    assertIsRefused(member.as(Supplied.class));
    assertThat(db.read(view -> view.get(member.as(Harmless.class))).note()).isEqualTo("x");
  }

  @Test
  void offlineItIsRefusedIfItsTableIsCachedAndOtherwiseGiven(@TempDir Path folder) {
    var byNumber = KeyIndex.of(OlderDrawing.class, "number", String.class);
    Table<OlderDrawing> drawings = db.update(tx -> tx.createTable(OlderDrawing.class, byNumber));
    Ref<OlderDrawing> older = db.update(tx -> tx.createApart(new OlderDrawing("d-1")));
    db.write(tx -> drawings.add(tx, older));
    Ref<CapitalDrawing> member = older.as(CapitalDrawing.class);
    var options = database.options().withCacheFile(folder.resolve("cache"));
    try (Keelson laptop = Keelson.of(database.connect(options))) {
      laptop.read(view -> view.raw().get(member.id()));
      assertIsGivenUnlessItsTableWasReadAhead(() -> laptop.offline().get(member));
      try (var session = laptop.edit()) {
        assertIsGivenUnlessItsTableWasReadAhead(() -> session.offline().get(member));
      }
      laptop.read(view -> drawings.all(view).toList());
      assertThatThrownBy(() -> laptop.offline().get(member)).hasMessageContaining("modify");
    }
  }

  private static void assertIsGivenUnlessItsTableWasReadAhead(Supplier<CapitalDrawing> get) {
    try {
      assertThat(get.get().number()).isEqualTo("D-1");
    } catch (WrongTypeException e) {
      assertThat(e).hasMessageContaining("modify");
    }
  }

  private void assertIsRefused(Ref<?> member) {
    assertThatThrownBy(() -> db.read(view -> view.get(member)))
        .isInstanceOf(WrongTypeException.class)
        .hasMessageContaining("tx.modify(member, same -> same)");
  }

  private <T> List<Ref<T>> found(Function<ObjectView, Stream<Ref<T>>> query) {
    return db.read(view -> query.apply(view).toList());
  }

  /** Adds a member as a program would that declares the table with this record. */
  @SuppressWarnings("unchecked") // A record's class has no subclass.
  private <T extends Record> Ref<T> store(Handle table, T member) {
    return db.update(tx -> as(table, (Class<T>) member.getClass()).create(tx, member));
  }

  private static <T> Table<T> as(Handle table, Class<T> members) {
    return Root.ofTable("any", members).handle(table.id());
  }
}
