# A registry's renewed password was ignored for ten minutes

**Found by** an independent test of containers and their images.

**How it showed.** In `renewed-login-is-ignored`, a registry answered the old password with 403. An heir sent that ten times and the new one never, so an orphan was still dark after 151 s.

**Cause.** The box remembers a login for ten minutes, and logged in again only after 401.

**Fix.** Any refusal from 400 to 499, but for 416 and 429, forgets the login that was sent. The request is then made without one, which brings a new challenge. The heir sent the old password once, and served at the first request.

**Cost.** A missing tag of a private registry takes two more requests, and a new token.

**Test.** `RegistrySettingsTest.aRenewedPasswordIsUsedThoughTheOldOneGets403`.
