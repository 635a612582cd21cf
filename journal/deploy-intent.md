# Storing what a deploy meant

This describes 0.6.1. [A version never changes](immutable-versions.md) replaced all of it but `Intent`.

## The problem

An independent test of deploys found nine bugs with one root: G13, G26 to G31, G65 and G66. What a command meant was inferred from equal keys, and secrets that are sealed twice are never equal.
"What runs next" lived in five places: the bucket, two fields and a trial in the app, and a map in the holding.

## The design

**Facts are stored.** All are nullable, since 0.6.0 drops what it does not know, and no edit or order type is new.

| fact | where | if it is absent |
|---|---|---|
| Which keys the command gave | `Attempt.given` | No image is inherited. |
| What a failure speaks against: the box, the image or the version | `EndDeploy.fault` | Equal keys take a set back, as in 0.6.0. |
| That a failure took a set back | `Outcome` | A repeat deploys what is left. |
| The builds that rollbacks left | `Versions.rolledBackFrom` | A deploy with no keys takes whatever the tag names. |
| Since which version the image has been the same | `Versions.imageSince` | A late digest pins only its own version. |
| The run that a deploy ended | `Versions.returning` | The current version runs. |
| The rollback's target before a possible repeat | `Versions.displaced` | The repeat counts as a change. |

**`Versions.next` says what runs next.** The box calls it on what is stored plus its own unwritten edits (`HeldDefinitions.lookUp`), so a failure counts at once, as a success did.

**`Intent` says whether a command still means the same.** It is fixed by the first read.

## Options that lost

These lost on paper.

| option | why not |
|---|---|
| A fingerprint of each secret, so that a command knows its repeat | Any reader of the bucket could guess passwords offline. The box opens both versions, and says that they are alike. |
| Ignore secrets when comparing versions | A bad secret could not be rolled back. |
| Refuse whenever a given key has changed since the first read | Two plain sets of one key at once work today, and the log tells a repeat. It also misses a secret that was set and then unset. That rule is kept for when the log has wrapped. |
| After any failed deploy, run the last version that served | A sleeping app would wake, perhaps days later, without a secret that was confirmed. Only the box knows that it had a run, so it says so, and a deploy asks it before a move. |
| Try the deploy on the old box first, and let it answer "interrupted" | A box of 0.6.0 would fail it, and might take a set back. |
| Forget the returning run once it has served | If the old box is also allowed by the new pools, it serves there, and is then moved back to its own class of slot. So it is forgotten once it is ready in such a slot. Its launch there was [too early](bugs/G555-move-after-a-failed-deploy-runs-what-was-set.md). |

## What it costs

- One more write of the binding for a deploy that ends a run older than the current version, and one when that run returns. If that deploy also moves the app, two more orders.
- After a change of secrets alone, a page holds one more definition until the next change.
- A start of a defined app always reads its state on the protocol thread. It did so already whenever the definition lay in a page.

## Limits

- A box of 0.6.0 still decides by its own rules when it writes.

A second test found G140 to G143 in this design. Their pages say what changed.

## Tests

`DefinitionModelTest` runs random commands, half of them killed and repeated, with a sealer that is random, against a model that has secrets in the clear and no repeats.
