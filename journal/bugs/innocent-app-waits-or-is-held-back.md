# Three chance deaths in a small fleet left an innocent app dark

**Found by** `LAMPLIGHTER_SEED=7103 bin/container-fleet small`, and `small+peak`, which kill three of five boxes 40 s apart. The drill printed `PASS`.

**How it showed.** An app was held back as harmful, or waited 25 to 30 s for its turn as a suspect, and was still dark at the end.

| cause | fix | test in `FellowTravellersTest` |
|---|---|---|
| The dead box's eight apps were 27 to 57 s old, since the fleet was new. Two matched the 34 s at which the next box died, and that counted as a pattern. | An age is evidence only if it is under half of the median age in the box's other slots, where those have three apps or more. | `norDoDeathsAtASteadyPaceInANewFleet` |
| An app had just been moved, so the second death seemed to follow its start promptly. | The beat says how long it had run on a box that handed it over. | `norIsASecondDeathPromptBecauseTheAppHasJustBeenMoved` |
| A suspect waited behind a turn of 44 s, and shared that turn after 30 s anyway. | A suspect is spared its wait if the running turn could show no harm within 30 s. | `suspectsThatTurnsCannotPartWaitForNone` |

**Cost.** An app that needs over 10 s to bring its box down takes one box more if it began with most of its neighbours. That is its fourth, which the manual names. No test of a harmful app lost another box.

**What else was tried.** A later drill had a suspect wait 25 s behind two shorter turns. So 825bd2cc let all suspects share their first turn if any had run for over 10 s, and `HarmfulAppTest` then had to kill after 9 s in place of 22.
That was undone. A harmful app could have taken a fifth box, where the manual promises three or four. So an innocent suspect can still wait for 30 s.

**What is left** is [K70](K70-innocent-app-is-held-back.md): deaths that have the very history of a harmful app.
