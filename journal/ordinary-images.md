# Ordinary images run unchanged

## The problem

A trial with real programs found three images of nine that did not run. Debian's nginx died at its first `chown`. Apache served a setup error with status 200, since it could not change its user.
Gitea exposes 22 and 3000, so it was dialled on 8080, and the complaint named no port. A hosting platform cannot rebuild its customers' images.

## Capabilities

A container already had a user namespace and ids of its own, so a capability there covers only what that namespace owns. That includes its network namespace, where the gates are. So the question for each
of Docker's fourteen was whether it touches the network's rules.

| | |
|---|---|
| `NET_RAW` | Left out. A packet socket sends frames past the namespace's IP rules, and the capability also allows `SO_MARK`. |
| The other thirteen | Given. `MKNOD` and `AUDIT_WRITE` do nothing in a user namespace, but a program whose file asks for a capability outside the bounding set fails to start. |
| Set-user-id programs | They work, as under Docker, since start scripts use `sudo`. The image is mounted with its owners mapped, so its root is the container's. |

Two things were not capabilities. PAM opens an audit socket, and takes ENOSYS for a fault, so that socket now fails as on a kernel without auditing. And the filter lacked `chroot` and `ptrace`, which Docker allows.

## 32-bit programs

Adding the architecture to the runtime's filter was the obvious way, and it opened a hole: libseccomp then allows `socketcall` for every kind of socket. The box stacks a filter of nine steps under the runtime's, which
refuses that. [The cost](bugs/socketcall-is-refused.md) is that most 32-bit programs have no network.

The runtime compiles its filter at every start. CPU for one run of `true`, the mean of two rounds of 20, at a load of 3:

| no filter | one architecture | two |
|---|---|---|
| 22 ms | 28 ms | 35 ms |

So each start pays 7 ms. A filter that the guard compiles once and sandboxes inherit would save about 12 ms, if the runtime's held only the few calls that the runtime itself needs. That was not built.

## Which port

`port=` decides. Without it, the box takes the only exposed port beside 22, or else 8080 or 80 if one of them is exposed.

Two wider guesses were rejected. The lowest port above 1023 would be MySQL's in an image with 3306 and 8000, or Caddy's admin port. And whichever port listens first depends on timing, and could publish the same.
Instead, a start that accepts no connection names the port that was dialled, and those on which the container listens.
