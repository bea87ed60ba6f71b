package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Binds a record to a map from field names to values. */
final class RecordBinding implements Binding {
  private final Class<?> type;
  private final String name;
  private final boolean isFallback;
  private final List<RecordField> fields = new ArrayList<>();
  private final Map<String, RecordField> byName = new HashMap<>();
  private final RecordAccess access;
  private final AtomicBoolean isRemembered;

  /** What comes before the fields when the record is an object of its own. */
  private final Literal documentHead;

  private final Literal storedName;

  /** The entry that names the record among others of a sealed interface. */
  private final Literal typeEntry;

  // These are set once all the fields have been added.
  private StoredFields stored;
  private List<RecordField> changeable = List.of();
  private List<RecordField> shufflable = List.of();

  RecordBinding(Class<?> type) {
    this.type = type;
    StoredAs storedAs = type.getAnnotation(StoredAs.class);
    name = storedAs == null ? type.getSimpleName() : storedAs.value();
    isFallback = type.isAnnotationPresent(Fallback.class);
    access = new RecordAccess(type, fields);
    isRemembered = Origins.isRemembered(type);
    documentHead = Document.head(name);
    storedName = Literal.of(name);
    typeEntry = Literal.of(SealedBinding.TYPE_FIELD, name);
    stored = new StoredFields(this);
  }

  /** Adds the next field. They come after construction because a record may contain itself. */
  void addField(RecordComponent component, Binding binding) {
    StoredAs storedAs = component.getAnnotation(StoredAs.class);
    String key = storedAs == null ? component.getName() : storedAs.value();
    if (key.equals(SealedBinding.TYPE_FIELD) || byName.containsKey(key)) {
      throw new IllegalArgumentException("the stored name \"" + key + "\" is taken");
    }
    Method accessor = component.getAccessor();
    accessor.setAccessible(true);
    Field member;
    try {
      member = type.getDeclaredField(component.getName());
    } catch (NoSuchFieldException e) {
      throw new LinkageError("A record without the field of a component", e);
    }
    member.setAccessible(true);
    boolean isKey = component.isAnnotationPresent(Key.class);
    JsonNodeType lookalike =
        component.isAnnotationPresent(MayBeAbsent.class) ? null : binding.storedKind();
    var field =
        new RecordField(
            this,
            fields.size(),
            key,
            Literal.of(key),
            accessor,
            member,
            binding,
            isKey,
            binding.hasPrimitiveForm(),
            ChanceOrder.mayBeIn(binding),
            lookalike);
    fields.add(field);
    byName.put(key, field);
  }

  /** Is called when this record, and all that it can contain, have their fields. */
  void complete() {
    stored = new StoredFields(this);
    changeable = fields.stream().filter(field -> Sharing.mayChange(field.binding())).toList();
    shufflable = fields.stream().filter(RecordField::isShufflable).toList();
  }

  Class<?> type() {
    return type;
  }

  String name() {
    return name;
  }

  boolean isFallback() {
    return isFallback;
  }

  List<RecordField> fields() {
    return fields;
  }

  /** The fields that can lead to a collection or an array. */
  List<RecordField> changeableFields() {
    return changeable;
  }

  StoredFields stored() {
    return stored;
  }

  Literal documentHead() {
    return documentHead;
  }

  /** Steps to the fields of an object, if it is of this type. */
  boolean takeDocumentHead(CborInput in) {
    return Document.takeStart(in) && in.take(storedName);
  }

  boolean hasKey() {
    return fields.stream().anyMatch(RecordField::isKey);
  }

  /** Whether {@link Origins} may know an instance. */
  boolean isRemembered() {
    return isRemembered.get();
  }

  void noteRemembered() {
    if (!isRemembered.get()) {
      isRemembered.set(true);
    }
  }

  /** An object's fields. For a fallback they include its type, as those of a nested one do. */
  ObjectNode fieldsOf(Document object) {
    return isFallback
        ? object.fields().put(SealedBinding.TYPE_FIELD, object.type())
        : object.fields();
  }

  /** The names of the stored fields that this record lacks, or reads as a {@link Fallback}. */
  List<String> unknownFields(JsonNode node) {
    List<String> unknown = new ArrayList<>();
    node.forEachEntry(
        (key, value) -> {
          if (byName.get(key) instanceof RecordField field
              ? field.binding().hasUnknownConstant(value)
              : !key.equals(SealedBinding.TYPE_FIELD)
                  || (isFallback && !name.equals(value.asText()))) {
            unknown.add(key);
          }
        });
    return unknown;
  }

  /** A stored node's unknown fields, with their values. */
  ObjectNode unknownPart(JsonNode node) {
    ObjectNode part = JsonNodeFactory.instance.objectNode();
    unknownFields(node).forEach(field -> part.set(field, node.get(field)));
    return part;
  }

