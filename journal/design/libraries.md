# Libraries in place of our own code

Three things were written by hand that are not our idea. [The handshake](noise-and-encryption.md) has its own page.

## The metrics' HTTP server: `httparse`, and not `tiny_http`

The plan was `tiny_http`. But the metrics port needs no token and belongs to the agent's process, and our loop gave a client at
most 8 KiB, one second and no thread. `tiny_http` 0.12.2 has no such limits, and no way to set them. A trial with only its server
running:

| what one client did | the server's memory | its threads |
|---|---|---|
| nothing | 2 MB | 2 |
| sent 256 MiB with no line ending | 263 MB | 7 |
| then opened 300 idle connections | 271 MB | 303 |

So anyone who could reach the port could have had the agent killed for lack of memory. No test held the old limits, and the change
would have passed CI. Now `httparse`, which is hyper's parser, reads the request inside the same bounded loop, and a test holds the
limit on its size. The three lines that write the response are still ours. hyper itself has the limits, but needs an asynchronous runtime.

One thing changed: a request that isn't HTTP is now hung up on, where it used to get a 404.

## Netlink: `netlink-packet-route`

The lab's shaper now builds and parses its messages with it, and looks a device up with an `ioctl` instead of a second netlink
request. The crate has no types for the `tbf` queue discipline, so its 36-byte parameter block is still filled in by hand.
