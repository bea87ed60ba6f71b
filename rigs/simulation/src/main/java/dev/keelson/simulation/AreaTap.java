package dev.keelson.simulation;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.history.CommitLog;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks all that gateways send to groups against the {@link AreaModel}. It looks through every
 * field of an answer, so a new kind of reply needs no rule here.
 *
 * <p>A gateway that is cut off cannot know of a withdrawal. So an answer is judged at the newest
 * commit that its connection has told of.
 */
final class AreaTap implements Tap {
  private final World world;
  private final AreaModel model;
  private final Map<Workstation, String> groups = new HashMap<>();
  private final Map<Connection, Long> reached = new HashMap<>();

  AreaTap(World world, AreaModel model) {
    this.world = world;
    this.model = model;
  }

  void follow(Workstation workstation, String group) {
    groups.put(workstation, group);
  }

  @Override
  public void onAnswer(Connection connection, Request request, Answer answer) {
    if (groups.get(connection.workstation()) instanceof String group
        && request instanceof Request.Commit commit
        && answer.reply() instanceof Reply.Committed(long number)) {
      for (Write write : commit.writes()) {
        String area = model.areaOf(write.id());
        if (model.lackedAt(number, group, area, Areas.Right.WRITE)) {
          throw new Violation(
              "areas",
              "%s changes %s in commit %d without the right".formatted(group, area, number));
        }
      }
    }
    onPush(connection, answer);
  }

  @Override
  public void onPush(Connection connection, Answer answer) {
    if (!(groups.get(connection.workstation()) instanceof String group)) {
      return;
    }
    Contents contents = new Contents();
    contents.add(answer);
    long commit = reached.merge(connection, contents.newestCommit, Math::max);
    for (String area : contents.areas) {
      if (model.isHiddenFrom(commit, group, area)) {
        throw new Violation(
            "areas",
            "%s is sent a %s that tells of %s, at commit %d"
                .formatted(group, answer.reply().getClass().getSimpleName(), area, commit));
      }
    }
    world.trace().count("area answers checked", contents.areas.isEmpty() ? 0 : 1);
  }

  /** What one answer tells of. */
  private final class Contents {
    final Set<String> areas = new TreeSet<>();
    long newestCommit;

    void add(@Nullable Object part) {
      switch (part) {
        case Version version -> addVersion(version);
        case Answer.Changes changes -> {
          newestCommit = Math.max(newestCommit, changes.through());
          addComponents(changes);
        }
        case Answer.Hot hot -> addIds(hot.id());
        case Write write -> {
          addIds(write.id());
          addComponents(write);
        }
        case Reply.Popular popular ->
            Arrays.stream(popular.pages()).forEach(page -> addIds(Ids.of(page, 0)));
        case ObjectSet objects -> addIds(objects.toArray());
        case Areas.Area area -> areas.add(area.name());
        case String text -> areas.addAll(AreaModel.areasIn(text));
        case byte[] value -> areas.addAll(AreaModel.areasIn(value));
        case Iterable<?> parts -> parts.forEach(this::add);
        case Record other -> addComponents(other);
        case null, default -> {}
      }
    }

    private void addVersion(Version version) {
      newestCommit = Math.max(newestCommit, version.number());
      add(version.bytes());
      if (CommitLog.shardOf(version.id()) == CommitLog.SHARD) {
        CommitRecord commit = CommitRecord.CODEC.decode(version.bytes());
        addIds(commit.written());
        addIds(commit.deleted());
      } else {
        addIds(version.id());
      }
    }

    /** All may see that some root has changed. */
    private void addIds(long... ids) {
      for (long id : ids) {
        if (Ids.page(id) != Ids.ROOT_PAGE) {
          areas.add(model.areaOf(id));
        }
      }
    }

    private void addComponents(Record whole) {
      try {
        for (RecordComponent component : whole.getClass().getRecordComponents()) {
          add(component.getAccessor().invoke(whole));
        }
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("Cannot look into " + whole, e);
      }
    }
  }
}
