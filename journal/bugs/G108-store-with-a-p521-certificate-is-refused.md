# G108: a store whose certificate has a P-521 or Ed25519 key is refused

**Found by** an independent test of HTTPS to the store: `doctor-hides-why-a-certificate-is-refused`.

**How it shows.** The handshake fails, and the message says that it is safe to try again.

**Cause.** By inference, the bundled BoringSSL offers neither signature scheme. The JDK's TLS takes both.

**Fix.** The store's client uses the JDK's TLS. Netty 4.2.21 has no call that sets the schemes which BoringSSL offers. Changing over only after a failed handshake would spare other stores the cost,
but makes two paths, one of which hardly ever runs. That was not built.

**Cost.** Agents and commands do not run the optimising compiler. On a busy machine, against the stand-in store:

| | BoringSSL | the JDK's |
|---|---|---|
| `doctor`, two runs (s) | 1.03, 0.94 | 1.20, 1.08 |
| A box's first 12 s, one run (s of CPU) | 2.33 | 2.70 |
| Its own memory then (MB) | 68 | 70 |
| A listing of 600 beats, [from earlier](../s3-client.md#https) (ms of CPU) | 1.55 | 7.0 |

Its effect on a failover was not measured.

**Test.** `TlsTest.aCertificateWithAnotherKindOfKeyIsAccepted`.

**Since 0.7.0** BoringSSL is tried first, because the JDK's TLS [slowed a lost site](../lost-site.md).
