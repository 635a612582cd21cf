# A registry's redirect had a tag looked up without TLS

**Found by** an independent test of containers and their images.

**How it showed.** In `tag-is-looked-up-without-tls`, a registry with TLS redirected to a plain address, and the box ran the build that was named there. A review of the code's assumptions found two more faults in the same lines: curl before 7.83 sends a login on to the same host's plain port, and a gateway that redirects to a registry with tokens of its own could not be pulled from.

**Cause.** curl followed all redirects under one rule, which was made for layers.

**Fix.** `Curl` judges each redirect before it follows it. Only a request by digest may leave TLS, unless it stays on loopback. A login goes only to the scheme, host and port for which it was meant. Certificates are checked everywhere but on loopback. A server behind a gateway gets an anonymous token of its own.

**Rejected.** `proto-redir`, which cannot tell loopback from the rest, and leaves the login to curl's version.

**Cost.** One more run of curl for each redirect. A registry on loopback can no longer name a plain login service off loopback.

**Tests.** In `RegistrySettingsTest`, `neitherATagNorALoginIsFollowedOutOfTls` and `aServerBehindAGatewayGetsATokenOfItsOwnAndNoPassword`. `DownloadsTest.alsoBehindARedirectThatHasWordsOfItsOwn`.
