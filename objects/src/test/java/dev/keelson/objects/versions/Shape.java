package dev.keelson.objects.versions;

/** The type of a field, as one tool declares it. */
sealed interface Shape {
  /** One of int, long, float, double and BigDecimal. */
  record Numeric(String width) implements Shape {}

  record Text() implements Shape {}

  /** The enum {@code Metal}. */
  record Constant() implements Shape {}

  record Nested(String name) implements Shape {}

  /** The sealed interface {@code Kind}. */
  record Sealed() implements Shape {}

  record Many(Shape element, boolean isSet) implements Shape {}

  record Keyed(boolean hasTextKeys, Shape value) implements Shape {}

  record Maybe(Shape content) implements Shape {}

  /** As it is written in Java. */
  default String source(boolean boxed) {
    return switch (this) {
      case Numeric(String width) when !boxed -> width;
      case Numeric(String width) when width.equals("int") -> "Integer";
      case Numeric(String width) -> Character.toUpperCase(width.charAt(0)) + width.substring(1);
      case Text() -> "String";
      case Constant() -> "Metal";
      case Nested(String name) -> name;
      case Sealed() -> "Kind";
      case Many(Shape element, boolean isSet) ->
          (isSet ? "Set<" : "List<") + element.source(true) + ">";
      case Keyed(boolean text, Shape value) ->
          "Map<%s, %s>".formatted(text ? "String" : "Integer", value.source(true));
      case Maybe(Shape content) -> "Optional<" + content.source(true) + ">";
    };
  }
}
