package dev.keelson.audit.load;

import dev.keelson.audit.record.Event.Kind;
import dev.keelson.audit.record.Event.LibraryCommit;
import dev.keelson.audit.record.Event.LibraryCommit.Stage;
import dev.keelson.audit.record.Rule;
import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.UnavailableException;
import dev.keelson.objects.ObjectEditingSession;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** An editing session whose edits, displays and saves are recorded. An edit's label is its call. */
final class Editor {
  private final Connection connection;
  private final ObjectEditingSession session;

  /** By label, oldest first: the run of each edit's body that stands. */
  private final Map<String, String> standing = new LinkedHashMap<>();

  private final boolean isAlternative;
  private boolean hasEditInDoubt;

  Editor(Connection connection, ObjectEditingSession session) {
    this(connection, session, false);
  }

  private Editor(Connection connection, ObjectEditingSession session, boolean isAlternative) {
    this.isAlternative = isAlternative;
    this.connection = connection;
    this.session = session;
    labels().forEach(label -> standing.put(label, label + ".1"));
  }

  /** Makes some edits in memory and saves them, with a redo after each clash. */
  static void editAndSave(Connection connection) {
    Editor editor = new Editor(connection, connection.db().edit());
    for (int i = Chance.below(4); i >= 0; i--) {
      editor.edit();
      if (Chance.oneIn(2)) {
        editor.display();
      }
    }
    if (Chance.oneIn(4)) {
      editor.session.edits().stream().findFirst().ifPresent(editor::discard);
      editor.display();
    }
    int tries = 3;
    while (editor.save().failedWith(ConflictException.class) && --tries > 0) {
      editor.redo();
    }
  }

  /** Makes an edit in each of two sessions of an alternative, and merges it. */
  static void editAndMerge(Connection connection) {
    String name = connection.name() + " " + Chance.stamp();
    String begin = "Begin the alternative \"" + name + "\"";
    String work = "Work on the alternative \"" + name + "\"";
    String drop = "Drop the alternative \"" + name + "\"";
    List<String> kept;
    note(connection, Stage.ASKED, begin, work);
    try (ObjectEditingSession session = connection.db().alternative(name)) {
      note(connection, Stage.DONE, begin, work);
      Editor editor = new Editor(connection, session, true);
      editor.editAlternative(work);
      kept = editor.labels();
    }
    if (!kept.isEmpty()) {
      note(connection, Stage.ASKED, work);
      try (ObjectEditingSession session = connection.db().alternative(name)) {
        note(connection, Stage.DONE, work);
        Editor editor = new Editor(connection, session, true);
        connection.tape().require(editor.labels().equals(kept), Rule.FILE_KEEPS_EDITS, name);
        editor.editAlternative(work);
        editor.display();
        if (editor.save().number > 0) {
          connection.tape().count("alternatives_merged");
        }
      }
    }
    note(connection, Stage.ASKED, drop);
    note(connection, connection.db().dropAlternative(name) ? Stage.DONE : Stage.REFUSED, drop);
  }

  private static void note(Connection connection, Stage stage, String... messages) {
    for (String message : messages) {
      connection.tape().add(new LibraryCommit(message, stage));
    }
  }

  private void editAlternative(String message) {
    note(connection, Stage.ASKED, message);
    int before = standing.size();
    edit();
    if (!hasEditInDoubt) {
      note(connection, standing.size() > before ? Stage.DONE : Stage.REFUSED, message);
    }
  }

  List<String> labels() {
    return session.edits().stream().map(EditingSession.Edit::label).toList();
  }

  void edit() {
    Call call = connection.call(Kind.EDIT);
    call.over(
        () ->
            standing.entrySet().stream()
                .takeWhile(edit -> !edit.getKey().equals(call.id))
                .map(Map.Entry::getValue)
                .toList());
    call.make(
        () -> {
          try {
            session.write(
                call.id,
                tx -> {
                  call.run(tx, Editor::change);
                  standing.put(call.id, call.lastAttempt());
                });
          } catch (InDoubtException e) {
            hasEditInDoubt = true;
            // The session goes on without the edit, so its save is held to have none of it.
            throw isAlternative ? new UnavailableException(String.valueOf(e.getMessage())) : e;
          }
          return -1;
        });
    forgetGone();
  }

  private static void change(Run run) {
    switch (run.random.nextInt(10)) {
      case 0 -> {
        run.get(run.anyShared());
        run.change(run.anyShared());
      }
      case 1, 2 -> run.change(run.any(Pool.SMALL));
      case 3 -> new Catalogue(run).reshape(6);
      case 4 -> new Fittings(run).browse();
      case 5 -> run.create(200, 0);
      default -> new Fittings(run).change();
    }
    // An addition never clashes, so nothing else would stop it from being saved twice.
    new Catalogue(run).tally();
  }

  void display() {
    Call call = connection.call(Kind.DISPLAY).over(this::unsaved);
    call.make(() -> session.read(view -> call.run(view, Editor::show)));
    try {
      connection.call(Kind.OFFLINE).over(this::unsaved).run(session.offline(), Editor::show);
    } catch (UnavailableException notCached) {
      // What it did show must still be of one state.
    }
  }

  private static void show(Run run) {
    new Catalogue(run).browse();
    new Fittings(run).browse();
    new Fittings(run).browse();
    run.get(run.anyShared());
  }

  Call save() {
    return save(() -> {});
  }

  Call save(Runnable beforeCommit) {
    Call call = connection.call(Kind.SAVE).over(this::unsaved);
    call.make(() -> session.save(tx -> call.run(tx, _ -> beforeCommit.run())));
    if (call.failedWith(InDoubtException.class)) {
      connection.tape().add(Auditor.resolved(call.id, Connection.insist(session::resolve)));
    }
    forgetGone();
    return call;
  }

  List<String> discard(EditingSession.Edit edit) {
    List<String> gone = session.discard(edit).stream().map(EditingSession.Edit::label).toList();
    forgetGone();
    return gone;
  }

  private void redo() {
    Map<String, String> before = new LinkedHashMap<>(standing);
    try {
      session.redo(session.clashes());
      connection.tape().count("redos");
    } catch (KeelsonException leftAsItWas) {
      standing.putAll(before);
    }
  }

  private List<String> unsaved() {
    return List.copyOf(standing.values());
  }

  private void forgetGone() {
    standing.keySet().retainAll(labels());
  }
}
