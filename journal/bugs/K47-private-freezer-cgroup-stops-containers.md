# K47: no container starts if the box's cgroup in v1's freezer is private

**Found by.** A rehearsal of the test on many machines, whose supervisor makes that cgroup with mode 0700. Fixed.

**Cause.** runc has no privilege on the machine. It ignores its failures to make cgroups, but it also reads the freezer's state of the one that it did not make, and only "no such file" is a good answer.

**Tried.** A `cgroupsPath` that does not exist. With a path given, runc no longer ignores the failure to make it.

**Fix.** The sandbox covers that hierarchy with an empty file system, in its own mount namespace. The processes stay in the supervisor's cgroup.

**Test.** By hand: `up --app-runtime runc` inside such a cgroup failed before, and serves now. No automatic test has it, since it needs a hybrid machine.
