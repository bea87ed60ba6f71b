package dev.keelson.site;

import dev.keelson.protocol.TakeOver;
import dev.keelson.protocol.Version;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A store whose pages are read without what a take-over has lost. Commit numbers never repeat, so a
 * page's own numbers show that, and the store need not be erased or rewritten.
 */
final class SurvivingPages implements PageStore {
  private final PageStore store;
  private volatile List<TakeOver> takeOvers = List.of();

  SurvivingPages(PageStore store) {
    this.store = store;
  }

  void setTakeOvers(List<TakeOver> all) {
    takeOvers = all;
  }

  @Override
  public void read(long page, Consumer<@Nullable SavedPage> then) {
    store.read(page, saved -> then.accept(saved == null ? null : survivorsOf(saved)));
  }

  private @Nullable SavedPage survivorsOf(SavedPage saved) {
    if (!(TakeOver.thatLost(saved.place().number(), takeOvers) instanceof TakeOver loss)) {
      return saved;
    }
    List<Version> kept =
        saved.versions().stream().filter(one -> one.number() <= loss.lastKept()).toList();
    return kept.isEmpty()
        ? null
        : new SavedPage(
            saved.page(), saved.place(), Math.min(saved.verified(), loss.lastKept()), kept);
  }

  @Override
  public Place place() {
    return store.place();
  }

  @Override
  public boolean contains(long page) {
    return store.contains(page);
  }

  @Override
  public boolean containsAny(LongPredicate pages) {
    return store.containsAny(pages);
  }

  @Override
  public boolean isBusy() {
    return store.isBusy();
  }

  @Override
  public void write(SavedPage page) {
    store.write(page);
  }

  @Override
  public void clear() {
    store.clear();
  }

  @Override
  public long bytes() {
    return store.bytes();
  }
}
