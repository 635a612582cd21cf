# F59: while STS is down, a box signs as its machine

**Found by** an independent test of stores, with a mock STS and a second source of credentials.

**How it showed.** Halfway through a valid role's life, STS answered 503. The box took the machine's credentials, was denied, and was sealed.

**Cause.** Each renewal builds the SDK's chain anew, and that chain falls through to the next source on any error.

**Fix.** `CredentialSource` picks the first source that is set up, and a failure is that source's, so the last good answer stays in use. Remembering the source that first answered
was the other idea; a box that started during the outage would keep the wrong one for good.

**Test.** `CredentialsTest.aRoleThatCannotBeRenewedIsNotSwappedForAnotherIdentity`.

**Cost.** A machine with a broken web identity or profile, which worked by falling through, now fails and says why.
