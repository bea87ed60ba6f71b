package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import dev.keelson.protocol.Ids;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** An id leads to its own object or nowhere, whatever became of the transaction that made it. */
class ReferencesTest extends ClusterTest {
  @Test
  void idsFromAnAbortedTransactionAreNeverGivenOutAgain() {
    long home = counter();
    List<Long> aborted = new ArrayList<>();
    for (Database client : List.of(ann, bob)) {
      client.write(tx -> tx.create(bytes(0)));
      try (OpenTransaction tx = client.begin()) {
        for (int i = 0; i < 10; i++) {
          aborted.add(tx.create(bytes(1), home));
          aborted.add(tx.create(bytes(1)));
        }
      }
    }
    assertLeadNowhereAfterMoreCreates(aborted, home);
  }

  @Test
  void idsFromABodyThatThrewAreNeverGivenOutAgain() {
    long home = counter();
    List<Long> leaked = new ArrayList<>();
    assertThatThrownBy(
            () ->
                ann.write(
                    tx -> {
                      leaked.add(tx.create(bytes(1), home));
                      throw new IllegalStateException("no");
                    }))
        .hasMessage("no");
    assertLeadNowhereAfterMoreCreates(leaked, home);
  }

  @Test
  void openTransactionsNeverShareAnId() {
    long home = counter();
    try (OpenTransaction first = ann.begin();
        OpenTransaction second = ann.begin();
        OpenTransaction third = bob.begin()) {
      List<Long> ids = new ArrayList<>();
      for (OpenTransaction tx : List.of(first, second, third)) {
        LongStream.range(0, 40).forEach(i -> ids.add(tx.create(bytes(i), home)));
      }
      assertThat(ids).doesNotHaveDuplicates();
      List.of(first, second, third).forEach(OpenTransaction::commit);
    }
  }

  @Test
  void objectsCreatedNearOneAnotherInSeveralTransactionsSharePages() {
    long home = counter();
    List<Long> pages = new ArrayList<>();
    for (Database client : List.of(ann, bob, ann, bob)) {
      pages.add(Ids.page(client.update(tx -> tx.create(bytes(1), home))));
    }
    assertThat(pages).containsExactly(Ids.page(home), pages.get(1), Ids.page(home), pages.get(1));
  }

  private void assertLeadNowhereAfterMoreCreates(List<Long> ids, long home) {
    for (Database client : List.of(bob, ann)) {
      client.write(
          tx -> {
            for (int i = 0; i < Ids.SLOTS; i++) {
              tx.create(bytes(2), home);
              tx.create(bytes(2));
            }
          });
    }
    assertThat(ann.<List<byte[]>>read(view -> ids.stream().map(view::get).toList()))
        .containsOnlyNulls();
  }
}
