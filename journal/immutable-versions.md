# A version never changes

## The problem

Definitions and deploys had 41 of the 312 newest bugs, in 3,159 lines. `Versions` had grown from 160 lines to 371 in one release. Most fixes had one root: a version was stored with a tag,
and got its digest only when a run of it became ready. Everything between those two moments needed a rule of its own.

| while the digest was unknown | the rule that it needed | what stayed wrong |
|---|---|---|
| A set came during the first start. | `imageSince`, and a rewritten past | |
| A set named the tag again. | `mayRepeat` and `displaced` | [G481](bugs/G481-tag-set-again-during-a-start.md): a confirmed push was dropped. Two fixes were undone. |
| A visitor came. | The first visitors waited for a write. | [G554](bugs/G554-build-serves-before-its-pin.md): in a ride an heir ran another build. |
| No run ever became ready. | None | A crashing app asked the registry at each start, and used up the fleet's pulls. A job ran whatever was pushed last. |
| A deploy with no keys looked the tag up. | `rolledBackFrom`, without bound | |

The second root was `apps set` followed by a deploy that failed. A version "took back" the set, and `returning` named the run that had to come back, through announcements of moves and three kinds of news.

## The design

**A version is complete before it is stored.** Only boxes have a registry's credentials, so a command that names a tag leaves an order, as a deploy does. The owner asks for the digest, fetches nothing, and stores the version in the write that answers.
The same step replaces a secret's new ciphertext with the stored one if both open alike. Two versions are then equal or they are not, and nothing is guessed.

**Operators say which version is wanted, and the box says how each has fared.** The next run is of the wanted version, unless that has never served and has failed. Then it is of the last that served. A failure removes no key.

**A version is blamed only by comparison.** After a failed first start the app tries its fallback at once, and its visitors go on waiting. The failure is stored only once the fallback is ready on the same box.
If both fail, the fault may be the box's or a database's, and the wanted version is tried again. A deploy's failure counts at once, since its operator is told.

**Versions that lack a digest** are those of 0.6.1 that never served, and the first of an app that was created with no box. The fetch before the first start finds the digest, and the run is launched once the bucket has it.

**The stored record kept its shape.** Four fields went, which 0.6.1 already had to do without beside 0.6.0, and `failure` and `history` came with format 4. So there is no migration, and deploys and rollbacks work in a mixed fleet.
The two new edits are never stored: a release does not fold its edits, and 0.6.1 cannot read a binding with an unknown one. They go straight into the page or are dropped, and the next start finds them again.

## Options that lost

These lost on paper.

| option | why not |
|---|---|
| The command looks the tag up itself. | Edges and operators' machines would need every registry's credentials, and cannot see a box's `oci:` folders. |
| The command asks a box, and then writes the version. | It needs a place in the binding for answers, and two more round trips. |
| A failed deploy stays wanted, as in Kubernetes. | The next `set` of one variable would build on the broken image. |
| Refuse `apps create` until a box runs. | Scripts that define their apps and then start the boxes would break, and gain nothing: no build has run yet. |
| Send every set through the box, so that secrets are compared too. | A set would need a live box, and secrets must be set again while the boxes are stopped after a key is lost. So a set that repeats a secret makes a version. A request id prevents that. |
| Store a failure as soon as it happens. | One sick box, or a database that is away, would put old code and old secrets back for good. |
| Let a failed job fall back. | It may have done half its work, and an older build would then run on the result. |
| A set's new version counts on its box at once, as a deploy's does. | A box that had lost the bucket could run a digest that is never stored. That is G554 again. |

## What it costs

- `apps set` and `apps create` with a tag need a box and the registry, and each gets one manifest, which Docker Hub counts as a pull. A set also takes one more order.
- A deploy with no keys no longer gets a new push.
- After a failed deploy, visitors may wait for a second failed start, if what was set is broken too. Before, the old run came straight back.
- A page holds up to 16 KiB more for each app, for `rollback --to`.

## Wrong guesses

- **A failed deploy's edit can mark the version as failed by itself.** Every reader applies edits, and none knows the format. A mixed fleet would have got a format 4 page. The box now adds that fact.
- **A fallback differs from what it replaces.** After a set and a set back they are alike, and the app fell back from the fallback without a pause.
- **A version that has failed needs an operator.** A new password may be set before the database takes it. The old version then runs, and fails for good once the database has changed. Each is now the other's fallback.
- **A command that finds a version in its draft may act on it.** Commands of one process share a write, so a creation saw its rival's definition before that was stored, and made the app live with none (seed 7300489). It now awaits the owner's answer.
- **A missing image says nothing against its version, so nothing falls back.** A confirmed `apps set`, a later push and a registry that drops untagged builds then took a site down, though its box had the image that served.
  0.6.1 would have run the later push. The fallback now serves, and the version is still not blamed: storing that failure would let a registry's short outage put old code back for good.
- **A roster with a member has a box.** The last box stays a member after it has left, so `create` waited for it.

## Tests

`DefinitionModelTest` takes twelve steps (commands, pushes and starts) in every order against a model of the manual: all 144 pairs in each build, and all 1,728 triples with `MODEL_DEPTH=3`. It also runs long random orders whose commands are killed and repeated.
In the simulator every lookup finds a new build, and `DefinitionsHold` holds each run to its version's stored digest.

Of 2,500 fresh seeds, one found the creation's bug above, and 7301093 failed `OneServer` through [that checker's error](outside-record-0.7.0.md#what-was-mended). With a stream of changes to definitions in every seed, four times as dense as usual, one of 1,500 failed `Recovers`, and is open.
A scheduled app had been set to a version that never listens, and its schedule started that as a job. A sound version that was set next waited for the job's time limit, and visitors were refused meanwhile.

Seed 51102920 was the checker's error. It follows no write during a recovery, and so missed a first digest that a box stored just after the halt.
It now reads that digest from the bucket.

Two seeds of 0.6.1's last campaign were that checker's errors. In 9717427 a set's answer came after its app had been deleted and imported again under the same id, and was judged against the new app. An id is no longer given twice.
In 9712147 the catalog went back past a deletion, and the checker demanded the deleted definition. It now forgets a definition that was deleted.
