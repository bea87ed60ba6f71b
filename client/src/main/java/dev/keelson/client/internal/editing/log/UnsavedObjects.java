package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.draft.Draft;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.table.MemberWrites;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.OverlayView;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Write;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongBiFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Each object's states after the edits of an {@link EditLog}. */
public final class UnsavedObjects {
  /**
   * An object after one edit.
   *
   * @param position the edit's place in the log
   * @param kind how it will be committed, given the writes before it
   * @param sources the committed versions of which a display of it may show something
   * @param isUnasked whether the edits came to rest on the version that they replace without a
   *     clash, a redo or a merge, so that only a display can have told the user of it
   */
  public record State(
      long edit,
      int position,
      Write.Kind kind,
      byte[] value,
      OverlayView.Written state,
      boolean created,
      Sources sources,
      boolean isUnasked,
      @Nullable State previous)
      implements Draft.Unsaved {}

  /** The oldest and the newest committed version that a value may be made from. */
  public record Sources(long oldest, long newest) {
    Sources and(Sources others) {
      return new Sources(Math.min(oldest, others.oldest), Math.max(newest, others.newest));
    }
  }

  public final MemberWrites members = new MemberWrites();

  private final Map<Long, State> latest = new ConcurrentHashMap<>();
  private boolean hasCreated;

  public @Nullable State latest(long id) {
    return latest.get(id);
  }

  public boolean hasCreated() {
    return hasCreated;
  }

  public boolean isCreated(long id) {
    return latest.get(id) instanceof State state && state.created;
  }

  /** See {@link State#isUnasked}. That holds too where no edit writes the object. */
  public boolean isUnasked(long id) {
    return !(latest.get(id) instanceof State state) || state.isUnasked;
  }

  public boolean isDeleted(long id) {
    return latest.get(id) instanceof State state && state.kind == Write.Kind.DELETE;
  }

  /** The table in which the edits leave an object that they wrote, or 0. */
  public long tableOf(long id) {
    return latest.get(id) instanceof State state ? Membership.tableOf(state.value) : 0;
  }

  public LongStream ids() {
    return latest.keySet().stream().mapToLong(id -> id);
  }

  /** The writes of the log's first so many edits. */
  OverlayView.Overlay overlay(int edits) {
    return id -> after(edits, id) instanceof State unsaved ? unsaved.state : null;
  }

  /** An object's state after the log's first so many edits, if they write it. */
  public @Nullable State after(int edits, long id) {
    State unsaved = latest.get(id);
    while (unsaved != null && unsaved.position >= edits) {
      unsaved = unsaved.previous;
    }
    return unsaved;
  }

  void add(RecordedEdit edit, int position) {
    hasCreated |= edit.objects.created().pageCount() > 0;
    List<Write> writes = edit.objects.writes();
    Sources[] ownSources = sourcesOf(edit);
    for (int i = 0; i < writes.size(); i++) {
      Write write = writes.get(i);
      members.add(write.id(), write.value());
      State previous = latest.get(write.id());
      Write.Kind kind = write.kind();
      long replaces = edit.replaced[i];
      boolean created = edit.objects.created().contains(write.id());
      Sources sources = ownSources[i];
      boolean isUnasked =
          edit.origin == Step.Origin.MADE
              && edit.madeFrom[i] == RecordedEdit.REPLACED
              && (previous == null ? kind != Write.Kind.BLIND : previous.isUnasked);
      if (previous != null) {
        previous.state.dropDecoded();
      }
      if (previous != null && edit.origin != Step.Origin.RESOLVED) {
        kind = kind == Write.Kind.BLIND ? previous.kind : kind;
        replaces = previous.state.replaces;
        created = previous.created;
        sources =
            edit.madeFrom[i] == RecordedEdit.REPLACED
                ? previous.sources
                : previous.sources.and(sources);
      }
      var state =
          new OverlayView.Written(kind == Write.Kind.DELETE ? null : write.value(), replaces);
      latest.put(
          write.id(),
          new State(
              edit.serial,
              position,
              kind,
              write.value(),
              state,
              created,
              sources,
              isUnasked,
              previous));
      ownSources[i] = sources;
    }
    if (edit.sources == null) {
      edit.sources = ownSources;
    }
  }

  /** For each write, apart from the sources of an unsaved value that it replaces. */
  private static Sources[] sourcesOf(RecordedEdit edit) {
    Sources[] sources = new Sources[edit.madeFrom.length];
    for (int n = 0; n < sources.length; n++) {
      long madeFrom = edit.madeFrom[n];
      long newest = Math.max(0, madeFrom == RecordedEdit.REPLACED ? edit.replaced[n] : madeFrom);
      sources[n] = new Sources(newest, newest);
    }
    long[] read = edit.objects.versions();
    for (int i = 0; i < read.length; i += 2) {
      int n = RecordedEdit.indexOf(edit.objects.writes(), read[i]);
      if (n >= 0 && edit.madeFrom[n] != RecordedEdit.REPLACED) {
        long oldest = Math.max(0, read[i + 1]);
        sources[n] = sources[n].and(new Sources(oldest, oldest));
      }
    }
    return sources;
  }

  /** What a save in this transaction replaces. It has found no clash, and written nothing yet. */
  public SaveAttempt.Replaced replacedIn(Tx tx) {
    long[] ids = ids().sorted().toArray();
    long outer = tx.viewLock.acquire();
    try {
      return replaced(ids, (id, state) -> tx.committedVersion(id));
    } finally {
      tx.viewLock.holder = outer;
    }
  }

  /** The same for a save that an earlier run has sent. */
  SaveAttempt.Replaced replacedAsRead() {
    return replaced(ids().sorted().toArray(), (id, state) -> state.state.replaces);
  }

  private SaveAttempt.Replaced replaced(long[] ids, ToLongBiFunction<Long, State> version) {
    return new SaveAttempt.Replaced(
        ids,
        LongStream.of(ids)
            .map(
                id ->
                    latest.get(id) instanceof State state
                            && !state.created
                            && state.kind != Write.Kind.BLIND
                        ? version.applyAsLong(id, state)
                        : 0)
            .toArray());
  }

  public void writeIn(Tx tx) {
    latest.forEach(
        (id, state) -> tx.system().repeat(new Write(id, state.kind, state.value), state.created));
  }
}
