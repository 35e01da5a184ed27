# The fleet at full size

## The question

One machine holds 24 one-core agents, and its log nodes share their cores with the load. Only separate machines can show where the
time goes when 24 leaders on nine log nodes plan for 300 unequal agents that hold 16 GB of state, and what a lost zone then costs.
