# A death at the edges' peak

## Problem

In `scenarios/app-mix-deaths-at-peak.json`, three edges share one core at 70% of their peak. At the same 5,120 requests a second on a dedicated machine,
bystanders failed 76,167 reads, against 46,716 with 0.3.0. Nothing failed before the first death, and the edges logged no warning.

## Cause

The JVM's optimising compiler leaves out each branch that has never been taken, and each type that it has never seen. A first death takes dozens of them, in the
router, Netty and the JDK. The JVM throws the request path away, runs it slowly, and compiles it again. The compiler's threads took 50 to 77% of the core for
20 s and more, and the proxy's got about 25%. The listen queues filled, and clients timed out while connecting.
