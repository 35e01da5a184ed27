# Backtests

## Problem

The dry run counted a million differences, showed 100 and took no period. It replayed 1.1 million inputs in 44 s on three cores, with at
most 8 threads on any machine. After a wrong fee, nothing listed the affected merchants.

## What the candidate is compared with

| Option | Result |
|---|---|
| The stored outputs alone | Not built. Timer changes and messages are not stored, and a differing message is what a user must hear about |
| A second fold with the modules that ran, as in the dry run | Complete, and twice the CPU time |
| That fold only where it adds something | Kept. A module without effect imports is folded for one span, which checks the first state against a chain hash, and again from its last stored state |

A read omits trimmed outputs. Without the second fold they would look like differences, so each span must continue the output offsets.

## Where the candidate starts

The dry run started it after the migrations at the first input. For a repair that is wrong: the bad deployment usually sits at exactly that
input, and its migration can be the defect. The candidate now starts before them, and tries again after each if it cannot import the state.

A fixed module accepted both a faulted input and its redrive, and so counted the payment twice. It now rejects the copy.

## Reads

A scan in the order of time would read each segment strictly once, and needs every state in memory at once: 160 GiB for the fleet. Not built.
Workloads instead replay one after another in the order of the segments, as in [all states](archive-reads.md), and neighbors share ranges
through the log node's cache. Partitions are by key, so that they can outnumber the shards. Several of them therefore read the same block of small workloads.
