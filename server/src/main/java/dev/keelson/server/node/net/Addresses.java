package dev.keelson.server.node.net;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Addresses written as {@code host:port}, with an IPv6 host in brackets. */
public final class Addresses {
  private static final Pattern FORM =
      Pattern.compile("(?:([\\w.-]+)|\\[([\\w:.%]+)]):([1-9]\\d{0,4})");

  private Addresses() {}

  /** Parses without looking the host up, or throws {@link IllegalArgumentException}. */
  public static InetSocketAddress parse(String address) {
    Matcher parts = FORM.matcher(address);
    if (!parts.matches()) {
      throw new IllegalArgumentException("\"" + address + "\" is not host:port");
    }
    String host = parts.group(1) == null ? parts.group(2) : parts.group(1);
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(parts.group(3)));
  }

  /** Parses and looks the host up, which may block. An unknown host stays unresolved. */
  public static InetSocketAddress resolve(String address) {
    InetSocketAddress parsed = parse(address);
    return new InetSocketAddress(parsed.getHostString(), parsed.getPort());
  }

  public static boolean isValid(String address) {
    try {
      parse(address);
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** Whether it stands for every interface of the machine. */
  public static boolean isWildcard(String address) {
    InetAddress ip = NetUtil.createInetAddressFromIpAddressString(parse(address).getHostString());
    return ip != null && ip.isAnyLocalAddress();
  }
}
