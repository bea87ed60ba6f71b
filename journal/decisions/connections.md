# TLS and connections

What this says of TCP's timeouts no longer holds: [Keelson finds dead links itself](dead-links.md).

## The JDK's TLS against BoringSSL

A node with a logic that only answered served 1,000 connections on loopback: calls of a few bytes,
answers of about 200, and P-256 certificates on both sides. Two runs of each, side by side, on a
heavily loaded machine. CPU of the node's own threads, in µs:

| | one call and its answer | one handshake, still warming up |
|---|---|---|
| plain TCP | 16.2, 18.6 | 195, 180 |
| JDK (commit c7ec1f0) | 27.6, 29.5 | 4,116, 4,721 |
| BoringSSL | 26.4, 26.2 | 2,613, 2,918 |

We chose BoringSSL, with the JDK where its library does not load. We had expected it to win clearly
on small messages, and it saves only 4 to 11%. It saves over a third of a handshake. Netty's pooled
allocator was no cheaper than its default (18.3 and 18.8 µs on plain TCP).

## Handshakes have their own threads

At those figures, 3,000 workstations that reconnect at once need 8 s of CPU, which on the logic's
thread would stop all commits. So a connection starts on a door thread, which does the handshake,
checks the hello and serves HTTP. Only then does the socket move to the logic's thread, where a call
costs no hand-over between threads.

## A dialed node answers the hello

The dialer sends no message before that answer. It thus knows whom it reached, even without TLS, and
a delayed old connection can never deliver after the one that replaced it.

TCP backs off for minutes when packets vanish, so links between nodes break after 2 s without an
acknowledgement and are dialed again. With every packet dropped for 0.5, 1.7, 3.3, 7.4 and 14 s (by
a zero-length queue on a private loopback), new messages arrived 18, 13, 984, 989 and 512 ms after
the link came back. The longer waits match the 1 s that one connection attempt may take.

## Large frames wait

Closing connections when partly received frames fill their memory would make large commits abort
one another. Instead a frame over 64 KiB claims its whole length, and its client is not read from
until that is free. Only a client that stalls while others wait is dropped.
