# Forked Python workers get each other's replies

Found by a model tester.

## Symptom

With `multiprocessing`, `get_content` returned another document, and a refused delete returned normally.

## Cause

All children used the parent's open socket.

## Fix

Each process ID has its own `httpx.Client`. A child never closes the inherited one, which would end the parent's TLS session.

## Test

`test_forked_workers_get_their_own_replies`.
