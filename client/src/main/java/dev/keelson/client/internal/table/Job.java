package dev.keelson.client.internal.table;

import dev.keelson.client.Database;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.view.BaseView;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the transactions of one call that takes many. Each rests on what the earlier ones read and
 * committed, so none may run in a database that was restored meanwhile.
 */
public final class Job {

  final Database database;

  /** The cache of the first transaction. It is void once that database has been replaced. */
  private @Nullable Cache history;

  Job(Database database) {
    this.database = database;
  }

  <T extends @Nullable Object> T read(Function<View, T> body) {
    return database.<T>read(view -> body.apply(checked(view)));
  }

  <T extends @Nullable Object> T update(Function<Transaction, T> body) {
    return database.<T>update(tx -> body.apply(checked(tx)));
  }

  void write(Consumer<Transaction> body) {
    database.write(tx -> body.accept(checked(tx)));
  }

  private <V extends View> V checked(V view) {
    if (history == null) {
      history = ((BaseView) view).cache;
    } else if (history.isVoid()) {
      throw new DatabaseReplacedException();
    }
    return view;
  }
}
