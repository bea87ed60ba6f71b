package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.client.KeelsonException;

/** An object is not what the reference, root or field says that it is. */
public final class WrongTypeException extends KeelsonException {
  WrongTypeException(String message) {
    super(message);
  }

  WrongTypeException(String message, Throwable cause) {
    super(message, cause);
  }

  static WrongTypeException expected(String what, JsonNode found) {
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
  WrongTypeException at(String place) {
    return new WrongTypeException(place + ": " + getMessage(), this);
  }
}
