package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.table.Dropper;
import dev.keelson.client.internal.table.IndexBuilder;
import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.client.internal.table.KeyField;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.table.TableForms;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.client.internal.txn.AreaChoice;
import dev.keelson.objects.internal.cbor.WrongType;
import dev.keelson.objects.internal.codec.Declared;
import dev.keelson.objects.internal.codec.Marks;
import dev.keelson.objects.internal.structures.KeyValues;
import dev.keelson.objects.internal.structures.TypedForms;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Table} for a program that has no Java records. A query names an index by the paths of
 * its fields, and gives a key as the stored values of those fields, or of the first few. If indexes
 * of several types have those paths, choose one with {@link #using}.
 */
public final class DocumentTable {
  /**
   * Describes an index.
   *
   * @param types for each field, "Ref" or its type as Java names it: "String", "Long", "Instant"
   * @param defaults what the program reads for fields that a member lacks
   */
  public record Declaration(
      List<String> fields,
      List<String> types,
      boolean unique,
      boolean restrict,
      boolean box,
      List<Default> defaults) {
    /** An index whose fields have no defaults. */
    public Declaration(
        List<String> fields, List<String> types, boolean unique, boolean restrict, boolean box) {
      this(fields, types, unique, restrict, box, List.of());
    }

    private IndexSpec spec() {
      if (fields.isEmpty() || fields.size() != types.size()) {
        throw new IllegalArgumentException("An index needs fields, and a type for each");
      } else if (!defaults.stream().map(Default::field).allMatch(fields::contains)) {
        throw new IllegalArgumentException("A default must be for one of the index's fields");
      }
      KeyField[] parts = new KeyField[fields.size()];
      for (int i = 0; i < parts.length; i++) {
        if (List.of(fields.get(i).split("\\.", -1)).contains("")) {
          throw new IllegalArgumentException("\"%.80s\" names no field".formatted(fields.get(i)));
        }
        Class<?> type = classOf(types.get(i));
        if (box && !Number.class.isAssignableFrom(type)) {
          throw new IllegalArgumentException("A box is made of numbers, not of " + types.get(i));
        }
        parts[i] =
            new FieldPath(
                    fields.get(i), new Declared(type, List.of()), false, defaultsOf(fields.get(i)))
                .stored();
      }
      if (box && (unique || !Set.of(2, 4, 6).contains(parts.length))) {
        throw new IllegalArgumentException(
            "A box index has six, four or two fields, and cannot be unique");
      } else if (restrict && !types.equals(List.of("Ref"))) {
        throw new IllegalArgumentException("Only an index by one field of references can restrict");
      }
      return new IndexSpec(
          box ? IndexSpec.Kind.BOX : unique ? IndexSpec.Kind.UNIQUE : IndexSpec.Kind.PLAIN,
          List.of(parts),
          restrict);
    }

    /** The index as a program reads it whose times end at microseconds. */
    private IndexSpec specInMicroseconds() {
      IndexSpec exact = spec();
      List<KeyField> parts = new ArrayList<>(exact.fields());
      for (int i = 0; i < parts.size(); i++) {
        if (parts.get(i).order() == KeyField.Order.TIME
            && classOf(types.get(i)) != LocalDate.class) {
          parts.set(i, parts.get(i).inMicroseconds());
        }
      }
      return new IndexSpec(exact.kind(), List.copyOf(parts), exact.restricts());
    }

    private List<KeyField.Default> defaultsOf(String field) {
      return defaults.stream()
          .filter(each -> each.field.equals(field))
          .map(Default::stored)
          .toList();
    }

    private static Class<?> classOf(String name) {
      return KEY_TYPES.stream()
          .filter(type -> type.getSimpleName().equals(name))
          .findAny()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "\"%.80s\" cannot be in a key. Use one of %s"
                          .formatted(name, KEY_TYPES.stream().map(Class::getSimpleName).toList())));
    }
  }

  /**
   * What a program reads where a record on the path of an indexed field lacks the next name.
   *
   * @param records the stored types from the member down to that record. An empty one matches any
   * @param value what stands for the absent part, as it would be stored
   * @param optional whether a stored null is a value of its own. Otherwise it counts as absent
   */
  public record Default(String field, List<String> records, JsonNode value, boolean optional) {
    private KeyField.Default stored() {
      return new KeyField.Default(records, optional, KeyValues.below(value, field, records.size()));
    }
  }

  private static final List<Class<?>> KEY_TYPES =
      List.of(
          String.class,
          Boolean.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigDecimal.class,
          UUID.class,
          Instant.class,
          OffsetDateTime.class,
          LocalDateTime.class,
          LocalDate.class,
          LocalTime.class,
          Duration.class,
          Ref.class);

  private final long id;
  private final Table<Document> table;

  /** The index that queries must use, if the paths alone are not to choose it. */
  private final @Nullable IndexSpec declared;

  /** The subtypes that the program declares its members as, if it has said so. */
  private final List<String> family;

  /** The table with this id. Its type is checked when it is used. */
  public DocumentTable(long id) {
    this(id, null, List.of());
  }

  private DocumentTable(long id, @Nullable IndexSpec declared, List<String> family) {
    this.declared = declared;
    this.family = family;
    this.id = Documents.ref(id).id();
    table = new Table<>(Documents.ANY, id);
  }

  /** The id of the table that a stored object is a member of, or 0. */
  public static long tableOf(byte[] stored) {
    return Membership.tableOf(stored);
  }

  /** The same table, for queries that only an index with these fields and types may answer. */
  public DocumentTable using(Declaration index) {
    return new DocumentTable(id, index.spec(), family);
  }

  /**
   * Like {@link #using}, for a program that rounds times down to microseconds. Its queries go by
   * the times that it sees. If an index begins with a time, a look-up costs as much as a range.
   */
  public DocumentTable usingInMicroseconds(Declaration index) {
    return new DocumentTable(id, index.specInMicroseconds(), family);
  }

  /**
   * The same table, for a program whose members are the subtypes with these stored names. If the
   * table is for one of them, it takes them all, as it does those of a sealed interface.
   */
  public DocumentTable ofSubtypes(List<String> records) {
    return new DocumentTable(id, declared, List.copyOf(records));
  }

  /** Like {@link ObjectTransaction#createTable}. It returns the id. */
  public static long create(ObjectTransaction tx, List<Declaration> indexes) {
    return create(tx, indexes, List.of());
  }

  /** The same, for the records with these stored names. Given none, it takes any. */
  public static long create(ObjectTransaction tx, List<Declaration> indexes, List<String> records) {
    return tx.createTable(indexes.stream().map(Declaration::spec).toList(), records);
  }

  /** See {@link Keelson#addMemberTypes}. */
  public void addMemberTypes(Keelson db, List<String> records) {
    TableDefinition.addRecords(db.raw(), id, records);
  }

  /** Refuses a program whose members are these records, if the table is for none of them. */
  public void checkTakes(ObjectView view, List<String> records) {
    table.checkTakes(definition(view), records);
  }

  /** See {@link Keelson#addIndex}. */
  public void addIndex(Keelson db, Declaration index) {
    IndexBuilder.add(db.raw(), id, index.spec());
  }

  /** See {@link Keelson#dropIndex}. */
  public boolean dropIndex(Keelson db, Declaration index) {
    return Dropper.dropIndex(db.raw(), id, index.spec());
  }

  /** See {@link Table#has}. */
  public boolean has(ObjectView view, Declaration index) {
    try (var held = view.guard.lock()) {
      return TableDefinition.read(view.view(), id).has(index.spec());
    }
  }

  /**
   * The fields of the indexes in which an object has other keys than this value, which is what a
   * program's class makes of it.
   *
   * @param index null for those that {@link #add} would enter it in, which for a member is none
   */
  public List<String> changedKeys(
      ObjectView view, Ref<Document> object, Document value, @Nullable Declaration index) {
    List<IndexSpec> indexes = index == null ? definition(view).ready() : List.of(index.spec());
    byte[] stored = view.raw().get(object.id());
    if (stored == null) {
      throw view.missing(object);
    } else if (index == null && Membership.tableOf(stored) != 0) {
      return List.of();
    }
    return changedKeys(indexes, stored, value);
  }

  /** The same for a member of any table, in the indexes that it is in. Otherwise it is empty. */
  public static List<String> changedKeysOfMember(
      ObjectView view, Ref<Document> object, Document value) {
    return view.raw().get(object.id()) instanceof byte[] stored && Membership.tableOf(stored) != 0
        ? changedKeys(
            new DocumentTable(Membership.tableOf(stored)).definition(view).ready(), stored, value)
        : List.of();
  }

  /** The same for a watched member, with the {@linkplain Documents#definition definition}. */
  public static List<String> changedKeysUnder(byte[] definition, Document stored, Document value) {
    List<IndexSpec> indexes = TableForms.installed().definitions().decode(definition).ready();
    return changedKeys(indexes, stored.encode(), value);
  }

  private static List<String> changedKeys(List<IndexSpec> indexes, byte[] stored, Document value) {
    byte[] read = value.encode();
    return indexes.stream()
        .filter(each -> !each.hasSameKeysIn(stored, read))
        .flatMap(each -> each.fields().stream().map(KeyField::path))
        .toList();
  }

  /** Like {@link Table#create}, near another object if one is given. */
  public Ref<Document> createMember(ObjectTransaction tx, Document value, @Nullable Handle near) {
    byte[] stored = Marks.with(Documents.encode(value), id);
    checkTakesMember(definition(tx), value.type());
    return Documents.create(tx, stored, near == null ? AreaChoice.anywhereBeside(id) : near.id());
  }

  /** See {@link Table#add}. */
  public void add(ObjectTransaction tx, Ref<Document> object) {
    move(tx, object, id);
  }

  /** See {@link Table#remove}. */
  public void remove(ObjectTransaction tx, Ref<Document> member) {
    move(tx, member, 0);
  }

  private void move(ObjectTransaction tx, Ref<Document> object, long to) {
    TableDefinition definition = definition(tx);
    table.move(
        tx,
        object,
        to,
        stored -> {
          String type = TypedForms.storedType(stored);
          if (to != 0 && Documents.isRecord(type)) {
            checkTakesMember(definition, type);
          }
          return Documents.isRecord(type);
        });
  }

  private void checkTakesMember(TableDefinition definition, String type) {
    table.checkTakes(definition, family.contains(type) ? family : List.of(type));
  }

  /** See {@link Table#all}. */
  public Stream<Ref<Document>> all(ObjectView view) {
    return table.all(view);
  }

  /** See {@link Table#find}. */
  public Optional<Ref<Document>> find(ObjectView view, List<String> fields, List<JsonNode> key) {
    IndexSpec index = indexOn(view, fields, false);
    IndexSpec unique = new IndexSpec(IndexSpec.Kind.UNIQUE, index.fields(), false);
    if (definition(view).serving(unique).isEmpty() || key.size() < fields.size()) {
      throw new IllegalArgumentException(
          "Many members can have %.200s in the %s. Use a query.".formatted(key, index));
    }
    // Of several members in one microsecond, the very time that is stored still finds its own.
    List<KeyField> exact = index.fields().stream().map(KeyField::inNanoseconds).toList();
    Optional<Ref<Document>> found =
        table.onlyOne(where(view, new IndexSpec(unique.kind(), exact, false), key), key);
    return found.isPresent() || exact.equals(index.fields())
        ? found
        : table.onlyOne(where(view, unique, key), key);
  }

  /** See {@link Table#where}. */
  public Stream<Ref<Document>> where(ObjectView view, List<String> fields, List<JsonNode> key) {
    return where(view, indexOn(view, fields, false), key);
  }

  private Stream<Ref<Document>> where(ObjectView view, IndexSpec index, List<JsonNode> key) {
    List<Object> encoded = encode(index, key);
    return table.stream(view, tables -> tables.startingWith(id, index, encoded));
  }

  /** See {@link Table#range} and {@link Table#descendingRange}. */
  public Stream<Ref<Document>> range(
      ObjectView view,
      List<String> fields,
      @Nullable List<JsonNode> from,
      @Nullable List<JsonNode> to,
      boolean descending) {
    IndexSpec index = indexOn(view, fields, false);
    List<Object> low = from == null ? null : encode(index, from);
    List<Object> high = to == null ? null : encode(index, to);
    return table.stream(view, tables -> tables.range(id, index, low, high, !descending));
  }

  /** See {@link Table#intersecting}. The box has a number for each field. */
  public Stream<Ref<Document>> intersecting(
      ObjectView view, List<String> fields, List<JsonNode> box) {
    IndexSpec index = indexOn(view, fields, true);
    if (box.size() != fields.size() || !box.stream().allMatch(JsonNode::isNumber)) {
      throw new IllegalArgumentException("%.200s is no box for the %s".formatted(box, index));
    }
    List<Number> corners = box.stream().map(JsonNode::numberValue).toList();
    return table.stream(view, tables -> tables.meeting(id, index, corners));
  }

  /** It throws if this is no table. */
  private TableDefinition definition(ObjectView view) {
    try (var held = view.guard.lock()) {
      return TableReader.of(view.view()).definitionFor(id, IndexSpec.MEMBERS);
    } catch (WrongTypeException e) {
      throw WrongType.at(e, "Cannot read " + table);
    }
  }

  private IndexSpec indexOn(ObjectView view, List<String> fields, boolean isBox) {
    List<IndexSpec> ready = definition(view).ready();
    IndexSpec wanted = declared;
    List<IndexSpec> fitting =
        ready.stream()
            .filter(index -> (index.kind() == IndexSpec.Kind.BOX) == isBox)
            .filter(index -> index.fields().stream().map(KeyField::path).toList().equals(fields))
            .filter(index -> wanted == null || index.covers(wanted))
            .toList();
    if (fitting.isEmpty()) {
      try (var held = view.guard.lock()) {
        view.view().get(id); // The body rests on the whole definition, which tells it so.
      }
      throw new NoSuchObjectException(
          "%s has no complete %s on %.200s%s. It has: %s"
              .formatted(
                  table,
                  isBox ? "box index" : "index",
                  fields,
                  wanted == null ? "" : " with these types and defaults. Add the index",
                  ready));
    } else if (wanted == null
        && !fitting.stream().allMatch(one -> fitting.stream().allMatch(one::covers))) {
      throw new IllegalArgumentException(
          "%s has indexes of several types on %.200s, so a query must give the types"
              .formatted(table, fields));
    }
    return wanted == null ? fitting.getFirst() : wanted;
  }

  private static List<Object> encode(IndexSpec index, List<JsonNode> values) {
    if (values.isEmpty() || values.size() > index.fields().size()) {
      throw new IllegalArgumentException("%.200s is no key of the %s".formatted(values, index));
    }
    for (int i = 0; i < values.size(); i++) {
      KeyField field = index.fields().get(i);
      JsonNode value = values.get(i);
      if (!fits(value, field)) {
        throw new IllegalArgumentException(
            "%.80s does not fit %s in the %s".formatted(value, field.path(), index));
      }
    }
    return values.stream().map(KeyValues::of).toList();
  }

  private static boolean fits(JsonNode value, KeyField field) {
    return switch (field.type()) {
      case TEXT, MICROSECONDS -> value.isTextual();
      case FLAG -> value.isBoolean();
      case EXACT, FLOAT, DOUBLE -> value.isNumber();
      case REFERENCE, UNSTATED ->
          Document.isReference(value) == (field.order() == KeyField.Order.NONE);
    };
  }
}
