package dev.keelson.audit.check;

import dev.keelson.audit.record.Event.Attempt;
import dev.keelson.audit.record.Event.Ended;
import dev.keelson.audit.record.Event.Kind;
import dev.keelson.audit.record.Event.Logged;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Span;
import dev.keelson.audit.record.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Builds the model from the log and from what each commit's client says that it wrote, and checks
 * each commit.
 */
final class Replay {
  static final String CANCEL = "Cancel an interrupted save";
  private static final String UNDO = "Undo commit ";

  final Model model = new Model();
  final NavigableMap<Long, Logged> log = new TreeMap<>();

  /** By call. */
  final Map<String, Long> numbers = new HashMap<>();

  final Map<Long, Attempt> makers = new HashMap<>();

  /** Those that no recorded body made. They must change nothing in the model. */
  final List<Logged> libraryCommits = new ArrayList<>();

  /** By time, the highest commit that may have been sent. */
  private final NavigableMap<Long, Long> sent = new TreeMap<>();

  /** For each undo, the commit that it took back. */
  private final NavigableMap<Long, Long> undos = new TreeMap<>();

  private final Set<String> savedEdits = new HashSet<>();
  private final Set<String> cancelledSaves = new HashSet<>();
  private final Recording recording;
  private final Verdict verdict;

  Replay(Recording recording, Verdict verdict) {
    this.recording = recording;
    this.verdict = verdict;
    Map<String, Attempt> undoCalls =
        recording.all(Attempt.class).stream()
            .filter(attempt -> attempt.kind() == Kind.UNDO)
            .collect(Collectors.toMap(undo -> UNDO + undo.at(), undo -> undo));
    for (Logged commit : recording.all(Logged.class)) {
      verdict.require(
          commit.number() == (log.isEmpty() ? 1 : log.lastKey() + 1),
          Rule.LOG_IS_EXACT,
          "a gap before",
          commit);
      log.put(commit.number(), commit);
      String lastLine = commit.message().substring(commit.message().lastIndexOf('\n') + 1);
      Attempt maker =
          lastLine.startsWith(UNDO) ? undoCalls.get(lastLine) : recording.attempts.get(lastLine);
      if (maker != null) {
        apply(commit, maker);
      } else if (!commit.message().equals(CANCEL)) {
        libraryCommits.add(commit);
        checkListedIds(commit, Map.of());
      }
    }
    log.values().stream()
        .filter(commit -> commit.message().equals(CANCEL))
        .forEach(this::checkCancellation);
    Recording.keepRunningMaximum(sent);
    verdict.count("commits_logged", log.size());
  }

  /** The commits after which a call of this time may take its place. */
  Span window(Span time) {
    long least = recording.acknowledgedBefore(time.from());
    return new Span(least, Math.max(least, Recording.before(sent, time.to())));
  }

  /** From when a commit may have been sent until it was acknowledged. */
  Span timeOf(long commit) {
    Attempt maker = makers.get(commit);
    if (maker == null) {
      return new Span(0, Model.FOREVER);
    }
    Ended end = recording.ends.get(maker.call());
    return new Span(maker.time().to(), end != null && end.ok() ? end.time().to() : Model.FOREVER);
  }

  /** An undo, as a body that finds what the commit left and writes what was there before. */
  List<Step> stepsToUndo(long commit) {
    List<Step> steps = new ArrayList<>();
    model
        .writesOf(commit)
        .forEach(
            (key, after) -> {
              String before = model.valueAt(key, commit - 1);
              if (key.equals(Step.SUM)) {
                steps.add(
                    new Step(
                        Step.Op.ADD,
                        key,
                        Long.toString(Long.parseLong(before) - Long.parseLong(after))));
              } else if (!before.equals(after)) {
                steps.add(new Step(Step.Op.READ, key, after));
                steps.add(new Step(Step.Op.WRITE, key, before));
              }
            });
    return steps;
  }

  /** Whether all that the undone commit changed is as it left it, with no later work in force. */
  boolean isUnchanged(long undone, long commit) {
    return stepsToUndo(undone).stream()
        .filter(step -> !step.writes())
        .allMatch(
            step ->
                model.valueAt(step.key(), commit).equals(step.value())
                    && !hasWorkOn(step.key(), undone, commit));
  }

  private boolean hasWorkOn(String key, long after, long through) {
    return model.versionsOf(key).tailMap(after, false).entrySet().stream()
        .takeWhile(version -> version.getKey() <= through)
        .filter(version -> !version.getValue().equals(model.valueAt(key, version.getKey() - 1)))
        .map(Map.Entry::getKey)
        .anyMatch(later -> !undos.containsKey(later) && isInForce(later, through));
  }

