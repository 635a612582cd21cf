# X6: a mistyped `--app` makes a new app

**Found by** a review of [the conditions](../conditions.md). It is open.

**How it shows.** Where a box has a default app, `hosts add NEW --app shpo` makes an empty app `shpo`. So does a `PUT` that follows a refused create.

**Cause.** That very call is how such fleets make their apps, and nothing in it tells a new name from a wrong one.

**The fix that is left** is to demand `--create-app` always, which is one line of `Permits.forOneApp`. It would break every script that adds apps this way, so it was not made in a release of fixes.

**Test.** `MissingAppTest.norIsItMadeUnaskedWhereBoxesHaveADefaultApp`, which is expected to fail.
