package dev.keelson.objects.versions;

import static dev.keelson.objects.versions.Schema.pick;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.objects.Document;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.objects.UnknownFields;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.objects.versions.Schema.Field;
import dev.keelson.objects.versions.Shape.Nested;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tools with different versions of random records edit the same objects, through the public API.
 * Each write must store exactly what the tool meant, or be refused and change nothing, and a plain
 * model says which. {@code -Dfamilies=N} tries more.
 */
class VersionsPropertyTest {
  private static final int FAMILIES = Integer.getInteger("families", 16);
  private static final int TOOLS = 5;
  private static final int TRANSACTIONS = 12;
  private static final int STEPS = 60;
  private static final int OBJECTS = 3;
  private static final Shape ROOT = new Nested(Schema.ROOT);

  private enum Outcome {
    UNREADABLE,
    REFUSED,
    REFUSED_FOR_A_PASTED_PART,
    REFUSED_FOR_AN_OLD_SET,
    REFUSED_FOR_NESTED_FIELDS,
    STORED,
    STORED_WITH_UNKNOWN_FIELDS,
    STORED_WITH_AN_OLD_SET,
    FORCED,
    DELETED
  }

  private record Tool(Schema schema, Editor editor, ReadModel reads, boolean readsAll) {
    @SuppressWarnings("unchecked") // The generated classes have no name at compile time.
    Ref<Object> ref(long id) {
      return (Ref<Object>) Ref.of(editor.type(Schema.ROOT), id);
    }

    WriteModel meaning(Object value) {
      return new WriteModel(schema, reads, editor, value);
    }
  }

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(DATABASE.connect());

  private final Map<Outcome, Integer> outcomes = new EnumMap<>(Outcome.class);

  @Test
  void everyWriteIsExactOrRefused(@TempDir Path folder) throws IOException {
    List<List<Schema>> families =
        IntStream.range(0, FAMILIES).mapToObj(VersionsPropertyTest::family).toList();
    try (URLClassLoader loader = compile(families, folder)) {
      for (int seed = 0; seed < FAMILIES; seed++) {
        try {
          run(families.get(seed), loader, new Random(seed * 0x9E3779B97F4A7C15L + 1));
        } catch (AssertionError | RuntimeException e) {
          throw new AssertionError(
              "Seed %d:%n%s"
                  .formatted(seed, families.get(seed).stream().map(Schema::source).toList()),
              e);
        }
      }
    }
    System.out.println(outcomes);
    assertThat(outcomes).containsOnlyKeys(Outcome.values());
  }

  private static List<Schema> family(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    Schema base = Schema.draw(random);
    List<Schema> tools = new ArrayList<>(List.of(base.readingAll("F" + seed + "All")));
    while (tools.size() < TOOLS) {
      tools.add(base.varied("F" + seed + "Tool" + tools.size(), 4 + 3 * tools.size(), random));
    }
    return tools;
  }

