# Preconditions and request ids

## The problem

At least 25 bugs up to 0.6.1 were commands that stalled or were repeated. Each fix guessed a little better, from a process's age and the store's stamps, what the
caller could have known. [N13](bugs/N13-stall-before-the-first-read.md) proves that no guess is enough: a command that waited in a queue looks exactly like a new one.
So the caller now says what it saw, or which change this is, and the deciding write checks that. The guesses stay for callers who say neither, and get no new cases.

## Tags

A tag is an identity that is never made again, and a count: `ID.N`.

| target | identity | count | checked in |
|---|---|---|---|
| Hostname | Its app's id | The catalog's version that granted it | The catalog's head |
| App | Its id | Its latest version | The binding, for a definition. Otherwise the id is checked against the catalog, and the version just before. |
| Drains and settings | The roster's floor | The epoch of the last such change | The roster |

| option that lost, on paper | why |
|---|---|
| The catalog's version, or the roster's epoch | Every sign-up or death would refuse every caller. |
| A hash of the drains and settings, which needs no new field | Drain and undrain bring the old hash back, and that is the very history in which a late drain must fail. |
| A hostname's row version | It rises when the app moves to another slot, which the caller neither sees nor cares about. |
| Demanding a precondition | It would break every script. Only `confirm-down` demands one, since there a wrong guess runs two copies. |

A write whose answer is lost has falsified its own precondition. The catalog's head names its last writes, so a writer finds its own there. For the roster, a command with a tag
and no id makes one up.

## Where a request id is kept

| option | outcome |
|---|---|
| A list in the catalog's head | Lost, on paper. Every edge polls the head. A thousand ids are about 60 kB, and last for seconds under a stream of sign-ups. |
| On the rows that the change wrote | Lost, on paper. Adding the name to the same app again overwrites the row, and then the repeated removal strikes. |
| An object for each request | Lost, on paper. It is not part of the deciding write, and needs a sweeper and new policies. |
| A row of its own, which is gone from the start | Chosen. It is part of the commit, passes into the pages, and expires with the tombstones after 10,000 versions. Readers already skip rows that are gone. |

An id costs its command at most one more page to read, and makes a write of a change that would otherwise need none: the late repeat of a change that found nothing to do may
find something. So a `DELETE` of a missing name, which the API answers with 200, stores its id too. A refusal stores none, because callers are told to repeat some.

The roster keeps its last 256 ids in its snapshot. Restarts, moves and `confirm-lost` have no single deciding write, and store their id in the catalog as they end.
Storing it first would stop a repeat from finishing an interrupted move.

Changes to a definition store their id in the app's log, which is part of their deciding write. An independent test of the commands found two holes in that.

| what happened | cause | now |
|---|---|---|
| A repeated `apps set` gave one customer's variables to the next app of that name. | The log is deleted with its app. | The first call stores in the catalog which app it means. That costs a write of the catalog, for a caller who gives an id. |
| The repeat of an interrupted `apps create` was told that it had made a rival's app, and the rival's repeat that the name was taken. | The id was stored with the name, but the first definition to arrive decides whose the app is. | The definition carries the id, and whoever finishes the app stores that one. |

## An app that does not exist

A trial as a hosting platform took a site down with `--app shpo --replace`. It also sent a hostname after a refused create, and the corrected create then got 409.

The simplest rule, never to make a named app, lost: the tutorial and most scripts for fleets with a default app make their apps that way, and there the new app works.
So it is refused where it can only do harm: for a hostname that another app serves, and in a fleet whose boxes all have the label `default-app=none`.
Letting `apps create` take over an empty app lost too, since it would give one customer another's hostname.

At first a name beneath another app's wildcard counted as new. But its visitors may be a whole site's, so it is refused too. The price is `--create-app` for those who sign customers up beneath a catch-all.

What is left: with a default app, a mistyped name still gets a new hostname, and a `PUT` after a refused create still makes an app. `app_id` rules both out.

The tests are `ConditionsTest` and `MissingAppTest`.
