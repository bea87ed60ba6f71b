package dev.keelson.audit.load;

import dev.keelson.audit.record.Event.Discard;
import dev.keelson.audit.record.Event.FileListed;
import dev.keelson.audit.record.Span;
import dev.keelson.client.EditingSession;
import dev.keelson.objects.ObjectEditingSession;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.locks.LockSupport;

/** Works on a session in a file, and dies in the middle of an edit or a save. */
public final class Designer {
  /** The exit code of such a death. */
  public static final int CRASHED = 9;

  private final Connection connection;
  private final Desk desk;
  private final Path file;
  private final Path copy;
  private final long doomedFrom;

  Designer(Connection connection, Desk desk, Path folder) {
    this.connection = connection;
    this.desk = desk;
    file = folder.resolve(desk.label() + ".work");
    copy = folder.resolve(desk.label() + "-copy.work");
    // A distant one lives long enough to find its site node.
    doomedFrom = System.nanoTime() + (desk.isFar() ? 8 : 2) * Span.SECOND;
  }

  /** Opens the file, edits, and mostly saves. */
  void work() {
    try (ObjectEditingSession session = connection.db().edit(file)) {
      settleDoubt(session);
      Editor editor = new Editor(connection, session);
      list(editor, true);
      for (int i = Chance.below(3); i >= 0 && editor.labels().size() < 5; i--) {
        perhapsCrashAfter(8, () -> Chance.sleep(Chance.below(20)));
        editor.edit();
        list(editor, false);
      }
      editor.display();
      if (!Chance.oneIn(4)) {
        save(session, editor);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void settleDoubt(ObjectEditingSession session) {
    try {
      Connection.insist(session::resolve);
    } catch (IllegalStateException noDoubt) {
      // No save was under way.
    }
  }

  private void save(ObjectEditingSession session, Editor editor) throws IOException {
    boolean hasEdits = !editor.labels().isEmpty();
    Files.copy(file, copy, StandardCopyOption.REPLACE_EXISTING);
    Call save = editor.save(this::beforeCommit);

    list(editor, false);
    if (save.number > 0 && hasEdits) {
      try (ObjectEditingSession twin = connection.db().edit(copy)) {
        new Editor(connection, twin).save();
        connection.tape().count("saved_copies_tried");
      }
    } else if (!editor.labels().isEmpty()) {
      connection.tape().add(new Discard(desk.label(), false, editor.labels()));
      connection
          .tape()
          .add(
              new Discard(
                  desk.label(),
                  true,
                  editor.discard(
                      session.clashes().stream()
                          .map(EditingSession.Clash::edit)
                          .findFirst()
                          .orElse(session.edits().getFirst()))));
      list(editor, false);
      save(session, editor);
    }
  }

  /**
   * Half of the deaths wait until the client has counted the commit, which it does before it clears
   * the file.
   */
  private void beforeCommit() {
    long commits = connection.db().stats().commits();
    perhapsCrashAfter(
        1,
        () -> {
          if (Chance.oneIn(2)) {
            Chance.sleep(Chance.below(Chance.among(10, 40, 200)));
          } else {
            while (connection.db().stats().commits() == commits) {
              LockSupport.parkNanos(100_000);
            }
          }
        });
  }

  private void list(Editor editor, boolean reopened) {
    connection.tape().add(new FileListed(desk.label(), reopened, editor.labels()));
  }

  private void perhapsCrashAfter(int oneIn, Runnable delay) {
    if (System.nanoTime() > doomedFrom && !Loops.isStopping() && Chance.oneIn(oneIn)) {
      Thread.ofPlatform()
          .start(
              () -> {
                delay.run();
                if (!Loops.isStopping()) {
                  Runtime.getRuntime().halt(CRASHED);
                }
              });
    }
  }
}