  private static URLClassLoader compile(List<List<Schema>> families, Path folder)
      throws IOException {
    var arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", System.getProperty("java.class.path")));
    for (Schema schema : families.stream().flatMap(List::stream).toList()) {
      arguments.add(
          Files.writeString(folder.resolve(schema.name() + ".java"), schema.source()).toString());
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
    return new URLClassLoader(new URL[] {folder.toUri().toURL()});
  }

  private void run(List<Schema> family, ClassLoader loader, Random random) {
    List<Tool> tools = new ArrayList<>();
    for (Schema schema : family) {
      tools.add(
          new Tool(
              schema, new Editor(schema, loader, random), new ReadModel(schema), tools.isEmpty()));
    }
    List<Long> ids = new ArrayList<>();
    for (int round = 0; round < TRANSACTIONS; round++) {
      try (var tx = db.begin()) {
        for (int step = 0; step < STEPS; step++) {
          if (ids.size() < OBJECTS || random.nextInt(12) == 0) {
            Tool tool = pick(tools, random);
            Object value = tool.editor.fresh(ROOT);
            ids.addFirst(tx.create(value).id());
            assertStored(tool.meaning(value).tree, stored(tx, ids.getFirst()), false);
          }
          long id = pick(ids.subList(0, Math.min(OBJECTS, ids.size())), random);
          if (random.nextInt(12) == 0) {
            tx.raw()
                .put(id, new Document(Schema.ROOT, (ObjectNode) unstated(stored(tx, id))).encode());
          }
          Tool tool = pick(tools, random);
          Outcome outcome = step(tx, tool, id, random);
          outcomes.merge(outcome, 1, Integer::sum);
          if (tool.readsAll) {
            assertThat(outcome).isIn(Outcome.STORED, Outcome.FORCED, Outcome.DELETED);
          }
          if (outcome == Outcome.DELETED) {
            ids.remove(id);
          }
        }
        tx.commit();
      }
    }
  }

  private Outcome step(ObjectTransaction tx, Tool tool, long id, Random random) {
    Ref<Object> ref = tool.ref(id);
    ObjectNode before = stored(tx, id);
    if (!tool.reads.canRead(ROOT, before)) {
      assertThatThrownBy(() -> tx.get(ref)).isInstanceOf(WrongTypeException.class);
      assertRefused(tx, id, () -> tx.put(ref, tool.editor.fresh(ROOT)));
      assertRefused(tx, id, () -> tx.delete(ref));
      return Outcome.UNREADABLE;
    }
    Object read = tx.get(ref);
    boolean isWhole = tool.reads.check(tx.raw().get(id), before, read);
    if (!isWhole) {
      assertRefused(tx, id, () -> tx.put(ref, tool.editor.fresh(ROOT)));
      assertRefused(tx, id, () -> tx.delete(ref));
      assertRefused(tx, id, () -> tx.create(read));
      if (tool.reads.hidRepeats) {
        return Outcome.REFUSED;
      }
    }
    Object edited = tool.editor.edit(read);
    tool.reads.nested.forEach(tool.editor::keep);
    int choice = random.nextInt(20);
    if (!isWhole) {
      assertRefused(tx, id, () -> tx.overwrite(ref, edited));
      return choice < 6 ? force(tx, tool, ref, read) : Outcome.REFUSED;
    } else if (choice == 0) {
      tx.delete(ref);
      assertThat(tx.find(ref)).isEmpty();
      return Outcome.DELETED;
    } else if (choice < 3) {
      ObjectNode copy = stored(tx, tx.create(read).id());
      // An absent Optional may be stored as an empty one.
      copy.remove(
          copy.propertyStream()
              .filter(f -> f.getValue().isNull() && !before.has(f.getKey()))
              .map(Map.Entry::getKey)
              .toList());
      WriteModel meant = tool.meaning(read);
      NestedModel.leaveAbsent(meant);
      assertStored(leavingAbsent(tool, read, meant.tree, before), copy, meant.hasOldSet);
      return Outcome.STORED;
    }
    return put(tx, tool, ref, choice < 5 ? read : edited, read);
  }

  /** Writes a value over an object that the tool has read whole. */
  @SuppressWarnings("ReferenceEquality") // An equal value may have been rebuilt.
  private Outcome put(ObjectTransaction tx, Tool tool, Ref<Object> ref, Object value, Object read) {
    WriteModel seen = tool.meaning(read);
    boolean hadOldSet = seen.hasOldSet;
    ObjectNode before = stored(tx, ref.id());
    WriteModel meant = tool.meaning(value);
    Runnable put = () -> tx.put(ref, value);
    if (!meant.readInPart.isEmpty()) {
      assertRefused(tx, ref.id(), put);
      return Outcome.REFUSED_FOR_A_PASTED_PART;
    } else if (meant.shufflesOldSet) {
      assertRefused(tx, ref.id(), put);
      return Outcome.REFUSED_FOR_AN_OLD_SET;
    } else if (!before.propertyStream().allMatch(field -> meant.tree.has(field.getKey()))) {
      assertRefused(tx, ref.id(), put);
      return Outcome.REFUSED;
    } else if (NestedModel.mayDropUnknownFields(tool.reads, seen, meant)) {
      assertRefused(tx, ref.id(), put);
      return Outcome.REFUSED_FOR_NESTED_FIELDS;
    }
    try {
      put.run();
    } catch (WrongTypeException e) {
      // A new set may contradict the order of another old array in its field.
      assertThat(hadOldSet).as("%s", e).isTrue();
      assertThat(e).hasMessageContaining("@Unordered");
      assertStored(before, stored(tx, ref.id()), false);
      return Outcome.REFUSED_FOR_AN_OLD_SET;
    }
    ObjectNode after = stored(tx, ref.id());
    NestedModel.leaveAbsent(meant);
    assertStored(
        leavingAbsent(tool, value, meant.tree, before), after, hadOldSet || meant.hasOldSet);
    if (value == read) {
      assertThat(nodesIn(after)).as("%s became %s", before, after).isEqualTo(nodesIn(before));
    }
    if (meant.hasOldSet) {
      return Outcome.STORED_WITH_AN_OLD_SET;
    }
    boolean carried = tool.reads.nested.stream().anyMatch(VersionsPropertyTest::hasUnknownFields);
    return carried || hasUnknownFields(value) ? Outcome.STORED_WITH_UNKNOWN_FIELDS : Outcome.STORED;
  }

  /** Stores what the tool sees of an object in place of all of it. */
  private Outcome force(ObjectTransaction tx, Tool tool, Ref<Object> ref, Object read) {
    WriteModel meant = tool.meaning(read);
    if (meant.hasFallback) {
      assertRefused(tx, ref.id(), () -> tx.forcePut(ref, read));
      return Outcome.REFUSED;
    }
    Object value = meant.hasTenth || meant.hasOldSet ? tool.editor.fresh(ROOT) : read;
    tx.forcePut(ref, value);
    assertStored(tool.meaning(value).tree, stored(tx, ref.id()), false);
    return Outcome.FORCED;
  }

  private static int nodesIn(JsonNode tree) {
    return 1 + tree.valueStream().mapToInt(VersionsPropertyTest::nodesIn).sum();
  }

  private static boolean hasUnknownFields(Object record) {
    return Editor.partsOf(record).stream()
        .anyMatch(part -> part instanceof UnknownFields rest && !rest.isEmpty());
  }

  private static ObjectNode leavingAbsent(
      Tool tool, Object value, ObjectNode meant, ObjectNode before) {
    List<Field> fields = tool.schema.records().get(Schema.ROOT).fields();
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      if (!before.has(field.name())
          && ReadModel.isDefault(field.shape(), Editor.partsOf(value).get(i))) {
        meant.remove(field.name());
      }
    }
    return meant;
  }

