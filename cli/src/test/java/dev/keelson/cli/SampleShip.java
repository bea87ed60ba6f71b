package dev.keelson.cli;

import dev.keelson.objects.Blob;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/** What the release's samples hold. The release ran this code, so its values must not change. */
final class SampleShip {
  static final int PIPES = 300;
  static final String LOCK_HOLDER = "ann";
  static final String DRAWING = "drawing";
  static final Root<Ref<Deck>> DECK = Root.of("deck", Deck.class);
  static final Root<Ref<Survey>> SURVEY = Root.of("survey", Survey.class);

  record Pipe(String name, int bore, Optional<Ref<Pipe>> feeds) {}

  /** The list still refers to the pipes that were deleted. The index does not. */
  record Deck(List<Ref<Pipe>> pipes, Index<String, Pipe> byName) {}

  enum Grade {
    AH36,
    DH36
  }

  sealed interface Shape {}

  record Round(double diameter) implements Shape {}

  record Square(float side) implements Shape {}

  record Times(
      Instant instant,
      Duration duration,
      LocalDate date,
      LocalTime time,
      LocalDateTime local,
      OffsetDateTime offset) {}

  /** Has a field of each kind. */
  record Survey(
      boolean passed,
      byte deck,
      short frame,
      char side,
      long serial,
      String note,
      BigDecimal cost,
      BigInteger count,
      UUID id,
      Grade grade,
      Blob photo,
      Times times,
      Optional<String> absent,
      List<Shape> shapes,
      Set<String> tags,
      Map<String, Double> byName,
      Map<Integer, Grade> byFrame) {}

  private SampleShip() {}

  /** The commits that the checkpoint holds. */
  static void build(Keelson db) {
    db.write(
        tx -> {
          Index<String, Pipe> byName = tx.createIndex(String.class, Pipe.class);
          List<Ref<Pipe>> pipes = new ArrayList<>();
          addPipes(tx, 200, pipes, byName);
          tx.setRoot(DECK, tx.create(new Deck(pipes, byName)));
          tx.setRoot(SURVEY, tx.create(survey()));
          tx.raw().setRoot(DRAWING, tx.raw().create(drawing()));
        });
    db.write(tx -> revise(tx, 0, 100));
  }

  /** The commits that only the log holds. They also change and delete checkpointed objects. */
  static void extend(Keelson db) {
    db.write(
        tx -> {
          Deck deck = tx.get(tx.root(DECK));
          List<Ref<Pipe>> pipes = new ArrayList<>(deck.pipes());
          addPipes(tx, PIPES, pipes, deck.byName());
          tx.put(tx.root(DECK), new Deck(pipes, deck.byName()));
        });
    db.write(tx -> revise(tx, 100, 200));
    db.write(tx -> revise(tx, 200, PIPES));
  }

  /** What the pipe with this number holds in the end, or nothing if it is deleted. */
  static Optional<Pipe> pipe(int number, List<Ref<Pipe>> pipes) {
    return number % 10 == 9
        ? Optional.empty()
        : Optional.of(newPipe(number, number % 3 == 0 ? 1000 + number : number, pipes));
  }

  static Survey survey() {
    OffsetDateTime when = OffsetDateTime.parse("2026-03-04T05:06:07.123456789+02:00");
    return new Survey(
        true,
        (byte) -3,
        (short) 412,
        'Ø',
        9_007_199_254_740_993L,
        "Skrog nr. 7 船",
        new BigDecimal("1234567890.123456789000"),
        BigInteger.TWO.pow(100),
        new UUID(1, -1),
        Grade.DH36,
        Blob.of(new byte[] {0, -1, 2}),
        new Times(
            when.toInstant(),
            Duration.ofNanos(90_000_000_001L),
            when.toLocalDate(),
            when.toLocalTime(),
            when.toLocalDateTime(),
            when),
        Optional.empty(),
        List.of(new Round(0.1), new Square(0.1f)),
        Set.of("wet", "hot"),
        Map.of("$depth", Double.NEGATIVE_INFINITY, "beam", 32.25),
        Map.of(7, Grade.AH36));
  }

  /** A plain object that is too large to ship with its page. */
  static byte[] drawing() {
    byte[] bytes = new byte[9000];
    new Random(1).nextBytes(bytes);
    return bytes;
  }

  private static void addPipes(
      ObjectTransaction tx, int total, List<Ref<Pipe>> pipes, Index<String, Pipe> byName) {
    for (int number = pipes.size(); number < total; number++) {
      Pipe pipe = newPipe(number, number, pipes);
      pipes.add(tx.create(pipe));
      byName.put(tx, pipe.name(), pipes.getLast());
    }
  }

  private static void revise(ObjectTransaction tx, int from, int to) {
    Deck deck = tx.get(tx.root(DECK));
    IntStream.range(from, to)
        .forEach(
            number -> {
              Ref<Pipe> ref = deck.pipes().get(number);
              Optional<Pipe> revised = pipe(number, deck.pipes());
              if (revised.isEmpty()) {
                deck.byName().remove(tx, tx.get(ref).name());
                tx.delete(ref);
              } else if (!revised.get().equals(tx.get(ref))) {
                tx.put(ref, revised.get());
              }
            });
  }

  private static Pipe newPipe(int number, int bore, List<Ref<Pipe>> pipes) {
    return new Pipe(
        "pipe-" + number,
        bore,
        number == 0 ? Optional.empty() : Optional.of(pipes.get(number - 1)));
  }
}
