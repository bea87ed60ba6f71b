package dev.keelson.bench;

import java.util.List;

/**
 * The cores that are set aside. The workstations have the rest.
 *
 * @param servers none if the servers share the workstations' cores
 * @param proxies the same for the proxies that delay the links
 */
record Cores(List<Integer> servers, List<Integer> proxies) {
  static final Cores SHARED = new Cores(List.of(), List.of());
}
