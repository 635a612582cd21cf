# What a box believes of a user's proxy

**Not shipped.** Support for a user's own proxy is in no release. Its code is in [commit f4db03ba](refused-features.md).

## The problem

An edge tells a box the app, slot and generation, and the version of the catalog that it routed by. The box checks the version against the app's fence, and believes the rest.
That is safe because an edge swaps its whole catalog at once. A proxy's map is changed entry by entry, by a script of the user's, and a wrong slot starts a second copy of an app
([K50](bugs/K50-wrong-bit-on-an-edges-disk.md)).

## Options

Only the last was built. The others were ruled out on paper.

| the proxy sends | why not |
|---|---|
| An edge's header, with one version for its whole map | One missed update pairs an old route with a new version, which passes the fence. A typo could raise a generation for good. |
| A token for each route, with its version, which an edge has signed | Old fences fold into one for the slot, so neighbours' changes would void a token (rule 17). A proxy that has a wildcard's new token, and not yet the name that overrides it, reaches the wrong app. |
| The hostname, to a box that follows the whole catalog | 360 MB a box at ten million names, and 1,500 polls a second from 600 boxes. |
| **The hostname, to a box that reads the pages it needs** | A hostname's first request may wait for the bucket. |

## The design

The box makes the route itself (`ProxyRouter`), and passes it through the same gate. Fences already make an edge safe with a catalog of any age, so they do the same for the box.
It keeps what it found until the app is fenced or a recovery raises the floor, and never polls. No rule for leases, claims or generations changed.

`Lamplighter-Expect` can only bring a refusal or spare a read. With the slot, one page serves all of that slot's hostnames, and a proxy that comes to the wrong box costs no read.
A name under a wildcard needs its own page, since nothing else shows that it is not overridden. Anybody can make such names up, so reads are paced, and the slots with the fewest waiting requests go first.

With a million names on three boxes, most first requests miss the 32 pages that a box keeps. In `bench/routes.py` they took 70 ms at the median, and the next 1.5 ms, on a busy machine.

**Edges are still believed.** The same check would put two reads in a row, and most of a megabyte, before the first wake in every slot that changes hands. It would also stop first wakes
in an outage, which is when an edge runs from its disk.

## How each knows the other

The box checks the proxy's chain with the JDK's PKIX validator after the handshake. A connection that asks for a link is never checked that way, so no authority can make an edge.

The proxy pins the key that the route names, as an edge does. Certificates from the user's authority would need issuing for every box. HAProxy cannot pin a bare key, so the example fetches
the certificate, checks its key, and trusts that one certificate for that one server. An upgrade in place now hands the certificate on, where it used to sign a new one.

## A wrong guess

A reply with no length first went to a proxy as it goes to a visitor: ended by a close, or by a reset if the app died. HAProxy 2.6 and nginx 1.22 both passed the cut reply on as whole. In chunks, both break it.

A proxy gets no interim reply that it did not ask for, since an old nginx takes one for the final reply.
