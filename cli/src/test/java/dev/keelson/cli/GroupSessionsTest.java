package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.ConflictException;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.Outcome;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A group's unsaved edits can be opened, listed and discarded, and saved where it has the right.
 */
class GroupSessionsTest extends AreaFixture {
  @ParameterizedTest
  @ValueSource(strings = {"read", "none"})
  void withdrawalOfOneAreaLeavesTheEditsOfAnother(String right) throws IOException {
    grantTheBarge();
    Ref<Part> ofBarge = partIn("barge", "hull");
    Ref<Part> ofFerry = partIn("ferry", "hull");
    edit(yard(), "barge", tx -> tx.create(new Part("for the barge"), ofBarge));
    edit(yard(), "ferry", tx -> retag(tx, ofFerry, "for the ferry"));
    Path copy = Files.copy(file(), scratch.resolve("copy"));

    area("grant", "barge", "yard", right);

    try (ObjectEditingSession session = open(yard()).edit(file())) {
      assertThatThrownBy(session::save)
          .isInstanceOf(AccessDeniedException.class)
          .hasMessageContaining("discard \"barge\"");
      session.discard(session.edits().getFirst());
      session.write("more", tx -> tx.create(new Part("one more"), ofFerry));
      session.save();
    }
    assertThat(seenBy(firm())).contains("for the ferry", "one more").doesNotContain("the barge");
    try (ObjectEditingSession session = open(yard()).edit(copy)) {
      session.discard(session.edits().getFirst());
      assertThat(session.clashes()).anyMatch(clash -> clash.isSavedCopy());
    }
  }

  @Test
  void offlineEditNeedsNoRightToAnotherArea() throws IOException {
    grantTheBarge();
    Ref<Part> ofFerry = partIn("ferry", "hull");
    ClientOptions laptop = yard().withCacheFile(scratch.resolve("cache"));
    try (Keelson db = Keelson.connect(laptop);
        ObjectEditingSession _ = db.edit(file())) {
      db.write(tx -> retag(tx, ofFerry, "seen"));
    }
    edit(offline(laptop), "ferry", tx -> tx.create(new Part("for the ferry"), ofFerry));

    area("grant", "barge", "yard", "none");

    try (ObjectEditingSession session = open(yard()).edit(file())) {
      session.save();
    }
    assertThat(seenBy(yard())).contains("for the ferry");
  }

  @Test
  void editWhoseSealLiesInAWithdrawnAreaIsSavedOnceTheUserKeepsIt() throws IOException {
    grantTheBarge();
    Ref<Part> ofFerry = partIn("ferry", "hull");
    edit(yard(), "look", tx -> tx.get(ofFerry));
    edit(yard(), "ferry", tx -> retag(tx, ofFerry, "for the ferry"));

    area("grant", "barge", "yard", "none");

    try (ObjectEditingSession session = open(yard()).edit(file())) {
      assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
      session.clashes().forEach(session::keepMine);
      session.save();
    }
    assertThat(seenBy(yard())).contains("for the ferry");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "none"})
  void groupThatMayWriteNothingOpensListsAndDiscards(String right) {
    edit(yard(), "new", tx -> tx.create(new Part("new")));

    area("grant", "ferry", "yard", right);

    try (ObjectEditingSession session = open(yard()).edit(file())) {
      assertThat(session.discard(session.edits().getFirst())).hasSize(1);
    }
    try (ObjectEditingSession session = open(yard()).edit(file())) {
      assertThat(session.edits()).isEmpty();
    }
  }

  @Test
  void fileOpensAfterARestartOfADatabaseThatHasAdoptedSeals() throws IOException {
    Ref<Part> shared = partIn("ferry", "hull");
    edit(firm(), "the firm's", tx -> tx.create(new Part("own")));
    cluster = restored(cluster, backup(cluster));
    try (ObjectEditingSession session = open(firm()).edit(file())) {
      session.save();
    }
    edit(yard(), "a day's work", tx -> retag(tx, shared, "a day's work"));

    restart(cluster);

    try (ObjectEditingSession session = open(yard()).edit(file())) {
      session.save();
    }
    assertThat(seenBy(yard())).contains("a day's work");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "none"})
  void saveThatWasInterruptedBeforeAWithdrawalIsFoundWithoutAWrite(String right)
      throws IOException {
    grantTheBarge();
    Ref<Part> ofBarge = partIn("barge", "hull");
    Ref<Part> ofFerry = partIn("ferry", "hull");
    byte[] saved;
    try (Keelson db = Keelson.connect(yard());
        ObjectEditingSession session = db.edit(file())) {
      session.write("barge", tx -> retag(tx, ofBarge, "for the barge"));
      session.write("ferry", tx -> retag(tx, ofFerry, "for the ferry"));
      byte[] unsaved = Files.readAllBytes(file());
      session.save();
      saved = Files.readAllBytes(file());
      System.arraycopy(unsaved, 0, saved, 0, unsaved.length); // With the earlier confirmed length.
    }
    // The last step, which notes the outcome, is torn as by a crash.
    Files.write(file(), Arrays.copyOf(saved, saved.length - 1));

    area("grant", "barge", "yard", right);

    try (ObjectEditingSession session = open(yard()).edit(file())) {
      assertThat(session.edits()).isEmpty();
      assertThat(session.resolve()).isInstanceOf(Outcome.Committed.class);
    }
  }

  @Test
  void editOfALostAreaIsSavedThereOnceItIsGrantedAgain() throws IOException {
    Path backup = backup(cluster);
    grantTheBarge();
    edit(yard().withArea("barge"), "new", tx -> tx.create(new Part("for the barge")));
    cluster = restored(cluster, backup);
    area("create", "tug");
    area("grant", "tug", "yard", "write");

    try (ObjectEditingSession session = open(yard()).edit(file())) {
      assertThatThrownBy(session::save).hasMessageContaining("barge");
    }
    grantTheBarge();
    try (ObjectEditingSession session = open(yard()).edit(file())) {
      session.clashes().forEach(session::keepMine);
      session.save();
    }

    assertThat(seenBy(yard())).contains("for the barge");
    area("grant", "barge", "yard", "none");
    assertThat(seenBy(yard())).doesNotContain("for the barge");
  }

  @Test
  @ExpectedToFail(
      value = "The lost ids are looked up in the hidden area",
      withExceptions = DatabaseReplacedException.class)
  void editOfALostAreaIsSavedThoughAHiddenAreaHasItsShard() throws IOException {
    Path backup = backup(cluster);
    grantTheBarge();
    Ref<Part> ofBarge = partIn("barge", "hull");
    edit(yard(), "change", tx -> retag(tx, ofBarge, "for the barge"));
    cluster = restored(cluster, backup);
    area("create", "tug");
    grantTheBarge();

    try (ObjectEditingSession session = open(yard()).edit(file())) {
      while (!session.clashes().isEmpty()) {
        session.keepMine(session.clashes().getFirst());
      }
      session.save();
    }

    assertThat(seenBy(yard())).contains("for the barge");
  }

  /** It comes before the ferry in the alphabet. */
  private void grantTheBarge() {
    area("create", "barge");
    area("grant", "barge", "yard", "write");
  }

  private Path file() {
    return scratch.resolve("edits");
  }

  private void edit(ClientOptions client, String label, Consumer<ObjectTransaction> body) {
    try (Keelson db = Keelson.connect(client);
        ObjectEditingSession session = db.edit(file())) {
      session.write(label, body);
    }
  }
}
