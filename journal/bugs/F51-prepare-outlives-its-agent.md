# F51: a prepare step's child outlived its agent

**Found by** an independent test of apps and drivers.

**How it showed.** The heir's agent was killed while a shell script's download ran. The download went on writing after the next agent had started the app.

**Cause.** Only the step's first process was tied to the agent.

**Fix.** The agent runs steps with the runner that the guard uses for commands, under marks of their own (`PrepareRuns`). A step has ended only when all its processes have, a dead man's switch ends them with the agent, and the next agent kills any that are left before it joins.
Having the guard run them was rejected: under a driver it would need two runners, and would count steps among the apps that it must freeze.

**Test.** `LeftoversIT.theChildOfAPrepareStepEndsWithItsAgent`. The case and its control pass.

**Cost.** One thread in the agent, and a sweep of the process table after each step.
