package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.objects.internal.cbor.Links;
import dev.keelson.objects.internal.cbor.ReferenceScan;
import dev.keelson.testkit.TestDatabase;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A typed write adds a reference only to what exists, has existed, or is created with it. */
class ReferenceTargetsTest {
  record Part(String name) {}

  record Shelf(String name, List<Ref<Part>> parts) {}

  enum Use {
    CREATE,
    PUT,
    MODIFY,
    FORCE_PUT,
    OVERWRITE,
    MEMBER,
    INDEX,
    SET,
    ROOT,
    DOCUMENT
  }

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Ref<Shelf> shelf = bob.update(tx -> tx.create(shelfOf()));
  final Table<Shelf> table = bob.update(tx -> tx.createTable(Shelf.class));
  final Index<String, Part> index = bob.update(tx -> tx.createIndex(String.class, Part.class));
  final RefSet<Part> set = bob.update(tx -> tx.createSet(Part.class));
  final Root<Ref<Part>> root = Root.of("part " + shelf.id(), Part.class);

  @ParameterizedTest
  @EnumSource
  void noKindOfWriteRefersToTheObjectOfAnAbortedTransaction(Use use) {
    Ref<Part> aborted = aborted(ann);
    long before = bob.history().newest();
    ObjectEditingSession session = ann.edit();

    assertIsRefused(aborted, () -> ann.write(tx -> use(tx, use, aborted)));
    assertIsRefused(aborted, () -> session.write("use", tx -> use(tx.keyed(1), use, aborted)));
    assertIsRefused(aborted, () -> session.save(tx -> use(tx, use, aborted)));
    try (OpenObjectTransaction tx = ann.begin()) {
      use(tx, use, aborted);
      assertIsRefused(aborted, tx::commit);
    }
    assertThat(session.edits()).isEmpty();
    assertThat(bob.history().newest()).isEqualTo(before);
  }

  @ParameterizedTest
  @EnumSource
  void anyKindOfWriteMayReferToWhatExistsHasExistedOrIsNew(Use use) {
    Ref<Part> live = bob.update(tx -> tx.createApart(new Part("live")));
    Ref<Part> deleted = bob.update(tx -> tx.createApart(new Part("deleted")));
    bob.write(tx -> tx.delete(deleted));
    ObjectEditingSession session = ann.edit();
    Ref<Part> unsaved = session.update("new", tx -> tx.create(new Part("unsaved")));

    for (Ref<Part> target : List.of(live, deleted)) {
      assertThat(ann.write(tx -> use(tx, use, target))).isPositive();
    }
    assertThat(ann.write(tx -> use(tx, use, tx.create(new Part("new"))))).isPositive();
    session.write("use", tx -> use(tx, use, unsaved));
    assertThat(session.save()).isPositive();
  }

  @Test
  void anUnsavedObjectCanBeUsedOutsideItsSessionOnlyAfterTheSave() {
    ObjectEditingSession session = ann.edit();
    Ref<Part> part = session.update("new", tx -> tx.create(new Part("valve")));
    assertIsRefused(part, () -> bob.write(tx -> tx.put(shelf, shelfOf(part))));

    session.save();
    bob.write(tx -> tx.put(shelf, shelfOf(part)));
    assertThat(bob.<List<Part>>read(view -> view.getAll(view.get(shelf).parts))).hasSize(1);
  }

