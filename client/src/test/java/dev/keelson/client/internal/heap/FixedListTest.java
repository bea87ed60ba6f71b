package dev.keelson.client.internal.heap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FixedListTest {
  private final List<@Nullable Object> same = Arrays.asList("b", null, "a");
  private final FixedList list = new FixedList(same.toArray());

  @Test
  void itHoldsAndFindsNulls() {
    assertThat(list).isEqualTo(same).hasSameHashCodeAs(same);
    assertThat(list.indexOf(null)).isOne();
    assertThat(list.subList(2, 3).contains(null)).isFalse();
  }

  @Test
  void nothingChangesIt() {
    for (Runnable change :
        List.<Runnable>of(
            list::clear,
            list::removeFirst,
            () -> list.add("c"),
            () -> list.set(0, "c"),
            () -> list.sort(Comparator.comparing(String::valueOf)),
            () -> list.replaceAll(each -> "c"),
            () -> list.removeIf(each -> true),
            () -> list.reversed().set(0, "c"),
            () -> list.subList(0, 1).set(0, "c"))) {
      assertThatThrownBy(change::run).isInstanceOf(UnsupportedOperationException.class);
    }
    list.toArray()[0] = "c";
    assertThat(list).isEqualTo(same);
  }

  @Test
  void itIsSerializedAsAListOfTheJdk() throws Exception {
    var bytes = new ByteArrayOutputStream();
    try (var out = new ObjectOutputStream(bytes)) {
      out.writeObject(list);
    }
    Object read = new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
    assertThat(read).isEqualTo(same);
    assertThat(read.getClass().getModule()).isEqualTo(List.class.getModule());
  }
}
