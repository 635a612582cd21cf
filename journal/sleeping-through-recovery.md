# Sleeping through a recovery

## The problem

1. The disk is emptied, and a box is suspended with its clock stopped.
2. `recover` finds no slots, so it fences none. It knows nothing of that box.
3. The box wakes with its lease running, and an app commits. `If-Match` creates the missing key, as MinIO's does.
4. The box confirms the commit. Added again, the app lacks that state in another slot, or inherits it in the same one.

An old copy does the same to the slots that were opened after it was made.

## Options

| option | cost | verdict |
|---|---|---|
| `recover` writes every unopened slot | The slot limit was lost too, so 65,536 writes, with nothing served meanwhile | No |
| Tell from the reply that the put created the key | | S3's reply does not say. |
| Read the roster after every commit | Twice the requests and the latency, on every store | No |
| Rest the confirmation on the box's beat | | A lost beat is created again too, and `recover` does not know its name. |
| Read the roster only when the store's stamp shows that the box has been away | None as a rule | Built first, and not enough |
| Also read it after every commit, but only on a store whose `If-Match` creates | There, one get per commit. Elsewhere three requests per incarnation, at its first commit. | Chosen |

## The decision

The box's clock stood still, but the store's did not, and every reply carries it. A recovery waits 22 s before it looks at the slots.
So a commit stamped within 18 s of a sound read of the roster landed before any recovery that the read missed could look.
Any other commit is confirmed only after one more read, which ends the incarnation if there was a recovery. The app is then told
"unknown". Boxes poll at least every 10 s, so that read is needed only after an outage, a pause or a step of the store's clock.

The write itself cannot be stopped, and one that was merely delayed needs no sleeper. So it is undone: a binding with an owner or state,
in an unopened slot and at a generation no higher than the roster's floor, is *left over*. Whoever opens the slot clears it, and a later
`recover` replaces it, [if the store is of that kind](bugs/F150-second-recover-clears-restored-slots.md). Opening already met that object, when its create was refused, so only a leftover costs any more requests.

## Runs

Four of the five incidents in `SleptThroughRecoveryTest` failed before the change. The fifth holds that a commit between the loss and `recover` is kept.
`CommitsKept` now also fails a commit that is confirmed in an unopened slot, and a slot that opens with state. It lets an unopened slot's state be cleared.

Seeds 12,000,001 to 12,015,000 had no failure. Another 20,000 ran with `If-Match` always creating, and with `EMPTY_DISK_WHILE_SUSPENDED` among at most five
kinds of fault. None failed `CommitsKept`. Three failed other checkers:

- Twice, an emptied disk was replaced by a current copy before the store came back. No box could see damage, but `DamageStopsServing` expected them to stop.
  An independent review judged the checker wrong. It now forgives a repair made within the same outage.
- Once, `OnlySealedLeave` saw a sealed joiner return. It had slept through its admission, its seal and the loss with its clock stopped, and held nothing.
  We took this for a strict checker too, but rule 5 forbids it. A joiner now ends when the floor rises.

That review also showed that the new allowance hid a lost commit, by planting a `recover` that leaves a used slot unopened. It now covers
only a binding that a late write made again.

## The stamp was not enough

We had listed, as a remote case, a step back of the store's clock that matches the sleep. The next campaign found it within 60,000 seeds
(13016523 at 1d9d58f: asleep 45 s, a step of 31 s). Rule 11 says that data is fenced without clocks, and the stamp is a clock.

Only a store whose `If-Match` creates can take a write for a lost slot. So a box finds out which kind it has, with one put that no sound store
accepts, and assumes the worse until it knows. That also ends the seconds after a loss in which commits were confirmed. The stamp stays, for old copies.

## What is left

- An open slot that an old copy left just as the sleeper knew it takes the sleeper's write until the heir claims it. That commit is
  not confirmed, but stays, as any unknown one may. If the copy's catalog lacks its app, an app later given that name and that slot starts with it.
  On a sound store, a matching step of its clock would also let that commit be confirmed.
