package dev.keelson.protocol;

/**
 * A site node that an operator has added. The ledger stores this too.
 *
 * @param name the name in its certificate
 * @param address where its workstations reach it
 */
public record SiteAddress(String name, String address, @Since(FormatVersion.V0_7) String group) {
  /** One that serves the workstations that have no group. */
  public SiteAddress(String name, String address) {
    this(name, address, "");
  }

  /** How many a cluster may have. A distant workstation calls each to find the nearest. */
  public static final int MAX_SITES = 64;

  /** Every site node's name begins so. */
  public static final String PREFIX = "site-";

  public static boolean isValidName(String name) {
    return name.matches(PREFIX + "[a-z0-9][a-z0-9-]{0,39}");
  }
}
