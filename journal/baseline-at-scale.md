# Where the time goes in `65b3af6` on many machines

## Question

On one 32-core machine, `rookline` with kills has a p99 of 12 ms. From 240 machines it had 1,695 ms, ten times the rates did not finish, and a fleet of 60,000
workers collapsed while its generators used up to 89% of their CPU. One machine cannot answer these questions, because its members share their cores
with the generator and have no links:

1. In which part of a request, and on which resource, is the time spent in each of the three loads?
2. Which is the highest multiple of the rates, and the largest fleet, that `65b3af6` carries?
3. Did the generator or the cell cause the collapse of 60,000 workers?
