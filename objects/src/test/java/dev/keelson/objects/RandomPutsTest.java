package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Random edits of nested records, which may lack their grade and may have a coat that the program
 * does not declare. The oracle follows each record through the edit, and knows the exact result.
 */
class RandomPutsTest extends SharedObjects {
  private static final int SEEDS = 3000;

  record Flange(int bolts, @MayBeAbsent int grade, UnknownFields rest) {}

  record Spool(int version, Flange inlet, Map<String, Flange> named, List<Flange> spares) {
    static Spool of(List<Flange> all) {
      return new Spool(0, all.get(0), Map.of("a", all.get(1)), all.subList(2, all.size()));
    }

    Flange at(int place) {
      return place == 0 ? inlet : place == 1 ? named.get("a") : spares.get(place - 2);
    }
  }

  private record Stored(int bolts, @Nullable Integer grade, @Nullable Integer coat) {
    ObjectNode tree() {
      ObjectNode node = JsonNodeFactory.instance.objectNode().put("bolts", bolts);
      if (grade != null) {
        node.put("grade", grade);
      }
      return coat == null ? node : node.put("coat", coat);
    }
  }

  /**
   * @param from the place of the stored record that it was made from, or -1
   * @param hasRest whether it passes on that record's {@code UnknownFields}
   */
  private record Edited(Flange record, Stored meant, int from, boolean hasRest) {}

  enum Setting {
    TRANSACTION,
    SESSION,
    /** The value was read before a write that changed no flange. */
    EARLIER_VERSION
  }

  @ParameterizedTest
  @EnumSource
  void aPutStoresExactlyWhatWasPassedOnOrIsRefused(Setting setting) {
    int[] refused = {0};
    try (var session = db.edit();
        var open = db.begin()) {
      for (int seed = 0; seed < SEEDS; seed++) {
        int own = seed;
        if (setting == Setting.SESSION) {
          session.write("edit", tx -> refused[0] += isRefused(tx, own, false) ? 1 : 0);
        } else {
          refused[0] += isRefused(open, seed, setting == Setting.EARLIER_VERSION) ? 1 : 0;
        }
      }
    }
    assertThat(refused[0]).isBetween(SEEDS / 20, SEEDS / 2);
  }

  private static boolean isRefused(ObjectTransaction tx, int seed, boolean isStale) {
    var random = new SplittableRandom(seed);
    List<Stored> before = new ArrayList<>();
    for (int left = 2 + random.nextInt(4); left > 0; left--) {
      Integer grade = Arrays.asList(null, null, 0, 3).get(random.nextInt(4));
      Integer coat = Arrays.asList(null, null, 1, 2).get(random.nextInt(4));
      before.add(new Stored(4 + random.nextInt(2), grade, coat));
    }
    Ref<Spool> ref = Ref.of(Spool.class, tx.raw().create(bytes(0, before)));
    List<Edited> after = edit(tx.get(ref), before, random);
    byte[] replaced = bytes(isStale ? 1 : 0, before);
    tx.raw().put(ref.id(), replaced);

    boolean hasOutsider =
        after.stream().anyMatch(it -> isStale ? it.meant.coat == null : !it.hasRest);
    boolean isAllThere = isAllThere(before, after, true);
    String story = "seed %d: %s became %s".formatted(seed, before, after);
    try {
      tx.put(ref, Spool.of(after.stream().map(Edited::record).toList()));
    } catch (WrongTypeException e) {
      // Of an earlier version, records that move beside others that change may be refused too.
      boolean noneChanged =
          after.stream().allMatch(it -> !it.hasRest || it.meant.equals(before.get(it.from)));
      boolean mustPass = (isStale && !noneChanged) ? isAllThere(before, after, false) : isAllThere;
      assertThat(hasOutsider && !mustPass).as(story).isTrue();
      assertThat(tx.raw().get(ref.id())).as(story).isEqualTo(replaced);
      return true;
    }
    assertThat(tx.raw().get(ref.id()))
        .as(story)
        .isEqualTo(bytes(0, after.stream().map(Edited::meant).toList()));
    if (hasOutsider && isStale) {
      // Equal coats may stand for each other, but each needs a source of its own.
      assertThat(after.stream().filter(it -> it.meant.coat != null).map(Edited::from).distinct())
          .as(story)
          .hasSize((int) before.stream().filter(it -> it.coat != null).count());
    } else if (hasOutsider) {
      assertThat(isAllThere).as(story).isTrue();
    }
    return false;
  }

  /** Whether each coated flange is in its place, or else has moved unchanged. */
  private static boolean isAllThere(List<Stored> before, List<Edited> after, boolean mayMove) {
    Set<Integer> there = new HashSet<>();
    for (int at = 0; at < after.size(); at++) {
      Edited it = after.get(at);
      if (it.hasRest && (at == it.from || (mayMove && it.meant.equals(before.get(it.from))))) {
        there.add(it.from);
      }
    }
    return IntStream.range(0, before.size())
        .allMatch(at -> before.get(at).coat == null || there.contains(at));
  }

  private static List<Edited> edit(Spool read, List<Stored> stored, SplittableRandom random) {
    List<Edited> all = new ArrayList<>();
    for (int at = 0; at < stored.size(); at++) {
      all.add(new Edited(read.at(at), stored.get(at), at, true));
    }
    for (int left = random.nextInt(5); left > 0; left--) {
      int at = random.nextInt(all.size());
      Edited old = all.get(at);
      int bolts = old.record.bolts + 1;
      int grade = old.record.grade;
      switch (random.nextInt(6)) {
        case 0 -> Collections.swap(all, at, random.nextInt(all.size()));
        case 1 -> {
          var meant = new Stored(bolts, old.meant.grade, old.meant.coat);
          var changed = new Flange(bolts, grade, old.record.rest);
          all.set(at, new Edited(changed, meant, old.from, old.hasRest));
        }
        case 2 -> all.add(old);
        case 3 -> all.subList(at, all.size() > 2 ? at + 1 : at).clear();
        case 4 -> all.add(at, withoutRest(4, 0, -1));
        default -> all.set(at, withoutRest(bolts, grade, old.from));
      }
    }
    return all;
  }

  private static Edited withoutRest(int bolts, int grade, int from) {
    return new Edited(
        new Flange(bolts, grade, UnknownFields.NONE), new Stored(bolts, grade, null), from, false);
  }

  private static byte[] bytes(int version, List<Stored> all) {
    ObjectNode fields = JsonNodeFactory.instance.objectNode().put("version", version);
    fields.set("inlet", all.get(0).tree());
    fields.putObject("named").set("a", all.get(1).tree());
    ArrayNode spares = Document.list();
    all.stream().skip(2).forEach(each -> spares.add(each.tree()));
    return new Document("Spool", fields.set("spares", spares)).encode();
  }
}
