package dev.keelson.simulation;

import static java.util.stream.Collectors.joining;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Transaction;
import dev.keelson.simulation.AreaModel.Ship;
import dev.keelson.simulation.world.World;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A random transaction or edit. Each object that it creates is tagged with the area where the
 * manual's rules put it.
 *
 * @param label also its message. It has the tags of the areas that it changes
 */
record AreaChange(String label, Consumer<Transaction> body) {
  private enum Kind {
    MODIFY,
    MODIFY_TWO,
    CREATE_NEAR,
    CREATE_BESIDE_A_CHANGE,
    CREATE_AFTER_A_READ,
    SET_ROOT,
    SET_ROOT_BESIDE_A_CHANGE
  }

  private static final List<Kind> OF_GROUPS =
      List.of(Kind.MODIFY, Kind.MODIFY_TWO, Kind.CREATE_NEAR, Kind.CREATE_BESIDE_A_CHANGE);

  /**
   * @param home what the client's {@code withArea} names
   * @param name tells it from all others
   */
  static AreaChange draw(
      World world, Ship ship, Ship other, boolean isGroup, @Nullable String home, String name) {
    String area = ship.area();
    long part = world.pick(ship.parts());
    long otherPart = world.pick(other.parts());
    String alone = home == null ? AreaModel.OUTSIDE : home;
    Kind kind = world.pick(isGroup ? OF_GROUPS : List.of(Kind.values()));
    String text = name + " " + kind;
    Consumer<Transaction> modify = tx -> tx.modify(part, _ -> AreaModel.value(area, text));
    return switch (kind) {
      case MODIFY -> of(text, modify, area);
      case MODIFY_TWO ->
          of(
              text,
              modify.andThen(tx -> tx.modify(otherPart, _ -> AreaModel.value(other.area(), text))),
              area,
              other.area());
      case CREATE_NEAR ->
          of(text, modify.andThen(tx -> tx.create(AreaModel.value(area, text), part)), area);
      case CREATE_BESIDE_A_CHANGE -> {
        String meant = home == null ? area : home;
        Consumer<Transaction> create = tx -> tx.create(AreaModel.value(meant, text));
        yield of(
            text, world.chance(0.5) ? modify.andThen(create) : create.andThen(modify), area, meant);
      }
      case CREATE_AFTER_A_READ ->
          of(
              text,
              tx -> {
                tx.get(part);
                tx.create(AreaModel.value(alone, text));
              },
              alone);
      case SET_ROOT ->
          of(
              text,
              tx -> {
                if (tx.get(part) == null) {
                  throw new NoSuchObjectException("A take-over has lost " + area);
                }
                tx.setRoot(
                    AreaModel.tag(area) + name, tx.create(AreaModel.value(area, text), part));
              },
              area,
              AreaModel.OUTSIDE);
      case SET_ROOT_BESIDE_A_CHANGE ->
          of(
              text,
              modify.andThen(
                  tx ->
                      tx.setRoot(
                          AreaModel.tag(alone) + name, tx.create(AreaModel.value(alone, text)))),
              area,
              alone,
              AreaModel.OUTSIDE);
    };
  }

  private static AreaChange of(String text, Consumer<Transaction> body, String... areas) {
    String label = List.of(areas).stream().distinct().map(AreaModel::tag).collect(joining()) + text;
    return new AreaChange(label, body.andThen(tx -> tx.setMessage(label)));
  }
}
