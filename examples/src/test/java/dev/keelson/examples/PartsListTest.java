package dev.keelson.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.KeelsonException;
import dev.keelson.examples.PartsList.Assembly;
import dev.keelson.examples.PartsList.Part;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.Ref;
import dev.keelson.testkit.TestDatabase;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Counts what two edits that each add a part to one list cost their user. */
class PartsListTest {
  private record Cost(int questions, int refusals) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ada = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bo = Keelson.of(DATABASE.connect());
  final Ref<Assembly> assembly = bo.update(tx -> tx.create(new Assembly(List.of())));
  final ObjectEditingSession session = ada.edit();
  final PartsList tool = new PartsList(session, assembly);

  @Test
  void aloneSheIsAskedNothing() {
    tool.add("valve");
    tool.add("pump");

    assertThat(save()).isEqualTo(new Cost(0, 0));
    assertThat(saved()).containsExactly("valve", "pump");
  }

  @Test
  void besideAColleagueSheIsAskedOnce() {
    tool.add("valve");
    tool.add("pump");
    boAdds("flange");

    assertThat(save()).isEqualTo(new Cost(1, 0));
    assertThat(saved()).containsExactly("flange", "valve", "pump");
  }

  @Test
  void aPartThatSheTookOffStaysOff() {
    Ref<Part> valve = tool.add("valve");
    tool.add("pump");
    tool.remove(valve);
    boAdds("flange");

    assertThat(save()).isEqualTo(new Cost(1, 0));
    assertThat(saved()).containsExactly("flange", "pump");
  }

  @Test
  void withoutKeysTheRedoIsRefusedAndTheEditsStay() {
    for (String tag : List.of("valve", "pump")) {
      session.write(tag, tx -> tx.modify(assembly, old -> old.with(tx.create(new Part(tag)))));
    }
    boAdds("flange");

    assertThat(save()).isEqualTo(new Cost(1, 1));
    assertThat(session.edits()).hasSize(2);
    assertThat(saved()).containsExactly("flange");
  }

  private Cost save() {
    int[] questions = {0};
    try {
      tool.save(_ -> ++questions[0] > 0);
      return new Cost(questions[0], 0);
    } catch (KeelsonException refused) {
      return new Cost(questions[0], 1);
    }
  }

  private void boAdds(String tag) {
    bo.write(tx -> tx.modify(assembly, old -> old.with(tx.create(new Part(tag)))));
  }

  private List<String> saved() {
    return bo.read(view -> view.get(assembly).tags(view));
  }
}
