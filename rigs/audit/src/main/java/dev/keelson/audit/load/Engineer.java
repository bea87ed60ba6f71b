package dev.keelson.audit.load;

import dev.keelson.audit.record.Event.Kind;
import dev.keelson.audit.record.Event.Reindexed;
import dev.keelson.audit.record.Span;
import dev.keelson.client.UnavailableException;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectSnapshot;
import dev.keelson.objects.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Transactions of every kind on the present database. */
record Engineer(Connection connection) {
  void readOrUpdate() {
    int dice = Chance.below(100);
    boolean aborts = Chance.oneIn(20);
    Consumer<Run> end =
        _ -> {
          if (aborts) {
            throw new Call.DeliberateException();
          }
        };
    if (Chance.below(100) < 60) {
      connection.read(
          run -> {
            run.browse();
            end.accept(run);
          });
    } else {
      connection
          .update(
              run -> {
                change(run, dice);
                end.accept(run);
              })
          .created()
          .forEach(Recent.CREATED::add);
    }
  }

  private void change(Run run, int dice) {
    if (run.random.nextInt(3) == 0) {
      run.browse();
    }
    if (run.random.nextInt(12) == 0) {
      run.browseNested(connection.db());
    }
    if (dice < 1) {
      run.setRoot();
    } else if (dice < 6) {
      new Catalogue(run).reshape(30);
    } else if (dice < 12) {
      run.overwrite(run.any(Pool.BLIND));
    } else if (dice < 18) {
      run.create(Chance.oneIn(5) ? 12_000 : 200, Chance.oneIn(2) ? run.any(Pool.SMALL) : 0);
    } else if (dice < 26) {
      Recent.CREATED.any().ifPresent(dice < 22 ? run::delete : run::change);
    } else if (dice < 30) {
      run.get(run.anyShared());
    } else if (dice < 55) {
      for (int i = run.random.nextInt(2); i >= 0; i--) {
        new Fittings(run).change();
      }
      if (dice < 38) {
        run.change(run.anyShared());
      }
    } else {
      for (int i = run.random.nextInt(2); i >= 0; i--) {
        run.change(run.anyShared());
      }
    }
    if (run.random.nextInt(5) == 0) {
      new Catalogue(run).tally();
      if (run.random.nextInt(8) == 0) {
        new Catalogue(run).browse();
      }
    }
  }

  /** Changes the hottest object, or rests a change on it. */
  void useHotObject() {
    connection.update(
        run -> {
          long hot = run.data.first(Pool.HOT);
          if (run.random.nextInt(3) > 0) {
            run.change(hot);
          } else {
            run.get(hot);
            Chance.sleep(run.random.nextInt(10));
            run.change(run.any(Pool.SMALL));
          }
          switch (run.random.nextInt(16)) {
            case 0 -> new Catalogue(run).tally();
            case 1 -> new Fittings(run).change();
            default -> {}
          }
        });
  }

  /** The update of the abort spiral: long, wide, and resting on the hottest object. */
  void computeOnHotObject() {
    connection.update(
        run -> {
          run.get(run.data.first(Pool.HOT));
          run.getAll(run.data.all(Pool.COLD).subList(0, 2000));
          Chance.sleep(300);
          run.change(run.any(Pool.SMALL));
        });
  }

  /** Many of these make the leaves of the tables and of the set hot. */
  void useTables() {
    connection.update(
        run -> {
          new Fittings(run).change();
          if (run.random.nextBoolean()) {
            new Catalogue(run).tally();
          }
        });
  }

  void sweep() {
    connection.update(run -> run.sweep(8).forEach(run::change));
  }

  void workAtLength() {
    int pauseMillis = Chance.among(5, 50, 500, 3000);
    connection.begin(
        run -> {
          for (int i = 0; i < 3; i++) {
            switch (run.random.nextInt(7)) {
              case 0, 1 -> run.change(run.any(Pool.SMALL));
              case 2 -> new Fittings(run).change();
              case 3 -> new Catalogue(run).tally();
              case 4 -> run.get(run.any(Pool.SWEPT));
              case 5 -> {
                run.readRoot();
                if (run.random.nextInt(4) == 0) {
                  run.setRoot();
                }
              }
              default -> run.get(run.any(Pool.KILO));
            }
            Loops.pause(Chance.below(pauseMillis));
          }
        });
  }

  void report() {
    List<ObjectSnapshot> opened = new ArrayList<>();
    Call opening = connection.call(Kind.OPEN_SNAPSHOT);
    if (!opening.make(
        () -> {
          opened.add(connection.db().snapshot());
          return opened.getFirst().raw().commitNumber();
        })) {
      return;
    }
    int pauseMillis = Chance.among(500, 5000, 20_000);
    try (ObjectSnapshot snapshot = opened.getFirst()) {
      for (int i = 0; i < 6; i++) {
        Loops.pause(Chance.below(pauseMillis));
        Call call = connection.call(Kind.SNAPSHOT).at(opening.number);
        call.make(
            () ->
                call.run(
                    snapshot,
                    run -> {
                      run.browse();
                      run.get(run.any(Pool.COLD));
                    }));
      }
    }
  }

  void readOffline() {
    connection
        .call(Kind.OFFLINE)
        .run(
            connection.db().offline(),
            run -> {
              for (int i = 0; i < 5; i++) {
                try {
                  run.browse();
                } catch (UnavailableException notCached) {
                  // What it did read must still be of one state.
                }
                Chance.sleep(Chance.below(30));
              }
            });
  }

  void changeAndUndo() {
    long number =
        connection.update(
                run -> {
                  run.change(run.any(Pool.KILO));
                  switch (run.random.nextInt(6)) {
                    case 0 -> Recent.CREATED.any().ifPresent(run::delete);
                    case 1 -> run.create(100, 0);
                    case 2 -> new Catalogue(run).reshape(10);
                    case 3 -> new Catalogue(run).tally();
                    default -> new Fittings(run).change();
                  }
                })
            .number;
    if (number > 0) {
      Loops.pause(Chance.below(600));
      connection.call(Kind.UNDO).at(number).undo();
    }
  }

  /** Builds an index while others write, and drops it again. */
  void reindex() {
    Keelson db = connection.db();
    Table<Fittings.Fitting> table = db.read(view -> view.root(Fittings.FITTINGS));
    long before = Connection.insist(connection.history()::newest);
    Connection.insist(() -> db.dropIndex(table, Fittings.BY_DECK));
    Connection.insist(
        () -> {
          db.addIndex(table, Fittings.BY_DECK);
          return true;
        });
    long after = Connection.insist(connection.history()::newest);
    connection.tape().add(new Reindexed(new Span(before, after)));
    connection.tape().count("indexes_built");
  }
}
