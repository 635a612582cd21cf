# The policy on signatures never saw an image's tag

**Found by** an independent test of clients and connectors (`signature-policy-never-sees-the-tag`).

**How it showed.** The box ran images that skopeo refuses under the same `policy.json`: an unsigned one under a rule for its tag, a rejected tag, and a build signed as `:dev` that was put under `:live`. With `matchExact`, a rightly signed image never ran.

**Cause.** The box had skopeo judge `NAME@sha256:…`. No tag's rule matches that, and a signature for any tag of the repository passes.

**Fix.** `Requirements` picks the rule for the reference that the definition names, and spells out the identity that a signature must have. skopeo checks that against the pinned digest, so a version still runs after its tag has moved. A rule for the pinned digest, or for that of the platform's manifest, must be met too.
An unpacked image records the references that were allowed to run it. Another tag of the same build is judged anew, unless the policy demands nothing of it.

**Rejected.** To give skopeo the tag, which may name another build by then. To judge only when the tag is looked up: one box does that, and the others may have other policies.

**Cost.** A second tag of a signed build needs its registry once on each box. A definition that ran only because its tag was ignored is refused at its next fetch. As before, a change of the policy does not judge again what a box has already allowed, and an image that 0.7.0 unpacked counts as allowed for [the first reference that asks](../../docs/known-issues.md#an-image-that-070-unpacked-goes-to-the-first-repository-that-asks).

**Test.** `SignaturesTest`, with GPG signatures. Rules of the type `sigstoreSigned` take the same path, and were not run.