  private boolean isInForce(long commit, long at) {
    return undos.headMap(at, true).entrySet().stream()
        .noneMatch(undo -> undo.getValue() == commit && isInForce(undo.getKey(), at));
  }

  private void apply(Logged commit, Attempt maker) {
    long number = commit.number();
    makers.put(number, maker);
    sent.merge(maker.time().to(), number, Math::max);
    verdict.require(numbers.put(maker.call(), number) == null, Rule.COMMITTED_ONCE, commit);
    Ended end = recording.ends.get(maker.call());
    verdict.require(
        end == null
            || ((end.ok() || end.outcome().equals(Ended.IN_DOUBT)) && end.runs() == maker.run()),
        Rule.FAILURE_HAS_NO_EFFECT,
        end,
        commit);
    verdict.require(
        maker.call().startsWith(commit.author() + "-"), Rule.LOG_IS_EXACT, "the author", commit);
    verdict.require(
        number > recording.acknowledgedBefore(maker.time().to()), Rule.REAL_TIME_ORDER, commit);
    if (maker.kind() == Kind.SAVE) {
      for (String edit : maker.edits()) {
        verdict.require(
            savedEdits.add(edit.substring(0, edit.lastIndexOf('.'))),
            Rule.EDIT_SAVED_ONCE,
            edit,
            commit);
      }
      List<String> lines = commit.message().lines().toList();
      verdict.require(
          lines.subList(0, lines.size() - 1).equals(maker.edits()),
          Rule.EDIT_SAVED_ONCE,
          "other edits were saved",
          maker,
          commit);
    }
    List<Step> steps = recording.stepsOf(maker, false);
    if (maker.kind() == Kind.UNDO) {
      steps = stepsToUndo(maker.at());
      verdict.require(
          isUnchanged(maker.at(), number - 1),
          Rule.UNDO_IS_EXACT,
          "over a later change",
          commit,
          steps);
      undos.put(number, maker.at());
    }
    Map<String, String> effect = model.effectOf(steps, number - 1);
    verdict.require(
        model.constraintsBrokenBy(effect, number - 1).isEmpty(),
        Rule.CONSTRAINTS_HOLD,
        number,
        maker);
    checkListedIds(commit, effect);
    model.apply(number, effect);
  }

  /**
   * A cancellation deletes one id that had no object. Each needs an earlier save of its author that
   * got no answer, and never commits.
   */
  private void checkCancellation(Logged commit) {
    Optional<String> save =
        recording.all(Attempt.class).stream()
            .filter(attempt -> attempt.kind() == Kind.SAVE)
            .filter(attempt -> recording.acknowledgedBefore(attempt.time().to()) < commit.number())
            .map(Attempt::call)
            .filter(call -> call.startsWith(commit.author() + "-") && isUnanswered(call))
            .filter(call -> !numbers.containsKey(call) && !cancelledSaves.contains(call))
            .findFirst();
    save.ifPresent(cancelledSaves::add);
    verdict.require(save.isPresent(), Rule.FAILURE_HAS_NO_EFFECT, "no save to cancel", commit);
    verdict.require(
        commit.written().isEmpty() && commit.deleted().size() == 1,
        Rule.FAILURE_HAS_NO_EFFECT,
        "more than a cancellation",
        commit);
    checkListedIds(commit, Map.of());
    verdict.count("saves_cancelled", 1);
  }

  private boolean isUnanswered(String call) {
    Ended end = recording.ends.get(call);
    return end == null || end.outcome().equals(Ended.IN_DOUBT);
  }

  /** The log may also list objects that the model lacks, such as the nodes of indexes. */
  private void checkListedIds(Logged commit, Map<String, String> effect) {
    Map<Long, Boolean> listed = new HashMap<>();
    commit.written().forEach(id -> listed.put(id, true));
    commit.deleted().forEach(id -> listed.put(id, false));
    effect.forEach(
        (key, value) -> {
          if (key.startsWith("b") || key.startsWith("o")) {
            Boolean exists = listed.remove(Long.parseLong(key.substring(1)));
            verdict.require(
                exists == null
                    ? value.equals(model.valueAt(key, commit.number() - 1))
                    : exists == !value.isEmpty(),
                Rule.LOG_IS_EXACT,
                "lacks",
                key,
                commit);
          }
        });
    for (long id : listed.keySet()) {
      verdict.require(
          model.valueAt(Step.bytesKey(id), commit.number()).isEmpty()
              && model.valueAt(Step.objectKey(id), commit.number()).isEmpty(),
          Rule.LOG_IS_EXACT,
          "also lists",
          id,
          commit);
    }
  }
}