  /** Refuses a node that is no version of this record, whatever its name. */
  void checkIsVersion(JsonNode node) {
    if (!node.isObject()) {
      throw WrongTypeException.expected(name, node);
    }
    if (isFallback) {
      return;
    }
    if (!node.path(SealedBinding.TYPE_FIELD).asText(name).equals(name)) {
      throw WrongTypeException.expected(name, node.path(SealedBinding.TYPE_FIELD));
    }
    List<RecordField> missing = fields.stream().filter(field -> !node.has(field.name())).toList();
    if (missing.isEmpty()) {
      return;
    }
    List<String> unknown = unknownFields(node);
    unknown.removeIf(byName::containsKey); // A fallback constant is in a field that it has.
    if (missing.size() == fields.size() && !unknown.isEmpty()) {
      throw new WrongTypeException(
          "it has the fields %.200s, and none in common with %s"
              .formatted(unknown, type.getName()));
    }
    for (RecordField field : missing) {
      List<String> alike =
          unknown.stream().filter(u -> node.get(u).getNodeType() == field.lookalike()).toList();
      if (!alike.isEmpty()) {
        throw new WrongTypeException(
            ("it has no field %1$s, but has %2$.200s, which %3$s lacks. If you renamed the field,"
                    + " mark %1$s with @StoredAs(\"%4$.80s\"). If it is another field, mark it"
                    + " with @MayBeAbsent. If this is another type, give yours a name of its own"
                    + " with @StoredAs")
                .formatted(
                    field.name(), String.join(", ", alike), type.getName(), alike.getFirst()));
      }
    }
  }

  @Override
  public Object read(Decoding in) {
    if (!in.is(Cbor.MAP)) {
      throw WrongTypeException.expected(name, in.node());
    }
    int outerStart = in.recordStart;
    int outerLeft = in.entriesLeft;
    int[] outerPlaces = in.places;
    int unknownsBefore = in.unknowns;
    int start = in.at;
    in.descend();
    in.recordStart = start;
    in.entriesLeft = in.length();
    if (outerPlaces != null) {
      in.places = null;
    }
    if (in.entriesLeft > fields.size() && in.take(typeEntry)) {
      in.entriesLeft--;
    }
    Object record = construct(in);
    for (int i = shufflable.size() - 1; i >= 0; i--) {
      RecordField field = shufflable.get(i);
      long orderBytesBefore = in.orderBytes;
      ChanceOrder.note(field.binding(), in.arguments.removeLast(), field.heldBy(record), in);
      if (in.orderBytes > orderBytesBefore && !field.isHandedOutBy(record)) {
        in.unknowns++; // The accessor's copy has no order, so the record is remembered too.
      }
    }
    if (in.entriesLeft > 0 || in.places != null || outerPlaces != null) {
      stored.finish(in);
      in.places = outerPlaces;
    }
    in.recordStart = outerStart;
    in.entriesLeft = outerLeft;
    in.ascend();
    if (in.traces != null) {
      in.traces.add(new Decoding.Trace(record, this, start, in.unknowns > unknownsBefore, false));
    }
    return record;
  }

  private Object construct(Decoding in) {
    try {
      return access.read(in);
    } catch (WrongTypeException | CborInput.Irregular | DeepStack.Needed | VirtualMachineError e) {
      throw e;
    } catch (Throwable e) {
      throw new WrongTypeException("the constructor of " + name + " threw " + e, e);
    }
  }

  @Override
  public void write(Encoding out, Object value) {
    write(out, value, false);
  }

  /** A record that is named has that first, so that a reader need not search for it. */
  void write(Encoding out, Object value, boolean named) {
    out.trace(this, value);
    out.open(Cbor.MAP, fields.size() + (named ? 1 : 0));
    if (named) {
      out.put(typeEntry);
    }
    try {
      access.write(out, value);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalArgumentException("Cannot get the fields of " + name, e);
    }
    out.ascend();
    out.hasFallbacks |= isFallback;
  }

  @Override
  public boolean skipIfExact(Decoding in) {
    return skipIfExact(in, false);
  }

  /** The fields may be in any order. */
  boolean skipIfExact(Decoding in, boolean named) {
    if (isFallback || !in.is(Cbor.MAP) || in.length() != fields.size() + (named ? 1 : 0)) {
      return false;
    }
    in.descend();
    boolean nameIsDue = named && !in.take(typeEntry);
    for (int i = 0; i < fields.size(); i++) {
      RecordField field = fields.get(i);
      if (!in.take(field.key())) {
        nameIsDue = nameIsDue && !in.take(typeEntry);
        field = stored.readKey(in);
      }
      if (field == null || !field.skipIfExact(in)) {
        return false;
      }
    }
    in.ascend();
    return !nameIsDue || in.take(typeEntry);
  }

  @Override
  public boolean holdsRecords() {
    return true;
  }

  @Override
  public @Nullable RecordBinding recordIn(JsonNode node) {
    return node.isObject() ? this : null;
  }
}
