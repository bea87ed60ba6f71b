package dev.keelson.objects;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.table.TableHook;
import dev.keelson.client.internal.txn.Attempt;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.objects.internal.cbor.ForeignCbor;
import dev.keelson.objects.internal.cbor.Loss;
import dev.keelson.objects.internal.cbor.WrongType;
import dev.keelson.objects.internal.codec.Marks;
import dev.keelson.objects.internal.codec.ObjectCodec;
import dev.keelson.objects.internal.codec.RoundTrip;
import dev.keelson.objects.internal.codec.Written;
import dev.keelson.objects.internal.merge.FieldPuts;
import dev.keelson.objects.internal.structures.NodeCodec;
import dev.keelson.objects.internal.structures.TypedForms;
import dev.keelson.protocol.Limits;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes typed objects for a program that has no Java records, under the rule that records obey: a
 * program changes only what it reads whole.
 */
public final class Documents {
  static final ObjectCodec<Document> ANY = ObjectCodecs.of(Document.class);

  private Documents() {}

  /** A reference to an object of any type, for the calls of this class and for sets. */
  public static Ref<Document> ref(long id) {
    return Ref.of(Document.class, id);
  }

  /** A stored object as a record would see it: without the field that names its table. */
  public static Document read(byte[] stored) {
    return Document.decode(Marks.without(stored));
  }

  /** A changed object as it is stored, or null if it was deleted. */
  public static byte @Nullable [] stored(Change<?> change) {
    return change.bytes();
  }

  /** The stored definition of a changed member's table, at the change's snapshot. */
  public static byte @Nullable [] definition(Change<?> change) {
    return change.definition();
  }

  /**
   * Has the listener told, before each commit of this run is sent, the id that resolves it. A later
   * id means that the earlier one will never commit.
   *
   * @param onceAnswered runs a task once the program no longer needs to resolve that id
   */
  public static void tellBeforeCommit(
      ObjectTransaction tx, Consumer<String> listener, Executor onceAnswered) {
    ((Attempt) tx.view()).tellBeforeCommit(listener, onceAnswered);
  }

  /** Makes the unique keys that a write has given an object bind by their microseconds. */
  public static void noteInMicroseconds(ObjectTransaction tx, long written) {
    TableHook.of((Tx) tx.view()).noteInMicroseconds(written);
  }

  /** Says that a body is waiting for its program, so that other transactions may start. */
  public static void noteIdle(ObjectView view) {
    if (view.view() instanceof Attempt attempt) {
      attempt.leavePlace();
    }
  }

  /** The set with this id. Its type is checked when it is read or changed. */
  public static RefSet<Document> set(long id) {
    return new RefSet<>(ANY, ref(id).id());
  }

  /** The sum with this id. Its type is checked when it is read or changed. */
  public static Sum sum(long id) {
    return new Sum(ref(id).id());
  }

  /** Like {@link ObjectTransaction#setRoot}. */
  public static void setRoot(ObjectTransaction tx, String name, Handle target) {
    tx.setRoot(name, target);
  }

  /** Like {@link ObjectTransaction#createSet}. */
  public static RefSet<Document> createSet(ObjectTransaction tx) {
    return set(tx.creator().create(NodeCodec.SET.encode(Node.EMPTY, 0)));
  }

  /** Like {@link ObjectTransaction#create}, near another object if one is given. */
  public static Ref<Document> create(ObjectTransaction tx, Document value, @Nullable Handle near) {
    return create(tx, encode(value), near == null ? 0 : near.id());
  }

  static Ref<Document> create(ObjectTransaction tx, byte[] value, long near) {
    return tx.create(ANY, value, bytes -> tx.creator().create(bytes, near));
  }

  /**
   * Like {@link ObjectTransaction#put(Ref, Object)}.
   *
   * @param asRead what the program gives if it reads the stored fields and writes them unchanged
   * @throws WrongTypeException if that is not what is stored, or the value omits a stored field or
   *     turns a set into a list or back
   */
  public static void put(ObjectTransaction tx, Ref<?> ref, ObjectNode asRead, Document value) {
    replace(
        tx,
        ref,
        value,
        stored -> refuse(RoundTrip.firstChangeOfShape(readWhole(stored, asRead), value)));
  }

