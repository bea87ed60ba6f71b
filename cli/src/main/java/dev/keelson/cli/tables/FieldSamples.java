package dev.keelson.cli.tables;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.objects.internal.codec.Scalars;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a sheet's objects of one type show of one field, since the database has no schema. */
final class FieldSamples {
  /** The types that are stored as text, and read only some texts. */
  private static final List<Class<?>> SPELLED =
      List.of(
          UUID.class,
          Instant.class,
          OffsetDateTime.class,
          LocalDateTime.class,
          LocalDate.class,
          LocalTime.class,
          Duration.class);

  /** Those of them that read every text so far. */
  private final List<Class<?>> spellings = new ArrayList<>(SPELLED);

  private @Nullable JsonNode first;
  private @Nullable JsonNode fraction;
  private @Nullable JsonNode widenedFloat;
  private boolean outgrowsAFloat;

  /** What stands for an empty cell: null, or an empty text. */
  private final Set<JsonNode> blanks = new HashSet<>();

  /** The texts and whole numbers that the classes are known to accept. */
  private final Set<String> tried = new HashSet<>();

  void add(JsonNode value) {
    if (first == null && !isEmpty(value)) {
      first = value;
    }
    if (value.isNull() || "".equals(value.textValue())) {
      blanks.add(value);
    }
    if (value.isTextual()) {
      spellings.removeIf(type -> !reads(type, value));
    }
    if (mayBeRefused(value)) {
      tried.add(value.asText());
    }
    SheetNumber number = value.isFloatingPointNumber() ? SheetNumber.of(value) : null;
    if (number != null) {
      outgrowsAFloat |= !SheetNumber.fitsAFloat(number.exact());
      if (SheetNumber.isWidenedFloat(value)) {
        widenedFloat = value;
      } else {
        fraction = value;
      }
    }
  }

  /** The value that a changed cell gives the field, in place of the old one. */
  JsonNode valueOf(Cell cell, JsonNode old) throws Cell.MisfitException {
    if (cell.saved().isEmpty()) {
      if (blanks.size() != 1) {
        throw new Cell.MisfitException(
            "the file's other objects do not show how that field is stored when it is empty");
      }
      return blanks.iterator().next();
    } else if (first == null) {
      throw new Cell.MisfitException(
          "no object of its type in the file has a value in such a field");
    }
    JsonNode model = isEmpty(old) ? first : old;
    // An import may have spelled a fraction as a whole number.
    if (model.isNumber() && widenedFloat != null && !outgrowsAFloat) {
      model = widenedFloat;
    } else if (model.isNumber() && fraction != null) {
      model = fraction;
    }
    JsonNode value = cell.valueLike(model, old);
    for (Class<?> type : spellings) {
      if (value.isTextual() && !reads(type, value)) {
        throw new Cell.MisfitException(
            "all its values are of the type %s, such as %s"
                .formatted(type.getSimpleName(), model.asText()));
      }
    }
    return value;
  }

  private static boolean reads(Class<?> type, JsonNode text) {
    try {
      Scalars.builtIn(type).orElseThrow().read(text);
      return true;
    } catch (WrongTypeException e) {
      return false;
    }
  }

  /** Whether nothing shows that the field's class accepts this value. */
  boolean isUntried(JsonNode value) {
    return value.isFloatingPointNumber()
        ? !outgrowsAFloat && !SheetNumber.fitsAFloat(value.decimalValue())
        : mayBeRefused(value)
            && (!value.isTextual() || spellings.isEmpty())
            && !tried.contains(value.asText());
  }

  private static boolean mayBeRefused(JsonNode value) {
    return value.isTextual()
        || (value.isIntegralNumber() && value.longValue() != (byte) value.longValue());
  }

  private static boolean isEmpty(JsonNode value) {
    return value.isNull() || value.isMissingNode();
  }
}
