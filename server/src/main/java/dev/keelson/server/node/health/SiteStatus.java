package dev.keelson.server.node.health;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.SiteAddress;
import java.time.Duration;
import java.util.List;

/**
 * What {@code status} and the status page show of a site node. None counts against the cluster's
 * health, since its workstations can do without it.
 *
 * @param state {@code up}, {@code cut off} from the cluster, or {@code unreachable} from here
 * @param report its own words, or for one that is unreachable, only why
 */
public record SiteStatus(String name, String address, String state, Reply.SiteReport report) {
  /** How long to wait for one site node. */
  public static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final String UP = "up";
  private static final String UNREACHABLE = "unreachable";
  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  public static SiteStatus of(SiteAddress site, Reply.SiteReport report) {
    return new SiteStatus(
        site.name(), site.address(), report.trouble().isEmpty() ? UP : "cut off", report);
  }

  public static SiteStatus unreachable(SiteAddress site, String why) {
    return new SiteStatus(
        site.name(), site.address(), UNREACHABLE, new Reply.SiteReport(why, 0, 0, 0, 0, 0, 0, 0));
  }

  public static ArrayNode toJson(List<SiteStatus> sites) {
    ArrayNode list = JSON.createArrayNode();
    for (SiteStatus site : sites) {
      list.addObject()
          .put("name", site.name)
          .put("address", site.address)
          .put("state", site.state)
          .setAll(JSON.<ObjectNode>valueToTree(site.report));
    }
    return list;
  }

  public boolean isUp() {
    return state.equals(UP);
  }

  public boolean isReachable() {
    return !state.equals(UNREACHABLE);
  }
}
