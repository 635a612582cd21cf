# N7: with `keep-alive=on`, a stray reply can reach the next visitor

**Open,** and only with that setting, which is off by default. It is what is left of [F11](F11-head-body-reaches-another-visitor.md).

**How it shows.** A server writes past the end of its reply, so late that the box has sent the next request. Those bytes are taken for the next reply.

**Narrowed.** A connection is no longer kept after the exchanges in which ordinary servers make that mistake: a `HEAD`; a 204, 205 or 304 that announces a body; and an upload that
came with a `GET` or was turned down, whose unread body the server may take for a request. Bytes that come before the next request already ended the connection.
That costs a new connection after each, so an app that [accepts slowly](F146-busy-uvicorn-app-starves.md) can take only so many of them. Not measured.

**Why the rest has no fix.** Let a box send request B on the connection that carried A. Take two servers that both read B and then write the same bytes at the same moment: one as its answer to B,
the other as a second answer to A. They make the same system calls, so nothing outside them can differ. The box must pass the first on, or reuse serves nobody, and so it passes the second on.
Waiting for a further reply does not tell them apart, because the second server may take any time over B. Only a reply that depends on B could, and HTTP/1.1 has none.
So the one fix is to send no B, which is the default.

| option | why not |
|---|---|
| Rest a connection before it is reused | The bytes can be later than any rest. |
| Have the server echo a number from each request | No server does so unasked, so the apps that [need the setting](F146-busy-uvicorn-app-starves.md) would break. |
| One connection for each visitor | Behind a proxy a box cannot tell visitors apart, and new visitors would starve as in F146. |

**Detection.** A server that makes this mistake seldom makes it only at the one moment that hides it. So bytes behind a reply, on an idle connection, or in place of a kept connection's next status line
turn reuse off for that version. That is stored with its versions (`Symptoms`), so it holds on the next box too. Test: `SymptomsIT`.

**Tests.** `KeepAliveTest.anExchangeThatInvitesStrayBytesEndsItsConnection`, and `KeepAliveTest.norDoThoseThatComeAfterTheNextRequest`, expected to fail.
