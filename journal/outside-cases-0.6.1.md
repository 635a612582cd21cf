# The outside cases on 0.6.1

The 101 scripts of G1 to G101 ran once at 22f08caf, seven at a time, under a load of 25 to 60 on 32 cores. **100 pass.** Their controls were not run.
Some had [the flags that new defaults need](replaced-tests-0.6.1.md), and G9's had `OUTAGE=1`.

| does not pass | why |
|---|---|
| [G98](bugs/G98-mixed-layer-types-are-refused.md), `reports/image-with-mixed-layer-types-is-refused` | Half of the bug is open: skopeo refuses a registry's Docker manifest that has an OCI layer. The OCI manifest is served. |

G19's script passed at its second run. The first failed in its set-up, since the helper gave an edge of 0.5.0 a token with a scope.
It passes because the app is refused as lost: `restore --lost-only` does not bring its state back.

## The older cases

158 older scripts can still run. The 145 that need no idle cores ran once at 6c5d6877, four at a time, on a busy machine. **143 pass,** counting `growth/48-…` with the flag that it needs.

| does not pass | why |
|---|---|
| `apps/library-never-ends-a-stuck-open` | Its paused JVM is now killed. It passes with [the old default](replaced-tests-0.6.1.md). |
| `recovery/repeated-recover-hides-the-loss` | It expects a report of lost state, and the owner now writes that state back. It has [a replacement](replaced-tests-0.6.1.md). |

## The cases of 0.6.0, again

At 98a36e35, 101 of their scripts ran once, five at a time, with the flags that the new defaults need. **100 pass.** The other is `reports/image-with-mixed-layer-types-is-refused`, which is G98, and open.

At d713c93c, six at a time, the same **100 pass.** Five first failed for want of those flags, and passed with them.
