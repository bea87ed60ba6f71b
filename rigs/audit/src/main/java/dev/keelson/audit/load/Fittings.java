package dev.keelson.audit.load;

import dev.keelson.audit.record.Step;
import dev.keelson.objects.BoxIndex;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.objects.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A run's work on two tables. There are few tags and articles, so many changes break a constraint.
 */
record Fittings(Run run) {
  record Article(long stamp, int code) {
    String digest() {
      return stamp + ",code=" + code;
    }
  }

  /** Each lies inside one cell of a row. */
  record Box(double x0, double y0, double x1, double y1) {
    static Box in(int cell, double margin) {
      return new Box(cell + margin, margin, cell + 1 - margin, 1 - margin);
    }
  }

  /** It is {@code loose} while it is in no table. Long notes make it travel alone. */
  record Fitting(
      long stamp, int tag, Ref<Article> article, Box box, int deck, boolean loose, String notes) {
    Fitting with(int otherTag, boolean isLoose) {
      return new Fitting(Chance.stamp(), otherTag, article, box, deck, isLoose, notes);
    }

    String digest() {
      if (loose) {
        return Long.toString(stamp);
      }

      return stamp
          + ",tag="
          + tag
          + ",uses="
          + Step.objectKey(article.id())
          + ",cell="
          + (int) box.x0
          + ",deck="
          + deck;
    }
  }

  static final Root<Table<Fitting>> FITTINGS = Root.ofTable("fittings", Fitting.class);
  static final BoxIndex<Fitting, Box> BY_BOX = BoxIndex.of(Fitting.class, "box", Box.class);

  /** This one is built and dropped all the time. */
  static final KeyIndex<Fitting, Integer> BY_DECK =
      KeyIndex.of(Fitting.class, "deck", Integer.class);

  static final int CELLS = 30;

  private static final Root<Table<Article>> ARTICLES = Root.ofTable("articles", Article.class);
  private static final KeyIndex<Article, Integer> BY_CODE =
      KeyIndex.of(Article.class, "code", Integer.class).unique();
  private static final KeyIndex<Fitting, Integer> BY_TAG =
      KeyIndex.of(Fitting.class, "tag", Integer.class).unique();
  private static final KeyIndex<Fitting, Ref<Article>> BY_ARTICLE =
      KeyIndex.ofRef(Fitting.class, "article", Article.class).restrict();
  private static final int TAGS = 600;
  private static final int CODES = 150;
  private static final int DECKS = 4;

  /** Half of all choices fall on so many tags and codes, where writers race. */
  private static final int CONTESTED = 6;

  void found() {
    ObjectTransaction tx = run.tx();
    tx.setRoot(ARTICLES, tx.createTable(Article.class, BY_CODE));
    tx.setRoot(FITTINGS, tx.createTable(Fitting.class, BY_TAG, BY_ARTICLE, BY_BOX));
  }

  void browse() {
    switch (run.random.nextInt(12)) {
      case 0 -> {
        int from = anyTag();
        readTags(from, from + 8);
      }
      case 1 -> {
        int deck = run.random.nextInt(DECKS);
        if (table().has(run.view, BY_DECK)) {
          query("deck=" + deck, table().where(run.view, BY_DECK, deck));
        }
      }
      case 2, 3, 4 -> inCell(run.random.nextInt(CELLS));
      case 5, 6, 7 -> article(anyCode()).ifPresent(this::usersOf);
      default -> tagged(anyTag()).ifPresent(this::read);
    }
  }

  void readAll() {
    readTags(0, TAGS);
    IntStream.range(0, CELLS).forEach(this::inCell);
    IntStream.range(0, CODES).forEach(code -> article(code).ifPresent(this::usersOf));
  }

  /** Mostly without a look at what is in the way, so that only the constraints stop it. */
  void change() {
    int tag = anyTag();
    switch (run.random.nextInt(13)) {
      case 0, 1, 2 -> {
        Fitting fitting = fresh(tag, articleFor(tag));
        wrote(table().create(run.keyed(), fitting), fitting.digest());
      }
      case 3 -> tagged(tag).ifPresent(this::delete);
      case 4 -> tagged(tag).ifPresent(ref -> retag(ref, anyTag()));
      case 5 -> tagged(tag).ifPresent(ref -> put(ref, fresh(tag, articleFor(tag))));
      case 6 -> {
        int otherTag = anyTag();
        Optional<Ref<Fitting>> other = tagged(otherTag);
        tagged(tag).ifPresent(ref -> retag(ref, otherTag));
        other.ifPresent(ref -> retag(ref, tag));
      }
      case 9 -> tagged(tag).ifPresent(this::takeOut);
      case 10 -> Recent.LOOSE.any().ifPresent(id -> putBack(Ref.of(Fitting.class, id)));
      case 11 ->
          tagged(tag)
              .ifPresent(
                  ref -> {
                    run.tx().raw().delete(ref.id());
                    wrote(ref, Step.ABSENT);
                  });
      case 7, 8 -> article(anyCode()).ifPresent(this::delete);
      default ->
          article(anyCode())
              .ifPresent(
                  article -> {
                    delete(article);
                    usersOf(article).forEach(this::delete);
                  });
    }
    if (run.random.nextInt(4) == 0) {
      query("tag=" + tag, table().where(run.view, BY_TAG, tag));
    }
  }

