package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.stream.Stream;

/**
 * The entry in which a new object names those of its sealed interfaces that have a {@link
 * Fallback}. It is all that tells an older tool a new kind of its own from an object of some other
 * type. It is no field of the record: every write keeps it, and a nested record has none.
 */
final class Interfaces {
  static final String FIELD = "@interfaces";
  static final Literal KEY = Literal.of(FIELD);

  private Interfaces() {}

  /** The entry's value for a record. It is empty if there is to be no entry. */
  static ArrayNode of(Class<?> record) {
    ArrayNode names = JsonNodeFactory.instance.arrayNode();
    above(record)
        .filter(Interfaces::hasFallback)
        .map(RecordBinding::storedName)
        .distinct()
        .sorted()
        .forEach(names::add);
    return names;
  }

  /** Whether an object names this type, and reads as its fallback if its kind is unknown. */
  static boolean include(Document object, Class<?> type) {
    String name = RecordBinding.storedName(type);
    return object.fields().path(FIELD).valueStream().map(JsonNode::asText).anyMatch(name::equals)
        && hasFallback(type);
  }

  private static Stream<Class<?>> above(Class<?> type) {
    return Stream.of(type.getInterfaces())
        .filter(Class::isSealed)
        .flatMap(parent -> Stream.concat(Stream.of(parent), above(parent)));
  }

  private static boolean hasFallback(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).anyMatch(Interfaces::hasFallback)
        : type.isAnnotationPresent(Fallback.class);
  }
}
