package dev.keelson.objects.internal.cbor;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.objects.WrongTypeException;

/** Words the messages of {@link WrongTypeException}s. */
public final class WrongType {
  private WrongType() {}

  public static WrongTypeException expected(String what, JsonNode found) {
    String description =
        switch (found.getNodeType()) {
          case POJO -> "a reference";
          case ARRAY -> "a list";
          case OBJECT -> "a record or map";
          case BINARY -> "bytes";
          case MISSING -> "nothing";
          default -> found.toString();
        };
    return new WrongTypeException("expected %s but found %.80s".formatted(what, description));
  }

  /** The same failure, with the place where it happened in front. */
  public static WrongTypeException at(WrongTypeException failure, String place) {
    return new WrongTypeException(place + ": " + failure.getMessage(), failure);
  }
}
