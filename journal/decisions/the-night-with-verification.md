# The runbook's night, with verification

## The question for the first cluster
A host needs 4.8 core-seconds for its steps on one machine, but 12.7 among 64 machines, where it also idles for half of the stage. What is the difference, which host do the others wait for, and why?
Emulated hosts have no tunnel, no stolen time and cheap pages, and the scan's cost depends on the 64 endpoints.

## The question for the second cluster
The hosts that the others wait for lose half of their time to the hypervisor, but only in stages in which they often sleep. Does an export at idle priority hide in the waiting, or does it
slow those hosts further? Only virtual machines with other tenants have that stolen time.
