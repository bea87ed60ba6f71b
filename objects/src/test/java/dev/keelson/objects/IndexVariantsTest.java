package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.testkit.TestDatabase;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Indexes that programs, or releases, declare in different ways. */
class IndexVariantsTest {
  @StoredAs("Mark")
  record FloatMark(float x) {}

  @StoredAs("Mark")
  record DoubleMark(double x) {}

  record Mark(@MayBeAbsent double x) {}

  static final KeyIndex<Mark, Double> BY_X = KeyIndex.of(Mark.class, "x", Double.class);

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());

  @Test
  void aQueryWithAnotherDefaultUsesTheVariantOfItsWidth() {
    var narrow = KeyIndex.of(FloatMark.class, "x", Float.class);
    db.write(
        tx ->
            tx.setRoot(
                Root.ofTable("marks", FloatMark.class), tx.createTable(FloatMark.class, narrow)));
    db.addIndex(marks(DoubleMark.class), KeyIndex.of(DoubleMark.class, "x", Double.class));
    Table<Mark> marks = marks(Mark.class);
    db.write(tx -> marks.create(tx, new Mark(250_000.001)));
    assertThat(at(marks, 250_000.004)).isEmpty();
  }

  /** How a program reads the number at a path: its Java type, and its default if it has one. */
  private record Reading(String path, String type, Optional<Double> absent) {
    double of(Number number) {
      return type.equals("Float") ? number.floatValue() : number.doubleValue();
    }

    List<Double> in(JsonNode member) {
      Stream<JsonNode> values =
          path.equals(IN_A_LIST)
              ? member.path("ports").valueStream().map(port -> port.path("bore"))
              : Stream.of(member.path(path));
      return values
          .flatMap(value -> value.isNumber() ? Stream.of(value.numberValue()) : absent.stream())
          .map(this::of)
          .distinct()
          .toList();
    }
  }

  private static final String IN_A_LIST = "ports.bore";
  private static final double NO_VALUE = Double.NEGATIVE_INFINITY;

  /** Some are one float, and some of those one double. */
  private static final List<BigDecimal> NUMBERS =
      Stream.of("-1 0 1e-60 0.5 7.2999999999999999 7.3 7.30000001 7.3000002 9".split(" "))
          .map(BigDecimal::new)
          .toList();

  @Test
  void aQueryFindsWhatItsOwnDeclarationReadsWhicheverIndexAnswers() {
    for (int seed = 0; seed < Integer.getInteger("keelson.seeds", 100); seed++) {
      Random random = new Random(seed);
      boolean isBox = seed % 4 == 0;
      List<String> paths =
          isBox
              ? List.of("a", "b")
              : pick(
                  random,
                  List.of(
                      List.of("a"),
                      List.of("a", "b"),
                      List.of("a", IN_A_LIST),
                      List.of(IN_A_LIST, "b")));
      List<Reading> ofIndex = new ArrayList<>();
      List<Reading> ofQuery = new ArrayList<>();
      boolean indexHasDefault = random.nextBoolean();
      for (String path : paths) {
        Optional<Double> absent = Optional.of(isBox ? 0.5 : pick(random, NUMBERS).doubleValue());
        String type = pick(random, List.of("Float", "Double"));
        indexHasDefault = isBox ? indexHasDefault : random.nextBoolean();
        ofIndex.add(new Reading(path, type, indexHasDefault ? absent : Optional.empty()));
        ofQuery.add(
            new Reading(
                path,
                pick(random, List.of(type, "Double")),
                absent.filter(_ -> random.nextInt(3) > 0)));
      }
      long id = db.update(tx -> DocumentTable.create(tx, List.of(declare(ofIndex, isBox))));
      if (random.nextBoolean()) {
        TableFormatTest.rewriteInFormat1(db, id);
      }
      DocumentTable table = new DocumentTable(id).using(declare(ofQuery, isBox));
      Map<Long, JsonNode> members = new HashMap<>();
      for (int commit = 0; commit < 2; commit++) {
        try (var tx = db.begin()) {
          for (int i = 0; i < 15; i++) {
            Document member = new Document("Mark", member(random, isBox));
            members.put(table.createMember(tx, member, null).id(), member.fields());
          }
          for (int i = 0; i < 20; i++) {
            if (isBox) {
              checkBoxQuery(tx, table, ofQuery, members, random);
            } else {
              checkKeyQueries(tx, table, ofQuery, members, random);
            }
          }
          tx.commit();
        }
      }
    }
  }

  @Test
  void anEndlessBoxMeetsAnEndlessDefault() {
    Function<Optional<Double>, DocumentTable.Declaration> with =
        absent ->
            declare(
                List.of(new Reading("a", "Double", absent), new Reading("b", "Double", absent)),
                true);
    long id = db.update(tx -> DocumentTable.create(tx, List.of(with.apply(Optional.empty()))));
    double far = Double.POSITIVE_INFINITY;
    DocumentTable table = new DocumentTable(id).using(with.apply(Optional.of(far)));
    db.write(
        tx -> {
          table.createMember(tx, new Document("Mark", JsonNodeFactory.instance.objectNode()), null);
          assertThat(table.intersecting(tx, List.of("a", "b"), json(new double[] {-far, far})))
              .hasSize(1);
        });
  }

  @Test
  void aLookUpWithoutTypesCanUseATypedIndexBesideAnOldOne() {
    var narrow = KeyIndex.of(FloatMark.class, "x", Float.class);
    long id = db.update(tx -> DocumentTable.create(tx, List.of()));
    Table<FloatMark> marks = Root.ofTable("any", FloatMark.class).handle(id);
    TableFormatTest.rewriteInFormat1(db, id);
    db.addIndex(marks, narrow);
    TableFormatTest.shutOutOldClients(database);
    db.addIndex(marks, narrow.unique());
    DocumentTable table = new DocumentTable(id);
    db.write(
        tx -> {
          marks.add(tx, tx.create(new DoubleMark(7.3)).as(FloatMark.class));
          assertThat(table.find(tx, List.of("x"), json(new double[] {7.3}))).isPresent();
        });
  }

  private static void checkKeyQueries(
      ObjectView view,
      DocumentTable table,
      List<Reading> fields,
      Map<Long, JsonNode> members,
      Random random) {
    NavigableMap<double[], Set<Long>> model = new TreeMap<>(Arrays::compare);
    members.forEach(
        (id, member) -> {
          List<Double> seconds = fields.getLast().in(member);
          for (double first : fields.getFirst().in(member)) {
            for (double second : seconds.isEmpty() ? List.of(NO_VALUE) : seconds) {
              double[] key = Arrays.copyOf(new double[] {first, second}, fields.size());
              model.computeIfAbsent(key, _ -> new HashSet<>()).add(id);
            }
          }
        });
    List<double[]> bounds =
        Stream.generate(
                () ->
                    fields.stream()
                        .limit(random.nextInt(fields.size()) + 1)
                        .mapToDouble(field -> field.of(pick(random, NUMBERS)))
                        .toArray())
            .limit(2)
            .sorted(Arrays::compare)
            .toList();
    double[] from = bounds.getFirst();
    double[] to = bounds.getLast();
    double[] aboveFrom =
        DoubleStream.concat(DoubleStream.of(from), DoubleStream.of(Double.MAX_VALUE)).toArray();
    List<String> paths = fields.stream().map(Reading::path).toList();
    checkOrder(table.where(view, paths, json(from)), model.subMap(from, aboveFrom));
    checkOrder(table.range(view, paths, json(from), json(to), false), model.subMap(from, to));
    checkOrder(table.range(view, paths, json(from), null, false), model.tailMap(from));
    checkOrder(
        table.range(view, paths, null, json(to), true), model.headMap(to, false).descendingMap());
  }

  private static void checkOrder(Stream<Ref<Document>> query, Map<double[], Set<Long>> byKey) {
    List<Long> found = query.map(Ref::id).toList();
    assertThat(found).hasSize(byKey.values().stream().mapToInt(Set::size).sum());
    for (Set<Long> withOneKey : byKey.values()) {
      assertThat(found.subList(0, withOneKey.size()))
          .containsExactlyInAnyOrderElementsOf(withOneKey);
      found = found.subList(withOneKey.size(), found.size());
    }
  }

  private static void checkBoxQuery(
      ObjectView view,
      DocumentTable table,
      List<Reading> fields,
      Map<Long, JsonNode> members,
      Random random) {
    Reading low = fields.getFirst();
    Reading high = fields.getLast();
    double edge = pick(random, NUMBERS).doubleValue();
    double[] box = random.nextBoolean() ? new double[] {-5, edge} : new double[] {edge, 20};
    assertThat(table.intersecting(view, List.of("a", "b"), json(box)).map(Ref::id).toList())
        .as("%s as %s", Arrays.toString(box), fields)
        .containsExactlyInAnyOrderElementsOf(
            members.keySet().stream()
                .filter(id -> low.in(members.get(id)).stream().anyMatch(a -> a <= high.of(box[1])))
                .filter(id -> high.in(members.get(id)).stream().anyMatch(b -> b >= low.of(box[0])))
                .toList());
  }

  private static ObjectNode member(Random random, boolean isBox) {
    ObjectNode member = JsonNodeFactory.instance.objectNode();
    if (isBox) {
      return switch (random.nextInt(3)) {
        case 0 -> member.put("a", -3).put("b", pick(random, NUMBERS));
        case 1 -> member.put("a", pick(random, NUMBERS)).put("b", 12);
        default -> member;
      };
    }
    BiConsumer<ObjectNode, String> mayGet =
        (record, name) -> {
          if (random.nextInt(4) > 0) {
            record.put(name, pick(random, NUMBERS));
          }
        };
    mayGet.accept(member, "a");
    mayGet.accept(member, "b");
    for (int ports = random.nextInt(4); ports > 0; ports--) {
      mayGet.accept(member.withArrayProperty("ports").addObject(), "bore");
    }
    return member;
  }

  private static DocumentTable.Declaration declare(List<Reading> fields, boolean isBox) {
    List<DocumentTable.Default> defaults = new ArrayList<>();
    for (Reading field : fields) {
      List<String> records = field.path.equals(IN_A_LIST) ? List.of("", "") : List.of("");
      field.absent.ifPresent(
          value ->
              defaults.add(
                  new DocumentTable.Default(
                      field.path, records, DoubleNode.valueOf(value), false)));
    }
    return new DocumentTable.Declaration(
        fields.stream().map(Reading::path).toList(),
        fields.stream().map(Reading::type).toList(),
        false,
        false,
        isBox,
        defaults);
  }

  private static List<JsonNode> json(double[] values) {
    return DoubleStream.of(values).<JsonNode>mapToObj(DoubleNode::valueOf).toList();
  }

  private static <T> T pick(Random random, List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private <T> Table<T> marks(Class<T> type) {
    return db.read(view -> view.root(Root.ofTable("marks", type)));
  }

  private List<Ref<Mark>> at(Table<Mark> marks, double x) {
    return db.read(view -> marks.where(view, BY_X, x).toList());
  }
}
