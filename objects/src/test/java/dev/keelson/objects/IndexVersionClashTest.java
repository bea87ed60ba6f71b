package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.KeelsonException;
import dev.keelson.testkit.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The clash of an edit that read the version of an index. */
class IndexVersionClashTest {
  record Check(long version) {}

  @AutoClose final TestDatabase yard = TestDatabase.start();
  final Keelson db = Keelson.of(yard.connect());

  @Test
  @ExpectedToFail(withExceptions = KeelsonException.class)
  void anEditThatReadTheVersionCanBeKept() {
    Index<String, Check> checks = db.update(tx -> tx.createIndex(String.class, Check.class));
    ObjectEditingSession session = db.edit();
    session.write("check", tx -> tx.create(new Check(tx.raw().version(checks.id()))));
    db.write(tx -> checks.put(tx, "A", tx.create(new Check(0))));

    session.keepMine(session.clashes().getFirst());
    assertThat(session.save()).isPositive();
  }
}
