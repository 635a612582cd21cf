# Simulated rollbacks

Four bugs in how a rollback halts the fleet ([F26](bugs/F26-owner-adopts-an-older-state.md), [F27](bugs/F27-stopping-box-halts-nobody.md),
[F28](bugs/F28-edge-cannot-halt.md), [F29](bugs/F29-catalog-rollback-halts-nobody.md)) were found on real processes, and none by a campaign. The simulator only ever put
the whole disk back, let edges write the roster, and judged almost nothing between damage and `recover`.

It has four more faults: one binding goes back, the very next commit is forgotten, the catalog goes back, and an old disk returns under new boxes. `OwnerKeepsState` and
`RollbackHalts` judge the time after them.

| the protocol of 0.4.0 | seeds | failed | F26 | F27 | F28 | F29 |
|---|---|---|---|---|---|---|
| With its own simulator | 1 to 2,500 | 0 | | | | |
| With both checkers, and three of the faults | 1 to 3,000 | 11 | 0 | 1 | 3 | 7 |
| With the forgotten commit too | 1 to 3,000 | 31 | 6 | 11 | 3 | 11 |

A binding that goes back by some seconds has seldom lost just as many writes as an operator then makes, which F26 needs. Hence the fault that aims at one commit.

| the mended protocol, first runs | failed |
|---|---|
| Seeds 88100001 to 88104000, with three of the faults | 0 |
| Seeds 88200001 to 88203000, with all four | 0 |
| Seeds 88300001 to 88304000, with all four, after the fixes to deadlines | 0 |

Each of the four is also a planted bug, and was caught, at seeds 153, 3057, 748 and 748.

`RollbackHalts` starts from a node's own report, so it cannot see a node that fails to notice. It also missed the race in F27's first fix. The other checkers still excuse damage.
The Spin models are unchanged: no rule of the lease or the seal has changed, and they hold neither bindings nor damage.

## Slack for the last claims

With these changes, `ColdStartTest` missed the 60 s for 16,384 slots in a brown-out. A few more requests had given its seed another trace, and there was no slack. The last 1% of the claims
took over 6 s, on an idle bucket, because a box that was behind only doubled its pace. On a slow bucket it doubles again each second, up to eight times.

| seconds to claim all, at seed | 7 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Before these changes | 57.5 | 57.4 | 58.2 | 59.2 | 56.6 | 58.1 |
| With them | over 60 | 59.5 | 57.8 | 56.4 | 59.3 | 57.0 |
| And the faster catching up | 57.9 | 56.9 | 56.6 | 55.9 | 57.9 | 55.6 |

In the failing run about 4 s more went to two spells in which many boxes took over from the wardens and listed the beats. That is not mended here.