  private static ObjectNode stored(ObjectTransaction tx, long id) {
    return Document.decode(tx.raw().get(id)).fields();
  }

  /** The tree as an earlier release would have stored it. */
  private static JsonNode unstated(JsonNode node) {
    if (node.isArray()) {
      return JsonNodeFactory.instance
          .arrayNode()
          .addAll(node.valueStream().map(VersionsPropertyTest::unstated).toList());
    }
    node.properties().forEach(field -> field.setValue(unstated(field.getValue())));
    return node;
  }

  private static void assertRefused(ObjectTransaction tx, long id, Runnable write) {
    byte[] before = tx.raw().get(id);
    assertThatThrownBy(write::run).isInstanceOf(WrongTypeException.class);
    assertThat(tx.raw().get(id)).isEqualTo(before);
  }

  /** Beside an old array, a set may be stored as one that does not say what it is. */
  private static void assertStored(JsonNode meant, JsonNode stored, boolean besideOldSet) {
    assertThat(isSame(meant, stored, besideOldSet))
        .as(() -> "meant %s%nstored %s".formatted(meant, stored))
        .isTrue();
  }

  private static boolean isSame(JsonNode meant, JsonNode stored, boolean besideOldSet) {
    if (meant.getNodeType() != stored.getNodeType() || meant.size() != stored.size()) {
      return false;
    } else if (meant.isNumber()) {
      return meant.decimalValue().compareTo(stored.decimalValue()) == 0;
    } else if (meant.isObject()) {
      return meant
          .propertyStream()
          .allMatch(f -> isSame(f.getValue(), stored.path(f.getKey()), besideOldSet));
    } else if (meant.isArray()) {
      return Document.isList(meant) == Document.isList(stored)
          && (Document.isSet(meant) == Document.isSet(stored)
              || (besideOldSet && Document.isSet(meant)))
          && IntStream.range(0, meant.size())
              .allMatch(i -> isSame(meant.get(i), stored.get(i), besideOldSet));
    }
    return meant.asText().equals(stored.asText())
        && Document.isEmptyNumber(meant) == Document.isEmptyNumber(stored);
  }
}
