# The age of uncopied output

## The question for 64 machines
How does the time without a new step after a lost host divide into detection, re-entry and repeated steps, and what do a smaller window and younger blocks cost
without a fault? The window hides the stalls of 64 machines and their network, which emulated hosts do not have.
