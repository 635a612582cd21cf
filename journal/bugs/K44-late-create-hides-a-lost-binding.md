# K44: a late create hides a lost binding

Found by the simulator, at 36623d90. Fixed: `Placeholder`, and `LateCreateTest`.

A binding was created with `If-None-Match`: when a slot was opened, when its owner wrote a lost one back, and by `recover` and `cluster upgrade`. A copy of that put can be held up for seconds. If the bucket lost the
binding meanwhile, the copy landed, and the loss no longer showed.

| seed | the late put | result |
|---|---|---|
| 1008015 | The owner's write-back, after a second loss within 3 s | `recover` keeps an older commit, and names no app as lost. |
| 1010647 | An operator's blank binding, for a slot opened 9 s before | The slot is back at generation 0, with no state. |

Rule 2 says that a write is settled once its key has left the version that it expects. That is false for a create, since "missing" can come back.

## The fix

No binding is ever created. A placeholder is, which every reader takes for a corrupt binding, and the binding replaces it by its tag. Each copy of the placeholder has a body of its own: with one body,
a late placeholder would bring back the tag on which a late binding is conditional. An operator reads the roster between the two steps, or one that had stalled could put a blank over the loss of a slot that another had opened.

It doubles the puts that open a slot: 8,192 more, once in a default fleet's life.

## Cheaper ideas, which lost on paper

| idea | why not |
|---|---|
| The first claim replaces the placeholder | Nothing then tells "never claimed" from "claimed and lost", once the first heir has died. |
| Distrust a blank that the store stamped after its slot was opened | A copied bucket has new stamps, and a stamp has whole seconds. |
| The roster names the slots whose create had an unknown outcome | An operator that was interrupted leaves copies of which the next knows nothing. |
| The roster names every opening's blanks | It grows with each opening, and `recover` may have no roster. |

## Why one put is not enough

A balancer may repeat even a put that was acknowledged. After a loss and such a repeat, the key is byte for byte what it was before its first claim. So only the stamp, or a record elsewhere of the slot's first use, can tell the two apart.

| idea | why not |
|---|---|
| A blank states a deadline, and its slot opens only after that | It makes the store's clock part of safety, and `cluster move` gives new stamps. A first heir must also read before it claims, which costs the request that was saved. |
| Each box records its first claims, many in one object, before it serves them | It looks sound, and was not built. Every other claimant, operator and recovery would have to read those records, and they would need spare copies. |
| `init` puts the placeholders | It only moves the time, and charges it to fleets that never fill their slots. |
