package dev.keelson.bench.ship;

/**
 * Where the workstations' homes lie. They are cut from a ring of assemblies, whose places are
 * numbered from 0. Each half of a home is shared with one neighbour. In a ship with room to spare,
 * those halves lie evenly over its whole length, so its size changes nothing about who shares what.
 * In one that is too small, homes overlap more.
 */
public final class Homes {
  private static final int HALF = Ship.HOME_STRIDE;

  private final Ship ship;

  /** How many places apart neighbours' homes start. */
  private final double stride;

  /** How many assemblies apart the halves start. */
  private final int spacing;

  private final int places;

  /** The last {@code reserved} of the ship's zones are nobody's home. */
  public Homes(Ship ship, int workstations, int reserved) {
    this.ship = ship;
    int zones = ship.zones() - reserved;
    if (zones < ship.homeSize()) {
      throw new IllegalArgumentException("The ship is too small for its common zone");
    }
    stride =
        Math.min(HALF, (double) (ship.zones() - ship.homeSize()) / Math.max(1, workstations - 1));
    spacing = Math.max(HALF, zones / (workstations + 1));
    places = spacing > HALF ? (workstations + 1) * HALF : zones;
  }

  public int places() {
    return places;
  }

  /** How many assemblies apart neighbours' homes start. */
  public double distance() {
    return stride * spacing / HALF;
  }

  /** The place at which a workstation's home starts. */
  public int start(int workstation) {
    return (int) (workstation * stride);
  }

  /** The assembly at a place. After the last place comes the first again. */
  public int assembly(int place) {
    int within = place % places;
    return ship.firstOfZones() + within / HALF * spacing + within % HALF;
  }

  /** How many places after {@code start} an assembly lies, or -1 if it has no place. */
  public int offset(int assembly, int start) {
    int zone = assembly - ship.firstOfZones();
    int place = zone / spacing * HALF + zone % spacing;
    return zone >= 0 && zone % spacing < HALF && place < places
        ? Math.floorMod(place - start, places)
        : -1;
  }

  /** Whether an assembly is in the home that starts at this place. */
  public boolean contains(int start, int assembly) {
    int offset = offset(assembly, start);
    return offset >= 0 && offset < ship.homeSize();
  }
}
