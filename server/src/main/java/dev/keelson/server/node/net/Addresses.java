package dev.keelson.server.node.net;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Addresses written as {@code host:port}, with an IPv6 host in brackets. */
public final class Addresses {
  private static final Pattern FORM =
      Pattern.compile("(?:([\\w.-]+)|\\[([\\p{XDigit}:.]+(?:%[\\w.-]+)?)]):([1-9]\\d{0,4})");

  private Addresses() {}

  /** Parses without looking the host up, or throws {@link IllegalArgumentException}. */
  public static InetSocketAddress parse(String address) {
    Matcher parts = FORM.matcher(address);
    if (!parts.matches()) {
      throw new IllegalArgumentException("\"" + address + "\" is not host:port");
    }
    String host = parts.group(1) == null ? parts.group(2) : parts.group(1);
    if (parts.group(2) != null && !NetUtil.isValidIpV6Address(host)) {
      throw new IllegalArgumentException("\"" + host + "\" is not an IPv6 address");
    }
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(parts.group(3)));
  }

  /** Parses and looks the host up, which may block. An unknown host stays unresolved. */
  public static InetSocketAddress resolve(String address) {
    InetSocketAddress parsed = parse(address);
    return new InetSocketAddress(parsed.getHostString(), parsed.getPort());
  }

  /** Looks up all of the host's IP addresses that a node may call, which may block. */
  public static List<InetSocketAddress> toCall(String address, boolean usesTls) throws IOException {
    InetSocketAddress parsed = parse(address);
    List<InetSocketAddress> found =
        Stream.of(InetAddress.getAllByName(parsed.getHostString()))
            .filter(ip -> usesTls || ip.isLoopbackAddress())
            .map(ip -> new InetSocketAddress(ip, parsed.getPort()))
            .toList();
    if (found.isEmpty()) {
      throw new IOException("without `credentials`, a node calls only loopback addresses");
    }
    return found;
  }

  /**
   * The host as certificates name it: in lower case and without a final dot, or as an IP address in
   * its shortest form and without a zone.
   */
  public static String canonicalHost(String host) {
    InetAddress ip = NetUtil.createInetAddressFromIpAddressString(host.replaceFirst("%.*", ""));
    return ip != null
        ? NetUtil.toAddressString(ip)
        : host.toLowerCase(Locale.ROOT).replaceFirst("\\.$", "");
  }

  /** A form that is equal for all spellings of an address. It is for comparing, not for calling. */
  public static String canonical(String address) {
    return isValid(address)
        ? canonicalHost(parse(address).getHostString()) + " " + parse(address).getPort()
        : address;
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
