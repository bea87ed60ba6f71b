package dev.keelson.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Ship;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Against a store whose every object holds the number of its changes. */
class ExplorationTest implements Exploration.Backend {
  private static final Ship SHIP = Ship.of(1, 10_000, 40, 1, 40, 0).storedAs(Layout.LINKED, false);
  private static final int ASSEMBLY = 5;
  private static final int SPARE_SLOT = 70;

  private final AssemblyCache cache = new AssemblyCache(SHIP, 1 << 20);
  private final Meter meter = new Meter();
  private final List<Integer> changedSlots = new ArrayList<>();

  @Test
  void aMissedAssemblyCostsTwoWaitsAndACachedOneOnlyTheCheck() {
    assertThat(runsOfReading(1)).containsExactly(0);
    assertThat(meter.stats().fetchWaits()).isEqualTo(2);
    assertThat(runsOfReading(2)).containsExactly(0);
    assertThat(meter.stats().fetchWaits()).isEqualTo(2);
    assertThat(meter.stats().requests()).isEqualTo(4);
  }

  @Test
  void onlyAChangeToWhatWasReadCausesARerun() {
    runsOfReading(1);
    changedSlots.add(2);
    assertThat(runsOfReading(1)).containsExactly(0);
    changedSlots.add(SPARE_SLOT);
    assertThat(runsOfReading(SPARE_SLOT)).containsExactly(0, 1);
  }

  /** What each run of a transaction saw in a slot. */
  private List<Integer> runsOfReading(int slot) {
    List<Integer> seen = new ArrayList<>();
    new Exploration(this, cache, SHIP, meter)
        .transact(
            navigator -> {
              byte[] value = new byte[1];
              navigator.readPart(new Graph(SHIP).object(ASSEMBLY, slot), value);
              seen.add((int) value[0]);
            });
    return seen;
  }

  @Override
  public boolean refresh(CacheSnapshot snapshot) {
    int known = snapshot.versions()[0];
    for (int slot = 0; slot < Graph.SLOTS; slot++) {
      if (changedSlots.lastIndexOf(slot) >= known) {
        byte changes = (byte) changedSlots.stream().filter(Integer.valueOf(slot)::equals).count();
        snapshot.fetched(ASSEMBLY, changedSlots.size(), slot, new byte[] {changes});
      }
    }
    snapshot.keep();
    return true;
  }

  @Override
  public Optional<byte[]> fetchHead(int assembly) {
    return Optional.of(new byte[1]);
  }

  @Override
  public boolean commit(CacheSnapshot snapshot) {
    throw new AssertionError("Nothing was written");
  }

  @Override
  public boolean update(CacheSnapshot snapshot, Runnable body, @Nullable CacheSnapshot failed) {
    throw new AssertionError("Nothing was written");
  }

  @Override
  public boolean everyRunIsConsistent() {
    return true;
  }
}
