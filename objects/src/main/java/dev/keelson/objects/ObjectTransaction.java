package dev.keelson.objects;

import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A view that can also write. It sees its own writes; others see all of them or none. */
public sealed class ObjectTransaction extends ObjectView permits OpenObjectTransaction {
  private final Database database;
  private final Transaction transaction;
  private final MoveGuard moves = new MoveGuard();
  private String message = "";
  private int unfinishedChanges;

  ObjectTransaction(Database database, Transaction transaction) {
    super(transaction);
    this.database = database;
    this.transaction = transaction;
  }

  /** Runs a body on the typed form of a transaction, and checks that it may commit. */
  static <T extends @Nullable Object> T apply(
      Database database, Transaction raw, Function<ObjectTransaction, T> body) {
    var tx = new ObjectTransaction(database, raw);
    T result = body.apply(tx);
    tx.checkWhole();
    return result;
  }

  static void run(Database database, Transaction raw, Consumer<ObjectTransaction> body) {
    var tx = new ObjectTransaction(database, raw);
    body.accept(tx);
    tx.checkWhole();
  }

  /** Stores a record as a new object. The reference can be used at once. */
  public final <T> Ref<T> create(T value) {
    return create(value, view()::create);
  }

  /** Stores a new object on the page of {@code near} if there is room, so both ship together. */
  public final <T> Ref<T> create(T value, Handle near) {
    return create(value, bytes -> view().create(bytes, near.id()));
  }

  /** Stores a new object on a page of its own, as the first of a group that is created near it. */
  public final <T> Ref<T> createApart(T value) {
    return create(value, view()::createApart);
  }

  private <T> Ref<T> create(T value, ToLongFunction<byte[]> store) {
    @SuppressWarnings("unchecked") // An object keeps its class, which is T or one of T's records.
    ObjectCodec<T> codec = ObjectCodec.of((Class<T>) value.getClass());
    byte[] bytes = codec.encode(value, this::versionsOf);
    try (var held = guard.lock()) {
      long id = store.applyAsLong(bytes);
      moves.wrote(id);
      return new Ref<>(codec, id);
    }
  }

  /** Makes an empty sorted map. Keep it in a field or a root. */
  public final <K extends Comparable<? super K>, V> Index<K, V> createIndex(
      Class<K> keyType, Class<V> valueType) {
    try (var held = guard.lock()) {
      NodeCodec codec = NodeCodec.of(keyType);
      ObjectCodec.of(valueType).checkReachable();
      long root = nodes(codec).createApart(view(), Node.EMPTY);
      return new Index<>(codec, ObjectCodec.of(valueType), root);
    }
  }

  /**
   * Replaces an object's value, keeping the stored fields that this program's record lacks, and the
   * exact stored value of those that it does not change. This counts as reading it.
   *
   * @throws NoSuchObjectException if it was deleted
   * @throws WrongTypeException if it is another kind of record, or if it is not certain which
   *     nested record an unknown field belongs to now; see {@link Key}
   */
  public final <T> void put(Ref<T> ref, T value) {
    store(ref, ref.codec().write(value, this::versionsOf));
  }

  /** See {@link Source.Finder}. The history is asked only if this view's version is passed over. */
  private Stream<byte[]> versionsOf(long id) {
    return Stream.<Supplier<Stream<byte[]>>>of(
            () -> Stream.ofNullable(view().get(id)), () -> committedVersionsOf(id))
        .flatMap(Supplier::get);
  }

  /** The same without reading anything in this transaction. */
  final Stream<byte[]> committedVersionsOf(long id) {
    return database.history().versions(id).flatMap(version -> Stream.ofNullable(version.value()));
  }

  final void store(Ref<?> ref, Written written) {
    try (var held = guard.lock()) {
      applyOverwrite(ref);
      byte[] stored = view().get(ref.id());
      if (stored == null) {
        throw missing(ref);
      }
      List<PartlyKnown> removed = new ArrayList<>();
      byte[] next = encodeOver(ref, written, stored, removed::add);
      view().put(ref.id(), next);
      moves.wrote(ref.id(), stored, next);
      moves.removed(ref, removed);
    }
  }