  @Test
  void theObjectOfADiscardedEditIsRefused() {
    ObjectEditingSession session = ann.edit();
    Ref<Part> part = session.update("new", tx -> tx.create(new Part("valve")));
    session.discard(session.edits().getFirst());
    assertIsRefused(part, () -> ann.write(tx -> tx.create(shelfOf(part))));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, -5, Long.MAX_VALUE})
  void aDocumentCannotReferToANumberThatIsNoObject(long id) {
    assertThatThrownBy(() -> ann.write(tx -> Documents.create(tx, referringTo(id), null)))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void aTargetMayBeNewerThanTheSnapshotAndChangeWithoutAConflict() {
    Ref<Part> old = bob.update(tx -> tx.createApart(new Part("old")));
    try (OpenObjectTransaction tx = ann.begin()) {
      tx.raw().commitNumber(); // The snapshot stands still from here.
      Ref<Part> later = bob.update(other -> other.createApart(new Part("later")));
      tx.put(shelf, shelfOf(old, later));
      bob.write(other -> other.put(later, new Part("changed")));
      bob.write(other -> other.delete(old));
      assertThat(tx.commit()).isPositive();
    }
  }

  @Test
  void anEditDoesNotClashOverItsTargets() {
    Ref<Part> part = bob.update(tx -> tx.createApart(new Part("valve")));
    ObjectEditingSession session = ann.edit();
    session.write("place", tx -> tx.overwrite(shelf, shelfOf(part)));
    bob.write(tx -> tx.delete(part));

    assertThat(session.clashes()).isEmpty();
    assertThat(session.save()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60, 1000})
  void uncachedTargetsAreFetchedTogether(int pages) {
    List<Ref<Part>> parts = apart(pages);
    ann.write(tx -> tx.put(shelf, shelfOf()));

    assertThat(fetchesOf(() -> ann.write(tx -> tx.put(shelf, new Shelf("full", parts))))).isOne();
  }

  @Test
  void targetsThatWereCheckedOrAlreadyHeldAreNotFetched() {
    List<Ref<Part>> held = apart(100);
    Ref<Part> checked = apart(1).getFirst();
    bob.write(tx -> tx.put(shelf, new Shelf("full", held)));
    ann.write(tx -> tx.create(shelfOf(checked)));
    ann.read(view -> view.get(shelf));

    List<Ref<Part>> more = Stream.concat(held.stream(), Stream.of(checked)).toList();
    assertThat(fetchesOf(() -> ann.write(tx -> tx.put(shelf, new Shelf("fuller", more))))).isZero();
  }

  /** As after a restore or an import, neither of which keeps the versions of deleted objects. */
  @Test
  void aStoredReferenceWithoutATargetCanBeKeptAndPassedOn() {
    Ref<Part> none = aborted(bob);
    bob.write(tx -> tx.raw().put(shelf.id(), referringTo(none.id()).encode()));
    bob.write(tx -> tx.raw().setRoot(root.name(), none.id()));
    ObjectEditingSession session = ann.edit();

    ann.write(tx -> tx.put(shelf, new Shelf("renamed", List.of(none))));
    ann.write(tx -> index.put(tx, "copy", tx.get(shelf).parts.getFirst()));
    ann.write(tx -> tx.create(shelfOf(index.get(tx, "copy").orElseThrow())));
    ann.write(tx -> tx.create(shelfOf(tx.root(root))));
    Ref<Shelf> copy = session.update("copy", tx -> tx.create(tx.get(shelf)));
    session.write("copy the copy", tx -> tx.create(tx.get(copy)));
    session.write("from an entry", tx -> set.add(tx, index.get(tx, "copy").orElseThrow()));
    session.save();
    assertThat(bob.<Shelf>read(view -> view.get(copy)).parts).containsExactly(none);
    assertIsRefused(none, () -> ann.write(tx -> tx.create(shelfOf(none))));
  }

  @Test
  void anOfflineEditIsCheckedByTheSave(@TempDir Path folder) {
    try (TestDatabase yard = TestDatabase.start()) {
      ClientOptions laptop = yard.options().withCacheFile(folder.resolve("cache"));
      Ref<Part> uncached = Keelson.of(yard.connect()).update(tx -> tx.create(new Part("far")));
      Ref<Part> aborted;
      try (Keelson db = Keelson.connect(laptop)) {
        aborted = aborted(db);
        db.write(
            tx -> tx.create(new Part("A client starts offline only if it has cached something")));
        db.edit(folder.resolve("work")).close();
      }
      yard.stopNode(1);
      try (Keelson db = Keelson.connect(laptop.withTimeout(Duration.ofMillis(200)))) {
        ObjectEditingSession session = db.edit(folder.resolve("work"));
        session.write("sound", tx -> tx.create(shelfOf(uncached)));
        session.write("unsound", tx -> tx.create(shelfOf(aborted)));
      }
      yard.startNode(1);

      ObjectEditingSession session = Keelson.of(yard.connect()).edit(folder.resolve("work"));
      assertThatThrownBy(session::save)
          .isInstanceOf(NoSuchObjectException.class)
          .hasMessageContaining("\"unsound\" refers to object " + aborted.id());
      assertThat(session.discard(session.edits().getLast())).hasSize(1);
      assertThat(session.save()).isPositive();
    }
  }

  @Test
  void theScanFindsTheReferencesThatTheTreeHas() {
    record Mixed(
        BigDecimal price,
        BigInteger serial,
        Set<Ref<Part>> some,
        Map<Ref<Part>, List<Ref<Part>>> nested,
        Optional<Integer> none,
        Blob scan,
        double mass,
        Sum sum) {}
    List<Ref<Part>> parts = apart(3);
    Blob likeAReference = Blob.of(referringTo(shelf.id()).encode());
    byte[] stored =
        ann.update(
            tx -> {
              Mixed value =
                  new Mixed(
                      new BigDecimal("1e40").add(new BigDecimal("0.1")),
                      BigInteger.TEN.pow(30).negate(),
                      Set.copyOf(parts),
                      Map.of(parts.getFirst(), parts),
                      Optional.empty(),
                      likeAReference,
                      0.1,
                      tx.createSum());
              return Objects.requireNonNull(tx.raw().get(tx.create(value).id()));
            });
    assertThat(ReferenceScan.in(stored)).hasSize(8).isEqualTo(Links.in(stored, Set.of()));
  }

  private void use(ObjectTransaction tx, Use use, Ref<Part> part) {
    switch (use) {
      case CREATE -> tx.create(shelfOf(part));
      case PUT -> {
        tx.get(shelf);
        tx.put(shelf, shelfOf(part));
      }
      case MODIFY -> tx.modify(shelf, _ -> shelfOf(part));
      case FORCE_PUT -> tx.forcePut(shelf, shelfOf(part));
      case OVERWRITE -> tx.overwrite(shelf, shelfOf(part));
      case MEMBER -> table.create(tx, shelfOf(part));
      case INDEX -> index.put(tx, "key", part);
      case SET -> set.add(tx, part);
      case ROOT -> tx.setRoot(root, part);
      case DOCUMENT -> Documents.create(tx, referringTo(part.id()), null);
    }
  }

  private List<Ref<Part>> apart(int count) {
    return bob.update(
        tx -> Stream.generate(() -> tx.createApart(new Part("far"))).limit(count).toList());
  }

  private long fetchesOf(Runnable call) {
    long before = ann.stats().fetchWaits();
    call.run();
    return ann.stats().fetchWaits() - before;
  }

  private static void assertIsRefused(Ref<Part> target, Runnable write) {
    assertThatThrownBy(write::run)
        .isInstanceOf(NoSuchObjectException.class)
        .hasMessageContaining("object " + target.id());
  }

  private static Ref<Part> aborted(Keelson db) {
    try (OpenObjectTransaction tx = db.begin()) {
      return tx.create(new Part("aborted"));
    }
  }

  @SafeVarargs
  @SuppressWarnings("varargs") // The list is a copy.
  private static Shelf shelfOf(Ref<Part>... parts) {
    return new Shelf("shelf", List.of(parts));
  }

  private static Document referringTo(long id) {
    ObjectNode fields = JsonNodeFactory.instance.objectNode().put("name", "shelf");
    return new Document("Shelf", fields.set("parts", Document.list().add(Document.reference(id))));
  }
}
