package dev.keelson.client.internal.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.Outcome;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Request;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With a cache file, no offline view is from before a commit that the client knows for its own. */
class OwnWorkOfflineTest extends LaptopTest {
  private static final long MESH = Ids.of(50, 0);

  private Database db;

  @BeforeEach
  void connect() {
    change(LARGE, MESH);
    db = cluster.connect(options());
    db.read(view -> view.getMany(X, Y, MESH));
  }

  @ParameterizedTest
  @ValueSource(strings = {"save", "resolve"})
  void aResolvedSaveIsNotHiddenWhileOtherValuesAreToCome(String way) {
    EditingSession session = db.edit();
    session.write("edit", tx -> tx.modify(X, _ -> bytes(7)));
    leaveUnanswered(query -> query.page() == Ids.page(MESH));
    change(LARGE, MESH);
    String id = inDoubt(session::save);
    if (way.equals("save")) {
      session.save();
    } else {
      assertThat(db.resolve(id)).isInstanceOf(Outcome.Committed.class);
    }
    db.read(view -> view.get(X));
    cutOff(db);
    assertThat(value(db.offline(), X)).isEqualTo(7);
    assertThat(showsThePresent(session.offline(), X, Y)).isTrue();
    db.close();
    assertThat(afterCrash(file(), view -> showsThePresent(view, X, Y))).isTrue();
  }

  @Test
  void whatAResolvedCommitCreatedIsInOneViewWithTheRest() {
    long[] created = {0};
    String id = inDoubt(() -> db.write(tx -> created[0] = tx.createApart(bytes(7))));
    assertThat(db.resolve(id)).isInstanceOf(Outcome.Committed.class);
    cutOff(db);
    assertThat(showsThePresent(db.offline(), created[0], X, MESH)).isTrue();
  }

  @Test
  void anUncheckedPageTakesNoViewBehindAnOwnCommitInThisRunOrTheNext() {
    EditingSession session = db.edit();
    leaveUnanswered(query -> query.page() == Ids.page(Y));
    cluster.cutAll();
    db.write(tx -> tx.put(X, bytes(7)));
    assertThat(read(db, X)).isEqualTo(7);
    cutOff(db);
    assertThat(hasTheCommitAndLacksY(db.offline())).isTrue();
    assertThat(hasTheCommitAndLacksY(session.offline())).isTrue();
    db.close();
    assertThat(afterCrash(file(), this::hasTheCommitAndLacksY)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Nothing shows that the page is as it was at that commit",
      withExceptions = UnavailableException.class)
  void anUncheckedPageStaysReadableAfterAnOwnCommit() {
    leaveUnanswered(query -> query.page() == Ids.page(Y));
    cluster.cutAll();
    db.write(tx -> tx.put(X, bytes(7)));
    cutOff(db);

    assertThat(value(db.offline(), Y)).isZero();
  }

  @Test
  void aSaveInDoubtTakesNoViewBehindALaterCommit() {
    EditingSession session = db.edit();
    session.write("edit", tx -> tx.modify(X, _ -> bytes(7)));
    View before = db.offline();
    inDoubt(session::save);
    db.write(tx -> tx.put(Y, bytes(8)));
    cutOff(db);
    assertThat(value(before, Y)).isZero();
    assertThatThrownBy(() -> session.offline().get(Y)).isInstanceOf(UnavailableException.class);
  }

  private boolean hasTheCommitAndLacksY(View view) {
    assertThatThrownBy(() -> view.get(Y)).isInstanceOf(UnavailableException.class);
    return value(view, X) == 7;
  }

  private void leaveUnanswered(Predicate<PageQuery> which) {
    cluster.always(
        Request.Fetch.class,
        fetch -> ((Request.Fetch) fetch.request()).queries().stream().anyMatch(which));
  }
}