  static byte[] encodeOver(
      Ref<?> ref, Written written, byte[] stored, Consumer<PartlyKnown> removed) {
    try {
      return ref.codec().encodeOver(written, stored, removed);
    } catch (WrongTypeException e) {
      throw e.at("Cannot replace " + ref);
    }
  }

  /** Replaces an object's value by a function of it, and returns the new value. */
  public final <T> T modify(Ref<T> ref, UnaryOperator<T> change) {
    return guard.changeAlone(
        ref,
        () -> {
          T value = change.apply(get(ref));
          put(ref, value);
          return value;
        });
  }

  /**
   * Like {@link #put}, but the last writer wins: a transaction from {@link Keelson#begin} applies
   * the value to whichever version is the newest when it commits.
   */
  public <T> void overwrite(Ref<T> ref, T value) {
    put(ref, value);
  }

  /** Deletes an object. References to it stay, and {@link #find} gives empty for them. */
  public final void delete(Ref<?> ref) {
    try (var held = guard.lock()) {
      moves.deleting(ref, transaction);
      applyOverwrite(ref);
      view().delete(ref.id());
      moves.wrote(ref.id());
    }
  }

  /** Gives a name to an object or an index, in place of whatever had that name. */
  public final <H extends Handle> void setRoot(Root<H> root, H target) {
    switch (root.handle(target.id())) {
      case Ref<?> ref -> ref.codec().checkReachable();
      case Index<?, ?> index -> index.values().checkReachable();
    }
    try (var held = guard.lock()) {
      view().setRoot(root.name(), target.id());
    }
  }

  /** What has this name, after making and naming it if nothing has. */
  public final <H extends Handle> H root(Root<H> root, Supplier<H> ifAbsent) {
    Supplier<H> make =
        () -> {
          H target = ifAbsent.get();
          setRoot(root, target);
          return target;
        };
    return findRoot(root)
        .orElseGet(() -> guard.changeAlone(root.name(), () -> findRoot(root).orElseGet(make)));
  }

  /** Removes a name, if it is there. The object stays. */
  public final void removeRoot(Root<?> root) {
    try (var held = guard.lock()) {
      view().removeRoot(root.name());
    }
  }

  /** Says why, in up to 1,000 characters, for the history. */
  public final void setMessage(String message) {
    try (var held = guard.lock()) {
      transaction.setMessage(message);
      this.message = message;
    }
  }

  final String message() {
    return message;
  }

  @Override
  public Transaction raw() {
    return transaction;
  }

  @Override
  Transaction view() {
    return transaction;
  }

  @Override
  void beforeReading(Ref<?> ref) {
    applyOverwrite(ref);
  }

  /** Carries out an overwrite of this object that was put off, if there is one. */
  void applyOverwrite(Ref<?> ref) {}

  final boolean hasWritten(Ref<?> ref) {
    return moves.hasWritten(ref.id());
  }

  /** Runs writes that must not be committed in part, even if the application catches a failure. */
  final void allOrNoCommit(Runnable writes) {
    try (var held = guard.lock()) {
      unfinishedChanges++;
      writes.run();
      unfinishedChanges--;
    }
  }

  final void checkWhole() {
    checkWholeAfter(new Losses(), Long.MAX_VALUE);
  }

  /** See {@link MoveGuard#check}. */
  final List<MoveGuard.Removal> checkWholeAfter(Losses unsaved, long place) {
    try (var held = guard.lock()) {
      if (unfinishedChanges > 0) {
        throw new KeelsonException(
            "A change to an index or an overwrite failed half-way, so this transaction cannot commit. Start again.");
      }
      return moves.check(transaction, unsaved, place);
    }
  }
}