  /**
   * Like {@link ObjectTransaction#put(Ref, Object, Object)}. Both values leave out the fields that
   * are absent. See the other {@code put} for {@code asRead}.
   */
  public static void put(
      ObjectTransaction tx, Ref<?> ref, ObjectNode asRead, Document from, Document to) {
    Document before = Document.decode(encode(from));
    Document after = Document.decode(encode(to));
    tx.putFields(
        ref,
        stored -> {
          Document present = readWhole(stored, asRead);
          refuse(RoundTrip.firstChangeOfShape(before, after));
          return encode(FieldPuts.ofDocument(ref.id(), before, after, present));
        });
  }

  /** Like {@link ObjectTransaction#forcePut}. */
  public static void forcePut(ObjectTransaction tx, Ref<?> ref, Document value) {
    tx.allowPlainPut(ref);
    replace(tx, ref, value, stored -> {});
  }

  /**
   * Like {@link ObjectTransaction#delete}. See {@link #put(ObjectTransaction, Ref, ObjectNode,
   * Document)} for {@code asRead}.
   */
  public static void delete(ObjectTransaction tx, Ref<?> ref, ObjectNode asRead) {
    remove(tx, ref, stored -> readWhole(stored, asRead));
  }

  /** Like {@link ObjectTransaction#forceDelete}, but not for a part of an index, set or sum. */
  public static void forceDelete(ObjectTransaction tx, Ref<?> ref) {
    remove(tx, ref, stored -> {});
  }

  private static void replace(
      ObjectTransaction tx, Ref<?> ref, Document value, Consumer<byte[]> check) {
    byte[] next = encode(value);
    tx.replace(
        ref,
        stored -> {
          try {
            String type = Document.decode(stored).type();
            if (!type.equals(value.type())) {
              throw new WrongTypeException(
                  "its type is " + type + ", and cannot become " + value.type());
            }
            check.accept(stored);
            return next;
          } catch (WrongTypeException e) {
            throw WrongType.at(e, "Cannot replace object " + ref.id());
          }
        });
  }

  private static void remove(ObjectTransaction tx, Ref<?> ref, Consumer<byte[]> check) {
    if (tx.view().get(ref.id()) instanceof byte[] stored) {
      try {
        checkIsRecord(TypedForms.storedType(stored));
        check.accept(stored);
      } catch (WrongTypeException e) {
        throw WrongType.at(e, "Cannot delete object " + ref.id());
      }
    }
    tx.forceDelete(ref);
  }

  private static Document readWhole(byte[] bytes, ObjectNode asRead) {
    Document stored = read(bytes);
    refuse(
        ForeignCbor.firstLoss(bytes) instanceof Loss foreign
            ? foreign.explain()
            : RoundTrip.firstLoss(stored, asRead));
    return stored;
  }

  private static void refuse(@Nullable String loss) {
    if (loss != null) {
      throw new WrongTypeException(loss + ". To discard what is stored, force the write");
    }
  }

  static byte[] encode(Document value) {
    checkIsRecord(value.type());
    if (value.type().isEmpty()) {
      throw new IllegalArgumentException("An object's type needs a name");
    } else if (value.fields().has(Membership.FIELD)) {
      throw new IllegalArgumentException("The field " + Membership.FIELD + " is the library's own");
    }
    // An import may give each reference the longest id.
    int widest = value.encode(id -> Long.MAX_VALUE).length;
    if (widest > Limits.OBJECT_BYTES) {
      throw Written.tooLarge(value.type(), widest);
    }
    return value.encode();
  }

  /** The library's own types have a type argument in their names, which no record's has. */
  static boolean isRecord(String type) {
    return !type.isEmpty() && !type.contains("<");
  }

  private static void checkIsRecord(String type) {
    if (!type.isEmpty() && !isRecord(type)) {
      throw new WrongTypeException(
          "the type " + type + " is the library's own, and only its own calls change it");
    }
  }
}
