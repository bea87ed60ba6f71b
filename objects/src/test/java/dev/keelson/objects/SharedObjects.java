package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.testkit.TestDatabase;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;

/** The base of tests in which several versions of a tool work on one database. */
abstract class SharedObjects {
  @AutoClose static TestDatabase database;
  @AutoClose final Keelson db = Keelson.of(database.connect());

  @BeforeAll
  static void start() {
    database = TestDatabase.start();
  }

  final <T> Ref<T> store(T value) {
    return db.update(tx -> tx.create(value));
  }

  /** Stores JSON with single quotes as an import or an earlier release would. */
  final <T> Ref<T> imported(Class<T> type, String json) {
    try {
      var fields = (ObjectNode) new JsonMapper().readTree(json.replace('\'', '"'));
      StoredAs name = type.getAnnotation(StoredAs.class);
      byte[] bytes =
          new Document(name == null ? type.getSimpleName() : name.value(), fields).encode();
      return Ref.of(type, db.raw().update(tx -> tx.create(bytes)));
    } catch (JsonProcessingException e) {
      throw new AssertionError(e);
    }
  }

  final <T> T read(Ref<T> ref) {
    return db.read(tx -> tx.get(ref));
  }

  final <T> T read(Ref<?> ref, Class<T> type) {
    return read(ref.as(type));
  }

  final <T> void modify(Ref<T> ref, UnaryOperator<T> change) {
    db.write(tx -> tx.modify(ref, change));
  }

  final ObjectNode fields(Ref<?> ref) {
    return Document.decode(db.raw().read(view -> view.get(ref.id()))).fields();
  }

  /** The stored fields as JSON with single quotes. */
  final String json(Ref<?> ref) {
    return fields(ref).toString().replace('"', '\'');
  }

  /** Asserts that a transaction is refused with a message that has all of these words. */
  final void assertRefused(Consumer<ObjectTransaction> body, String... words) {
    Throwable refusal = catchThrowable(() -> db.write(body));
    assertThat(refusal).isInstanceOf(WrongTypeException.class);
    for (String word : words) {
      assertThat(refusal).hasMessageContaining(word);
    }
  }
}
