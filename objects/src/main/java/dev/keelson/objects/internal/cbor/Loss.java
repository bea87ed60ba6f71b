package dev.keelson.objects.internal.cbor;

/**
 * Something stored that a program's value does not hold, and that writing the value would lose.
 *
 * @param place the record, or the record and its field
 * @param stored the name or the value that is stored
 */
public record Loss(Kind kind, String place, Object stored) {
  public enum Kind {
    FIELD(
        "the stored %s has the field %.80s, which this program's record lacks. Declare it, or end"
            + " the record with an UnknownFields component"),
    CONSTANT("%s holds the constant %.80s, which this program's enum lacks. Declare it"),
    KIND("%s is of the kind %.80s, which this program lacks. Declare it"),
    KIND_NAME(
        "%s names its kind, %.80s, which this program would omit. Declare the field as a sealed"
            + " interface"),
    ROUNDED("%s holds %.80s, which this program's type rounds. Declare a type that holds it"),
    LIST("%s is a list, which this program reads as a %s. Declare a List"),
    REPEAT("%s holds %.80s more than once, which a set hides. Declare a List"),
    FOREIGN(
        "%.200s has %s from another program, which a typed write would not keep. Change it as bytes");

    private final String text;

    Kind(String text) {
      this.text = text;
    }
  }

  /** What is lost, and how to read it whole. */
  public String explain() {
    return kind.text.formatted(place, stored);
  }
}
