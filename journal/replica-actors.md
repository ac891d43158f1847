# Actors and ports

## Problem

A simulator must run the production replica, including retries, forwarding and receipts, where many wrong answers in other ledgers came from. The server needs several threads, because syncing, execution and signature checks would otherwise delay each other.

## Options

These were compared by reasoning. Only the last was built.

- **One sans-IO state machine for the whole replica.** The easiest to simulate, but it is one thread.
- **Async code on a simulated runtime.** It ties the protocol to one runtime, and hides the order of events.
- **Actors with one input queue each, behind a `Ports` trait.** The server gives each a thread, and the simulator delays each independently, so that it also explores the races between threads.

The request logic is a loop with waits, which is unreadable as a hand-written state machine. It is async code that awaits only one-shot replies. The actors enforce every timeout, so it needs no runtime and a simulator can poll it.

## Who answers

The leader could execute, sign and return each answer. Instead it returns only the position, and the replica that received the request answers from its own execution. Both take one message after the commit. This way, receipts are signed and rendered wherever the clients connect, and a resend, a conflict and a new request share one path.

It is safe because every pending request fails as unknown when the term or leader changes. Within one term, the entry committed at a height is the one that the leader described.

## Execution ahead of the local sync

A replica executes an entry once a majority has it, even if its own sync is still running, so one slow disk is not on the path of an answer. In exchange, a block stays in memory until it is durable, a snapshot is published only once the log holds its last entry, and lookups ignore index entries above the executed height.

## What went wrong

The first run on real processes stopped every new leader. The node read the clock once per poll, a new batcher read it again, and the pacer then subtracted the later reading from the earlier. Overflow checks are on in release builds, so it failed at once instead of pacing wrongly.
