# A box of 0.7.0 that started after a newer one made the machine a router

**Found by** an independent test of the new barrier (`old-box-beside-a-new-one-makes-a-router`, with `MODE=beside` or `MODE=killed`). It was never released.

**How it showed.** A box of 0.7.0 started beside a new one, or after that was killed and before a reload of the firewall. A stranger on the public link then read from the private network.

**Cause.** 0.7.0 took the links that the new box had marked for ones that forward. So it made no table, and turned `ip_forward` on. The new box took that for the operator's wish, and removed its barrier.

**Fix.** 0.7.0 keeps a table `lamplighter-forwarding` if it finds one. So the barrier now comes with that table, in 0.7.0's form. When `ip_forward` is turned on, a box removes it only if it has seen the change, and no guard has made a copy.

**Rejected.** A spare link that does not forward, so that 0.7.0 makes its own table. That table would name only the spare link.

**Cost.** One more table. If `ip_forward` is turned on after a box was killed, or in its last 10 s, nobody can tell who did it. The table then stays, as it did with 0.7.0.

**Test.** `RouterIT.aGuardOfTheLastReleaseThatStartsBesideABoxMakesNoRouter`.