  private Table<Fitting> table() {
    return run.view.root(FITTINGS);
  }

  private int anyTag() {
    return run.random.nextInt(run.random.nextBoolean() ? CONTESTED : TAGS);
  }

  private int anyCode() {
    return run.random.nextInt(run.random.nextBoolean() ? CONTESTED : CODES);
  }

  private Fitting fresh(int tag, Ref<Article> article) {
    Box box = Box.in(run.random.nextInt(CELLS), run.random.nextDouble(0.05, 0.5));
    return new Fitting(
        Chance.stamp(),
        tag,
        article,
        box,
        run.random.nextInt(DECKS),
        false,
        "n".repeat(run.random.nextInt(12) == 0 ? 10_000 : 0));
  }

  private Ref<Article> articleFor(int tag) {
    int code = run.random.nextInt(tag < CONTESTED ? CONTESTED : CODES);
    return article(code)
        .orElseGet(
            () -> {
              Article article = new Article(Chance.stamp(), code);
              Ref<Article> ref = run.view.root(ARTICLES).create(run.keyed(), article);
              wrote(ref, article.digest());
              return ref;
            });
  }

  private Optional<Ref<Article>> article(int code) {
    return query("code=" + code, run.view.root(ARTICLES).where(run.view, BY_CODE, code)).stream()
        .findFirst();
  }

  private Optional<Ref<Fitting>> tagged(int tag) {
    return query("tag=" + tag, table().where(run.view, BY_TAG, tag)).stream().findFirst();
  }

  private List<Ref<Fitting>> usersOf(Ref<Article> article) {
    return query(
        "uses=" + Step.objectKey(article.id()), table().where(run.view, BY_ARTICLE, article));
  }

  private void inCell(int cell) {
    query("cell=" + cell, table().intersecting(run.view, BY_BOX, Box.in(cell, 0.01)));
  }

  private void readTags(int from, int to) {
    // One whose tag is outside the range counts for the nearest, where the checker will find it.
    Map<Integer, List<Ref<Fitting>>> found =
        table()
            .range(run.view, BY_TAG, from, to)
            .collect(
                Collectors.groupingBy(
                    ref -> Math.clamp(read(ref).map(Fitting::tag).orElse(from), from, to - 1)));
    for (int tag = from; tag < to; tag++) {
      query("tag=" + tag, found.getOrDefault(tag, List.of()).stream());
    }
  }

  private <T> List<Ref<T>> query(String group, Stream<Ref<T>> answer) {
    List<Ref<T>> refs = answer.toList();
    run.note(
        Step.Op.QUERY,
        group,
        Step.listOf(refs.stream().map(ref -> Step.objectKey(ref.id())).toList()));
    return refs;
  }

  private Optional<Fitting> read(Ref<Fitting> ref) {
    Optional<Fitting> fitting = run.view.find(ref);
    run.note(
        Step.Op.READ, Step.objectKey(ref.id()), fitting.map(Fitting::digest).orElse(Step.ABSENT));
    return fitting;
  }

  private void retag(Ref<Fitting> ref, int tag) {
    read(ref).ifPresent(old -> put(ref, old.with(tag, false)));
  }

  private void takeOut(Ref<Fitting> ref) {
    read(ref)
        .ifPresent(
            old -> {
              table().remove(run.tx(), ref);
              put(ref, old.with(old.tag, true));
              Recent.LOOSE.add(ref.id());
            });
  }

  private void putBack(Ref<Fitting> ref) {
    read(ref)
        .filter(Fitting::loose)
        .ifPresent(
            old -> {
              put(ref, old.with(old.tag, false));
              table().add(run.tx(), ref);
            });
  }

  private void put(Ref<Fitting> ref, Fitting fitting) {
    switch (run.random.nextInt(4)) {
      case 0 -> run.tx().forcePut(ref, fitting);
      case 1 -> run.tx().overwrite(ref, fitting);
      case 2 -> run.tx().modify(ref, _ -> fitting);
      default -> {
        if (run.isEdit) {
          run.tx().find(ref); // Its plain put needs that.
        }
        run.tx().put(ref, fitting);
      }
    }

    wrote(ref, fitting.digest());
  }

  private void delete(Ref<?> ref) {
    run.tx().delete(ref);
    wrote(ref, Step.ABSENT);
  }

  private void wrote(Ref<?> ref, String value) {
    run.note(Step.Op.WRITE, Step.objectKey(ref.id()), value);
  }
}
