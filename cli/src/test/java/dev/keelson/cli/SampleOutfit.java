package dev.keelson.cli;

import dev.keelson.objects.BoxIndex;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.objects.RefSet;
import dev.keelson.objects.Root;
import dev.keelson.objects.Sum;
import dev.keelson.objects.Table;

/**
 * What the samples hold from 0.5.0 on: tables, a sum, a set, and the edits of a session file and of
 * an alternative. The release ran this code, so its values must not change.
 */
final class SampleOutfit {
  /** More than an edit's query records in one piece. */
  static final int FITTINGS = 4200;

  /** How many the baselines show. */
  static final int APPROVED = 100;

  static final String ALTERNATIVE = "trial";
  static final Box EVERYWHERE = new Box(-100, -100, 10_000, 100);

  static final Root<Table<Article>> ARTICLES = Root.ofTable("articles", Article.class);
  static final Root<Table<Fitting>> OUTFIT = Root.ofTable("outfit", Fitting.class);
  static final Root<RefSet<Fitting>> SURVEYED = Root.ofSet("surveyed", Fitting.class);
  static final Root<Sum> GRAMS = Root.ofSum("grams");

  record Article(String code) {}

  record Box(double x0, double y0, double x1, double y1) {}

  record Fitting(String tag, Box box, Ref<Article> article, int grams) {}

  record Count(long fittings) {}

  static final KeyIndex<Fitting, String> BY_TAG =
      KeyIndex.of(Fitting.class, "tag", String.class).unique();
  static final KeyIndex<Fitting, Ref<Article>> BY_ARTICLE =
      KeyIndex.ofRef(Fitting.class, "article", Article.class).restrict();
  static final BoxIndex<Fitting, Box> BY_BOX = BoxIndex.of(Fitting.class, "box", Box.class);

  private SampleOutfit() {}

  static Root<Ref<Count>> countOf(String name) {
    return Root.of("count of " + name, Count.class);
  }

  static Fitting fitting(int frame, Ref<Article> article) {
    return new Fitting("F" + frame, new Box(frame, 0, frame + 0.5, 1), article, 10);
  }

  static void create(Keelson db) {
    db.write(
        tx -> {
          tx.setRoot(ARTICLES, tx.createTable(Article.class));
          tx.setRoot(OUTFIT, tx.createTable(Fitting.class, BY_TAG, BY_ARTICLE, BY_BOX));
          tx.setRoot(SURVEYED, tx.createSet(Fitting.class));
          tx.setRoot(GRAMS, tx.createSum());
          tx.root(ARTICLES).create(tx, new Article("DN100"));
        });
  }

  /** Puts a fitting on each of these frames. Every tenth is surveyed. */
  static void fit(ObjectTransaction tx, int from, int to) {
    Ref<Article> article = tx.root(ARTICLES).all(tx).findFirst().orElseThrow();
    for (int frame = from; frame < to; frame++) {
      Fitting fitting = fitting(frame, article);
      Ref<Fitting> ref = tx.root(OUTFIT).create(tx, fitting);
      tx.root(GRAMS).add(tx, fitting.grams());
      if (frame % 10 == 0) {
        tx.root(SURVEYED).add(tx, ref);
      }
    }
  }

  /** Counts the fittings by a query into a new root, and then fits one more. */
  static void edit(ObjectEditingSession session, String name, int frame) {
    session.write(
        "count",
        tx -> {
          long count = tx.root(OUTFIT).intersecting(tx, BY_BOX, EVERYWHERE).count();
          tx.setRoot(countOf(name), tx.create(new Count(count)));
        });
    session.write("fit", tx -> fit(tx, frame, frame + 1));
  }
}
